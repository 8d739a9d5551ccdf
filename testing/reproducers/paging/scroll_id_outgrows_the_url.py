#!/usr/bin/env python3
"""A scroll whose search is over some 48 KB cannot be continued or cleared as the JavaScript client does it, with its id in the URL: 414.

Promised: docs/api.md: `/_search/scroll[/{id}]`, and "the search of a scroll" may have 2 MB.
Cause: the id holds the whole search in Base64 (crates/api/src/search/scroll.rs, `reply`), and hyper takes URLs of up to 64 KB.
Control: 100 values in place of 2,000.
"""
import uuid
from rig import *


def body(c):
    assert until(c.takes_writes, 30)
    ids = [str(uuid.uuid4()) for _ in range(2000)]
    c.must("POST", "/shop/_bulk", [line for id in ids[:100] for line in ({"index": {"_id": id}}, {"n": 1})])

    def statuses(count):
        id = c.must("POST", "/shop/_search?scroll=1m", {"size": 10, "query": {"ids": {"values": ids[:count]}}})["_scroll_id"]
        return c.ask("GET", f"/_search/scroll/{id}?scroll=1m")[0], c.ask("DELETE", f"/_search/scroll/{id}")[0]

    assert statuses(100) == (200, 200), "the control failed"
    if (got := statuses(2000)) != (200, 200):
        return f"the next page and the clearing got {got}"


Cluster(22220, "--memory", "1G").attack(body)

#!/usr/bin/env python3
"""One seller's read key can hold all 300 points in time. Everybody's scrolls and writes by a query then fail.

What happens: a key that may only read its own listings opens points in time and does not close them, as a careless client does.
They last for up to a day. Meanwhile requests of the admin, on an index that this key cannot even see, get a 429.

Promised: "No request ... stops other clients' writes" (83, API.md), and "A key that holds all it may gets 429, and the others go on"
(docs/security.md). That page admits that a `read` key can hold all 300, but not that writes by a query stop with that.
Cause: the limit in crates/coordinator/src/state/pins.rs is one count for all applications, and writes by a query draw on it too.
Control: the same requests succeed while the key holds 10.
"""
from concurrent.futures import ThreadPoolExecutor
from flags_and_keys import *


def refused(c, key, count):
    with ThreadPoolExecutor(10) as pool:
        opened = list(pool.map(lambda _: c.ask("POST", "/listings/_search/point_in_time?keep_alive=24h", key=key)[0], range(count)))
    load(c, "orders", ((n, {"n": n}) for n in range(1500)))
    statuses = {
        "scroll": c.ask("POST", "/orders/_search?scroll=1s")[0],
        "_update_by_query": c.ask("POST", "/orders/_update_by_query?timeout=15s")[0],
        "_delete_by_query": c.ask("POST", "/orders/_delete_by_query?timeout=15s", {"query": {"term": {"n": 1}}})[0],
    }
    say(f"the key has opened {opened.count(200)}: {statuses}")
    return {name: status for name, status in statuses.items() if status != 200}


def body(c):
    load(c, "listings", [(1, {"seller": "ann"})])
    key = c.add_key("ann", indexes=["listings"], filter={"term": {"seller": "ann"}})
    assert not refused(c, key, 10), "the control failed"
    time.sleep(8)
    failed = refused(c, key, 300)
    return failed and f"beside one limited read key, the admin's requests failed: {failed}"


Keyed(18640, "--memory", "1G").attack(body)

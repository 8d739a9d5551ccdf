#!/usr/bin/env python3
"""Once one of an alias's two indexes is deleted, a lookup by that alias under an older point in time reads the other, with a 200.

Promised (34, 45): equal requests at one epoch get equal answers. docs/api.md lets a lookup in a deleted index fail, but not answer otherwise.

What happens: the alias stands for two indexes in the pinned epoch, so the lookup is a 400. Some seconds after one is deleted, the same
request gets hits, by an alias that the answer's epoch never had.

Cause: `drop_unreadable_indexes` (crates/coordinator/src/state/indexes.rs) takes the deleted index's links out of the pinned epochs too.

Control (CONTROL=1): no index is deleted. bb576157 passes either way.
"""
from rig import *


def body(c):
    assert until(c.takes_writes, 30)
    for index in "shop", "old", "new":
        c.must("PUT", f"/{index}/_doc/1", {"n": 2 if index == "old" else 1})
    c.must("PUT", "/old,new/_alias/lists")
    pit = c.must("POST", "/shop/_search/point_in_time?keep_alive=10m")["pit_id"]
    search = lambda: c.ask("POST", "/_search", {"pit": {"id": pit}, "query": {"terms": {"n": {"index": "lists", "id": "1", "path": "n"}}}})
    assert search()[0] == 400
    if not os.environ.get("CONTROL"):
        c.must("DELETE", "/old")
    if until(lambda: c.takes_writes() and search()[0] == 200, 45, 1):
        return f"a search that was a 400 under this point in time now has the total {search()[1]['hits']['total']}"


Cluster(24000, "--memory", "1G").attack(body)

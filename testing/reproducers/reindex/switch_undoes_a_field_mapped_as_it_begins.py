#!/usr/bin/env python3
"""A switch silently undoes a `PUT _mapping` that was acknowledged as it began, and searches then miss documents that they had found.

Promised (213, 257, 112; docs/api.md, "Reindexing with a switch"): a change of the source's mapping "gets a 400", or "may fail the task instead".

What happens: a multi-field is added between the making of the destination and the start of the following. The change gets a 200, the switch succeeds,
and the copy lacks the field. So does any new field, if `dest` has another `dynamic`, other templates or other `mapping.*` settings.

Cause: `Reading::of` (crates/jobs/src/live/definition.rs) leaves later fields out of its hash, since they are "carried over in any case". But `growth`
(crates/coordinator/src/state/mirrors.rs) carries none whose path the mirror has, as it has that of every multi-field, and none under other rules.

Control: CONTROL=1 makes the change just before the switch.
"""
import random
from concurrent.futures import ThreadPoolExecutor
from rig import *

CASES = {
    "a multi-field": ({"title": {"type": "text", "fields": {"raw": {"type": "keyword"}}}}, {}, "title.raw"),
    "a keyword, with another `dynamic` in dest": ({"sku": {"type": "keyword"}}, {"mappings": {"dynamic": False}}, "sku"),
}


def is_undone(c, name, fields, differences, field):
    c.must("PUT", f"/{name}-1", {"aliases": {name: {}}, "mappings": {"properties": {"title": {"type": "text"}}}})
    began = time.time()
    c.must("PUT", f"/{name}/_doc/0", {"title": "Chair"})
    delay, is_control = random.uniform(0, 3 * (time.time() - began)), os.environ.get("CONTROL")
    remap = lambda: c.ask("PUT", f"/{name}/_mapping", {"properties": fields}, via="b1")[0]
    status = is_control and remap()
    with ThreadPoolExecutor(1) as pool:
        switch = pool.submit(c.ask, "POST", "/_reindex/_switch", {"source": {"index": name}, "dest": {"index": f"{name}-2", **differences}})
        time.sleep(delay)
        status = status or remap()
        c.must("PUT", f"/{name}/_doc/1", {"title": "Oak Table", "sku": "Oak Table"})
    old, new = (c.must("POST", f"/{index}/_count", {"query": {"term": {field: "Oak Table"}}})["count"] for index in (f"{name}-1", name))
    return status == 200 == switch.result()[0] and (old, new) == (1, 0)


def body(c):
    wrong = []
    for number, (what, case) in enumerate(CASES.items()):
        if tries := next((it for it in range(1, 31) if is_undone(c, f"shop{number}x{it}", *case)), None):
            wrong.append(f"{what} was acknowledged and found a document, and after the switch finds none (try {tries})")
    return "; ".join(wrong)


Cluster(10100).attack(body)

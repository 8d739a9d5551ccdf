#!/usr/bin/env python3
"""The keyed retry of a switch whose gateway died as it began silently undoes every change of a field that was acknowledged in between.

Promised (213, 257, 112; docs/api.md, "Reindexing with a switch"): the copy has the source's definition, and a change is refused or fails the task.
What happens: the gateway is killed after it has made the destination, and before there is a task. Seconds later a multi-field is added, and a field gets
another `search_analyzer`. The retry takes the old destination and switches to it.
Cause: `is_still_like` (crates/api/src/manage/indexes.rs) compares no fields, and `growth` (crates/coordinator/src/state/mirrors.rs) carries neither change.
Control: CONTROL=1 deletes the first attempt's destination before the retry.
"""
import random
from concurrent.futures import ThreadPoolExecutor
from rig import *

BEFORE = {"title": {"type": "text"}, "code": {"type": "text", "analyzer": "whitespace"}}
AFTER = {"title": {"type": "text", "fields": {"raw": {"type": "keyword"}}}, "code": {**BEFORE["code"], "search_analyzer": "standard"}}
QUERIES = {"the multi-field": {"term": {"title.raw": "Oak Table"}}, "the search_analyzer": {"match": {"code": "OAK"}}}


def body(c):
    for number in range(40):
        name = f"shop{number}"
        assert until(c.is_green, 60)
        c.must("PUT", f"/{name}-1", {"aliases": {name: {}}, "mappings": {"properties": BEFORE}})
        began = time.time()
        c.must("PUT", f"/{name}/_doc/0", {"title": "Chair"})
        delay = random.uniform(1, 5) * (time.time() - began)
        switch = lambda via: c.ask("POST", "/_reindex/_switch", {"source": {"index": name}, "dest": {"index": f"{name}-2"}}, via=via, headers={"Idempotency-Key": name})
        with ThreadPoolExecutor(1) as pool:
            pool.submit(switch, "a1")
            time.sleep(delay)
            c.kill("a1")
        c.start("a1")
        assert until(c.takes_writes, 60)
        if c.ask("GET", f"/{name}-2")[0] == 200 and name not in str(c.must("GET", "/_tasks?detailed")) and f"{name}-1" in c.must("GET", f"/_alias/{name}"):
            break
    else:
        raise AssertionError("no kill came at the right moment")
    time.sleep(10)
    c.must("PUT", f"/{name}/_mapping", {"properties": AFTER})
    c.must("PUT", f"/{name}/_doc/1", {"title": "Oak Table", "code": "oak"})
    missed = lambda: [what for what, query in QUERIES.items() if c.must("POST", f"/{name}/_count", {"query": query})["count"] != 1]
    assert not missed()
    if os.environ.get("CONTROL"):
        c.must("DELETE", f"/{name}-2")
    status, answer = switch("b1")
    say(f"kill {number + 1}; the retry:", status, answer.get("switched") or answer)
    return missed() and f"the switch has undone {' and '.join(missed())}"


Cluster(10100).attack(body)

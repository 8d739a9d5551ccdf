#!/usr/bin/env python3
"""Twenty searches at once, each with 64 nested facets, take a node of 768M beyond its `--memory`.

Promised (docs/overload.md, The memory budget): a node keeps to `--memory`, and what does not fit is refused.
Trigger: some tens of costly listings with 27 tags each, just after their load. The same listings without their titles did not show it.
Cause: not known. `Merged::found` (search/gateway/execute.rs) spells out the trees of all facets before they are charged for, which is a suspect.
Control: with one such facet each, the node stays far below its budget.
"""
from concurrent.futures import ThreadPoolExecutor

from bystanders import *

use_few_cores(4)
DAYS = {"date_histogram": {"field": "listed", "calendar_interval": "day", "extended_bounds": {"min": 0, "max": 87_609_600_000}}}
FACET = {"terms": {"field": "tags", "size": 1, "min_doc_count": 0}, "aggs": {"inner": {"terms": {"field": "tags", "size": 3}, "aggs": {"days": DAYS}}}}


def peak_for(c, facets):
    c.peak_mb, search = 0, {"size": 0, "aggs": {f"a{n}": FACET for n in range(facets)}}
    with ThreadPoolExecutor(20) as pool:
        statuses = set(pool.map(lambda _: c.ask("POST", "/shop/_search?timeout=3s", search)[0], range(20)))
    say(f"with {facets} facets they got {statuses}, and the largest node had {c.peak_mb} MB")
    return c.peak_mb


def body(c):
    title = {"type": "text", "fields": {f"c{n}": {"type": "text"} for n in range(500)}}
    c.must("PUT", "/shop", {"settings": {"number_of_shards": 3}, "mappings": {"properties": {"title": title, "tags": {"type": "keyword"}, "listed": {"type": "date"}}}})
    listing = lambda it: {"title": " ".join(f"w{it + n}" for n in range(109)), "tags": [f"w{it * 27 + n}" for n in range(27)], "listed": it * 3_600_000}
    bulk = [line for it in range(1337) for line in ({"index": {"_id": it}}, listing(it))]
    assert c.ask("POST", "/shop/_bulk?timeout=20s", bulk)[0] == 200
    say(c.must("GET", "/shop/_count")["count"], "listings were stored in that time")
    assert peak_for(c, 1) < 600, "the control failed"
    return (peak := peak_for(c, 64)) > 768 and f"a node with --memory 768M took {peak} MB"


Guarded(13570, memory="768M", kill_mb=2560).attack(body)

#!/usr/bin/env python3
"""Twelve small searches with `timeout=1s` freeze all three nodes for some 15 seconds.

Each search has two `script` filters, which keep within the 50,000 units that a document may take. They need only the right
to read. Four go to each gateway. Every worker of every node then runs scripts without a pause, long after the timeout. Other
clients' writes and searches fail, and `/_epochal/live` is not answered. The searches' own 429s come as late.

Promises 82 and 83 (API.md: no request, however costly, takes a node down or stops other clients' writes), and in
docs/overload.md "A step runs for about a millisecond at a time" and "Work stops at the timeout".

Cause: `map` in crates/search/src/group/scripts.rs runs a script over a whole batch of candidates, and neither yields nor looks
at the time. Unlike `each_values` beside it, it does not call `count_values`, so the 50 ms limit of a short step never ends it.
A few scripts do not make a search long, so the step stays on the workers. It is made some twenty times worse by
the low price of `Double.parseDouble` in crates/script/src/statics.rs.

The control sends the same searches with loops of no rounds, and not 110.
"""
from bystanders import *


def flood(cluster, times):
    filters = [{"script": {"script": parsing(HARD_NUMBER, times) + f"{n} >= 0"}} for n in range(2)]
    with writer(cluster) as writes, searcher(cluster, "c1") as reads, Bystander(cluster, "GET", "/_epochal/live") as probes:
        statuses = side_by_side(cluster, cluster.names * 4, "/shop/_search?timeout=1s", {"query": {"bool": {"filter": filters}}})
        time.sleep(3)
    say(f"{times} for each document: {statuses}\n  writes: {writes}\n  searches: {reads}\n  probes: {probes}")
    return max(it.longest for it in (writes, reads, probes))


def attack(cluster):
    for _ in range(3):
        cluster.must("POST", "/shop/_bulk?timeout=60s", [line for n in range(10000) for line in ({"index": {}}, {"n": n})])
    assert flood(cluster, 0) < 4, "the control was held up"
    if (longest := flood(cluster, 110)) > 4:
        return f"searches with a timeout of 1 s held up other clients' requests for {longest:.0f} s"


use_few_cores()
Guarded(17040).attack(attack)

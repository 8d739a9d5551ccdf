#!/usr/bin/env python3
"""During an upgrade, an alias moves under a large keyed bulk at a new gateway. Its retry at a gateway of 0.10 gives most items another `_index`: the alias's name.

PREVIOUS is 1578a5ae.
Promised (docs/api/epochs.md, Bulks in instalments; as K79): each item's answer is its first. A client that takes that `_index` at its word reads the wrong index.
Cause: at cluster version 10, `Aims::aim` (gateway/src/write/instalments/aims.rs) already sends items past their alias. Their kept results name no index, and only this
build fills that in (`name_index`).
Control: the alias stays.
"""
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from mixed_builds import *
from record_common import *

BULK = "".join(line({"index": {"_id": str(n)}}) + line({"text": " " * 500}) for n in range(24_000))


def difference(c, alias, moves):
    c.must("PUT", f"/{alias}-1?timeout=30s", {"aliases": {alias: {}}, "mappings": {"dynamic": False}})
    c.must("PUT", f"/{alias}-2?timeout=30s", {"mappings": {"dynamic": False}})
    with ThreadPoolExecutor() as pool:
        first = pool.submit(keyed, c, f"/{alias}/_bulk?timeout=60s", BULK, alias, "a1")
        assert until(lambda: count(c, f"{alias}-1"), 30, 0.005)
        if moves:
            c.must("POST", "/_aliases", {"actions": [{"remove": {"index": f"{alias}-1", "alias": alias}}, {"add": {"index": f"{alias}-2", "alias": alias}}]})
        answers = [first.result(), keyed(c, f"/{alias}/_bulk?timeout=60s", BULK, alias, "b1")]
    assert [status for status, _ in answers] == [200, 200]
    first, retry = (dict(Counter(it["_index"] for it in results(answer))) for _, answer in answers)
    return first != retry and f"the first answer names {first}, and the retry's {retry}"


def body():
    with cluster_of(os.path.abspath(os.environ["PREVIOUS"]), 10000, "--nodes", "3", "--memory", "2G") as c:
        restart(c, NEW, "a1")
        assert not difference(c, "control", False)
        return difference(c, "shop", True) or difference(c, "stock", True)


judge(body)

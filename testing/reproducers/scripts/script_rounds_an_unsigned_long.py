#!/usr/bin/env python3
"""A script reads an `unsigned_long` of 2^63 or more as a double, so different ids become one.

Two sellers have the ids 18446744073709551001 and ...002. A `terms` by the script `doc['seller'].value` gives one bucket "1.8446744073709552E19" with both
documents. OpenSearch 3.9 gives two, with the exact ids. Half of all 64-bit hashes are so large. docs/scripts.md says that "a whole number beyond a `long` can be moved, printed, compared".

Promised (36, 173, 200): aggregations are exact, and scripts answer as in OpenSearch.

Cause (from its behaviour): the doc value is turned into a double when it does not fit a long, and not into the large whole number that `_source` gets.

Control: ids just under 2^63 are kept apart.
"""
from rig import *


def is_exact(cluster, index, ids):
    cluster.must("PUT", f"/{index}", {"mappings": {"properties": {"seller": {"type": "unsigned_long"}}}})
    cluster.must("POST", f"/{index}/_bulk", [line for it in ids for line in ({"index": {}}, {"seller": it})])
    status, answer = cluster.ask("POST", f"/{index}/_search", {"size": 0, "aggs": {"by": {"terms": {"script": "doc['seller'].value"}}}})
    say(status, answer.get("aggregations"))
    return status == 400 or sorted(it["key"] for it in answer["aggregations"]["by"]["buckets"]) == list(map(str, ids))


def body(cluster):
    assert is_exact(cluster, "control", [2**63 - 2, 2**63 - 1]), "the control failed"
    return not is_exact(cluster, "shop", [18446744073709551001, 18446744073709551002]) and "two ids share one bucket, whose key is neither"


Cluster(12600, "--memory", "1G").attack(body)

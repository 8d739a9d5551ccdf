#!/usr/bin/env python3
"""A partial update that gets a 400 still maps its new field, so that later prices are indexed without their fractions. No fault or race is needed.

A shop adds the multi-field `size.number`, an integer. An old listing has the size "XL", so a patch `{"discount": 5}` of it is rightly refused.
Yet `discount` is now a `long`. The first document that is stored with it has 0.5, which is indexed as 0: `range gt 0` misses it, and its sum is 0.
The same happens within one bulk. OpenSearch 3.9 maps nothing for the refused patch.

Promised (16, 113; docs/api.md): "A field gets its type from the first document that is stored with it, so an item that fails ... map[s] nothing".
This is none of the exceptions in docs/open-bugs.md. It is another route to failed_update_chooses_the_type.py.

Cause: `depends_on_source` in crates/gateway/src/write/rehearsal.rs has a patch's old source read only if the index has ever passed over unknown fields.
Otherwise `{}` stands for it (present.rs), so the rehearsal does not see that the merged document no longer fits the mapping.

Control: the same, without the refused patch.
"""
from rig import *


def found(cluster, index, how):
    cluster.must("PUT", f"/{index}", {"mappings": {"properties": {"size": {"type": "keyword"}}}})
    cluster.must("PUT", f"/{index}/_doc/shirt", {"size": "XL"})
    cluster.must("PUT", f"/{index}/_doc/shoe", {"size": "42"})
    cluster.must("PUT", f"/{index}/_mapping", {"properties": {"size": {"type": "keyword", "fields": {"number": {"type": "integer"}}}}})
    bad, good = {"doc": {"discount": 5}}, {"doc": {"discount": 0.5}}
    if how == "bulk":
        _, answer = cluster.ask("POST", f"/{index}/_bulk", [{"update": {"_id": "shirt"}}, bad, {"update": {"_id": "shoe"}}, good])
        assert [item["update"]["status"] for item in answer["items"]] == [400, 200], answer
    else:
        assert how == "control" or cluster.ask("POST", f"/{index}/_update/shirt", bad)[0] == 400
        cluster.must("POST", f"/{index}/_update/shoe", good)
    kind = cluster.must("GET", f"/{index}/_mapping")[index]["mappings"]["properties"]["discount"]["type"]
    count = cluster.must("POST", f"/{index}/_count", {"query": {"range": {"discount": {"gt": 0}}}})["count"]
    say(how, kind, count)
    return count


def body(cluster):
    assert found(cluster, "control", "control") == 1, "the control failed"
    wrong = [how for how in ("alone", "bulk") if found(cluster, how, how) != 1]
    return wrong and f"a refused patch made [discount] a long, and a discount of 0.5 is not found above 0: {wrong}"


Cluster(12600, "--memory", "1G").attack(body)

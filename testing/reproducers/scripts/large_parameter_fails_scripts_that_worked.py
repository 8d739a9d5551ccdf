#!/usr/bin/env python3
"""A script that compares an `unsigned_long` with a parameter of 2^63 or more gets a 400 once a document has a smaller value. So does a sort
by such a number of the `_source`. bb576157 answers rightly.

Promised (214): programs keep working unless the changelog gives an upgrade step. It gives none, though docs/scripts.md describes the new rule.

Cause: at version 9 such a number of `params` or `_source` is a `BigInteger`, which has no `>` with a whole number and no cast to a double. 82c7d1a7 mends only doc values.

Control: values below 2^63.
"""
from rig import *


def failing(c, index, large):
    c.must("PUT", f"/{index}", {"mappings": {"properties": {"u": {"type": "unsigned_long"}}}})
    c.must("POST", f"/{index}/_bulk", [{"index": {}}, {"u": 5}, {"index": {}}, {"u": large}])
    searches = {
        "filter": {"query": {"script": {"script": {"source": "doc['u'].value >= params.least", "params": {"least": large}}}}},
        "sort": {"size": 1, "sort": {"_script": {"type": "number", "order": "desc", "script": "params._source.u"}}},
    }
    answers = {name: c.ask("POST", f"/{index}/_search", search) for name, search in searches.items()}
    return [(name, status) for name, (status, it) in answers.items() if status != 200 or [hit["_source"]["u"] for hit in it["hits"]["hits"]] != [large]]


def body(c):
    assert not failing(c, "control", 10**18)
    return failing(c, "shop", 10**19)


Cluster(12200, "--memory", "1G").attack(body)

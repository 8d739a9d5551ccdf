#!/usr/bin/env python3
"""A search whose script compares an `unsigned_long` with a whole number, or gives it to `Math.log` or `saturation`, gets a 400 once one value is 2^63 or more. bb576157 answers rightly.

Promised (214): programs keep working unless the changelog gives an upgrade step. It gives none.

Cause: 95d1b9b0 makes such a doc value a `BigInteger` (crates/script/src/runner.rs), which has no `<`, `>` or cast to a double.

Control: values below 2^63.
"""
from rig import *

SCRIPTS = ["V > 100", "V >= params.least", "Math.log(1 + V) > 5", "saturation(V, 10) > 0.5", "(double) V > 9", "V / 1000 > 1"]


def failing(c, index, large):
    c.must("PUT", f"/{index}", {"mappings": {"properties": {"u": {"type": "unsigned_long"}}}})
    c.must("POST", f"/{index}/_bulk", [{"index": {}}, {"u": 5}, {"index": {}}, {"u": large}])
    query = lambda it: {"script": {"script": {"source": it.replace("V", "doc['u'].value"), "params": {"least": large}}}}
    return [it for it in SCRIPTS if c.ask("POST", f"/{index}/_count", {"query": query(it)})[1].get("count") != 1]


def body(c):
    assert not failing(c, "control", 10**18)
    return failing(c, "shop", 10**19)


Cluster(14000, "--memory", "1G").attack(body)

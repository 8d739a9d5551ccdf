#!/usr/bin/env python3
"""A search's script fails if it orders `unsigned_long`s on both sides of 2^63, and takes 2^63 - 1 for equal to 2^63.

Promised (105, 214; docs/scripts.md): a whole number beyond a `long` can be "compared by `==` and `compareTo`, and calculated with as a double", and a doc value is exact where it is tested for equality.
Cause: a small value is a `Long` and a large one a `Double`, which `compareTo` (crates/script/src/machine.rs) and `natural_order` (strings.rs) refuse to mix, and which `operate` compares as doubles.
Control: the same scripts with numbers on one side of 2^63.
"""
from rig import *


def body(c):
    c.must("PUT", "/shop", {"mappings": {"properties": {name: {"type": "unsigned_long"} for name in ("low", "high", "both")}}})

    def wrong(source, low, high, expected, param=None):
        c.must("PUT", "/shop/_doc/1", {"low": low, "high": high, "both": [low, high]})
        status, answer = c.ask("POST", "/shop/_search", {"script_fields": {"x": {"script": {"source": source, "params": {"high": param or high}}}}})
        found = answer["hits"]["hits"][0]["fields"]["x"][0] if status == 200 else answer["error"]["reason"]
        return [f"{source} gives {found!r} for {low} and {param or high}"] * (found != expected)

    def orders(low, high):
        return wrong("doc['low'].value.compareTo(params.high)", low, high, -1) + wrong("Collections.min(doc['both'])", low, high, low)

    assert not orders(5, 10**18)
    return orders(5, 10**19) + wrong("doc['low'].value == doc['high'].value", 2**63 - 1, 2**63, False)


Cluster(15000, "--memory", "1G").attack(body)

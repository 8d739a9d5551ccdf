#!/usr/bin/env python3
"""The `sum` of a stream stores other numbers than in OpenSearch: 4 for 4.99, and 0.9999999999999999 for 1.0.

Promised: `mapToDouble`, `mapToLong` and `sum` work "with Java's numeric types" (promise 235, docs/scripts.md).

What happens: the sum of an empty stream is an `int`, whatever the stream's type. A following `+=` keeps that type, so
the total of an empty cart with shipping of 4.99 is 4, and a `long` overflows. Java also compensates the rounding errors
of a sum of doubles, so that ten payments of 0.1 settle a debt of 1. Here they do not.

Cause: `M::sum` in `of_collection` (crates/script/src/collections.rs) adds the items one by one to `Int(0)`.

The control has one item in each stream.
"""
from writes_and_tasks import *

TOTAL = "ctx._source.total = ctx._source.items.stream().mapToDouble(i -> i).sum(); ctx._source.total += 4.99"
BYTES = "def n = ctx._source.items.stream().mapToLong(i -> i).sum(); n += 5000000000L; ctx._source.total = n"
PAID = "ctx._source.total = ctx._source.items.stream().mapToDouble(i -> i).sum() >= 1"


def case(items, script, total):
    return {"items": items}, script, {"items": items, "total": total}


CONTROLS = [case([0], TOTAL, 4.99), case([0], BYTES, 5000000000), case([1], PAID, True)]
CASES = [case([], TOTAL, 4.99), case([], BYTES, 5000000000), case([0.1] * 10, PAID, True)]

Cluster(12100, "--memory", "1G").attack(lambda cluster: compare(cluster, CONTROLS, CASES))

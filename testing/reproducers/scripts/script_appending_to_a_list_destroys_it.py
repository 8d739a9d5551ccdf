#!/usr/bin/env python3
"""`+=` with a string turns a list or a number into one string, where OpenSearch refuses the script and keeps the document.

Promised: "As in OpenSearch, ... `+=` keeps the type of the old value" (promise 235, docs/scripts.md).

What happens: `ctx._source.tags += params.tag` is a common mistake for `add`. OpenSearch answers 400. Here the answer is
200, and `["new", "oak"]` has become the string "[new, oak]sale". No search finds the document by its tags any more. In
an `_update_by_query` that befalls every match. Likewise `-= 1` on an `unsigned_long` above 2^63 stores a rounded double.

Cause: `Machine::assign` (crates/script/src/machine.rs) casts the result to the old type only if the result is a number,
and `operate` joins anything with a string. A whole number beyond a `long` is read as a double (`read_value`, json.rs).

A refusal is accepted, and so is the result that the script's author meant. The control appends to a string.
"""
from writes_and_tasks import *

APPEND = {"source": "ctx._source.tags += params.tag", "params": {"tag": "sale"}}
CONTROLS = [({"tags": "for "}, APPEND, {"tags": "for sale"}), ({"n": 2**62}, "ctx._source.n -= 1", {"n": 2**62 - 1})]
CASES = [({"tags": ["new", "oak"]}, APPEND, {"tags": ["new", "oak", "sale"]}),
         ({"n": 10**19 + 500}, "ctx._source.n -= 1", {"n": 10**19 + 499})]

Cluster(12100, "--memory", "1G").attack(lambda cluster: compare(cluster, CONTROLS, CASES))

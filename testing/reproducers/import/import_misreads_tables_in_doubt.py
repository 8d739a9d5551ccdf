#!/usr/bin/env python3
"""`import` takes one of two fair readings of a table, changes its data, and exits with 0.

Lists of sizes become decimals, lists of categories become one large number, a column of names loses its header and its
first row, part numbers become dates, addresses become numbers, and latitudes are multiplied by a thousand. All but the
categories and the latitudes are listed as left in journal/bugs/t-import-misread-three-more-files.md.

Promise: if a file is in doubt, nothing is written (155; docs/importing.md, When a file is in doubt).

Causes, in `crates/epochal/src/import/file`: `Field::guess_number` and `Field::as_number` in `types.rs` take one column's
decimal mark for proof about all the others; `count_titles` in `layout.rs`; `is_iso` in `date.rs`.

Control: a table with the same columns and values that have only one reading. A refusal passes.
"""
from rig import *
from import_sources import *

CASES = [
    ("sizes", 'sku,value\nA,"38,40"\nB,"42,44"\n', ["38,40", "42,44"]),
    ("categories", 'sku,price,value\nA,19.99,"12,345"\nB,5.50,"101,102,103"\nC,7.25,14\n', ["101,102,103", "12,345", "14"]),
    ("names", "value\nOak, solid\nPine, waxed\nElm, oiled\n", ["Elm, oiled", "Oak, solid", "Pine, waxed"]),
    ("header", "value,,\nOak,brown,solid\nPine,white,waxed\nElm,grey,oiled\n", ["Elm", "Oak", "Pine"]),
    ("parts", "sku,value\nA,1200-11\nB,1300-02\n", ["1200-11", "1300-02"]),
    ("addresses", "sku;value;price\nA;192.168.100.200;1,5\nB;192.168.100.201;2,5\n", ["192.168.100.200", "192.168.100.201"]),
    ("latitudes", "sku;value;price\nA;52.521;19,99\nB;48.137;5,50\n", ["48.137", "52.521"]),
]


def faults(cluster, name, text, right):
    done, types, sources = import_text(cluster, f"{name}.csv", text)
    found = sorted(str(it.get("value")) for it in sources)
    assert done.returncode == 0 or name != "control", done.stderr
    is_wrong = done.returncode == 0 and (found != right or types["value"] == "date")
    return [f"the {name} became {found if 'value' in types else len(found)} in {types}"] if is_wrong else []


def body(cluster):
    assert not faults(cluster, "control", 'sku,value\nA,"38,40,42"\nB,1200-77\n', ["1200-77", "38,40,42"]), "the control failed"
    return "; ".join(fault for case in CASES for fault in faults(cluster, *case))


Cluster(16450).attack(body)

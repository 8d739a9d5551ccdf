#!/usr/bin/env python3
"""`import` prints `date` for a field and exits with 0, but a search for recent listings then finds none of them.

1. If the index has `"date_detection": false` or its own `dynamic_date_formats`, the field is mapped as a `text`, even
   with `--type listed=date`. So is one of JSON values such as `2024/01/31 10:00`, in a new index.
2. With `--type listed=date`, a cell such as `20240131` is sent as it is, and so means a moment on 1970-01-01.

Promises: a field has the type of `--type`, or else the one that its values fit, and the command lists the types (279);
it writes nothing if a file is in doubt (155); docs/importing.md.

Causes, in `crates/epochal/src/import/file`: `add_fields` in `mapping.rs` maps a date by showing the index a specimen,
and never reads back what that became. `Dates::slashed` in `profile.rs` looks only at the start of a value.
`Conversion::write` in `cell.rs` passes on a cell that it cannot read as a date, unless that is a spreadsheet's number.

Control: dates with `--type listed=date` in a new index. A refusal passes.
"""
from rig import *
from import_sources import *

TYPE = ("--type", "listed=date")
TABLE = "sku,listed\nA,31.01.2024\nB,15.02.2024\n"


def faults(cluster, name, text, *options):
    done, types, _ = import_text(cluster, name, text, *options)
    if done.returncode != 0:
        assert name != "control.csv", done.stderr
        return []
    found = cluster.must("POST", f"/{name.split('.')[0]}/_count", {"query": {"range": {"listed": {"gte": "now-30y"}}}})["count"]
    return [] if found == 2 else [f"{name} gives a {types['listed']}, and {found} of its 2 listings are of the last 30 years"]


def body(cluster):
    assert not faults(cluster, "control.csv", TABLE, *TYPE), "the control failed"
    cluster.must("PUT", "/undetected", {"mappings": {"date_detection": False}})
    cluster.must("PUT", "/formats", {"mappings": {"dynamic_date_formats": ["dd.MM.yyyy"]}})
    cases = [("undetected.csv", TABLE, *TYPE), ("formats.csv", TABLE), ("digits.csv", "sku,listed\nA,20240131\nB,20240215\n", *TYPE),
             ("minutes.jsonl", '{"listed": "2024/01/31 10:00"}\n{"listed": "2024/02/15 09:30"}\n')]
    return "; ".join(fault for case in cases for fault in faults(cluster, *case))


Cluster(16500).attack(body)

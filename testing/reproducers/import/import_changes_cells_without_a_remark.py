#!/usr/bin/env python3
"""`import` stores other values than a table has, exits with 0, and makes no remark about it.

1. A hyphen behind a number makes it negative. The model years `2015-` become -2015, and Japanese prices such as `¥980-`
   become -980. The manual does not list that spelling.
2. Dates with dots are read day first even with `--date-order mdy`. So `03.04.2024` is stored as the 3rd of April.

Promise: `import` understands the listed spellings, and writes nothing if a file is in doubt (155, 283; docs/importing.md).

Causes: `sign_and_unit` in `crates/epochal/src/import/file/number.rs` takes any minus behind the digits for a sign, and no
tally notes it. `parse` in `crates/epochal/src/import/file/date.rs` lets `joint == "."` overrule the order that was given.

Control: the same cells without the hyphens, and the same dates with slashes. A refusal passes, and so does text.
"""
from rig import *
from import_sources import *


def stored(cluster, name, cells, *options):
    done, _, sources = import_text(cluster, f"{name}.csv", "sku,value\n" + "".join(f"S{n},{it}\n" for n, it in enumerate(cells)), *options)
    return [it["value"] for it in sorted(sources, key=lambda it: it["sku"])] if done.returncode == 0 else None


def body(cluster):
    order, days = ("--date-order", "mdy"), ["2024-03-04", "2024-01-02"]
    assert stored(cluster, "plain", ["¥980", "¥500"]) == [980, 500], "the control failed"
    assert stored(cluster, "slashes", ["03/04/2024", "01/02/2024"], *order) == days, "the control failed"
    cases = [("years", ["2015-", "2019-", "2021"], [2015, 2019, 2021], ()), ("yen", ["¥980-", "¥500-"], [980, 500], ()), ("dots", ["03.04.2024", "01.02.2024"], days, order)]
    wrong = []
    for name, cells, right, options in cases:
        found = stored(cluster, name, cells, *options)
        if found not in (None, cells, right):
            wrong.append(f"{' '.join([*cells, *options])} became {found}")
    return "; ".join(wrong)


Cluster(16440).attack(body)

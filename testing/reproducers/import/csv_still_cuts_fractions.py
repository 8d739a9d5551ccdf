#!/usr/bin/env python3
"""An import of CSV still lets a `long` cut a fraction off, and exits with 0.

Promised: CHANGELOG.md: "No import of CSV lets a `long` cut a fraction off".
Cause (crates/epochal/src/import/table.rs): `has_fraction` does not trim a cell, as the cluster does; and `take_types` asks for the type
neither of the id's column nor of an unmapped one that looks like text, as one does whose first 1,000 rows are empty.
Control: a plain 9.99 is refused.
"""
from rig import *

MAPPED = {"properties": {"price": {"type": "long"}}}
BY_TEMPLATE = {"dynamic_templates": [{"prices": {"match": "price", "mapping": {"type": "long"}}}]}


def body(c):
    def is_cut(index, mappings, text, *flags):
        c.must("PUT", f"/{index}", {"mappings": mappings})
        with open(f"{c.dir}/rows.csv", "w") as file:
            file.write(text)
        done = c.cli("import", index, file.name, "--dir", c.dir, *flags)
        return done.returncode == 0 and c.must("GET", f"/{index}/_count?q=price:9")["count"] == 1

    assert not is_cut("control", MAPPED, "name,price\nlamp,9.99\n"), "the control failed"
    ways = {
        "after a comma and a space": is_cut("padded", MAPPED, "name, price\nlamp, 9.99\n"),
        "in a column that begins empty": is_cut("late", BY_TEMPLATE, "name,price\n" + "lamp,\n" * 1000 + "lamp,9.99\n"),
        "in the column of --id-field": is_cut("ids", MAPPED, "name,price\nlamp,9.99\n", "--id-field", "price"),
    }
    cut = [way for way, is_so in ways.items() if is_so]
    return cut and f"9.99 is indexed as 9, and the import exits with 0: {'; '.join(cut)}"


Cluster(25900, "--memory", "1G").attack(body)

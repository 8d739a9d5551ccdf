#!/usr/bin/env python3
"""An import of CSV lets a dynamic template's `long` cut fractions off, if the first cell of their column is no number, such as `n/a`.

Promised: CHANGELOG.md: "No import of CSV lets a `long` cut a fraction off".
Cause: `decide_types` (crates/epochal/src/import/table.rs) has the column mapped by its first cell. A `long` refuses that, so nothing is mapped,
and the column is taken for no `long` from then on. Control: the same rows in another order.
"""
from rig import *

BY_TEMPLATE = {"dynamic_templates": [{"prices": {"match": "price", "mapping": {"type": "long"}}}]}


def body(c):
    def is_cut(index, *prices):
        c.must("PUT", f"/{index}", {"mappings": BY_TEMPLATE})
        with open(f"{c.dir}/rows.csv", "w") as file:
            file.write("name,price\n" + "".join(f"lamp,{price}\n" for price in prices))
        say(c.cli("import", index, file.name, "--dir", c.dir).stderr)
        return c.must("GET", f"/{index}/_count?q=price:9")["count"] > 0

    assert not is_cut("control", "8", "n/a", "9.99"), "the control failed"
    return is_cut("shop", "n/a", "8", "9.99") and "9.99 is indexed as 9, and only the row with n/a is reported"


Cluster(25900, "--memory", "1G").attack(body)

#!/usr/bin/env python3
"""`import` stores some cells of a column of numbers as strings, if the field has a `copy_to` into a text or a keyword multi-field. A script that adds to it then joins text:
a stock of `5.0` (as pandas writes whole numbers) plus 1 becomes "5.01", which is indexed as 5, and `05` plus 1 becomes 51.

Promised (214): programs keep working. bb576157 and dd2593c4 store the number 5.

Cause: `is_also_text` in crates/epochal/src/import/file/cell.rs (6456cb67) keeps every spelling that differs from the plain one.

Control: the same without `copy_to`.
"""
from rig import *


def trial(c, index, more):
    c.must("PUT", f"/{index}", {"mappings": {"properties": {"all": {"type": "text"}, "stock": {"type": "integer", **more}, "price": {"type": "float", **more}}}})
    with open(f"{c.dir}/table.csv", "w") as file:
        file.write("sku,stock,price\na,5.0,19.90\nb,7,.5\nc,12.0,+3.25\n")
    done = c.cli("import", index, file.name, "--id-field", "sku", "--url", c.nodes()["a1"]["url"])
    assert done.returncode == 0, done.stderr
    sources = lambda: [c.must("GET", f"/{index}/_source/{id}") for id in "abc"]
    say(index, sources(), " ".join((done.stdout + done.stderr).split()))
    for id in "abc":
        c.ask("POST", f"/{index}/_update/{id}", {"script": "ctx._source.stock += 1"})
    stocks = [it["stock"] for it in sources()]
    return stocks != [6, 8, 13] and f"5.0, 7 and 12.0 plus one are {stocks}"


def body(c):
    assert not trial(c, "control", {})
    return trial(c, "shop", {"copy_to": "all"})


Cluster(14000, "--memory", "1G").attack(body)

#!/usr/bin/env python3
"""`epochal import` rewrites the cells of columns inside a `flat_object`, whose values are all keywords, so filters on them find nothing. It exits with 0.

With `attrs` mapped as a `flat_object`, the lens power `+1.50` is stored as 1.50, the firmware `10.11.2024` as "2024-11-10", `TRUE` as true, and the
size `1,200` beside `1,500.5` as 1200. The first three get no remark. The spelling in the file is lost, and a `term` with it has no hits.

Promised (155, 279): "`import` changes no text but the spaces around a cell", and a field's type is that of the mapping. docs/api.md: "A `flat_object`
indexes every value inside it as a keyword". It is another route to csv_changes_values_of_keywords.py.

Cause: a path inside a `flat_object` is `Slot::Closed` (crates/epochal/src/import/file/mapping.rs), and for that `Field::choose` in types.rs guesses a type and
converts the cells, since "nothing searches it".

Control: the same file, with those fields mapped as keywords.
"""
from rig import *

CELLS = {"power": "+1.50", "firmware": "10.11.2024", "coated": "TRUE", "size": "1,200"}
TEXT = 'sku,attrs.power,attrs.firmware,attrs.coated,attrs.size\na,+1.50,10.11.2024,TRUE,"1,200"\nb,-2.00,10.12.2024,FALSE,"1,500.5"\n'


def missed(cluster, index, attrs):
    cluster.must("PUT", f"/{index}", {"mappings": {"properties": {"attrs": attrs}}})
    with open(f"{cluster.dir}/lenses.csv", "w") as file:
        file.write(TEXT)
    done = cluster.cli("import", index, file.name, "--id-field", "sku", "--url", cluster.nodes()["a1"]["url"])
    assert done.returncode == 0, done.stderr
    say(index, cluster.must("GET", f"/{index}/_source/a"), " ".join(done.stderr.split()))
    return [cell for name, cell in CELLS.items() if not cluster.must("POST", f"/{index}/_count", {"query": {"term": {f"attrs.{name}": cell}}})["count"]]


def body(cluster):
    assert not missed(cluster, "control", {"properties": {name: {"type": "keyword"} for name in CELLS}}), "the control failed"
    wrong = missed(cluster, "lenses", {"type": "flat_object"})
    return wrong and f"these cells were changed, and are not found: {wrong}"


Cluster(12600, "--memory", "1G").attack(body)

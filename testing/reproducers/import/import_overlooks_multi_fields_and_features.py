#!/usr/bin/env python3
"""`epochal import` goes only by a field's main type, and does not know `rank_feature` for a number. It exits with 0, without a remark, and searches are wrong.

- `size` is a keyword with the multi-field `n`, an integer. The cell 9.5 is indexed there as 9, without `--cut-fractions`. Likewise by `copy_to` an integer.
- `zip` is an integer with the multi-field `raw`, a keyword. The cell 01067 is stored as 1067, so `zip.raw: 01067` finds nothing.
- `sold` is a `rank_feature`, in a German file. Its cell 1.234 is indexed as 1.234, so the best seller ranks below one that sold 12. As an `integer` it is read as 1234.

Promised (280, 155): a fraction in a field of whole numbers makes a bad row; no text is changed; a file that is in doubt is refused.

Cause: `Field::as_defined` in crates/epochal/src/import/file/types.rs looks only at `type`, not at `fields` or at mapped targets of `copy_to`, and `Type::like` gives None for a feature.

Control: with the plain types, each file is refused or read rightly.
"""
from rig import *

INTEGER, KEYWORD = {"type": "integer"}, {"type": "keyword"}


def is_wrong(cluster, index, properties, text, query, ids):
    cluster.must("PUT", f"/{index}", {"mappings": {"properties": properties}})
    with open(f"{cluster.dir}/table.csv", "w") as file:
        file.write(text)
    done = cluster.cli("import", index, file.name, "--id-field", "sku", "--url", cluster.nodes()["a1"]["url"])
    found = [hit["_id"] for hit in cluster.must("POST", f"/{index}/_search", {"query": query})["hits"]["hits"]]
    say(index, "exit", done.returncode, found, " ".join(done.stderr.split())[:150])
    return done.returncode == 0 and found != ids


def body(cluster):
    sizes, zips, sales = "sku,size\na,9.5\nb,9\n", "sku,zip\na,01067\nb,10115\n", "sku;sold;price\na;1.234;1,50\nb;12;2,50\n"
    assert not is_wrong(cluster, "control1", {"size": INTEGER}, sizes, {"term": {"size": 9}}, ["b"])
    assert not is_wrong(cluster, "control2", {"zip": KEYWORD}, zips, {"term": {"zip": "01067"}}, ["a"])
    assert not is_wrong(cluster, "control3", {"sold": INTEGER}, sales, {"term": {"sold": 1234}}, ["a"])
    cases = {
        "multi-field": ({"size": KEYWORD | {"fields": {"n": INTEGER}}}, sizes, {"term": {"size.n": 9}}, ["b"]),
        "copy": ({"size": {"type": "float", "copy_to": "n"}, "n": INTEGER}, sizes, {"term": {"n": 9}}, ["b"]),
        "zeros": ({"zip": INTEGER | {"fields": {"raw": KEYWORD}}}, zips, {"term": {"zip.raw": "01067"}}, ["a"]),
        "feature": ({"sold": {"type": "rank_feature"}}, sales, {"rank_feature": {"field": "sold"}}, ["a", "b"]),
    }
    wrong = [name for name, case in cases.items() if is_wrong(cluster, name, *case)]
    return wrong and f"the import succeeded, and a search is wrong: {wrong}"


Cluster(12600, "--memory", "1G").attack(body)

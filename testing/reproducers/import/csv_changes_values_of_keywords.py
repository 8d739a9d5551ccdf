#!/usr/bin/env python3
"""`epochal import` of CSV turns the cell `7` into `7.0` for a keyword, so a search for 7 finds nothing. It exits with 0.

Promised: docs/operations.md, Import: "A column's type is that of its field in the mapping."
Cause: `mapped_kind` (crates/epochal/src/import/table.rs) knows only the `properties` that `mappings_of` (import/file.rs) has found. So it misses
an index template, a dynamic template, and the write index of an alias. The column is then guessed to be `Decimal`, and gets `.0`.
Control: the same keyword in the `properties` of an index that exists.
"""
from rig import *

KEYWORD = {"properties": {"shoe": {"properties": {"size": {"type": "keyword"}}}}}


def body(c):
    open(f"{c.dir}/shoes.csv", "w").write("_id,shoe.size\n1,7\n2,7.5\n3,8\n")

    def finds(index, file="shoes.csv", field="shoe.size"):
        done = c.cli("import", index, f"{c.dir}/{file}", "--dir", c.dir)
        count = c.must("POST", f"/{index}/_count", {"query": {"term": {field: "7"}}})["count"] if done.returncode == 0 else None
        say(index, "exit", done.returncode, done.stderr.strip()[:150], "found", count)
        return count != 0

    c.must("PUT", "/control?timeout=30s", {"mappings": KEYWORD})
    assert finds("control"), "the control failed"
    c.must("PUT", "/_index_template/shoes", {"index_patterns": ["templated*"], "template": {"mappings": KEYWORD}})
    c.must("PUT", "/dynamic", {"mappings": {"dynamic_templates": [{"all": {"match": "size", "mapping": {"type": "keyword"}}}]}})
    c.must("PUT", "/shoes-10", {"mappings": KEYWORD, "aliases": {"aliased": {"is_write_index": True}}})
    c.must("PUT", "/shoes-9", {"aliases": {"aliased": {}}})
    if wrong := [index for index in ("templated", "dynamic", "aliased") if not finds(index)]:
        return f"size 7 is not found in {wrong}"


Cluster(22160, "--memory", "1G").attack(body)

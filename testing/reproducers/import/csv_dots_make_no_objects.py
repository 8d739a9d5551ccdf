#!/usr/bin/env python3
"""After a CSV import with a column `seller.name`, an acknowledged update of the seller's name leaves the old one searchable and counted.

Promised: docs/operations.md, Import: "Its first row names the fields, with dots for those inside objects".
Cause: crates/epochal/src/import/table.rs, `write_row`, writes the dotted name as one key, so the source has no object to merge with.
Control: the same document imported from NDJSON.
"""
from rig import *


def body(c):
    assert until(c.takes_writes, 30)

    def sellers(index, name, text):
        with open(f"{c.dir}/{name}", "w") as file:
            file.write(text)
        done = c.cli("import", index, f"{c.dir}/{name}", "--id-field", "sku", "--dir", c.dir)
        assert done.returncode == 0, done.stderr
        assert c.must("POST", f"/{index}/_update/a1", {"doc": {"seller": {"name": "bob"}}})["result"] == "updated"
        say(index, c.must("GET", f"/{index}/_source/a1"))
        answer = c.must("POST", f"/{index}/_search", {"aggs": {"by": {"terms": {"field": "seller.name.keyword"}}}})
        return [bucket["key"] for bucket in answer["aggregations"]["by"]["buckets"]]

    assert sellers("control", "shop.ndjson", '{"sku": "a1", "seller": {"name": "ann"}}\n') == ["bob"], "the control failed"
    if (found := sellers("shop", "shop.csv", "sku,seller.name\na1,ann\n")) != ["bob"]:
        return f"the listing went from ann to bob, and is counted for {found}"


Cluster(22340, "--memory", "1G").attack(body)

#!/usr/bin/env python3
"""Promise: a restored index answers as the original did, but for what operations.md lists (137, 188).
Trigger: `"index_options": "docs"` is added to a text field that exists, which the changelog tells users of bb576157 to do.
Cause: such a field still counts repeats in its length. The saved mapping does not say so, and the restored field does not.
Control: CONTROL=1 makes the field with the option.
"""
from rig import *


def body(c):
    mapping = {"properties": {"title": {"type": "text", "index_options": "docs"}}}
    c.must("PUT", "/shop", {"mappings": mapping if os.environ.get("CONTROL") else {"properties": {"title": {"type": "text"}}}})
    c.must("PUT", "/shop/_mapping", mapping)
    for id, title in enumerate(["oak oak oak elm", "oak elm ash"]):
        c.must("PUT", f"/shop/_doc/{id}", {"title": title})
    for words in ["backup", f"{c.dir}/b"], ["restore", f"{c.dir}/b", "--index", "shop", "--as", "again"]:
        assert c.cli(*words, "--dir", c.dir).returncode == 0
    old, new = ([(hit["_id"], hit["_score"]) for hit in c.must("GET", f"/{index}/_search?q=title:oak")["hits"]["hits"]] for index in ("shop", "again"))
    return old != new and f"the original gives {old}, and the restored index {new}"


Cluster(14300, "--memory", "1G").attack(body)

#!/usr/bin/env python3
"""A `query_string` is cut at a no-break space, which Lucene takes for part of a word. So Spring Data's derived queries miss a value that has one, and find others,
and a `_delete_by_query` deletes documents that it does not name. French texts, units and formatted numbers have such spaces (U+00A0, U+202F).

Promised (105, 117, 23): a request means what it means in OpenSearch, and Spring Data works unchanged.
Trigger: `findByWeight("10\\u00a0kg")` on a keyword looks for "10 kg" with a plain space. `Containing` on a text becomes `*10` or `kg*`, and finds "110 cm".
Cause: the tokens end at Rust's `char::is_whitespace` (dsl/src/query/tokens.rs:35, 36, 80). Lucene's end only at a space, a tab, CR, LF and U+3000.
Control: the same values with a middle dot in place of that space. OpenSearch 3.9 gives the expected hits for all three.
"""
from rig import *


def body(c):
    def faults(gap):
        index, value = f"/shop-{ord(gap)}", f"10{gap}kg"
        c.must("PUT", index, {"mappings": {"properties": {"weight": {"type": "keyword"}, "title": {"type": "text"}}}})
        for name, weight, title in [("meant", value, "Sack"), ("plain", "10 kg", "Box"), ("table", "25 kg", "Table 110 cm")]:
            c.must("PUT", f"{index}/_doc/{name}", {"weight": weight, "title": title})

        def found(query):
            return sorted(hit["_id"] for hit in c.must("POST", f"{index}/_search", {"query": query})["hits"]["hits"])

        equals = {"query_string": {"query": value, "fields": ["weight"], "default_operator": "and"}}
        contains = {"query_string": {"query": f"*{value}*", "fields": ["title"], "analyze_wildcard": True}}
        seen = {"equal": found(equals), "containing": found(contains)}
        c.must("POST", f"{index}/_delete_by_query", {"query": equals})
        seen["left by the deletion"] = found({"match_all": {}})
        expected = {"equal": ["meant"], "containing": [], "left by the deletion": ["plain", "table"]}
        return [f"U+{ord(gap):04X} {key}: {seen[key]}, not {it}" for key, it in expected.items() if seen[key] != it]

    assert not faults("\u00b7"), "the control failed"
    return "; ".join(faults("\u00a0") + faults("\u202f"))


Cluster(12640).attack(body)

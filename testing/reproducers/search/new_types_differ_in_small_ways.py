#!/usr/bin/env python3
"""Five small answers of the newer field types and queries differ from OpenSearch 3.9's in silence, and are not listed.

1. A `terms` of an `ip` that is ordered by `_key` goes by the text, so with a `size` it shows other addresses.
2. `fields` shows a `half_float` of 4.3 as 4.3007813, though the manual says that its values come from the source.
3. A `terms` lookup whose `path` is an object takes every value inside that, and so finds listings that nobody named.
   In OpenSearch it finds none.
4. `more_like_this` with a pattern in `fields` finds nothing, where OpenSearch uses the fields that fit.
5. `_field_caps` calls the shingles of a `search_as_you_type` objects, and lists an `ip`'s internal `._order`.

Promises: a request means what it does in OpenSearch (105, 221); nothing is silently ignored (43).

Causes: an `ip` is aggregated as its keyword; `field_values` in `crates/source/src/document.rs` shows the coerced number;
`values` in `crates/api/src/search/lookups.rs` descends into objects; `crates/suggest/src/likeness.rs` looks its fields
up by name; `crates/api/src/manage/field_caps.rs` does not know generated fields.

Control: each has a like request on a plain field. A 400 passes.
"""
from rig import *
from import_sources import *


def body(cluster):
    fields = {"sku": "keyword", "host": "ip", "rank": "long", "stars": "half_float", "price": "float", "typed": "search_as_you_type", "name_en": "text"}
    listing = lambda sku, rank: {"sku": sku, "host": f"{rank}.0.0.1", "rank": rank, "stars": 4.3, "price": 4.3, "name_en": "oak table"}
    fill(cluster, "shop", fields, {"a": listing("a", 9), "b": listing("b", 10)})
    fill(cluster, "lists", {}, {"mine": {"items": [{"sku": "a", "size": "b"}]}})
    first_key = lambda field: ({"aggs": {"a": {"terms": {"field": field, "size": 1, "order": {"_key": "asc"}}}}}, lambda it: it["aggregations"]["a"]["buckets"][0]["key"])
    shown = lambda field: ({"fields": [field]}, lambda it: it["hits"]["hits"][0]["fields"][field])
    lookup = lambda path: ({"query": {"terms": {"sku": {"index": "lists", "id": "mine", "path": path}}}}, ids)
    like = lambda field: ({"query": {"more_like_this": {"fields": [field], "like": [{"_id": "a"}], "min_term_freq": 1, "min_doc_freq": 1}}}, ids)
    wrong = []
    for make, control, of_control, trigger, right in [(first_key, "rank", 9, "host", "9.0.0.1"), (shown, "price", [4.3], "stars", [4.3]),
                                                      (lookup, "items.sku", ["a"], "items", []), (like, "name_en", ["b"], "name_*", ["b"])]:
        search, read = make(control)
        assert read(cluster.must("POST", "/shop/_search", search)) == of_control, f"the control failed for {control}"
        search, read = make(trigger)
        status, answer = cluster.ask("POST", "/shop/_search", search)
        assert status in (200, 400), answer
        if status == 200 and read(answer) != right:
            wrong.append(f"[{trigger}] gives {read(answer)}, and not {right}")
    capabilities = cluster.must("GET", "/shop/_field_caps?fields=typed*,host*")["fields"]
    return "; ".join(wrong + [f"[{name}] is listed as an object" for name, types in capabilities.items() if "object" in types])


Cluster(16480).attack(body)

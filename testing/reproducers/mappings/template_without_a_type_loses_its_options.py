#!/usr/bin/env python3
"""A dynamic template without a `type` loses `norms`, `index_options` and `index_prefixes`, so hits are missed or ranked wrongly.

What happens: Telegraf's own template has `{"match": "*", "mapping": {"norms": false}}`. The texts that it maps keep their norms, and hits come
in another order than in OpenSearch 3.9. So they do with `"index_options": "docs"`, which is dropped without even a warning. With
`index_prefixes`, a `match_phrase_prefix` finds 50 of 80 documents. `"type": "{dynamic_type}"` does the same.

Promised (43, 105, 35): nothing that could change an answer is silently ignored, and a request means what it means in OpenSearch.

Cause: `remove_from_field` in crates/api/src/manage/idle_options.rs keeps those options only if the `type` is spelt `text`.
A template's type is known only once it meets a value.

Control: the same templates with `"type": "text"`.
"""
from rig import *

OPTIONS = {"norms": False, "index_options": "docs", "index_prefixes": {}}
TEXTS = ["oak", "oak oak a b c d e f g h i j k", "oak oak oak b", *(f"red ta{n}" for n in range(80))]


def answers(cluster, index, mapping):
    cluster.must("PUT", f"/{index}", {"mappings": {"dynamic_templates": [{"texts": {"match_mapping_type": "string", "mapping": mapping}}]}})
    cluster.must("POST", f"/{index}/_bulk", [line for n, text in enumerate(TEXTS) for line in ({"index": {"_id": str(n)}}, {"title": text})])
    hits = cluster.must("GET", f"/{index}/_search?q=title:oak")["hits"]["hits"]
    count = cluster.must("POST", f"/{index}/_count", {"query": {"match_phrase_prefix": {"title": "red ta"}}})["count"]
    return [hit["_id"] for hit in hits], count


def body(cluster):
    wrong = []
    for option, value in OPTIONS.items():
        right = answers(cluster, f"control-{option}", {"type": "text", option: value})
        for name, kind in ("untyped", {}), ("dynamic", {"type": "{dynamic_type}"}):
            if (found := answers(cluster, f"{name}-{option}", {**kind, option: value})) != right:
                wrong.append(f"{name} {option}: {found}, not {right}")
    return wrong and f"the order of hits and the count of a prefix: {wrong}"


Cluster(12200, "--memory", "1G").attack(body)

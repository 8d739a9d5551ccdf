#!/usr/bin/env python3
"""A field that the mapping excludes from `_source` comes back to any reader: through `fields`, `params._source` and highlights, in hits,
inner hits, top hits and suggestions, and through the words that `more_like_this` and a lookup of terms take from a document.

OpenSearch 3.9 returns none of it, since it keeps of such a field only its postings, doc values and stored values.
Control: an index that excludes nothing shows the secret by every one of these routes.
"""
import json

from rig import Cluster

FIELDS = {"title": {"type": "text"}, "note": {"type": "text", "copy_to": "all", "fields": {"raw": {"type": "keyword"}}}, "all": {"type": "text"},
          "brand": {"type": "keyword"}, "hint": {"type": "completion"}, "attrs": {"type": "flat_object"},
          "offers": {"type": "nested", "properties": {"note": {"type": "text"}}}}
DOCUMENT = {"title": "oak", "note": "oak secret", "brand": "b", "hint": "oak", "attrs": {"a": "secret"}, "offers": [{"note": "oak secret"}]}


def routes(index):
    script = {"script": {"source": "params._source.note ?: ''"}}
    shown = [{"fields": ["*note*"]}, {"highlight": {"no_match_size": 50, "fields": {"*note": {}}}}]
    of_hits = [*shown, {"script_fields": {"s": script}}, {"sort": {"_script": {"type": "string", **script}}}]
    yield from of_hits
    yield from ({"fields": [name]} for name in ("note.raw", "all", "attrs", "attrs.a"))
    yield from ({"size": 0, "aggs": {"a": {"top_hits": options}}} for options in of_hits)
    yield from ({"collapse": {"field": "brand", "inner_hits": {"name": "a", **options}}} for options in of_hits)
    yield from ({"query": {"nested": {"path": "offers", "query": {"match_all": {}}, "inner_hits": options}}} for options in shown)
    yield {"suggest": {"a": {"prefix": "o", "completion": {"field": "hint"}}}, "fields": ["note"]}
    yield {"explain": True, "query": {"more_like_this": {"fields": ["note"], "like": {"_id": "1"}, "min_term_freq": 1, "min_doc_freq": 1, "include": True}}}
    yield {"explain": True, "query": {"terms": {"note.raw": {"index": index, "id": "1", "path": "note"}}}}


def has_secret(answer):
    """Anywhere but in a `_source`."""
    if isinstance(answer, dict):
        return any(has_secret(value) for key, value in answer.items() if key != "_source")
    return any(map(has_secret, answer)) if isinstance(answer, list) else "secret" in str(answer)


def body(c):
    leaks = {}
    for index, excludes in (("open", []), ("shut", ["note", "attrs", "offers.note"])):
        c.must("PUT", f"/{index}", {"mappings": {"_source": {"excludes": excludes}, "properties": FIELDS}})
        c.must("PUT", f"/{index}/_doc/1", DOCUMENT)
        leaks[index] = [search for search in routes(index) if has_secret(c.must("POST", f"/{index}/_search", search))]
    assert leaks["open"] == list(routes("open")), [search for search in routes("open") if search not in leaks["open"]]
    return leaks["shut"] and f"{len(leaks['shut'])} of {len(leaks['open'])} searches show it, such as {json.dumps(leaks['shut'][0])}"


Cluster(12800, "--memory", "1G").attack(body)

#!/usr/bin/env python3
"""The `completion` suggester gives no suggestions, or leaves out what was asked for, where OpenSearch 3.9 does not.

1. A context whose `path` is a keyword with a normalizer keeps the source's spelling. So the context "de" finds nothing
   for a listing with the market "DE", though a `term` on that field does.
2. With an analyzer that drops "the" and `preserve_separators` false, "oak" does not complete "The Oak Table".
3. The search's `fields`, `docvalue_fields`, `stored_fields` and `script_fields` are accepted, and no option has them.
4. An option lacks its document's `_routing`, without which a get of that document is a 404.

Promises: the suggester answers as in OpenSearch, apart from the listed differences (221); nothing is silently ignored (43).

Causes: `Suggester::best_of` in `crates/suggest/src/completion.rs` takes a context from the source's text, and `suggest`
writes only the text, index, id, score, source and contexts. `completion_keys` in `crates/source/src/structured.rs`
keeps the mark of a gap although it leaves out the separators.

Control: each case has the same request without its trigger. A 400 passes.
"""
from rig import *
from import_sources import *


def body(cluster):
    by = lambda path: {"type": "completion", "contexts": [{"name": "market", "type": "category", "path": path}]}
    fields = {
        "market": {"type": "keyword", "normalizer": "lowercase"}, "country": "keyword", "price": {"type": "long", "store": True},
        "by_market": by("market"), "by_country": by("country"), "plain": "completion",
        "joined": {"type": "completion", "analyzer": "stop", "preserve_separators": False},
    }
    listing = {"market": "DE", "country": "de", "price": 5, "by_market": "oak", "by_country": "oak", "plain": "oak", "joined": "The Oak Table"}
    fill(cluster, "shop", fields, {"1": listing, "2": {"joined": "Elm Table"}})
    cluster.must("PUT", "/shop/_doc/3?routing=north&refresh=true", {"plain": "teak"})

    def options(field, prefix, search={}, **more):
        suggest = {"s": {"prefix": prefix, "completion": {"field": field, **more}}}
        status, answer = cluster.ask("POST", "/shop/_search", {"suggest": suggest, **search})
        assert status in (200, 400), answer
        return answer["suggest"]["s"][0]["options"] if status == 200 else None

    assert options("by_country", "oa", contexts={"market": "de"}) and options("joined", "elm") and options("plain", "oa"), "the control failed"
    wrong = []
    if options("by_market", "oa", contexts={"market": "de"}) == []:
        wrong.append("a normalized context finds nothing")
    if options("joined", "oak") == []:
        wrong.append("oak does not complete The Oak Table")
    wishes = {"fields": ["price"], "docvalue_fields": ["price"], "stored_fields": ["price"], "script_fields": {"price": {"script": "doc['price'].value"}}}
    for key, wish in wishes.items():
        wrong += [f"{key} is ignored" for it in options("plain", "oa", {key: wish}) or [] if it.get("fields") != {"price": [5]}]
    wrong += ["an option has no _routing" for it in options("plain", "te") if it.get("_routing") != "north"]
    return "; ".join(wrong)


Cluster(16390).attack(body)

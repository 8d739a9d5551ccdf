#!/usr/bin/env python3
"""A switch keeps the dynamic templates, `_source` and analyzers that its `dest` replaces or resets, in silence (J8 by other routes).

1. `dest.mappings.dynamic_templates` is put *behind* the source's, so an old rule of another name still wins, and `[]` removes nothing. (`PUT _mapping` with the same body replaces the list.)
2. `"_source": {"includes": ["cost"]}` is merged with the old `"excludes": ["cost"]`, so that every hit is empty.
3. `"analysis": {"analyzer": {"default": null}}`, which in `PUT _settings` "resets all of that part", is accepted and ignored. A switch is the only way to be rid of an indexing analyzer.

Promised (43): "Nothing that could change an answer is silently ignored"; docs/api.md: `dest.mappings` and `dest.settings` are "what is to differ from the source".

Cause: `Draft::give_way_to` in crates/api/src/manage/definition.rs drops only `properties`, and parts of analysis that have a `type` or `tokenizer`. For all else, `fill_from` treats the source as a composable template.

Control: a dynamic template of the same name is replaced.
"""
from rig import *


def body(cluster):
    def switch(name, definition, dest):
        cluster.must("PUT", f"/{name}-1", {"aliases": {name: {}}, **definition})
        cluster.must("PUT", f"/{name}/_doc/1", {"title": "oak tables", "cost": 3})
        status, answer = cluster.ask("POST", "/_reindex/_switch", {"source": {"index": name}, "dest": {"index": f"{name}-2", **dest}})
        assert status == 400 or answer["switched"], answer
        return status == 200

    def rules(**types):
        return {"mappings": {"dynamic_templates": [{name: {"match": "price_*", "mapping": {"type": kind}}} for name, kind in types.items()]}}

    def price(name):
        cluster.must("PUT", f"/{name}/_doc/2", {"price_chf": 9.5})
        return cluster.must("POST", f"/{name}/_search", {"aggs": {"p": {"max": {"field": "price_chf"}}}})["aggregations"]["p"]["value"]

    assert switch("control", rules(whole="integer"), rules(whole="double")) and price("control") == 9.5
    wrong = []
    for name, dest in [("renamed", rules(prices="double")), ("emptied", rules())]:
        if switch(name, rules(whole="integer"), dest) and price(name) != 9.5:
            wrong.append(f"with {name} dynamic templates, 9.5 counts as {price(name)}")
    if switch("source", {"mappings": {"_source": {"excludes": ["cost"]}}}, {"mappings": {"_source": {"includes": ["cost"]}}}):
        wrong += ["_source is empty"] * (cluster.must("GET", "/source/_doc/1").get("_source") != {"cost": 3})
    default = lambda analyzer: {"settings": {"analysis": {"analyzer": {"default": analyzer}}}}
    if switch("words", default({"type": "keyword"}), default(None)):
        wrong += ["the analyzer that was reset is still used"] * (cluster.must("GET", "/words/_count?q=title:oak")["count"] != 1)
    return "; ".join(wrong) or None


Cluster(13600, "--memory", "1G").attack(body)

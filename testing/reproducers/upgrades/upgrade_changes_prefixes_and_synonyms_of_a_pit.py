#!/usr/bin/env python3
"""During an upgrade from bb576157, the two builds give one search of one point in time other hits. Afterwards it does not keep its answers.

The searches are a `match_phrase_prefix` and a `prefix` of a `search_as_you_type`, a `match` whose analyzer protects a word before its synonyms,
and a sort with `track_scores`. A client that pages through a load balancer so gets pages of two different results.

Promised (34, 154, 293): equal requests at one epoch get equal answers. Until an upgrade is finished searches keep their old answers, and a point in time
from before it keeps them.
Cause: `search/gateway/prefixes.rs`, `dsl/query/varieties.rs`, `can_be_parted` in `source/analyzer/mod.rs` and `add_hidden_keys` in `api/search/body.rs`
do not ask for the cluster version of the epoch that they read.
Control: the same restart with the old build.

PREVIOUS is the program of the last release, b6cd905b.
"""
from mixed_builds import *

DEFINITION = {
    "settings": {"analysis": {
        "filter": {"brands": {"type": "keyword_marker", "keywords": ["adidas"]}, "same": {"type": "synonym_graph", "synonyms": ["sofa, couch"]}},
        "analyzer": {"kept": {"tokenizer": "standard", "filter": ["brands", "porter_stem"]},
                     "asked": {"tokenizer": "standard", "filter": ["brands", "same", "porter_stem"]}}}},
    "mappings": {"properties": {"box": {"type": "search_as_you_type"}, "title": {"type": "text", "analyzer": "kept", "search_analyzer": "asked"}}},
}
SEARCHES = {
    "match_phrase_prefix": {"query": {"match_phrase_prefix": {"box": "oak ta"}}},
    "prefix": {"query": {"prefix": {"box": "oak ta"}}},
    "match": {"query": {"match": {"title": "adidas"}}},
    "track_scores": {"query": {"match": {"title": "shoe"}}, "sort": ["price"], "track_scores": True},
}


def answers(cluster, pit, via):
    def ask(search):
        hits = cluster.must("POST", "/_search", {**search, "size": 3, "pit": {"id": pit}}, via=via)["hits"]
        return hits["total"]["value"], [hit["_id"] for hit in hits["hits"]]

    return {name: ask(search) for name, search in SEARCHES.items()}


def body():
    with cluster_of(previous(), 11200) as cluster:
        cluster.must("PUT", "/shop", DEFINITION)
        listing = lambda n: {"box": f"oak table{n}", "title": "adidas shoe" + " red" * (n % 7), "price": 5}
        cluster.must("POST", "/shop/_bulk", [line for n in range(80) for line in ({"index": {"_id": str(n)}}, listing(n))])
        pit = cluster.must("POST", "/shop/_search/point_in_time?keep_alive=5m")["pit_id"]
        before = answers(cluster, pit, "a1")
        restart(cluster, previous(), "a1")
        assert answers(cluster, pit, "a1") == answers(cluster, pit, "b1") == before, "the control failed"

        restart(cluster, NEW, "a1")
        during = answers(cluster, pit, "a1")
        restart(cluster, NEW, "b1", "c1")
        finish(cluster)
        after = answers(cluster, pit, "a1")
        changed = [name for name in SEARCHES if not before[name] == during[name] == after[name]]
        return "; ".join(f"{name}: {before[name]} before, {during[name]} during, {after[name]} after" for name in changed)


judge(body)

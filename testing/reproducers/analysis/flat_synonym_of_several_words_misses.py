#!/usr/bin/env python3
"""With the filter `synonym` and the rule "ny, new york", a search for all words of "new york", or for that phrase, misses "ny".

Promise 105 (API.md: matching follows OpenSearch 3), which finds both listings.
Cause: Lucene lets a single word cover all the words that it is a synonym of. `flat_synonyms` in crates/source/src/analyzer/additions.rs
lets it cover the first, so the search asks for "ny york".
Control: the same rule in a `synonym_graph`.
"""
from rig import *


def body(c):
    def counts(kind):
        analysis = {"filter": {"same": {"type": kind, "synonyms": ["ny, new york"]}}, "analyzer": {"asking": {"tokenizer": "standard", "filter": ["same"]}}}
        title = {"type": "text", "analyzer": "standard", "search_analyzer": "asking"}
        c.must("PUT", f"/{kind}?timeout=30s", {"settings": {"analysis": analysis}, "mappings": {"properties": {"title": title}}})
        for title in ("ny poster", "new york poster"):
            c.must("POST", f"/{kind}/_doc", {"title": title})
        queries = [{"match": {"title": {"query": "new york", "operator": "and"}}}, {"match_phrase": {"title": "new york poster"}}]
        return [c.must("POST", f"/{kind}/_count", {"query": query})["count"] for query in queries]

    assert counts("synonym_graph") == [2, 2], "the control failed"
    return (found := counts("synonym")) != [2, 2] and f"the words and the phrase found {found} of 2 listings"


Cluster(12700, "--memory", "1G").attack(body)

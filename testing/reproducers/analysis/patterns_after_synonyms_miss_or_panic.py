#!/usr/bin/env python3
"""A pattern that follows `synonym_graph` in an analyzer is read by the old rules in searches, which then miss documents or get a 500.

The analyzer is `whitespace`, `lowercase`, `synonym_graph` and a `pattern_replace`, in a new index of a new cluster.
- With the pattern `\\W`, "Café" is indexed as `caf`, as Java's rules have it and as `_analyze` shows. A search looks for `café`. So a `match` does not find
  the document by its own title, and a `_delete_by_query` with `must_not` of that `match` deletes the very document that was to be kept.
- With a pattern that has `\\b` or a look-around, such as `^0+(?=\\d)` for leading zeros, documents are accepted, but every `match` panics and gets a 500.

Promises: docs/api.md, Analyzers ("Patterns are Java's", and "An index keeps the rules of analysis that it was made under"); 81 (any other 500 is a bug).

Cause: `Analyzer::stretches_within` in crates/source/src/analyzer/mod.rs makes the analyzer for the filters after the synonyms from `Analyzer::KEYWORD`, and so gives it
`AnalysisRules::V7` in place of `self.rules`. `Regex::of` then builds the pattern in Rust's syntax, with no limit on its size, and expects that to succeed.

The control has the same analyzers without the synonyms, none of which is in any text here.
"""
from bystanders import *


def outcome(cluster, index, pattern, title, has_synonyms):
    filters = {"same": {"type": "synonym_graph", "synonyms": ["sofa, couch"]}, "tidy": {"type": "pattern_replace", "pattern": pattern}}
    chain = lambda *middle: {"tokenizer": "whitespace", "filter": ["lowercase", *middle, "tidy"]}
    analysis = {"filter": filters, "analyzer": {"kept": chain(), "asked": chain("same") if has_synonyms else chain()}}
    field = {"type": "text", "analyzer": "kept", "search_analyzer": "asked"}
    cluster.must("PUT", f"/{index}", {"settings": {"analysis": analysis}, "mappings": {"properties": {"title": field}}})
    cluster.must("PUT", f"/{index}/_doc/1", {"title": title})
    tokens = [it["token"] for it in cluster.must("POST", f"/{index}/_analyze", {"analyzer": "asked", "text": title})["tokens"]]
    match = {"match": {"title": title}}
    status, answer = cluster.ask("POST", f"/{index}/_count", {"query": match})
    deleted = cluster.ask("POST", f"/{index}/_delete_by_query", {"query": {"bool": {"must_not": match}}})[1].get("deleted")
    say(f"{pattern} with synonyms {has_synonyms}: tokens {tokens}; match of [{title}]: {status}, count {answer.get('count')}; must_not deleted {deleted}")
    return None if (status, answer.get("count"), deleted) == (200, 1, 0) else f"with [{pattern}] a match got {status} and found {answer.get('count')}"


def attack(cluster):
    cases = [(r"\W", "Café"), (r"^0+(?=\d)", "007")]
    assert not any(outcome(cluster, f"control-{n}", *case, False) for n, case in enumerate(cases))
    faults = list(filter(None, [outcome(cluster, f"shop-{n}", *case, True) for n, case in enumerate(cases)]))
    say("panics:", cluster.panics())
    return "; ".join(faults) or None


Guarded(17130).attack(attack)

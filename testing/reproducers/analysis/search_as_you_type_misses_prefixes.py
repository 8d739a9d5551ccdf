#!/usr/bin/env python3
"""A `search_as_you_type` field finds nothing for "oak c", though it has "oak crate", once 50 other words begin with c.

OpenSearch answers `match_phrase_prefix` and `prefix` on such a field from the prefixes that it has indexed. So there
`max_expansions` plays no part, and a `prefix` may have several words. That is what the type is for. Here both are
answered as on a plain `text`, without a warning, so a shop's search box loses hits as its vocabulary grows. OpenSearch
3.9 finds both listings with each of the two searches.

Promises: prefixes match as in OpenSearch, apart from the listed differences (38); nothing is silently ignored (43).
docs/api.md says only that the type has no `._index_prefix`, which neither search names.

Cause: `generated` in `crates/source/src/varieties.rs` makes only the shingles, and nothing in `crates/dsl/src/query`
looks at `Variety::SearchAsYouType`. So `text.rs` limits the prefix to the first 50 words of the index.

Control: `match_phrase_prefix` in an index without the other words, and a `prefix` of one word. A 400 passes.
"""
from rig import *
from import_sources import *

WANTED = {"crate": {"title": "oak crate"}, "cupboard": {"title": "oak cupboard"}}


def faults(cluster, index, query):
    status, answer = cluster.ask("POST", f"/{index}/_search", {"query": query})
    assert status in (200, 400), answer
    return [] if status == 400 or sorted(ids(answer)) == sorted(WANTED) else [f"{json.dumps(query)} finds {len(ids(answer))} of 2"]


def body(cluster):
    others = {a + b: {"title": f"pine c{a}{b}"} for a in "abcdefgh" for b in "abcdefgh"}
    fill(cluster, "small", {"title": "search_as_you_type"}, WANTED)
    fill(cluster, "large", {"title": "search_as_you_type"}, others | WANTED)
    phrase = {"match_phrase_prefix": {"title": "oak c"}}
    assert not faults(cluster, "small", phrase) + faults(cluster, "large", {"prefix": {"title": "oa"}}), "the control failed"
    return "; ".join(faults(cluster, "large", phrase) + faults(cluster, "large", {"prefix": {"title": "oak c"}}))


Cluster(16370).attack(body)

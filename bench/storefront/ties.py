"""Some searches take the best so many of something, and have several right answers if that cuts through a tie."""

import math

MAX_WINDOW = 10_000


def clear_of_ties(scores, count, is_whole):
    """The next count that parts no equals among some descending scores. If they end first, the last before it."""
    is_clear = lambda at: not math.isclose(scores[at - 1], scores[at], rel_tol=1e-5)
    if count >= len(scores):
        return count
    later = [*filter(is_clear, range(count, len(scores))), *[len(scores)] * is_whole]
    return (later + [*filter(is_clear, range(count, 0, -1)), count])[0]


def with_a_clear_window(search, opensearch):
    best = opensearch.search("listings", {"query": search["query"], "size": MAX_WINDOW, "stored_fields": "_none_"})
    scores = [hit["_score"] for hit in best["hits"]["hits"]]
    window = clear_of_ties(scores, search["rescore"]["window_size"], len(scores) < MAX_WINDOW)
    return search | {"rescore": search["rescore"] | {"window_size": window}}


def with_a_clear_choice_of_words(search, opensearch):
    options = search["query"]["more_like_this"]
    [like] = options["like"]
    vectors = opensearch.send("POST", f"/listings/_termvectors/{like['_id']}", {"fields": options["fields"], "term_statistics": True})
    documents = opensearch.send("GET", "/listings/_count")["count"]
    weight = lambda word: word["term_freq"] * (1 + math.log((documents + 1) / (word["doc_freq"] + 1)))
    is_held = lambda word: word["doc_freq"] >= options.get("min_doc_freq", 5)
    fields = [sorted(map(weight, filter(is_held, it["terms"].values())), reverse=True) for it in vectors["term_vectors"].values()]
    count = options["max_query_terms"]
    while (wider := max(clear_of_ties(weights, count, True) for weights in fields)) > count:
        count = wider
    return search | {"query": {"more_like_this": options | {"max_query_terms": count}}}


def untied(search, opensearch):
    """The search with any such cut moved past the tie, as OpenSearch alone sees it. It then has one right answer."""
    if "rescore" in search:
        return with_a_clear_window(search, opensearch)
    if "more_like_this" in search.get("query", {}):
        return with_a_clear_choice_of_words(search, opensearch)
    return search

#!/usr/bin/env python3
"""Under `dfs_query_then_fetch`, a `min_score` in a `knn`'s filter, a `post_filter` or an aggregation's filter keeps 2 of 42 equal documents.

Promised (310; docs/api/search.md): several indexes then "score by the statistics of all, so that equal documents score alike". The changelog
says that a `min_score` in a filter now does.
Cause, by reading: `wanted_by` (search/gateway/pooled.rs) does not go into the filter of a `Query::Nearest`, and is not given the other two. A word that the
main query happens to have is pooled for them too, so the same filter means two things.
Control: the same filter in a `bool` keeps all 42, as each of the three does in one index with all the documents.
"""
from writes_and_tasks import *

OAK = {"function_score": {"query": {"match": {"title": "oak"}}, "min_score": 0.2}}
SEARCHES = {"knn": {"query": {"knn": {"look": {"vector": [1], "k": 100, "filter": OAK}}}}, "post_filter": {"post_filter": OAK},
            "aggregation": {"aggs": {"oak": {"filter": OAK}}}}


def body(c):
    first, second = ["oak table"] * 40 + ["pine chair"], ["pine chair"] * 40 + ["oak table"] * 2
    for index, titles in ("shop-1", first), ("shop-2", second), ("all", first + second):
        c.must("PUT", f"/{index}", {"mappings": {"properties": {"title": {"type": "text"}, "look": {"type": "knn_vector", "dimension": 1}}}})
        load(c, index, [(n, {"title": title, "look": [1]}) for n, title in enumerate(titles)])

    def kept(index, search):
        answer = c.must("POST", f"/{index}/_search?search_type=dfs_query_then_fetch", search)
        return answer["aggregations"]["oak"]["doc_count"] if "aggs" in search else answer["hits"]["total"]["value"]

    assert kept("shop-*", {"query": {"bool": {"filter": OAK}}}) == 42, "the control failed"
    assert all(kept("all", search) == 42 for search in SEARCHES.values()), "the control failed"
    wrong = {name: count for name, search in SEARCHES.items() if (count := kept("shop-*", search)) != 42}
    return wrong and f"of 42 equal documents, these keep {wrong}"


Cluster(14060, "--memory", "1G").attack(body)

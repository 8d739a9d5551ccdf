#!/usr/bin/env python3
"""Haystack's BM25 retriever, and so its hybrid one, gets a 400 for every question of over 255 characters, with its default settings.

Promised (117): Haystack's store works unchanged; (API.md) matching follows OpenSearch, which answers it. docs/limits.md has no such limit.
Trigger: the retriever sends a `multi_match` of all fields with `"fuzziness": 0`. Its index always has a keyword, `id`, for which the whole question is one word.
Cause: `Compiler::near` (dsl/query/inexact.rs) refuses a word of over `Fuzzy::MAX_CHARS` before it looks whether any edit is allowed, and
though a search of all fields is lenient. So it also fails with `AUTO`, and in any search box with typos that includes a keyword.
Control: the same question without `fuzziness`, and its first 255 characters with it.
"""
from writes_and_tasks import *

QUESTION = ("I bought an oak table from you last spring, and one of its legs has begun to wobble since we moved house. The seller says that the warranty "
            "does not cover damage in transport, but I think that the joint was badly glued from the start. What can I do to get it repaired or replaced?")


def body(c):
    # The mapping and the document are those of opensearch-haystack 9.0.0.
    c.must("PUT", "/default", {"mappings": {"properties": {"embedding": {"type": "knn_vector", "index": True, "dimension": 2}, "content": {"type": "text"}},
                                            "dynamic_templates": [{"strings": {"match_mapping_type": "string", "mapping": {"type": "keyword"}}}]}})
    c.must("PUT", "/default/_doc/1", {"id": "1", "content": "The warranty covers badly glued joints.", "embedding": [1, 0]})

    def search(text, **options):
        query = {"bool": {"must": [{"multi_match": {"query": text, "type": "most_fields", "operator": "OR", **options}}]}}
        status, answer = c.ask("POST", "/default/_search", {"query": query, "size": 10, "_source": {"excludes": ["embedding"]}})
        return [hit["_id"] for hit in answer["hits"]["hits"]] if status == 200 else f"{status} {answer['error']['reason']}"

    assert len(QUESTION) > 255 and search(QUESTION) == search(QUESTION[:255], fuzziness=0) == search(QUESTION[:255], fuzziness="AUTO") == ["1"], "the control failed"
    wrong = {it: found for it in (0, "AUTO") if (found := search(QUESTION, fuzziness=it)) != ["1"]}
    return wrong and f"by its fuzziness, a question of {len(QUESTION)} characters gets {wrong}"


Cluster(22100, "--memory", "1G").attack(body)

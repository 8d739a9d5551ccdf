#!/usr/bin/env python3
"""An index's `default_search_quoted` analyzer is taken without a word, and then no phrase uses it.

Promised: docs/switching.md: "a search that succeeds means what it did".
Cause: nothing knows the name, so it is an analyzer that no field uses. OpenSearch analyses every phrase with it.
The hits below are those of OpenSearch 3.9. To refuse the index would do as well. CONTROL=1 gives the analyzer another name.
"""
from rig import *

TITLES = {"band": "the who", "doctor": "doctor who"}


def body(c):
    control = os.environ.get("CONTROL")
    analyzers = {"default": {"type": "standard"}, "default_search": {"type": "stop"}, "other" if control else "default_search_quoted": {"type": "standard"}}
    status, answer = c.ask("PUT", "/shop", {"settings": {"analysis": {"analyzer": analyzers}}, "mappings": {"properties": {"title": {"type": "text"}}}})
    if status == 400 and "default_search_quoted" in str(answer):
        return None
    assert status == 200, answer
    c.must("POST", "/shop/_bulk", [line for id, it in TITLES.items() for line in ({"index": {"_id": id}}, {"title": it})])
    wanted = ["band", "doctor"] if control else ["band"]
    wrong = []
    for query in {"match_phrase": {"title": "the who"}}, {"query_string": {"query": 'title:"the who"'}}:
        found = sorted(hit["_id"] for hit in c.must("POST", "/shop/_search", {"query": query})["hits"]["hits"])
        if found != wanted:
            wrong.append(f"{json.dumps(query)} finds {found}, and in OpenSearch {wanted}")
    return "; ".join(wrong)


Cluster(25800, "--memory", "1G").attack(body)

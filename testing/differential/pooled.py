"""Compares the scores of `dfs_query_then_fetch` with OpenSearch's, on indexes so small that they often lack a search's words."""

import argparse
import json
import random
import re
import sys
from typing import Any

from corpus import Corpus
from extras import PARTS
from main import Server, difference
from nested import NestedSearches
from searches import Searches

# OpenSearch leaves an index out of the statistics if its values rule it out. See docs/compatibility.md.
BY_VALUES = re.compile("range|price|sizes|weight'|stars|listed|hash|widths|needs|geo_")


def scores(server: Server, query: dict[str, Any]) -> dict[str, float]:
    search = {"query": query, "size": 10000, "_source": False, "track_total_hits": True}
    answer = server.send("POST", "/part-*/_search?search_type=dfs_query_then_fetch", search)
    return {hit["_id"]: hit["_score"] for hit in answer["hits"]["hits"]}


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--epochal", required=True, help="a URL; its indexes `part-*` are replaced")
    parser.add_argument("--opensearch", required=True, help="likewise")
    parser.add_argument("--prefix", default="", help="for the names of those indexes")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--documents", type=int, default=60)
    parser.add_argument("--searches", type=int, default=3000)
    options = parser.parse_args()
    servers = [Server(url, options.prefix) for url in (options.epochal, options.opensearch)]
    corpus = Corpus(random.Random(options.seed))
    documents = {str(number): corpus.listing(number) for number in range(options.documents)}
    for server in servers:
        for place, part in enumerate(PARTS):
            server.create(part, 1)
            share = list(documents.items())[place :: len(PARTS)]
            server.bulk(part, [it for key, source in share for it in ({"index": {"_id": key}}, source)])

    plain, nested = Searches(corpus, documents), NestedSearches(corpus, documents)
    disagreements = excused = 0
    for number in range(options.searches):
        query = nested.search()["query"] if number % 8 == 0 else plain.query(corpus.rng.choice([0, 0, 0, 1]))
        ours, theirs = (scores(server, query) for server in servers)
        unlike = difference(ours, theirs, "score")
        if unlike and ours.keys() == theirs.keys() and BY_VALUES.search(str(query)):
            excused += 1
        elif unlike:
            disagreements += 1
            print(f"{unlike}\n    {json.dumps(query, ensure_ascii=False)}", flush=True)
    print(f"{options.searches} searches, {excused} scored otherwise beside a number, date or point: {disagreements} disagreements")
    return 1 if disagreements else 0


if __name__ == "__main__":
    sys.exit(main())

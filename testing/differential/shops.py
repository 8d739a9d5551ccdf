#!/usr/bin/env python3
"""Compares similarities, features, completions, shingles and similar documents with OpenSearch, on edited documents.

    testing/differential/shops.py EPOCHAL_URL OPENSEARCH_URL [SEED] [DOCUMENTS] [SEARCHES]
"""

import collections
import json
import random
import sys

from corpus import Corpus
from main import NO_SHORT_CUTS, Server, compare_search

TEXTS = {
    "flat": {"similarity": "flat"},
    "steep": {"similarity": "steep"},
    "bare": {"norms": False},
    "yes": {"similarity": "boolean"},
    "both": {"analyzer": "both"},
}
SETTINGS = {
    "similarity": {"flat": {"type": "BM25", "b": 0}, "steep": {"type": "LegacyBM25", "k1": 3, "b": 1}},
    "analysis": {
        "filter": {"same": {"type": "synonym", "synonyms": ["program, software", "copy => replica", "source code, text"]}},
        "analyzer": {"both": {"tokenizer": "standard", "filter": ["lowercase", "same"]}},
    },
}
FIELDS = {
    "title": {"type": "text", "fields": {name: {"type": "text"} | options for name, options in TEXTS.items()}},
    "typed": {"type": "search_as_you_type"},
    "asked": {"type": "completion", "contexts": [{"name": "shelf", "type": "category", "path": "shelf"}]},
    "shelf": {"type": "keyword"},
    "sales": {"type": "rank_feature"},
    "topics": {"type": "rank_features"},
    "from": {"type": "ip", "ignore_malformed": True},
}


def main(ours, theirs, seed=1, count=5000, searches=1500):
    epochal, opensearch = Server(ours, "shops-"), Server(theirs, "shops-")
    rng, tally, documents = random.Random(seed), collections.Counter(), {}
    corpus = Corpus(rng)
    # No two weights tie.
    weights = iter(rng.sample(range(1, 1 << 20), 8 * count))

    def listing():
        title = corpus.stretch(9) or "empty"
        return {
            "title": title,
            "typed": title,
            "asked": {"input": "".join(filter(str.isascii, title)).strip() or "none", "weight": next(weights)},
            "shelf": rng.choice("abc"),
            "sales": rng.paretovariate(1),
            "topics": {f"t{rng.randrange(8)}": rng.uniform(0.01, 90) for _ in range(3)},
            "from": rng.choice([f"10.{rng.randrange(4)}.{rng.randrange(256)}.1", "::1", "nowhere"]),
        }

    def words(most):
        all_words = rng.choice(list(documents.values()))["title"].split() or ["empty"]
        return " ".join(all_words[rng.randrange(len(all_words)) :][: rng.randint(1, most)])

    def feature():
        curves = [{}, {"linear": {}}, {"log": {"scaling_factor": 2}}, {"sigmoid": {"pivot": 7, "exponent": 0.6}}]
        return {"rank_feature": {"field": rng.choice(["sales", f"topics.t{rng.randrange(9)}"])} | rng.choice(curves)}

    def search():
        field, shingles = f"title.{rng.choice(list(TEXTS))}", ["typed", "typed._2gram", "typed._3gram"]
        completion = {"field": "asked", "contexts": {"shelf": rng.sample("abc", 2)}, "size": rng.choice([1, 5, 40])}
        like = {"like": words(9), "fields": ["title"], "min_term_freq": 1, "min_doc_freq": rng.choice([1, 5])}
        return rng.choice([
            {"query": {"match": {field: words(4)}}},
            {"query": {"match_phrase": {field.replace("both", "flat"): words(3)}}},
            {"query": feature()},
            {"query": {"bool": {"must": {"match": {"title": words(2)}}, "should": [feature(), feature()]}}},
            {"query": {"multi_match": {"query": words(4) + "x"[: rng.randrange(2)], "type": "bool_prefix", "fields": shingles}}},
            {"query": {"more_like_this": like}},
            {"query": {"constant_score": {"filter": {"term": {"from": f"10.{rng.randrange(4)}.64.0/{rng.randint(14, 24)}"}}}}},
            {"query": {"match_none": {}}, "suggest": {"s": {"prefix": words(2)[: rng.randint(1, 9)], "completion": completion}}},
        ]) | {"_source": ["title"]}

    assert Server(theirs).send("PUT", "/_cluster/settings", {"transient": NO_SHORT_CUTS})["acknowledged"]
    for server in epochal, opensearch:
        server.send("DELETE", "/listings")
        assert server.send("PUT", "/listings", {"settings": SETTINGS, "mappings": {"properties": FIELDS}})["acknowledged"]
    # Only Epochal is edited, since OpenSearch's statistics would count what was deleted.
    for _ in range(30):
        lines = []
        for key in rng.sample(range(count), count // 10):
            action = rng.choice(["index", "index", "update", "delete"]) if key in documents else "index"
            patch = dict(rng.sample([item for item in listing().items() if item[0] not in ("topics", "asked")], 2))
            documents[key] = documents[key] | patch if action == "update" else documents[key] if action == "delete" else listing()
            lines += [{action: {"_id": key}}, *{"index": [documents[key]], "update": [{"doc": patch}], "delete": []}[action]]
            if action == "delete":
                del documents[key]
        epochal.bulk("listings", lines)
    opensearch.bulk("listings", [it for key, source in documents.items() for it in ({"index": {"_id": key}}, source)])
    for _ in range(searches):
        asked = search()
        if unlike := compare_search(epochal, Unmarked(opensearch), asked, tally):
            tally["disagreements"] += 1
            print(f"{unlike}\n    {json.dumps(asked, ensure_ascii=False)}")
    for server in epochal, opensearch:
        server.send("DELETE", "/listings")
    print(f"{searches} searches, {tally['with hits']} with hits, {tally['with suggestions']} with suggestions: {tally['disagreements']} disagreements")
    return tally["disagreements"] > 0


class Unmarked:
    """OpenSearch, without the `_ignored` of its hits."""

    def __init__(self, server):
        self.server = server

    def search(self, index, search):
        without = lambda members: {key: value for key, value in members.items() if key != "_ignored"}
        return json.loads(json.dumps(self.server.search(index, search)), object_hook=without)


if __name__ == "__main__":
    sys.exit(main(*sys.argv[1:3], *map(int, sys.argv[3:])))

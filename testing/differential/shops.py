#!/usr/bin/env python3
"""Compares similarities, features, completions, corrections, similar documents, polygons, and aggregations with scripts with OpenSearch.

    testing/differential/shops.py EPOCHAL_URL OPENSEARCH_URL [SEED] [DOCUMENTS] [SEARCHES]
"""

import collections
import json
import random
import re
import sys

from corpus import Corpus
from main import NO_SHORT_CUTS, Server, compare_search

TEXTS = {
    "flat": {"similarity": "flat"},
    "steep": {"similarity": "steep"},
    "bare": {"norms": False},
    "yes": {"similarity": "boolean"},
    "both": {"analyzer": "both"},
    "once": {"index_options": "docs"},
    "both_once": {"analyzer": "both", "index_options": "docs"},
}
SETTINGS = {
    "similarity": {"flat": {"type": "BM25", "b": 0}, "steep": {"type": "LegacyBM25", "k1": 3, "b": 1}},
    "analysis": {
        "filter": {
            "same": {"type": "synonym", "synonyms": ["program, software", "copy => replica", "source code, text"]},
            "triples": {"type": "shingle", "max_shingle_size": 3},
        },
        "analyzer": {
            name: {"tokenizer": "standard", "filter": ["lowercase", last]}
            for name, last in [("both", "same"), ("triples", "triples"), ("reverse", "reverse")]
        },
    },
}
FIELDS = {
    "title": {"type": "text", "fields": {name: {"type": "text"} | options for name, options in TEXTS.items()}},
    "typed": {"type": "search_as_you_type"},
    "typed_both": {"type": "search_as_you_type", "analyzer": "both"},
    "asked": {"type": "completion", "contexts": [{"name": "shelf", "type": "category", "path": "shelf"}]},
    "about": {"type": "text", "fields": {name: {"type": "text", "analyzer": name} for name in ["triples", "reverse"]}},
    "shelf": {"type": "keyword"},
    "tags": {"type": "keyword"},
    "price": {"type": "double"},
    "sizes": {"type": "integer"},
    "listed": {"type": "date"},
    "place": {"type": "geo_point"},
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

    def point():
        return {"lat": rng.uniform(-80, 80), "lon": rng.uniform(-179, 179)}

    def listing():
        title = corpus.stretch(9) or "empty"
        return {
            "title": title,
            "typed": title,
            "typed_both": title,
            "asked": {"input": "".join(filter(str.isascii, title)).strip() or "none", "weight": next(weights)},
            "about": corpus.stretch(60),
            "shelf": rng.choice("abc"),
            "tags": rng.sample(["new", "oak", "red", "sale", "used", "Red"], rng.randrange(4)),
            "price": rng.randrange(2000) / 4,
            "sizes": rng.choices(range(30, 45), k=rng.randrange(4)),
            "listed": f"2024-{rng.choice([1, 2, 3, 7]):02}-{rng.randint(10, 28)}",
            "place": [point() for _ in range(rng.randrange(3))],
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

    def some(**options):
        return {name: rng.choice(values) for name, values in options.items() if rng.random() < 0.4}

    def correction():
        mistype = lambda word, at: word[:at] + rng.choice(["", "e", "s"]) + word[at + 1 :]
        text = " ".join(mistype(word, rng.randrange(1, 9)) for word in words(5).split())
        generator = lambda field: {"field": field} | some(suggest_mode=["always", "popular"], min_word_length=[2, 3], size=[2, 20])
        backwards = generator("about.reverse") | {"pre_filter": "reverse", "post_filter": "reverse"}
        shares = {"unigram_lambda": 0.2, "bigram_lambda": 0.3, "trigram_lambda": 0.5}
        options = some(
            direct_generator=[[generator("about.triples")], [generator("title")], [generator("about"), backwards]],
            smoothing=[{"laplace": {"alpha": 0.7}}, {"linear": shares}],
            gram_size=[1, 2, 3], max_errors=[1, 2], confidence=[0, 2], size=[1, 8],
        )
        return {"text": text, "phrase": {"field": rng.choice(["about", "about.triples"])} | options}

    def scripted():
        number = rng.choice([
            {"script": "doc.price.value * 2"}, {"script": "doc['sizes']"}, {"script": "doc.sizes.empty ? null : doc.sizes.value"},
            {"field": "sizes", "script": "_value / 4"}, {"field": "price", "script": "_value - doc.tags.size()"},
            {"field": "unmapped", "script": "_value"},
        ])
        value = rng.choice([
            number, {"script": "doc.shelf.value + doc.tags.size()"}, {"script": "doc.price.value > 99"}, {"script": "doc.tags"},
            {"field": "tags", "script": "'Tag: ' + _value.toLowerCase()"}, {"script": "doc.sizes", "value_type": "long"},
        ])
        return rng.choice([
            {rng.choice(["stats", "min", "max", "sum", "avg", "extended_stats"]): number},
            {"histogram": number | {"interval": 50}},
            {"range": number | {"ranges": [{"to": 35}, {"from": 9, "to": 200}]}},
            {"terms": value | {"shard_size": 10000} | some(size=[2, 50], min_doc_count=[3], order=[{"_key": "desc"}])},
            {rng.choice(["cardinality", "value_count"]): value} if "price" not in str(value) else {"value_count": value},
        ])

    def buckets():
        return rng.choice([
            {"terms": {"field": rng.choice(["tags", "sizes"])} | some(size=[4], min_doc_count=[0])},
            {"histogram": {"field": "price", "interval": 60}},
            {"range": {"field": "price", "ranges": [{"to": 5}, {"from": 5, "to": 200}, {"from": 100}]} | some(keyed=[True])},
            {"date_histogram": {"field": "listed", "calendar_interval": "month"} | some(min_doc_count=[1])},
        ])

    def pipelines():
        parent, gaps = buckets(), lambda: some(gap_policy=["insert_zeros"])
        paths = ["_count", "mean", "all.max", "kinds", "red>_count", "red>total"]
        inner = {
            "mean": {"avg": {"field": "sizes"}}, "all": {"stats": {"field": "price"}}, "kinds": {"cardinality": {"field": "tags"}},
            "red": {"filter": {"term": {"tags": "red"}}, "aggs": {"total": {"sum": {"field": "price"}}}},
        }
        both = lambda paths: dict(zip("ab", rng.sample(paths, 2)))
        keys = rng.sample([*paths, "made"] + ["_key"] * ("range" not in parent), rng.randrange(3))
        sort = [{key: rng.choice(["asc", {"order": "desc"}])} for key in keys]
        steps = [
            ("kept", {"bucket_selector": {"buckets_path": both([*paths, "made"]), "script": "params.a < 3 * params.b"} | gaps()}),
            ("page", {"bucket_sort": {"sort": sort, "size": rng.randint(1, 9)} | some(**{"from": [1, 3]}) | gaps()}),
        ]
        made = {"bucket_script": {"buckets_path": both(paths), "script": "params.a / (params.b + 1)"} | gaps()}
        steps = dict(rng.sample(steps, rng.randrange(3)))
        # OpenSearch fails if it reads a value that was left out.
        made["bucket_script"] |= {"gap_policy": "insert_zeros"} if "made" in str(steps) else {}
        return parent | {"aggs": inner | steps | {"made": made}}

    def facet():
        around = rng.choice([buckets(), {"filter": {"term": {"shelf": "a"}}}, {"global": {}}])
        return rng.choice([scripted(), around | {"aggs": {"b": scripted(), "c": {"max": {"field": "price"}}}}, pipelines()])

    def search():
        field, shingles = f"title.{rng.choice(list(TEXTS))}", ["typed", "typed._2gram", "typed._3gram"]
        completion = {"field": "asked", "contexts": {"shelf": rng.sample("abc", 2)}, "size": rng.choice([1, 5, 40])}
        liked = rng.choice([words(9), {"_id": str(rng.choice(list(documents)))}, {"doc": {"about": words(9), "shelf": "a"}}])
        like = {"like": liked, "fields": ["title"], "min_term_freq": 1} | some(min_doc_freq=[1], boost_terms=[1, 2.5])
        return rng.choice([
            {"query": {"match": {field: words(4)}}},
            {"query": {"match_phrase": {re.sub("both.*|once", "flat", field): words(3)}}},
            {"query": {"match": {f"typed_both._{rng.randint(2, 3)}gram": words(4)}}},
            {"query": feature()},
            {"query": {"bool": {"must": {"match": {"title": words(2)}}, "should": [feature(), feature()]}}},
            {"query": {"multi_match": {"query": words(4) + "x"[: rng.randrange(2)], "type": "bool_prefix", "fields": shingles}}},
            {"query": {"more_like_this": like}},
            {"query": {"constant_score": {"filter": {"term": {"from": f"10.{rng.randrange(4)}.64.0/{rng.randint(14, 24)}"}}}}},
            {"query": {"geo_polygon": {"place": {"points": [point() for _ in range(rng.randint(3, 9))]}}}},
            {"query": rng.choice([{"match_all": {}}, {"match": {"title": words(2)}}]), "size": 0, "aggs": {"a": facet(), "z": facet()}},
            {"query": {"match_none": {}}, "suggest": {"s": correction()}},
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
            patch = dict(rng.sample([item for item in listing().items() if item[0] not in ("topics", "asked", "place")], 2))
            documents[key] = documents[key] | patch if action == "update" else documents[key] if action == "delete" else listing()
            lines += [{action: {"_id": key}}, *{"index": [documents[key]], "update": [{"doc": patch}], "delete": []}[action]]
            if action == "delete":
                del documents[key]
        epochal.bulk("listings", lines)
    # In one segment alone, OpenSearch smooths the scores of corrections otherwise.
    for half in list(documents.items())[::2], list(documents.items())[1::2]:
        opensearch.bulk("listings", [it for key, source in half for it in ({"index": {"_id": key}}, source)])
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

#!/usr/bin/env python3
"""Compares the hits of searches whose text has several readings with OpenSearch's. See README.md."""
import argparse
import json
import random
import sys

from analyzers import INDEX, compare, of, search, send

SYNONYMS = ["nightstand, bedside table", "sofa, couch", "dresser, chest of drawers", "retinol, vitamin a", "the who, rockers",
            "telly => flat screen, tv", "lounger => deck chair"]
WORDS = ["nightstand", "bedside table", "table", "sofa", "couch", "dresser", "chest of drawers", "retinol", "vitamin a", "vitamin c",
         "the who", "who", "rockers", "telly", "flat screen", "tv", "lounger", "deck chair", "pine", "oak", "the"]
CODES = ["70-25-3", "70-25-4", "70-25", "70253", "3-70-25", "4-70-25", "70-3-25", "70-4-25", "70-3", "3-4", "kt40b", "kt40c",
         "usb-c", "usb", "wi-fi", "wifi", "plug-in", "oak", "pine", "x"]


def analyses():
    """Each has a name, its filters, those for documents and those for searches, and what its texts are made of."""
    same = {"same": of("synonym_graph", synonyms=SYNONYMS)}
    yield "synonyms", same, [], ["same"], WORDS
    yield "synonyms and stop", same, ["stop"], ["same", "stop"], WORDS
    for name, options in [("whole", ["preserve_original", "catenate_all"]), ("runs", ["catenate_words", "catenate_numbers"]), ("parts", [])]:
        filters = {"parts": of("word_delimiter_graph", **dict.fromkeys(options, True)), "long": of("length", min=2)}
        yield name, filters, ["parts", "flatten_graph"], ["parts"], CODES
        yield name + " and length", filters, ["parts", "flatten_graph", "long", "stop"], ["parts", "long", "stop"], CODES
    flat = {"same": of("synonym", synonyms=SYNONYMS)}
    for name, kept in ("flat synonyms", []), ("indexed synonyms", ["same"]):
        yield name, flat, kept, ["same"], WORDS
        yield name + " and stop", flat, kept + ["stop"], ["same", "stop"], WORDS


def definition(filters, kept, asked):
    analyzers = {name: {"tokenizer": "whitespace", "filter": names} for name, names in [("kept", kept), ("asked", asked)]}
    field = {"type": "text", "analyzer": "kept", "search_analyzer": "asked"}
    return {"settings": {"analysis": {"filter": filters, "analyzer": analyzers}}, "mappings": {"properties": {"a": field, "b": field}}}


def query(draw, pieces):
    def some(**choices):
        return {key: draw.choice(values) for key, values in choices.items() if draw.random() < 0.5}

    text = " ".join(pieces)
    syntax = " ".join(draw.choice(["%s"] * 6 + ["(%s)", '"%s"', "(%s)^2", "+%s", "-(%s)"]) % piece for piece in pieces)
    words = some(minimum_should_match=["100%", "2", "-1", "75%"], auto_generate_synonyms_phrase_query=[False])
    fields = {"fields": draw.choice([["a"], ["a^2"], ["a", "b"]])}
    kind = some(type=["most_fields", "cross_fields"])
    return draw.choice([
        {"match": {"a": {"query": text, **words, **some(operator=["and"])}}},
        {"match_phrase": {"a": {"query": text, **some(slop=[1])}}},
        {"match_phrase_prefix": {"a": text}},
        {"multi_match": {"query": text, **fields, **kind, **words, **some(operator=["and"])}},
        {"query_string": {"query": syntax, **fields, **kind, **words, **some(default_operator=["and"])}},
        {"query_string": {"query": text, **fields, **kind, **words, **some(default_operator=["and"])}},
        {"simple_query_string": {"query": syntax, **fields, **words, **some(default_operator=["and"])}},
    ])


def hits(url, request):
    found = search(url, request)
    return sorted(found) if isinstance(found, dict) else found


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--opensearch", default="http://127.0.0.1:9200")
    parser.add_argument("--epochal", required=True)
    parser.add_argument("--searches", type=int, default=1000, help="how many each analyzer gets")
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--dropping", action="store_true", help="use filters that drop words, where some hits deliberately differ")
    args = parser.parse_args()
    draw = random.Random(args.seed)
    urls = [args.opensearch, args.epochal]
    differences = 0
    for name, filters, kept, asked, pieces in analyses():
        if ("stop" in asked) != args.dropping:
            continue
        texts = pieces + [" ".join(draw.choices(pieces, k=draw.randint(2, 3))) for _ in range(60)]
        documents = [{"a": text, "b": draw.choice(pieces)} for text in texts]
        lines = "".join(f'{{"index":{{"_id":"{id}"}}}}\n{json.dumps(it)}\n' for id, it in enumerate(documents))
        for url in urls:
            send(url, "DELETE", f"/{INDEX}", None)
            assert send(url, "PUT", f"/{INDEX}", definition(filters, kept, asked)).get("acknowledged"), name
            assert not send(url, "POST", f"/{INDEX}/_bulk?refresh=true", lines)["errors"], name
        requests = [{"query": query(draw, draw.choices(pieces, k=draw.randint(1, 3)))} for _ in range(args.searches)]
        unlike = compare(urls, hits, requests)
        print(f"{name}: {unlike} of {args.searches} differ")
        differences += unlike
    return bool(differences)


if __name__ == "__main__":
    sys.exit(main())

#!/usr/bin/env python3
"""Compares `hybrid` and each kind of `knn` with OpenSearch's, on an index so small that Epochal is exact. See README.md."""
import argparse
import collections
import json
import math
import random
import sys

from main import TOLERANCE, Server

INDEX = "differential-hybrid"
WORDS = ["oak", "pine", "table", "desk", "stool", "lamp", "red", "blue", "round", "tall", "small", "soft"]
SPACES = ["l2", "cosinesimil", "innerproduct"]
DOCUMENTS = 200
MISSED = "OpenSearch missed a neighbour"


def vector(draw):
    return [round(draw.gauss(0, 1), 3) for _ in range(6)]


def definition():
    method = {"name": "hnsw", "engine": "lucene", "parameters": {"m": 100, "ef_construction": 512}}
    fields = {space: {"type": "knn_vector", "dimension": 6, "method": method | {"space_type": space}} for space in SPACES}
    others = {"title": {"type": "text"}, "kind": {"type": "keyword"}, "price": {"type": "integer"}}
    others["info"] = {"properties": {"note": {"type": "text"}, "look": fields["l2"]}}
    properties = fields | others | {"parts": {"type": "nested", "properties": fields}}
    return {"settings": {"knn": True, "number_of_shards": 1, "number_of_replicas": 0, "refresh_interval": -1}, "mappings": {"properties": properties}}


def document(draw, price):
    vectors = lambda: {space: vector(draw) for space in SPACES}
    title = " ".join(draw.choices(WORDS, k=draw.randint(1, 12)))
    return info(draw) | vectors() | {"title": title, "kind": draw.choice("abcd"), "price": price, "parts": [vectors() for _ in range(draw.randint(1, 4))]}


def info(draw):
    """The same two fields, under any of the keys that lead to them."""
    note, look = " ".join(draw.choices(WORDS, k=draw.randint(1, 12))), vector(draw)
    spellings = [{"info": {"note": note}}, {"info.note": note}, {"info.note.": note}, {"info": {"note.": note}}, {"info.": {"note": note}}]
    return draw.choice(spellings) | {"info.look": look}


def dotted(draw):
    words = " ".join(draw.sample(WORDS, 2))
    typed = words[: -draw.randint(1, 2)]
    if draw.random() < 0.25:
        return {"query": knn(draw, "look", "info."), "size": 30}
    queries = [{"match_phrase": {"info.note": words}}, {"match_phrase_prefix": {"info.note": typed}},
               {"match_bool_prefix": {"info.note": {"query": typed, "operator": "and"}}}]
    # OpenSearch 2 has another scale for the scores of words.
    return {"query": draw.choice(queries), "size": 30, "sort": [{"price": "desc"}], "track_total_hits": draw.random() < 0.5}


def narrowing(draw):
    return draw.choice([{"term": {"kind": draw.choice("abcd")}}, {"range": {"price": {"lt": draw.randint(1, DOCUMENTS)}}}])


def knn(draw, space, path="", **reach):
    options = {"vector": vector(draw)} | (reach or {"k": draw.randint(1, 30)})
    return {"knn": {path + space: options | ({"filter": narrowing(draw)} if draw.random() < 0.4 else {})}}


def radial(draw):
    space = draw.choice(SPACES)
    # Lucene walks only through what is near enough, so a small radius would have it miss some.
    score, distance = {"l2": (0.07, 14), "cosinesimil": (0.5, 1), "innerproduct": (0.8, 0.3)}[space]
    name, radius = draw.choice([("min_score", score), ("max_distance", distance)])
    return {"query": knn(draw, space, **{name: radius * draw.uniform(0.8, 1.2)}), "size": DOCUMENTS}


def nested(draw):
    inner_hits = {"inner_hits": {"_source": False}} if draw.random() < 0.5 else {}
    return {"query": {"nested": {"path": "parts", "query": knn(draw, draw.choice(SPACES), "parts."), **inner_hits}}, "size": 30}


def hybrid(draw):
    words = lambda: {"match": {"title": " ".join(draw.sample(WORDS, draw.randint(1, 3)))}}
    near = lambda: knn(draw, draw.choice(SPACES))
    # Some matches of this score 0.
    optional = lambda: {"bool": {"filter": narrowing(draw), "should": draw.choice([words(), {"match": {"title": "absent"}}])}}
    kinds = [words, words, near, near, optional, lambda: narrowing(draw), lambda: {"match": {"title": "absent"}}]
    queries = [draw.choice(kinds)() for _ in range(draw.randint(1, 4))]
    shares = [draw.randint(1, 9) for _ in queries]
    weights = {"parameters": {"weights": [it / sum(shares) for it in shares]}} if draw.random() < 0.5 else {}
    mean = draw.choice(["arithmetic_mean", "geometric_mean", "harmonic_mean"])
    scaled = {"normalization": {"technique": draw.choice(["min_max", "l2"])}, "combination": {"technique": mean} | weights}
    ranked = {"combination": {"technique": "rrf"}}
    processor = {"score-ranker-processor": ranked} if draw.random() < 0.25 else {"normalization-processor": scaled}
    search = {"query": {"hybrid": {"queries": queries}}, "size": draw.randint(1, 25), "search_pipeline": {"phase_results_processors": [processor]}}
    if draw.random() < 0.4:
        search["query"]["hybrid"]["pagination_depth"] = draw.randint(5, 60)
        search["from"] = draw.choice([0, 0, 3])
    extras = {"post_filter": narrowing(draw), "aggs": {"kinds": {"terms": {"field": "kind"}}}, "sort": [{"price": "desc"}]}
    # OpenSearch ends a sorted page where a query's depth does, and leaves out of it the matches that score 0.
    is_shallow = search["query"]["hybrid"].get("pagination_depth", DOCUMENTS) < search.get("from", 0) + search["size"]
    if is_shallow or any("bool" in it for it in queries):
        del extras["sort"]
    return search | {key: it for key, it in extras.items() if draw.random() < 0.15}


def difference(search, theirs, ours):
    """What is the first thing that differs."""
    if "Reached end of search result" in str(theirs.get("error")) and "error" not in ours:
        return ours["hits"]["hits"] and "a page beyond the end"
    if "error" in theirs or "error" in ours:
        return "error" in theirs and "refused by OpenSearch" or "refused by Epochal"
    if theirs.get("aggregations") != ours.get("aggregations"):
        return "aggregations"
    theirs, ours = theirs["hits"], ours["hits"]
    if len(theirs["hits"]) != len(ours["hits"]):
        return "number of hits"
    is_close = lambda a, b: a == b or None not in (a, b) and math.isclose(a, b, rel_tol=TOLERANCE, abs_tol=1e-5)
    objects = lambda hit: [it["_nested"] for it in hit.get("inner_hits", {}).get("parts", {}).get("hits", {}).get("hits", [])]
    by_id = {hit["_id"]: hit for hit in theirs["hits"]}
    scores = {hit["_id"]: hit["_score"] for hit in theirs["hits"]}
    for a, b in zip(theirs["hits"], ours["hits"]):
        if "sort" in search:
            if a["sort"] != b["sort"]:
                return "order"
            continue
        if not is_close(a["_score"], b["_score"]):
            return "scores"
        # A tie at either end of the page may be with a hit that is not on it.
        ends = [theirs["hits"][-1]] + theirs["hits"][: bool(search.get("from"))]
        if not any(is_close(scores.get(b["_id"], end["_score"]), b["_score"]) for end in ends):
            return "hits"
        if objects(by_id.get(b["_id"], b)) != objects(b):
            return "inner hits"
    return theirs.get("total") != ours.get("total") and "total"


def for_lucene(search):
    """That engine takes a `max_distance` for the least product. OpenSearch's manual, and its other engine, negate it."""
    options = search["query"].get("knn", {}).get("innerproduct", {})
    if "max_distance" not in options:
        return search
    return search | {"query": {"knn": {"innerproduct": options | {"max_distance": -options["max_distance"]}}}}


def graph_misses(servers, query):
    """Whether, for a `knn` alone, OpenSearch has found only neighbours that are no nearer than ours, and some that are further."""
    if "hybrid" in query:
        return any(graph_misses(servers, it) for it in query["hybrid"]["queries"] if "knn" in it)
    if not {"knn", "nested"} & set(query):
        return False
    search = {"query": query, "size": DOCUMENTS, "_source": False}
    answers = [server.send("POST", f"/{INDEX}/_search", it) for server, it in zip(servers, [for_lucene(search), search])]
    theirs, ours = ([hit["_score"] for hit in it["hits"]["hits"]] for it in answers)
    gaps = [b / a - 1 for a, b in zip(theirs, ours)]
    is_radial = "knn" in query and all("k" not in it for it in query["knn"].values())
    has_missed = len(theirs) < len(ours) and is_radial or len(theirs) == len(ours) and max(gaps, default=0) > TOLERANCE
    return has_missed and min(gaps, default=0) > -TOLERANCE


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--opensearch", default="http://127.0.0.1:9200")
    parser.add_argument("--epochal", required=True)
    parser.add_argument("--searches", type=int, default=1000, help="of each kind")
    parser.add_argument("--seed", type=int, default=0)
    args = parser.parse_args()
    draw, servers = random.Random(args.seed), [Server(args.opensearch), Server(args.epochal)]
    documents = [document(draw, price) for price in range(DOCUMENTS)]
    # Of equals OpenSearch prefers the first that was written, and Epochal the last.
    for server, bulks in zip(servers, [[documents], [[it] for it in reversed(documents)]]):
        server.send("DELETE", f"/{INDEX}")
        assert server.send("PUT", f"/{INDEX}", definition()).get("acknowledged")
        for bulk in bulks:
            assert set(server.bulk(INDEX, [line for it in bulk for line in ({"index": {"_id": str(it["price"])}}, it)])) == {(201, "created")}
    tally = collections.Counter()
    plain = lambda draw: {"query": knn(draw, draw.choice(SPACES)), "size": 30}
    for name, make in {"knn": plain, "radial": radial, "nested": nested, "hybrid": hybrid, "dotted": dotted}.items():
        for _ in range(args.searches):
            search = make(draw) | {"_source": False}
            answers = [server.send("POST", f"/{INDEX}/_search", it) for server, it in zip(servers, [for_lucene(search), search])]
            what = difference(search, *answers)
            if what and not what.startswith("refused") and graph_misses(servers, search["query"]):
                tally[name, MISSED] += 1
                continue
            tally[name, what or "agree"] += 1
            if what:
                print(json.dumps([name, what, search, *answers]))
    print(*(f"{name}, {what}: {count}" for (name, what), count in sorted(tally.items())), sep="\n", file=sys.stderr)
    return any(what not in ("agree", MISSED) for _, what in tally)


if __name__ == "__main__":
    sys.exit(main())

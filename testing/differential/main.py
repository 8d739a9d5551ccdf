"""Sends the same random documents and requests to Epochal and to OpenSearch, and reports where they disagree."""

import argparse
import collections
import http.client
import json
import math
import random
import re
import sys
from urllib.parse import urlparse

from corpus import ACCENTED, ANALYSIS, FIELDS, Corpus
from extras import FILTERS, PARTS, ExtraSearches, NestedSearchesOfSeveral, SearchesOfSeveral
from nested import NestedSearches
from searches import Searches

# As docs/api.md promises of scores.
TOLERANCE = 1e-4
NO_SHORT_CUTS = {
    # With this one, OpenSearch gives a `date_histogram` of no matches an empty bucket.
    "search.max_aggregation_rewrite_filters": 0,
    # With this one, a `cardinality` counts documents that are below the `min_score`.
    "search.dynamic_pruning.cardinality_aggregation.max_allowed_cardinality": 0,
}


class Server:
    def __init__(self, url, prefix=""):
        self.prefix = prefix
        self.connection = http.client.HTTPConnection(urlparse(url).netloc, timeout=120)

    def send(self, method, path, body=None):
        if isinstance(body, list):
            body = "".join(json.dumps(line) + "\n" for line in body)
        elif body is not None:
            body = json.dumps(body)
        self.connection.request(method, f"/{self.prefix}{path[1:]}", body, {"Content-Type": "application/json"})
        # OpenSearch gives an empty `meta` to the aggregations whose filters it has simplified.
        without_empty_meta = lambda members: {key: it for key, it in members.items() if (key, it) != ("meta", {})}
        return json.loads(self.connection.getresponse().read(), object_hook=without_empty_meta)

    def create(self, index, shards):
        self.send("DELETE", f"/{index}")
        settings = {"number_of_shards": shards, "analysis": ANALYSIS}
        answer = self.send("PUT", f"/{index}", {"settings": settings, "mappings": {"properties": FIELDS}})
        assert answer.get("acknowledged"), answer

    def bulk(self, index, lines):
        items = self.send("POST", f"/{index}/_bulk?refresh=true&timeout=60s", lines)["items"]
        return [(result["status"], result.get("result")) for item in items for result in item.values()]

    def search(self, index, search):
        return self.send("POST", f"/{index}/_search?typed_keys=true", search | {"timeout": "60s"})


class Peer(Server):
    """OpenSearch, made to give no empty buckets to the values that an alias hides. See docs/compatibility.md."""

    def search(self, index, search):
        if index.removesuffix("-parts") in FILTERS and "aggs" in search:
            search = search | {"aggs": {name: self.within(index, it) for name, it in search["aggs"].items()}}
        return super().search(index, search)

    def within(self, alias, aggregation):
        if (terms := aggregation.get("terms", {})).get("min_doc_count") != 0:
            return aggregation
        [listed] = super().search(alias, {"size": 0, "aggs": {"all": {"terms": terms | {"size": 10000, "order": {"_key": "asc"}}}}})["aggregations"].values()
        shown = [it["key"] for it in listed["buckets"] if it["doc_count"] or it["key"] == terms.get("missing")]
        return aggregation | {"terms": {key: it for key, it in terms.items() if key != "exclude"} | {"include": shown}}


def difference(ours, theirs, path=""):
    """Where two values first differ, or None. Floats may differ in their last digits."""
    if isinstance(ours, dict) and isinstance(theirs, dict):
        keys = dict.fromkeys([*ours, *theirs])
        pairs = [(f"{path}.{key}", ours.get(key, "(absent)"), theirs.get(key, "(absent)")) for key in keys]
    elif isinstance(ours, list) and isinstance(theirs, list) and len(ours) == len(theirs):
        pairs = [(f"{path}[{place}]", *pair) for place, pair in enumerate(zip(ours, theirs))]
    else:
        are_floats = isinstance(ours, float) and isinstance(theirs, float)
        tolerance = TOLERANCE if "score" in path else 1e-12
        # OpenSearch takes a variance as the difference of two large sums, which loses digits.
        slack = 1e-4 if re.search("variance|std_deviation", path) else 1e-9
        is_same = math.isclose(ours, theirs, rel_tol=tolerance, abs_tol=slack) if are_floats else ours == theirs
        return None if is_same else f"{path}: Epochal {json.dumps(ours)[:500]}, OpenSearch {json.dumps(theirs)[:500]}"
    return next(filter(None, (difference(a, b, where) for where, a, b in pairs)), None)


def compare_analysis(epochal, opensearch, corpus):
    """Each word of the corpus, alone in a document, must be found by just the terms that OpenSearch makes of it."""
    words = sorted({*re.findall(r"[\w'.]+", " ".join(corpus.sentences)), *ACCENTED})
    # Every letter of Latin-1, Latin Extended-A and Latin Extended Additional, which has Vietnamese.
    words += [f"x{chr(code)}" for code in [*range(0xC0, 0x180), *range(0x1E00, 0x1E9A), *range(0x1EA0, 0x1EFA)]]
    epochal.create("words", 16)
    opensearch.create("words", 1)
    epochal.bulk("words", [it for n, word in enumerate(words) for it in ({"index": {"_id": n}}, {"title": word, "body": word})])
    for field in ["body", "title", "title.folded", "title.shop"]:
        for start in range(0, len(words), 500):
            some = words[start : start + 500]
            tokens = opensearch.send("POST", "/words/_analyze", {"field": field, "text": "\n".join(some)})["tokens"]
            terms, text = collections.defaultdict(list), "\n".join(some)
            for token in tokens:
                terms[text.count("\n", 0, token["start_offset"])].append(token["token"])
            lines = []
            for place in range(len(some)):
                wanted = [{"term": {field: term}} for term in terms[place]]
                unwanted = [] if wanted else [{"prefix": {field: some[place][0].lower()}}]
                query = {"bool": {"filter": [{"ids": {"values": [start + place]}}, *wanted], "must_not": unwanted}}
                lines += [{}, {"size": 0, "query": query}]
            answers = epochal.send("POST", "/words/_msearch?timeout=60s", lines)["responses"]
            for place, answer in enumerate(answers):
                is_found = answer["hits"]["total"]["value"] == 1
                yield None if is_found else f"[{some[place]}] in [{field}] should become {terms[place]}"


def write(epochal, opensearch, corpus, ids, documents):
    """Edits both alike, and brings `documents` up to date from OpenSearch."""
    rng, lines = corpus.rng, []
    for _ in range(ids):
        number = rng.randrange(ids)
        action, listing = rng.choice(["index"] * 5 + ["create", "update", "update", "delete"]), corpus.listing(number)
        patch = {"doc": dict(rng.sample(sorted(listing.items()), 2))}
        lines += [{action: {"_id": number}}, *{"update": [patch], "delete": []}.get(action, [listing])]
    yield difference(epochal.bulk("listings", lines), opensearch.bulk("edited", lines), "results")

    def read(server, index):
        found = server.send("POST", f"/{index}/_mget", {"ids": [str(number) for number in range(ids)]})["docs"]
        return {document["_id"]: document["_source"] for document in found if document["found"]}

    documents.clear()
    documents.update(read(opensearch, "edited"))
    yield difference(read(epochal, "listings"), documents, "documents")
    # Lucene's statistics count deleted documents until they are merged away. Epochal's never do.
    opensearch.create("listings", 1)
    opensearch.bulk("listings", [it for key, source in documents.items() for it in ({"index": {"_id": key}}, source)])


def share_out(server, documents):
    """Deals the documents out to several indexes, and gives those and the whole their aliases."""
    for place, part in enumerate(PARTS):
        server.create(part, 1)
        share = list(documents.items())[place :: len(PARTS)]
        server.bulk(part, [it for key, source in share for it in ({"index": {"_id": key}}, source)])
    for name, query in FILTERS.items():
        for indexes, alias in ("listings", name), ("part-*", f"{name}-parts"):
            assert server.send("PUT", f"/{indexes}/_alias/{server.prefix}{alias}", {"filter": query})["acknowledged"]


def is_whole(highlight):
    return highlight.get("number_of_fragments") == 0 and highlight.get("order") != "score"


def recount(opensearch, search, target):
    """OpenSearch takes short cuts to some totals, and two of them are wrong. Its list of hits takes none."""
    query = {"bool": {"filter": [search["query"], search.get("post_filter", {"match_all": {}})]}}
    page, count = {"query": query, "size": 10000, "_source": False, "sort": ["_index", "_doc"]}, 0
    while hits := opensearch.search(target, page)["hits"]["hits"]:
        count += len(hits)
        page["search_after"] = hits[-1]["sort"]
    return count


def total(search, count):
    limit = search.get("track_total_hits", 10000)
    if limit is False:
        return None
    return {"value": count, "relation": "eq"} if limit is True or count <= limit else {"value": limit, "relation": "gte"}


def compare_search(epochal, opensearch, search, tally, target="listings"):
    # Once it may stop counting, OpenSearch skips some of the best hits of a `dis_max` or a `function_score`.
    thorough = search | {"track_total_hits": True}
    ours, theirs = epochal.search(target, search), opensearch.search(target, thorough)
    if "error" in ours or "error" in theirs:
        return difference(ours.get("error"), theirs.get("error"), "error")
    hits = ours["hits"]["hits"]
    tally["with hits"] += bool(hits)
    tally["with highlights"] += any("highlight" in hit for hit in hits)
    tally["with inner hits"] += any("inner_hits" in hit for hit in hits)
    tally["with suggestions"] += any(entry["options"] for entries in ours.get("suggest", {}).values() for entry in entries)
    tally["with aggregations"] += "aggregations" in ours
    count = theirs["hits"]["total"]["value"]
    if ours["hits"].setdefault("total") != total(search, count):
        tally["whose total OpenSearch had to recount"] += 1
        count = recount(opensearch, search, target)
    theirs["hits"]["total"] = total(search, count)
    if hits and "sort" not in search:
        # Ties fall in another order. So the scores must be the same place by place, and each hit what it is there.
        scores = [[hit["_score"] for hit in answer["hits"]["hits"]] for answer in (ours, theirs)]
        if unlike := difference(*scores, "scores"):
            return unlike
        wanted = [{"ids": {"values": [hit["_id"] for hit in hits]}}, search.get("post_filter", {"match_all": {}})]
        same_hits = thorough | {"from": 0, "size": len(hits), "aggs": {}, "post_filter": {"bool": {"filter": wanted}}}
        by_id = {hit["_id"]: hit for hit in opensearch.search(target, same_hits)["hits"]["hits"]}
        theirs["hits"]["hits"] = [by_id.pop(hit["_id"], None) for hit in hits]
    is_by_distance = "_geo_distance" in str(search.get("sort"))
    for our_hit, their_hit in zip(hits, theirs["hits"]["hits"]) if is_by_distance else []:
        # Lucene's trigonometry is approximate, to within 40 cm.
        if math.isclose(float(our_hit["sort"][0]), float(their_hit["sort"][0]), abs_tol=0.0004):
            their_hit["sort"][0] = our_hit["sort"][0]
    unlike = difference(*({key: answer.get(key) for key in ["hits", "aggregations", "suggest"]} for answer in (ours, theirs)))
    if unlike and ".highlight." in unlike and ".inner_hits." not in unlike and not is_whole(search["highlight"]):
        # Java finds sentences and words by rules of its own, so fragments may end elsewhere. The marks may not differ.
        tally["with a fragment cut elsewhere"] += 1
        whole = search | {"highlight": search["highlight"] | {"number_of_fragments": 0, "order": "none"}}
        return compare_search(epochal, opensearch, whole, tally, target)
    if hits and "sort" in search and not {"search_after", "collapse"} & set(search) and not unlike and not is_by_distance:
        return compare_search(epochal, opensearch, search | {"from": 0, "search_after": hits[-1]["sort"]}, tally, target)
    return unlike


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--epochal", required=True, help="a URL; its indexes `listings`, `part-*` and `words` are replaced")
    parser.add_argument("--opensearch", required=True, help="likewise, and `edited`")
    parser.add_argument("--prefix", default="", help="for the names of those indexes, so that runs can share servers")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--documents", type=int, default=2000)
    parser.add_argument("--rounds", type=int, default=3, help="each edits the documents and then searches")
    parser.add_argument("--searches", type=int, default=2000, help="in each round")
    parser.add_argument("--nested", type=float, default=0.2, help="the share of them that are of nested objects")
    options = parser.parse_args()
    epochal, opensearch = Server(options.epochal, options.prefix), Peer(options.opensearch, options.prefix)
    corpus, tally, documents = Corpus(random.Random(options.seed)), collections.Counter(), {}

    def note(kind, unlike, request=None):
        tally[kind] += 1
        if unlike:
            tally["disagreements"] += 1
            print(unlike + (f"\n    {json.dumps(request, ensure_ascii=False)}" if request else ""), flush=True)

    assert Server(options.opensearch).send("PUT", "/_cluster/settings", {"transient": NO_SHORT_CUTS})["acknowledged"]
    for unlike in compare_analysis(epochal, opensearch, corpus):
        note("words analyzed", unlike)
    epochal.create("listings", 240)
    opensearch.create("edited", 1)
    for _ in range(options.rounds):
        for unlike in write(epochal, opensearch, corpus, options.documents, documents):
            note("checks of writes", unlike)
        plain, nested = Searches(corpus, documents), [kind(corpus, documents) for kind in (NestedSearches, NestedSearchesOfSeveral)]
        others = [kind(corpus, documents, options.prefix) for kind in (ExtraSearches, SearchesOfSeveral)]
        for server in epochal, opensearch:
            share_out(server, documents)
        for _ in range(options.searches):
            searches = corpus.rng.choice(nested if corpus.rng.random() < options.nested else [plain, *others])
            search, target = searches.search(), searches.target()
            tally["of several indexes"] += "part" in target
            note("searches", compare_search(epochal, opensearch, search, tally, target), [target, search])
    disagreements = tally.pop("disagreements", 0)
    print(", ".join(f"{count} {what}" for what, count in tally.items()) + f": {disagreements} disagreements")
    return 1 if disagreements else 0


if __name__ == "__main__":
    sys.exit(main())

"""Random searches with what came with release 0.8, and of several indexes. Both are mixed with all of searches.py."""

import base64
import json
import re

from nested import NestedSearches
from searches import Searches

PARTS = ["part-0", "part-1", "part-2"]
# The filters of aliases, which stand for `listings` and for all of the parts.
FILTERS = {"cheap": {"range": {"price": {"lt": 200}}}, "worded": {"bool": {"must_not": {"match": {"title": "the"}}}}}
NUMBERS = [
    "doc['price'].size() == 0 ? 1 : Math.log(2 + doc['price'].value)",
    "doc['sizes'].size() + params.least",
    "doc['weight'].empty ? 0.5 : doc['weight'].value / 7",
    "double sum = 0; for (def width : doc['widths']) { sum += width } return sum",
    "doc['listed'].empty ? 13 : doc['listed'].value.getMonthValue()",
]
TESTS = [
    "doc['price'].size() > 0 && doc['price'].value % 3 == 0",
    "doc['sizes'].size() > params.least",
    "!doc['category'].empty && doc['category'].value.startsWith('c1')",
    "doc['new'].size() == 0 || doc['new'].value",
]


class ExtraSearches(Searches):
    def __init__(self, corpus, documents, prefix):
        super().__init__(corpus, documents)
        self.prefix = prefix

    def target(self):
        return self.rng.choice(["listings", "listings", *FILTERS])

    def script(self, sources):
        return {"source": self.rng.choice(sources), "params": {"least": self.rng.randint(0, 2)}}

    def any_search(self):
        rng, search = self.rng, super().any_search()
        search |= self.some(0.1, script_fields=[{"made": {"script": self.script([*NUMBERS, *TESTS])}}])
        search |= self.some(0.1, docvalue_fields=[["category", "sizes"], [{"field": "listed", "format": "yyyy-MM"}]])
        search |= self.some(0.1, fields=[["title", "seller.*"], ["price", "listed", "new"]])
        if "sort" in search and "_geo_distance" not in search["sort"][0] and rng.random() < 0.3:
            by_text = {"type": "string", "script": "doc['category'].empty ? '' : doc['category'].value.substring(1)"}
            by_script = rng.choice([by_text, {"type": "number", "script": self.script(NUMBERS)}])
            search["sort"].insert(rng.randrange(len(search["sort"])), {"_script": by_script | self.some(0.5, order=["desc"])})
        if "highlight" not in search and "collapse" not in search and rng.random() < 0.1:
            named = lambda name: {"bool": {"must": super(ExtraSearches, self).query(0), "_name": name}}
            search["query"] = {"bool": {"should": [search["query"], named("first"), named("second")]}}
        # docs/api.md says where a lookup may be.
        if re.search("'path'|'_index'", str(search.get("rescore"))):
            del search["rescore"]
        # It is a `function_score` to OpenSearch's highlighter.
        if "script_score" in str(search["query"]):
            search.pop("highlight", None)
        # Last, since the choices above read the query.
        if rng.random() < 0.03:
            search["query"] = {"wrapper": {"query": base64.b64encode(json.dumps(search["query"]).encode()).decode()}}
        return search

    def query(self, depth):
        rng = self.rng
        if rng.random() < 0.75:
            return super().query(depth)
        if depth:
            script = self.script([*NUMBERS, "_score * 2 + params.least", "3 / (1 + _score)"])
            return {"script_score": {"query": self.query(depth - 1), "script": script, **self.some(0.2, min_score=[0.731, 2.377])}}
        listing = str(rng.choice(self.documents)["number"])
        field = rng.choice(["tags", "category", "sizes", "seller.city"])
        near = rng.choice([("listed", "10d"), ("place", "40km")])
        # No point is on an edge.
        corners = [[rng.uniform(-3, 1), rng.uniform(52, 56)] for _ in range(3)]
        (left, right), (bottom, top) = (sorted(ends) for ends in zip(*corners[:2]))
        kind, options = rng.choice([
            ("script", {"script": self.script(TESTS)}),
            ("script", {"script": self.script(TESTS)}),
            ("terms", {field: {"index": self.prefix + "listings", "id": listing, "path": field}}),
            ("terms", {"_index": [self.prefix + name for name in rng.sample(["listings", *PARTS], 2)]}),
            ("distance_feature", {"field": near[0], "origin": self.corpus.value(near[0]), "pivot": near[1]}),
            ("geo_polygon", {"place": {"points": corners}}),
            ("geo_shape", {"place": {"shape": {"type": "envelope", "coordinates": [[left, top], [right, bottom]]}}}),
        ])
        return {kind: options | self.some(0.15, boost=[0.5, 3])}

    def function(self):
        if self.rng.random() < 0.3:
            return {"script_score": {"script": self.script([*NUMBERS, "Math.sqrt(_score) + 1"])}}
        return super().function()

    def metric(self):
        if self.rng.random() < 0.5:
            return super().metric()
        return {self.rng.choice(["stats", "max", "avg"]): {"script": self.script(NUMBERS)}}

    def aggregation(self, depth=0):
        if depth == 0 and self.rng.random() < 0.05:
            return {"global": {}, "aggs": {"all": self.by_value(), "prices": {"sum": {"field": "price"}}}}
        return super().aggregation(depth)


class SearchesOfSeveral(ExtraSearches):
    def target(self):
        return self.rng.choice(["part-*", "part-*", f"part-*,-{self.prefix}part-1", *(f"{name}-parts" for name in FILTERS)])

    def any_search(self):
        # docs/api.md says what a search of several indexes lacks.
        while re.search("'(collapse|composite|top_hits|extended_stats)'", str(search := super().any_search())):
            pass
        # To a `min_score`, it is a boost like any other. A `wrapper` may hide one.
        return search | self.some(0 if re.search("min_score|'wrapper'", str(search)) else 0.1, indices_boost=[[{self.prefix + "part-2": 2.5}, {self.prefix + "part-*": 0.5}]])


class NestedSearchesOfSeveral(NestedSearches):
    def target(self):
        return "part-*"

    def search(self):
        while re.search("'(suggest|extended_stats)'", str(search := super().search())):
            pass
        return search

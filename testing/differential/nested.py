"""Random searches of nested objects, and suggestions. Inside a `nested`, the queries are those of any other search."""

import copy

from corpus import NESTED_FIELDS
from searches import Searches

PATHS = ["variants", "variants", "variants.offers"]


def objects_at(documents, path):
    for key in path.split("."):
        found = (document.get(key, []) for document in documents)
        documents = [it for value in found for it in (value if isinstance(value, list) else [value]) if it]
    return documents


def under(path, part):
    """Puts the path before each name of a field in a part of a search."""
    is_field = lambda name: isinstance(name, str) and name.split("^")[0].split(".")[0] in NESTED_FIELDS
    rename = lambda name: f"{path}.{name}" if is_field(name) else name
    if isinstance(part, list):
        return [under(path, it) for it in part]
    if not isinstance(part, dict):
        return part
    renamed = {}
    for key, value in part.items():
        if key in ["field", "minimum_should_match_field"]:
            value = rename(value)
        elif key == "fields" and isinstance(value, list):
            value = [rename(name) for name in value]
        renamed[rename(key)] = under(path, value)
    return renamed


class NestedSearches(Searches):
    def __init__(self, corpus, documents):
        super().__init__(corpus, documents)
        self.of_objects = {path: copy.copy(self) for path in PATHS}
        for path, searches in self.of_objects.items():
            searches.documents = [{"number": 0} | it for it in objects_at(self.documents, path)]

    def search(self):
        rng = self.rng
        nested = [self.nested(rng.choice(PATHS), f"list{place}") for place in range(3)]
        clauses = {"must": [self.query(0)], rng.choice(["must", "filter", "must_not", "should"]): nested[0]}
        query = rng.choice([nested[0], nested[0], {"bool": clauses}, {"bool": {"should": nested}}, self.query(0)])
        search = {"query": query, "_source": False, **self.some(0.3, size=[3, 30], track_total_hits=[True, 20])}
        if rng.random() < 0.4:
            # If a nested key comes first, OpenSearch skips some of the best hits. Epochal drops a key that is not mapped.
            search["sort"] = [{"nothing": {"unmapped_type": "keyword"}}, self.nested_sort_key(rng.choice(PATHS)), {"number": "asc"}]
        if rng.random() < 0.5:
            search["aggs"] = {f"a{place}": self.nested_aggregation(None) for place in range(rng.randint(1, 2))}
        if rng.random() < 0.15:
            search["suggest"] = {"typos": self.suggestion()}
        return search

    def of_one(self, path):
        """A query of one object."""
        while True:
            query = self.of_objects[path].query(self.rng.choice([0, 0, 1, 1, 2]))
            if not any(kind in str(query) for kind in ["'ids'", "function_score", "boosting", "'query_string'"]):
                return under(path, query)

    def nested(self, path, name):
        rng = self.rng
        query = self.of_one(path)
        if path == "variants" and rng.random() < 0.25:
            query = {"bool": {"must": query, rng.choice(["must", "should", "must_not"]): self.nested("variants.offers", name)}}
        options = self.some(0.6, score_mode=["avg", "max", "min", "sum", "none"]) | self.some(0.15, boost=[0.5, 3])
        if name and rng.random() < 0.5:
            options["inner_hits"] = {"name": name, **self.nested_hits(path, query)}
        return {"nested": {"path": path, "query": query, **options}}

    def nested_hits(self, path, query):
        options = self.some(0.3, size=[1, 10], _source=[False, [f"{path}.title"], {"excludes": ["*.notes"]}], **{"from": [1]})
        options |= self.some(0.2, docvalue_fields=[[f"{path}.price", f"{path}.category"]])
        if self.rng.random() < 0.3:
            options["sort"] = [under(path, self.sort_key())]
        is_marked_alike = not any(kind in str(query) for kind in ["slop", "prefix", "query_string", "cross_fields", "wildcard"])
        if is_marked_alike and self.rng.random() < 0.3:
            options["highlight"] = {"number_of_fragments": 0, "fields": {f"{path}.title": {}, f"{path}.category": {}}}
        return options

    def nested_sort_key(self, path):
        [(field, options)] = self.sort_key().items()
        if field in ["price", "sizes", "weight"]:
            options |= self.some(0.5, mode=["sum", "avg"])
        way = {"path": path, **self.some(0.5, filter=[self.of_one(path)])}
        if path != "variants" and self.rng.random() < 0.5:
            # OpenSearch fails if this filter matches anything but variants, as a negation does.
            only_variants = {"bool": {"filter": [self.of_one("variants"), {"exists": {"field": "variants.price"}}]}}
            way = {"path": "variants", "nested": way, **self.some(0.5, filter=[only_variants])}
        return {f"{path}.{field}": options | {"nested": way}}

    def nested_aggregation(self, within, depth=0):
        """One that counts the objects at a path, or with `None` the listings."""
        rng = self.rng
        rename = lambda part: under(within, part) if within else part
        deeper = [path for path in PATHS if path != within and path.startswith(within or "")]
        moves = [("nested", path) for path in deeper] + [("reverse_nested", None)] * bool(within)
        moves += [("reverse_nested", "variants")] * (within == "variants.offers")
        chance = rng.random()
        if depth == 0 or depth < 4 and chance < 0.3:
            kind, within = rng.choice(moves)
            aggregation = {kind: {"path": within} if within else {}}
        elif depth < 4 and chance < 0.5:
            aggregation = {"filter": self.of_one(within) if within else self.query(0)}
        elif depth < 4 and chance < 0.65:
            aggregation = rename({"terms": {"field": rng.choice(["category", "price", "sizes"]), "size": 3, "shard_size": 100000}})
        else:
            counts = {rng.choice(["value_count", "cardinality", "missing"]): {"field": rng.choice(["category", "sizes"])}}
            aggregation = rng.choice([self.by_value(), self.by_value(), self.by_date(), counts])
            # OpenSearch counts nothing in a bucket that has only the `min` of an unmapped field inside it.
            return rename(counts if "nothing" in str(aggregation) else aggregation)
        inner = {f"b{place}": self.nested_aggregation(within, depth + 1) for place in range(rng.randint(1, 2))}
        return aggregation | {"aggs": inner}

    def suggestion(self):
        field = self.rng.choice(["title", "notes", "body"])
        words = [self.misspelled(word) for word in self.text(field, 3).split()]
        options = self.some(0.3, size=[1, 10], sort=["frequency"], suggest_mode=["popular", "always"], max_edits=[1])
        options |= self.some(0.2, prefix_length=[0, 2], min_word_length=[2], min_doc_freq=[3], accuracy=[0.7])
        # A share would be of listings and nested objects together in OpenSearch.
        options["max_term_freq"] = self.rng.choice([5, 1000])
        field = self.rng.choice([field, field, f"variants.{field}"])
        return {"text": " ".join(words), "term": {"field": field, **options}}

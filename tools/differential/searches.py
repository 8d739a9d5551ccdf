"""Random searches, over everything that docs/api.md lists."""

import re

from corpus import ACCENTED, KEYWORDS, NUMBERS, SYNONYMS, TEXTS

MODIFIERS = ["none", "log", "log1p", "log2p", "ln", "ln1p", "ln2p", "square", "sqrt", "reciprocal"]
# They have no synonyms of several words, for which OpenSearch makes a kind of query that Epochal lacks when they
# come last in a `match_bool_prefix`.
TYPED = [field for field in TEXTS if field != "title.folded"]


class Searches:
    def __init__(self, corpus, documents):
        self.corpus, self.rng, self.documents = corpus, corpus.rng, list(documents.values())

    def some(self, chance, **options):
        """Each option, by that chance, with one of its values."""
        return {name: self.rng.choice(values) for name, values in options.items() if self.rng.random() < chance}

    def search(self):
        rng = self.rng
        search = {"query": self.query(rng.choice([0, 0, 0, 1, 1, 2]))}
        search |= self.some(0.4, size=[0, 3, 40], track_total_hits=[True, False, 20], **{"from": [2, 15]})
        search |= self.some(0.3, _source=[False, ["title", "seller.*"], {"excludes": ["body"]}])
        if rng.random() < 0.3:
            search["sort"] = [*(self.sort_key() for _ in range(rng.randint(0, 2))), {"number": "asc"}]
            search |= self.some(0.3, track_scores=[True])
        if rng.random() < 0.15:
            search["post_filter"] = self.query(rng.randint(0, 1))
        if rng.random() < 0.3:
            search["aggs"] = {f"a{place}": self.aggregation() for place in range(rng.randint(1, 3))}
        # Inside a `function_score`, OpenSearch loses track of which words are a phrase, and marks the wrong ones.
        if rng.random() < 0.3 and "function_score" not in str(search["query"]):
            search["highlight"] = self.highlight()
        return search

    def sort_key(self):
        field = self.rng.choice([*NUMBERS, "category", "seller.city", "listed"])
        return {field: self.some(0.5, order=["asc", "desc"], missing=["_first", "_last"], mode=["min", "max"])}

    def highlight(self):
        fields = {field: {} for field in self.rng.sample([*TEXTS, *KEYWORDS], 5)}
        options = self.some(0.2, encoder=["html"], number_of_fragments=[0, 1], require_field_match=[False])
        options |= self.some(0.2, fragment_size=[30, 300], order=["score"])
        return {"fields": fields, **options, **self.rng.choice([{}, {"pre_tags": ["["], "post_tags": ["]"]}])}

    def aggregation(self):
        rng = self.rng
        kind = rng.choice(["terms", "terms", "range", "range", "histogram", "histogram", "stats", "min", "max", "sum", "avg"])
        field = rng.choice([*NUMBERS, "listed", "nothing"])
        value = lambda: self.corpus.value("price" if field == "nothing" else field)
        options = {}
        if kind == "terms":
            field = rng.choice([field, "category", "seller.city", "new"])
            orders = [{"_key": "asc"}, {"_key": "desc"}, {"_count": "desc"}]
            options = {"shard_size": 100000, **self.some(0.4, size=[3, 50], order=orders, min_doc_count=[2])}
        elif kind == "range":
            if field == "seller.stars":
                # OpenSearch rounds these bounds to a `float` only if the query matches everything.
                value = lambda: rng.randint(4, 20) / 4
            ranges = [self.some(0.8, **{"from": [value()], "to": [value()]}) for _ in range(rng.randint(1, 4))]
            ranges = list({str(it): it for it in ranges}.values())
            options = {"ranges": ranges, **self.some(0.3, keyed=[True])}
            ranges[0] |= self.some(0.3, key=["mine"])
        elif kind == "histogram":
            intervals = {"listed": [30 * 86400_000], "price": [100, 333.3], "seller.stars": [0.25, 1]}
            options = {"interval": rng.choice(intervals.get(field, [2.5, 10]))}
            options |= self.some(0.3, offset=[0.5, -3], min_doc_count=[1, 3], keyed=[True])
            if field != "listed":
                options |= self.some(0.2, extended_bounds=[{"min": -20, "max": 40}])
        return {kind: {"field": field, **options}}

    def query(self, depth):
        rng = self.rng
        leaves = [self.match, self.match, self.multi_match, self.phrase, self.as_typed, self.spelling, self.exact]
        kind, options = self.compound(depth - 1) if depth else rng.choice(leaves)()
        inner = next(iter(options.values())) if kind in ON_A_FIELD else options
        inner |= self.some(0.15, boost=[0.5, 3])
        return {kind: options}

    def compound(self, depth):
        rng = self.rng
        queries = lambda *counts: [self.query(rng.randint(0, depth)) for _ in range(rng.choice(counts))]
        kind = rng.choice(["bool", "bool", "bool", "constant_score", "dis_max", "function_score", "function_score"])
        if kind == "bool":
            options = {"must": queries(0, 1), "filter": queries(0, 0, 1), "should": queries(1, 2, 3)}
            return kind, options | {"must_not": queries(0, 0, 1)} | self.some(0.2, minimum_should_match=[1, 2, "50%"])
        if kind == "constant_score":
            return kind, {"filter": self.query(depth)}
        if kind == "dis_max":
            return kind, {"queries": queries(1, 2, 3), **self.some(0.5, tie_breaker=[0.3, 1])}
        # No value is missing or below 1. OpenSearch fails a search in which one would make a score negative.
        factor = {"field": rng.choice(["price", "weight", "seller.stars"]), "missing": 2}
        function = {"field_value_factor": factor | self.some(0.7, modifier=MODIFIERS, factor=[1.2, 5])}
        function = rng.choice([function, {"functions": [function | self.some(0.5, weight=[0.5, 2])]}])
        options = self.some(0.4, boost_mode=["multiply", "sum", "replace"], max_boost=[3])
        return kind, {"query": self.query(depth), **function, **options}

    def text(self, field, most):
        """Mostly from a document, so that it is found."""
        rng = self.rng
        if field == "title.folded" and rng.random() < 0.5:
            word = rng.choice(rng.choice(SYNONYMS).split(" => ")[0].split(", "))
            return " ".join([*rng.choice([[], ["the"], ["a"]]), word, *rng.choice([[], ["is"], ["of", "the"]])])
        if rng.random() < 0.08:
            return rng.choice(ACCENTED)
        value = rng.choice(self.documents).get(field.split(".")[0])
        return self.corpus.stretch(most, " ".join(value) if isinstance(value, list) else value)

    def misspelled(self, text):
        at, letter = self.rng.randrange(len(text)), self.rng.choice("aeist")
        head, tail = text[:at], text[at:]
        return self.rng.choice([text, head + tail[1:], head + letter + tail, head + tail[1:2] + tail[0] + tail[2:]])

    def fuzziness(self, swaps="fuzzy_transpositions"):
        options = self.some(0.3, prefix_length=[1, 3], max_expansions=[2, 10], **{swaps: [False]})
        return {"fuzziness": self.rng.choice(["AUTO", "AUTO", "AUTO:4,8", 0, 1, 2]), **options}

    def words(self, field):
        options = {"query": self.text(field, 4)}
        options |= self.rng.choice([{}, {}, {"operator": "and"}, self.some(1, minimum_should_match=[2, "-1", "2<60%"])])
        if self.rng.random() < 0.25:
            options |= {"query": self.misspelled(options["query"]), **self.fuzziness()}
            if "operator" not in options:
                # If two optional words stand for the same one, Lucene gives it the weight of whichever it meets first.
                options["query"] = max(re.findall(r"\w+", options["query"]), key=len, default="")
        return options

    def match(self):
        field = self.rng.choice(TEXTS)
        options = self.some(0.1, zero_terms_query=["all"], analyzer=["english", "folded"])
        return "match", {field: self.words(field) | options | self.some(0.2, auto_generate_synonyms_phrase_query=[False])}

    def phrase(self):
        field = self.rng.choice(TEXTS)
        return "match_phrase", {field: self.in_a_row(field, 5)}

    def in_a_row(self, field, most):
        """Where one synonym begins another, Lucene goes on from the shorter alone, and misses texts with the longer."""
        return {"query": re.sub(r"(?i)(\bsource( code)?\b).*", r"\1", self.text(field, most))}

    def typed(self, field):
        options = self.words(field)
        return options | {"query": options["query"][: self.rng.choice([None, -1, -2, -4])]}

    def as_typed(self):
        field = self.rng.choice(TYPED)
        return "match_bool_prefix", {field: self.typed(field)}

    def multi_match(self):
        rng = self.rng
        kind = rng.choice(["best_fields", "best_fields", "most_fields", "phrase", "bool_prefix"])
        fields = rng.sample([*(TYPED if kind == "bool_prefix" else TEXTS), "tags", "nothing"], rng.randint(1, 3))
        source = next((field for field in fields if field in TEXTS), "title")
        make = {"phrase": lambda field: self.in_a_row(field, 3), "bool_prefix": self.typed}.get(kind, self.words)
        fields = [field + rng.choice(["", "^2", "^0.3"]) for field in fields]
        return "multi_match", {"type": kind, "fields": fields, **make(source), **self.some(0.3, tie_breaker=[0.4])}

    def spelling(self):
        field = self.rng.choice([*TEXTS, *KEYWORDS])
        word = self.corpus.value(field) if field in KEYWORDS else self.text(field, 1).lower()
        if self.rng.random() < 0.5:
            return "prefix", {field: {"value": word[: self.rng.randint(1, 5)]}}
        return "fuzzy", {field: {"value": self.misspelled(word) or word, **self.fuzziness("transpositions")}}

    def exact(self):
        rng = self.rng
        field = rng.choice([*KEYWORDS, *NUMBERS, "listed", "new", "new", "title"])
        value = lambda: self.text(field, 1).lower() if field == "title" else self.corpus.value(field)
        return rng.choice(
            [
                ("term", {field: {"value": value()}}),
                ("match", {field: {"query": value()}}),
                ("terms", {field: [value() for _ in range(3)]}),
                ("range", {field: self.bounds(field)}),
                ("exists", {"field": rng.choice([field, "seller", "notes", "body", "nothing"])}),
                ("ids", {"values": [str(rng.choice(self.documents)["number"]) for _ in range(5)]}),
                (rng.choice(["match_all", "match_all", "match_none"]), {}),
            ]
        )

    def bounds(self, field):
        value = lambda: self.text(field, 1).lower() if field == "title" else self.corpus.value(field)
        low, high = sorted([value(), value()])
        lower, upper = {self.rng.choice(["gt", "gte"]): low}, {self.rng.choice(["lt", "lte"]): high}
        return self.rng.choice([lower, upper, lower | upper])


ON_A_FIELD = {"match", "match_phrase", "match_bool_prefix", "prefix", "fuzzy", "term", "range"}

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

    def target(self):
        return "listings"

    def search(self):
        if self.rng.random() < 0.005:
            return self.ruled_out()
        # Four phrase prefixes and a fuzzy word ask for more expansions than Epochal allows one query.
        while str(search := self.any_search()).count("'max_expansions': 1000") > 3:
            pass
        return search

    def any_search(self):
        rng = self.rng
        search = {"query": self.query(rng.choice([0, 0, 0, 1, 1, 2]))}
        search |= self.some(0.4, size=[0, 3, 40], track_total_hits=[True, False, 20], **{"from": [2, 15]})
        search |= self.some(0.3, _source=[False, ["title", "seller.*"], {"excludes": ["body"]}])
        if rng.random() < 0.3:
            search["sort"] = [*(self.sort_key() for _ in range(rng.randint(0, 2))), {"number": "asc"}]
            search |= self.some(0.3, track_scores=[True])
        search |= self.some(0.03, min_score=[0.731, 2.377])
        if rng.random() < 0.15:
            search["post_filter"] = self.query(rng.randint(0, 1))
        if rng.random() < 0.3:
            search["aggs"] = {f"a{place}": self.aggregation() for place in range(rng.randint(1, 3))}
        # Inside a `function_score`, OpenSearch loses track of which words are a phrase, and marks the wrong ones.
        if rng.random() < 0.3 and not re.search("function_score|boosting", str(search["query"])):
            search["highlight"] = self.highlight()
        # For these, OpenSearch marks words by rules that Epochal does not copy.
        if re.search("slop|phrase_prefix|query_string|cross_fields", str(search["query"])):
            search.pop("highlight", None)
        # Beside a phrase, OpenSearch does not mark a pattern that is just one word.
        if re.search("wildcard|regexp", str(search["query"])) and re.search("phrase|title.folded", str(search["query"])):
            search.pop("highlight", None)
        # Whether OpenSearch sees that a range of dates rules a clause out depends on the dates in its shard.
        if re.search(r"'range': {'listed'", str(search["query"])):
            search.pop("highlight", None)
        if re.search("wildcard|regexp|terms", str(search["query"])):
            search.get("highlight", {}).pop("require_field_match", None)
        if "sort" in search and "highlight" not in search and rng.random() < 0.3:
            search["collapse"] = {"field": rng.choice(["category", "seller.city", "price"])}
            search["collapse"] |= self.some(0.5, inner_hits=[{"name": "others", **self.inner_hits()}])
            search.pop("track_scores", None)
            # OpenSearch does not hold inner hits to it.
            search.pop("min_score", None)
        if "sort" in search and "collapse" not in search and rng.random() < 0.2:
            options = self.some(0.3, order=["desc"], mode=["min", "max", "avg"])
            search["sort"].insert(0, {"_geo_distance": {"place": self.corpus.point(), "unit": "km", **options}})
        # The window takes in every match, since hits that tie at its edge fall in another order.
        if "sort" not in search and rng.random() < 0.08:
            options = self.some(0.4, query_weight=[0.7], rescore_query_weight=[2], score_mode=["multiply", "avg", "max", "min"])
            search["rescore"] = {"window_size": 10000, "query": {"rescore_query": self.query(0), **options}}
        return search

    def ruled_out(self):
        """A highlight beside a range that is empty, and beyond every date."""
        empty = {"range": {"listed": {"gt": "2029-01-01", "lte": self.corpus.value("listed")}}}
        match = lambda field: {"match": {field: self.word(field)}}
        clause = {"bool": {self.rng.choice(["must", "filter"]): empty, "should": match("notes")}}
        return {"query": {"bool": {"should": [match("title"), clause]}}, "highlight": {"fields": {"title": {}, "notes": {}}}}

    def sort_key(self):
        field = self.rng.choice([*NUMBERS, "category", "seller.city", "listed", "hash"])
        return {field: self.some(0.5, order=["asc", "desc"], missing=["_first", "_last"], mode=["min", "max"])}

    def highlight(self):
        fields = {field: {} for field in self.rng.sample([*TEXTS, *KEYWORDS], 5)}
        options = self.some(0.2, encoder=["html"], number_of_fragments=[0, 1], require_field_match=[False])
        options |= self.some(0.2, fragment_size=[30, 300], order=["score"])
        return {"fields": fields, **options, **self.rng.choice([{}, {"pre_tags": ["["], "post_tags": ["]"]}])}

    def inner_hits(self):
        options = self.some(0.4, size=[1, 5], _source=[False, ["title"]], **{"from": [1]})
        return {"sort": [self.sort_key(), {"number": "asc"}], **options}

    def aggregation(self, depth=0):
        rng = self.rng
        make = rng.choice([self.by_value, self.by_value, self.by_value, self.by_filter, self.by_date, self.without_buckets, self.metric])
        if depth == 0:
            make = rng.choice([make] * 8 + [self.composite, self.date_range])
        aggregation = make()
        [(kind, options)] = aggregation.items()
        if kind == "terms" and depth == 0 and options["field"] in ["category", "seller.city", "sizes"]:
            options |= self.some(0.2, min_doc_count=[0])
        has_buckets = kind in ["terms", "range", "histogram", "date_histogram", "filter", "filters", "missing", "composite", "date_range"]
        # Each bucket with aggregations inside takes a search, so there are many buckets at one level only.
        if has_buckets and depth < 2 and rng.random() < 0.5 and "d" not in options.get("fixed_interval", ""):
            # Two levels inside the `missing` of an unmapped field, OpenSearch mixes the buckets of the level between.
            below = depth + (1 if kind == "filter" or (kind == "missing" and options["field"] != "nothing") else 2)
            aggregation["aggs"] = {f"b{place}": self.aggregation(below) for place in range(rng.randint(1, 2))}
            # OpenSearch counts nothing in a bucket if all that is inside it is a `min` or `max` of an unmapped field.
            if all((it.get("min") or it.get("max")) == {"field": "nothing"} for it in aggregation["aggs"].values()):
                del aggregation["aggs"]
            elif kind == "terms" and options["field"] in ["category", "seller.city"] and rng.random() < 0.3:
                aggregation["aggs"]["by"] = {rng.choice(["min", "max", "avg", "sum"]): {"field": "price"}}
                options["order"] = {"by": rng.choice(["asc", "desc"])}
        return aggregation | self.some(0.1, meta=[{"label": "mine"}])

    def by_filter(self):
        rng = self.rng
        filters = [self.query(rng.randint(0, 1)) for _ in range(rng.randint(1, 3))]
        several = {"filters": rng.choice([filters, dict(zip("zam", filters))])}
        several |= self.some(0.3, other_bucket=[True], other_bucket_key=["rest"])
        missing = {"field": rng.choice(["category", "sizes", "nothing"])}
        return rng.choice([{"filter": filters[0]}, {"filter": filters[0]}, {"filters": several}, {"missing": missing}])

    def by_date(self):
        calendar = {"calendar_interval": self.rng.choice(["week", "month", "1M", "quarter", "year"])}
        options = self.rng.choice([calendar, calendar, {"fixed_interval": self.rng.choice(["10d", "1001h"])}])
        options |= self.some(0.4, time_zone=["Europe/Paris", "America/Santiago", "+05:30"], min_doc_count=[1, 3])
        options |= self.some(0.2, offset=["+6h", "-1d"], keyed=[True], format=["yyyy-MM-dd'T'HH:mm"])
        if "offset" not in options:
            options |= self.some(0.2, extended_bounds=[{"min": 1730000000000, "max": 1770000000000}])
        return {"date_histogram": {"field": "listed", **options}}

    def date_range(self):
        ranges = [self.some(0.8, **{"from": [self.date_math()], "to": [self.date_math()]}) for _ in range(3)]
        return {"date_range": {"field": "listed", "ranges": list({str(it): it for it in ranges}.values())}}

    def composite(self):
        rng = self.rng
        # Only here, OpenSearch counts a document twice for a number that it has twice, as some do in `sizes`.
        fields = rng.sample(["category", "seller.city", "widths", "new", "needs"], rng.randint(1, 3))
        source = lambda field: {"field": field, **self.some(0.4, order=["asc", "desc"], missing_bucket=[True])}
        options = {"sources": [{field: {"terms": source(field)}} for field in fields], **self.some(0.5, size=[1, 30])}
        return {"composite": options | self.some(0.5, after=[{field: self.corpus.value(field) for field in fields}])}

    def metric(self):
        kind = self.rng.choice(["extended_stats", "extended_stats", "stats", "avg", "min", "value_count"])
        options = {"field": self.rng.choice([*NUMBERS, "nothing"]), **self.some(0.5, missing=[3, 2.5])}
        return {kind: options | (self.some(0.3, sigma=[1.5]) if kind == "extended_stats" else {})}

    def without_buckets(self):
        # OpenSearch estimates a cardinality, and is only sure to be right about a small one.
        field = self.rng.choice(["category", "seller.city", "sizes", "new", "nothing"])
        counts = [{kind: {"field": field}} for kind in ["cardinality", "value_count"]]
        return self.rng.choice([*counts, {"top_hits": self.inner_hits()}])

    def by_value(self):
        rng = self.rng
        kind = rng.choice(["terms", "terms", "range", "range", "histogram", "histogram", "stats", "min", "max", "sum", "avg"])
        field = rng.choice([*NUMBERS, "listed", "nothing"])
        value = lambda: self.corpus.value("price" if field == "nothing" else field)
        options = {}
        if kind == "terms":
            field = rng.choice([field, "category", "seller.city", "new"])
            orders = [{"_key": "asc"}, {"_key": "desc"}, {"_count": "desc"}]
            options = {"shard_size": 100000, **self.some(0.4, size=[3, 50], order=orders, min_doc_count=[2])}
            if field not in ["nothing", "seller.stars"]:
                options |= self.some(0.15, missing=[self.corpus.value(field)])
            if field in ["category", "seller.city"]:
                lists = [[self.corpus.value(field) for _ in range(3)] for _ in range(2)]
                patterns = rng.choice([["c1.*", ".*o.*", "c[2-5]|York", "([a-zA-Z]+ )+?[yY].*"], lists])
                options |= self.some(0.25, include=patterns, exclude=patterns)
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
        leaves += [self.area]
        leaves += [self.loose_phrase, self.wildcard, self.cross_fields, self.simple_query_string, self.query_string]
        leaves += [rng.choice([self.regexp, self.regexp, self.terms_set, self.relative_dates])]
        kind, options = self.compound(depth - 1) if depth else rng.choice(leaves)()
        inner = next(iter(options.values())) if kind in ON_A_FIELD else options
        # Whether a boost counts towards a `min_score` inside it depends, in OpenSearch, on whether hits are wanted.
        inner |= self.some(0 if "min_score" in str(options) else 0.15, boost=[0.5, 3])
        return {kind: options}

    def compound(self, depth):
        rng = self.rng
        queries = lambda *counts: [self.query(rng.randint(0, depth)) for _ in range(rng.choice(counts))]
        kind = rng.choice(["bool", "bool", "bool", "constant_score", "dis_max", "boosting"] + ["function_score"] * 3)
        if kind == "bool":
            options = {"must": queries(0, 1), "filter": queries(0, 0, 1), "should": queries(1, 2, 3)}
            return kind, options | {"must_not": queries(0, 0, 1)} | self.some(0.2, minimum_should_match=[1, 2, "50%"])
        if kind == "constant_score":
            return kind, {"filter": self.query(depth)}
        if kind == "dis_max":
            return kind, {"queries": queries(1, 2, 3), **self.some(0.5, tie_breaker=[0.3, 1])}
        if kind == "boosting":
            return kind, {"positive": self.query(depth), "negative": self.query(0), "negative_boost": rng.choice([0.2, 2])}
        options = self.some(0.4, boost_mode=["multiply", "sum", "replace", "avg", "max", "min"], max_boost=[3])
        options |= self.some(0.6, score_mode=["multiply", "sum", "avg", "first", "max", "min"])
        # No score is at all likely to be within rounding of these.
        options |= self.some(0.15, min_score=[0.731, 2.377])
        weighted = lambda: self.function() | self.some(0.4, weight=[0.5, 2, 0])
        filtered = lambda: weighted() | ({"filter": self.query(0)} if rng.random() < 0.6 else {})
        functions = rng.choice([self.function(), {"functions": [filtered() for _ in range(rng.choice([0, 1, 2, 4]))]}])
        return kind, {"query": self.query(depth), **functions, **options}

    def function(self):
        rng = self.rng
        # No value is missing or below 1. OpenSearch fails a search in which one would make a score negative.
        factor = {"field": rng.choice(["price", "weight", "seller.stars", "nothing"]), "missing": 2}
        factor |= self.some(0.7, modifier=MODIFIERS, factor=[1.2, 5])
        field = rng.choice([*NUMBERS, "listed", "place"])
        distances = {"listed": ["12h", "20d", "200d"], "place": ["50km", "300mi"]}.get(field, [0.5, 7, 300])
        decay = {"origin": self.corpus.value(field), "scale": rng.choice(distances)}
        decay |= self.some(0.4, offset=distances, decay=[0.1, 0.8])
        decay = {field: decay} | self.some(0.4, multi_value_mode=["min", "max", "avg", "sum"])
        kinds = [{"field_value_factor": factor}, {rng.choice(["gauss", "exp", "linear"]): decay}, {"weight": 1.5}]
        return rng.choice(kinds)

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

    def loose_phrase(self):
        rng = self.rng
        field = rng.choice(TYPED)
        words = self.text(field, 5).split() or ["the"]
        if rng.random() < 0.4:
            options = {"query": " ".join(words)[: rng.choice([None, -1, -2])], **self.some(0.3, slop=[1, 3])}
            return "match_phrase_prefix", {field: options | {"max_expansions": 1000}}
        words = rng.choice([words, words[::2], rng.sample(words, min(len(words), 3))])
        return "match_phrase", {field: {"query": " ".join(words), "slop": rng.choice([1, 2, 5, 20])}}

    def word(self, field):
        word = max(re.findall(r"[a-zA-Z]+", self.text(field, 2)), key=len, default="the")
        return word.lower() if word in ["AND", "OR", "NOT"] else word

    def pattern(self, word):
        return "".join(self.rng.choice([letter] * 6 + ["*", "?"]) if at else letter for at, letter in enumerate(word))

    def wildcard(self):
        field = self.rng.choice([*TEXTS, *KEYWORDS])
        word = self.corpus.value(field) if field in KEYWORDS else self.word(field).lower()
        pattern = self.rng.choice([self.pattern(word), f"*{word[-4:]}", f"*{word[:3]}*"])
        kind, value = self.rng.choice([("wildcard", pattern)] * 4 + [("prefix", word[:3]), ("term", word)])
        if self.rng.random() < 0.3 and value.isascii():
            return kind, {field: {"value": value.swapcase(), "case_insensitive": True}}
        return kind, {field: {"value": value}}

    def regexp(self):
        rng = self.rng
        field = rng.choice([*TEXTS, "category", "seller.city"])
        word = self.corpus.value(field) if field in KEYWORDS else self.word(field).lower()
        piece = lambda it: rng.choice([it] * 8 + [".", ".*", f"{it}?", f"[{it}ae]+", "[^o]", f"({it}|es){{1,2}}"])
        pattern = "".join(map(piece, word[:6])) + rng.choice(["", ".*", "@"])
        if rng.random() < 0.2 and pattern.isascii():
            return "regexp", {field: {"value": pattern.swapcase(), "case_insensitive": True}}
        return "regexp", {field: {"value": pattern, **self.some(0.2, flags=["NONE", "ANYSTRING|EMPTY"])}}

    def terms_set(self):
        field = self.rng.choice(["tags", "sizes", "body"])
        value = lambda: self.word(field).lower() if field == "body" else self.corpus.value(field)
        terms = list(dict.fromkeys(value() for _ in range(self.rng.randint(1, 5))))
        return "terms_set", {field: {"terms": terms, "minimum_should_match_field": "needs"}}

    def date_math(self):
        rng = self.rng
        anchor = self.corpus.value("listed")[: rng.choice([None, 10, 16])]
        step = lambda: rng.choice(["+1", "-2", "+40", "/", "/"]) + rng.choice("MMwdddhms")
        return rng.choice([anchor, *[anchor + "||" + "".join(step() for _ in range(rng.randint(1, 3)))] * 4, "now/y"])

    def relative_dates(self):
        bounds = {self.rng.choice(ends): self.date_math() for ends in [["gt", "gte"], ["lt", "lte"]]}
        bounds = dict(self.rng.sample(sorted(bounds.items()), self.rng.randint(1, 2)))
        return "range", {"listed": bounds | self.some(0.5, time_zone=["Europe/Paris", "America/Santiago", "+05:30"])}

    def fields(self):
        return [field + self.rng.choice(["", "^2"]) for field in self.rng.sample(TYPED, self.rng.randint(1, 3))]

    def cross_fields(self):
        options = self.some(0.3, operator=["and"], tie_breaker=[0.4], analyzer=["standard"])
        return "multi_match", {"type": "cross_fields", "fields": self.fields(), "query": self.text("title", 3), **options}

    def operand(self, depth, sequence):
        rng, word = self.rng, self.word("title")
        if depth and rng.random() < 0.2:
            return f"({sequence(depth - 1)})"
        phrase = '"' + " ".join(re.findall(r"[a-zA-Z]+", self.text("title", 3))) + '"' + rng.choice(["", "~2 "])
        return rng.choice([word, word, word, rng.choice([word[:4], word[:6].upper(), rng.choice(["Crè", "STRAß"])]) + "*", phrase, f"{word}-{self.word('title')}"])

    def simple_query_string(self):
        rng = self.rng
        joint = lambda: rng.choice([" ", " ", " ", " + ", " | ", " -", " +-", " ) ", "|"])
        sequence = lambda depth: "".join(joint() + self.operand(depth, sequence) for _ in range(rng.randint(1, 3)))
        text = rng.choice([sequence(2)] * 8 + [sequence(1)[:-1], self.misspelled(self.word("title")) + "~1"])
        options = self.some(0.3, default_operator=["and"]) | self.some(0.1, minimum_should_match=[2], flags=["OR|PHRASE"])
        return "simple_query_string", {"query": text, "fields": self.fields(), **options}

    def query_string(self):
        rng = self.rng

        def clause(depth):
            low, high = sorted(self.corpus.value("price") for _ in range(2))
            others = [f"price:[{low} TO {high}}}", f"price:>={low}", "category:c1", "_exists_:sizes", "new:true"]
            others += [self.pattern(self.word("title")), "notes:*", f"body:{self.operand(depth, sequence)}"]
            operand = rng.choice([self.operand(depth, sequence)] * 2 + [rng.choice(others)])
            boost = rng.choice(["", "", "", "^2"])
            return rng.choice(["", "", "", "", "+", "-", "NOT "]) + operand + boost

        joint = lambda: rng.choice([" ", " ", " AND ", " OR "])
        sequence = lambda depth: clause(depth) + "".join(joint() + clause(depth) for _ in range(rng.randint(0, 3)))
        text = rng.choice([sequence(2)] * 9 + [self.misspelled(self.word("title")) + "x~1"])
        options = self.some(0.3, default_operator=["and"]) | self.some(0.1, tie_breaker=[0.4], phrase_slop=[1])
        return "query_string", {"query": text, "fields": self.fields(), **options}

    def area(self):
        if self.rng.random() < 0.5:
            return "geo_distance", {"distance": self.rng.choice(["20km", "80mi", 150000]), "place": self.corpus.point()}
        (bottom, left), (top, right) = sorted(self.corpus.coordinates() for _ in range(2))
        # No point is on an edge.
        corners = {"top_left": [left + 3e-6, top + 3e-6], "bottom_right": {"lat": bottom - 3e-6, "lon": right + 3e-6}}
        return "geo_bounding_box", {"place": corners}

    def spelling(self):
        field = self.rng.choice([*TEXTS, *KEYWORDS])
        word = self.corpus.value(field) if field in KEYWORDS else self.text(field, 1).lower()
        if self.rng.random() < 0.5:
            return "prefix", {field: {"value": word[: self.rng.randint(1, 5)]}}
        return "fuzzy", {field: {"value": self.misspelled(word) or word, **self.fuzziness("transpositions")}}

    def exact(self):
        rng = self.rng
        field = rng.choice([*KEYWORDS, *NUMBERS, "listed", "new", "new", "title", "hash"])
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


ON_A_FIELD = {"match", "match_phrase", "match_phrase_prefix", "match_bool_prefix"}
ON_A_FIELD |= {"prefix", "wildcard", "fuzzy", "term", "range", "regexp", "terms_set"}

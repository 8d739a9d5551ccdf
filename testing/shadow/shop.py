"""A shop's listings, edits and searches. Its words are built from few syllables, so that most have many near misses."""
import itertools

SYLLABLES = ["ba", "be", "ca", "co", "da", "di", "el", "en", "fa", "ga", "in", "ka", "la", "le", "li", "lo", "ma", "mi", "na", "no", "or", "pa", "ra", "re", "ri", "sa", "se", "st", "ta", "te", "to", "ul", "va", "é", "ü", "2", "木"]
COLOURS = ["red", "green", "blue", "black", "white", "grey", "oak", "pine"]
# Up to 32, a code is the vector itself.
DIMENSION = 40
KEYWORD = {"type": "keyword"}


def definition(options):
    """The options are some of `index_prefixes`, `index_phrases`, `box`, `vectors` and `titles`, with which listings have no other text."""
    text = {"type": "text"} | {name: value for name, value in [("index_prefixes", {}), ("index_phrases", True)] if name in options}
    fields = {"title": text, "about": text, "brand": {"type": "text", "fields": {"raw": KEYWORD}}, "tags": KEYWORD | {"doc_values": False},
              "category": KEYWORD, "seller": KEYWORD, "colour": KEYWORD, "code": KEYWORD, "price": {"type": "integer"}, "rank": {"type": "integer"},
              "stars": {"type": "float"}, "box": {"type": "search_as_you_type"} if "box" in options else {"type": "text"}}
    if "vectors" in options:
        fields["look"] = {"type": "knn_vector", "dimension": DIMENSION}
    aliases = {"shop-sale": {"filter": {"term": {"tags": "sale"}}}}
    return {"settings": {"number_of_shards": 24}, "mappings": {"properties": fields}, "aliases": aliases}


class Shop:
    def __init__(self, draw, size, options):
        self.left_out = ["about", "brand", "box"] * ("titles" in options)
        self.centres = [[draw.randrange(-40, 40) for _ in range(DIMENSION)] for _ in range(50 * ("vectors" in options))]
        self.draw, self.size, self.listings, self.recent, self.hot_tag = draw, size, {}, [], None
        self.words = list(dict.fromkeys(self.new_word() for _ in range(size // 2 + 1000)))
        self.weights = list(itertools.accumulate(1 / (rank + 2) for rank in range(len(self.words))))

    def new_word(self):
        return "".join(self.draw.choices(SYLLABLES[:-1] if self.draw.random() < 0.99 else SYLLABLES, k=self.draw.choice([1, 2, 2, 3, 3, 3, 4, 6])))

    def text(self, least, most):
        words = self.draw.choices(self.words, cum_weights=self.weights, k=self.draw.randint(least, most))
        if self.draw.random() < 0.05:
            words[self.draw.randrange(len(words))] = self.draw.choice([self.new_word(), words[0]])
        return " ".join(words)

    def skewed(self, count):
        return int(count * self.draw.random() ** 3)

    def tags(self):
        tags = [f"t{self.skewed(2000)}" for _ in range(self.draw.randrange(4))] + ["sale"] * (self.draw.random() < 0.3)
        return tags + [self.hot_tag] * bool(self.hot_tag and self.draw.random() < 0.6)

    def look(self):
        """Its values are exact as floats, and some listings have the same."""
        spread = self.draw.choice([0, *[20] * 9])
        return [(value + self.draw.randint(-spread, spread)) / 8 for value in self.draw.choice(self.centres)]

    def listing(self):
        draw, title = self.draw, self.text(1, 9)
        sure = {"title": title, "tags": self.tags(), "category": f"c{self.skewed(60)}", "seller": f"s{self.skewed(self.size // 4)}", "rank": draw.randrange(10**6)}
        likely = {"about": self.text(3, draw.choice([10, 20, 60])), "brand": self.words[50 + self.skewed(400)], "box": title, "price": self.skewed(5000),
                  "colour": draw.sample(COLOURS, draw.randint(1, 3)), "stars": draw.randrange(11) / 2, "code": self.new_word()}
        likely |= {"look": self.look()} if self.centres else {}
        return sure | {name: value for name, value in likely.items() if draw.random() < 0.8 and name not in self.left_out}

    def put(self, key):
        self.listings[key] = self.listing()
        return [{"index": {"_id": key}}, self.listings[key]]

    def edit(self):
        """The lines of a bulk's item. Both versions are remembered, so that searches ask for words that have just come or gone."""
        draw = self.draw
        key = str(draw.choice([draw.randrange, self.skewed])(self.size))
        old, kind = self.listings.get(key), draw.random()
        if not old or kind < 0.4:
            lines = self.put(key)
        elif kind < 0.5:
            lines = [{"delete": {"_id": key}}]
            del self.listings[key]
        else:
            patch = draw.choice([{"price": self.skewed(5000)}, {"tags": self.tags()}, {"title": self.text(1, 9)}, {"seller": f"new{draw.randrange(10**5)}"}])
            if self.centres and draw.random() < 0.3:
                patch = {"look": draw.choice([self.look(), self.look(), old.get("look"), None])}
            (name, value), = patch.items()
            script = {"source": f"ctx._source.{name} = params.value", "params": {"value": value}}
            self.listings[key], lines = old | patch, [{"update": {"_id": key}}, draw.choice([{"doc": patch, "detect_noop": False}, {"script": script}])]
        self.recent = [*self.recent[-200:], *filter(None, [old, self.listings.get(key)])]
        return lines


class Shopper:
    def __init__(self, shop, draw):
        self.shop, self.draw = shop, draw

    def some(self, **choices):
        return {key: self.draw.choice(values) for key, values in choices.items() if self.draw.random() < 0.3}

    def listing(self):
        shop, draw = self.shop, self.draw
        return shop.recent and draw.random() < 0.4 and draw.choice(shop.recent) or shop.listings.get(str(draw.randrange(shop.size))) or self.listing()

    def mistype(self, word):
        draw = self.draw
        for _ in range(draw.choice([0, 1, 1, 2])):
            at, letter = draw.randrange(len(word)), draw.choice("aeilnorstü")
            swapped = word[:at] + word[at + 1:at + 2] + word[at] + word[at + 2:]
            word = draw.choice([word[:at] + letter + word[at:], word[:at] + letter + word[at + 1:], word[:at] + word[at + 1:] or word, swapped])
        return word

    def filter(self, listing):
        draw, hot = self.draw, self.shop.hot_tag
        tag, price = draw.choice([*listing["tags"], "sale", *[hot] * 6 * bool(hot)]), listing.get("price", 100)
        return draw.choice([
            *[{"term": {"tags": tag}}] * 4, {"terms": {"tags": [tag, f"t{draw.randrange(50)}"]}}, {"term": {"category": listing["category"]}},
            {"term": {"seller": listing["seller"]}}, {"range": {"price": {"gte": price // 2, "lte": price * 2}}}, {"term": {"colour": draw.choice(COLOURS)}},
            {"exists": {"field": draw.choice(["about", "price"])}}, {"match": {"about": draw.choice(self.shop.words[:300])}}])

    def words(self, listing):
        """The name of a kind of query, and one that is likely to find the listing."""
        draw, some = self.draw, self.some
        field = draw.choice([name for name in ("title", "title", "about", "box") if name in listing])
        words = listing[field].split()
        words = words[draw.randrange(len(words)):][:draw.choice([1, 2, 2, 3, 4])]
        text, typos = " ".join(words), " ".join(map(self.mistype, words))
        typed = text[:len(text) - draw.randrange(len(words[-1]))]
        mixed = " ".join([text, *draw.sample([listing.get("brand", ""), listing.get("about", "ba").split()[0]], draw.randrange(3))])
        need = draw.choice([{}, {"operator": "and"}, {"operator": "and"}, {"minimum_should_match": draw.choice([2, "75%", -1])}])
        fuzzy = {"fuzziness": draw.choice(["AUTO", "AUTO", 1, 2, "AUTO:2,5"])} | some(prefix_length=[1, 2], max_expansions=[1, 3, 10, 200], fuzzy_transpositions=[False])
        fields = {"fields": draw.choice([["title^3", "brand^2", "about"], ["title", "about"], ["title", "brand.raw", "code"]])} | some(tie_breaker=[0.3, 1])
        expansions, slop = some(max_expansions=[1, 5, 500]), some(slop=[1, 3])
        match, phrase = {"match": {field: {"query": text, **need}}}, {"match_phrase": {field: {"query": text, **slop, **some(boost=[2, 10])}}}
        mistyped = {"match": {field: {"query": typos, **need, **fuzzy}}}
        return draw.choice([
            *[("match", match)] * 4, *[("typos", mistyped)] * 3, ("phrase", phrase), ("all", {"match_all": {}}),
            ("fields", {"multi_match": {"query": mixed, "type": draw.choice(["best_fields", "most_fields", "cross_fields"]), **fields, **need}}),
            ("fields", {"multi_match": {"query": mixed, **fields, **need}}),
            *[("typos in fields", {"multi_match": {"query": typos, **fields, **need, **fuzzy, **some(type=["most_fields"])}})] * 2,
            ("typos or exact", {"bool": {"should": [mistyped, draw.choice([match, phrase])]}}),
            ("fuzzy", {"fuzzy": {draw.choice([field, "code", "tags"]): {"value": self.mistype(words[0]), **some(fuzziness=[1, 2], prefix_length=[1], max_expansions=[2])}}}),
            *[("phrase boost", {"bool": {"must": [match], "should": [phrase]}})] * 2,
            ("phrase in fields", {"multi_match": {"query": text, "type": "phrase", **fields, **slop}}),
            ("not a phrase", {"bool": {"must": [match], "must_not": [phrase]}}),
            *[("keystroke", {"match_bool_prefix": {field: {"query": typed, **need, **expansions}}})] * 2,
            ("keystroke with typos", {"match_bool_prefix": {field: {"query": typed, **need, **fuzzy}}}),
            ("keystroke in fields", {"multi_match": {"query": typed, "type": "bool_prefix", "fields": ["title^2", "about"], **need}}),
            ("keystroke in the box", {"multi_match": {"query": typed, "type": "bool_prefix", "fields": ["box", "box._2gram", "box._3gram"], **need}}),
            *[("phrase prefix", {"match_phrase_prefix": {field: {"query": typed, **expansions, **slop}}})] * 2,
            ("prefix", {"prefix": {draw.choice([field, field, "code", "seller"]): typed.split()[-1]}}),
            ("wildcard", {"wildcard": {field: draw.choice([f"{words[0][:2]}*{words[0][-1]}", f"?{words[0][1:]}"])}}),
            ("query string", {"simple_query_string": {"query": f'{self.mistype(words[0])}~1 "{text}" {typed}*', "fields": ["title", "about"], **some(default_operator=["and"])}}),
        ])

    def vectors(self, listing):
        draw, vector = self.draw, listing.get("look") or self.draw.choice(self.shop.centres)
        some = {"bool": {"filter": [self.filter(listing), {"exists": {"field": "look"}}]}}
        nearest = {"knn": {"look": {"vector": vector, "k": draw.choice([1, 10, 100]), **draw.choice([{}, {"filter": some}, *[{"filter": self.words(listing)[1]}] * 2])}}}
        few = {"bool": {"filter": [some, {"term": {"category": listing["category"]}}]}}
        exact = {"lang": "knn", "source": "knn_score", "params": {"field": "look", "query_value": vector, "space_type": "l2"}}
        painless = {"source": "1 / (1 + l2Squared(params.look, doc['look']))", "params": {"look": vector}}
        return draw.choice([*[("nearest", nearest)] * 4, ("nearest or words", {"bool": {"should": [nearest, self.words(listing)[1]]}}),
                            *(("exact vectors", {"script_score": {"query": few, "script": script}}) for script in (exact, painless))])

    def facets(self, listing):
        draw, some = self.draw, self.some

        def terms(field):
            return {"terms": {"field": field, **some(size=[1, 30], order=[{"_key": "desc"}], missing=["none"], min_doc_count=[2])}}

        facets = {name: terms(name) for name in ("category", "seller", "colour", "code", "brand.raw")} | {
            "prices": {"histogram": {"field": "price", "interval": draw.choice([250, 1000])}}, "stars": {"stats": {"field": "stars"}},
            "bands": {"range": {"field": "price", "ranges": [{"to": 100}, {"from": 50, "to": 777}, {"from": 777}]}},
            "sellers": {"cardinality": {"field": "seller"}}, "ranks": {"terms": {"field": draw.choice(["rank", "stars", "price"])}},
            "cheapest": terms(draw.choice(["category", "seller"])) | {"aggs": {"price": {"min": {"field": "price"}}}},
            "others": {"filter": self.filter(listing), "aggs": {"inside": terms(draw.choice(["colour", "seller"]))}}}
        return dict(draw.sample(list(facets.items()), draw.choice([1, 2, 5, 8])))

    def search(self):
        draw, listing = self.draw, self.listing()
        kind, query = (self.vectors if self.shop.centres and draw.random() < 0.6 else self.words)(listing)
        if draw.random() < 0.5:
            query = {"bool": {"must": [query], "filter": [self.filter(listing) for _ in range(draw.randint(1, 2))], **self.some(must_not=[[self.filter(self.listing())]])}}
        query = draw.choice([*[query] * 12, {"function_score": {"query": query, "field_value_factor": {"field": "rank", "modifier": "log1p"}}},
                             {"constant_score": {"filter": query}}, {"dis_max": {"queries": [query, self.words(listing)[1]], "tie_breaker": 0.1}},
                             {"bool": {"must": [self.words(listing)[1]], draw.choice(["must", "should", "must_not", "filter"]): [query]}}])
        if self.shop.centres and draw.random() < 0.2:
            halves = [query, self.words(listing)[1], self.vectors(listing)[1]][:draw.choice([2, 3])]
            kind, query = "hybrid", {"hybrid": {"queries": halves, **self.some(filter=[self.filter(listing)], pagination_depth=[50, 200])}}
        order = draw.choice([*[{}] * 8, {"sort": [{"rank": "desc"}]}, {"sort": [{"price": "asc"}, "_score"]}, {"sort": [{"seller": "asc"}], "track_scores": True},
                             {"collapse": {"field": "seller"}}, {"min_score": draw.choice([2.003, 5.003])}, {"sort": [{"rank": "desc"}], "search_after": [listing["rank"]]}])
        body = {"query": query, "size": draw.choice([1, 10, 24, 100]), "version": True, "_source": draw.choice([["title", "price"], ["title", "look"], True]), **order,
                **self.some(track_total_hits=[True, False, 5, 1000])}
        if draw.random() < 0.3:
            body |= {"aggs": self.facets(listing), **self.some(post_filter=[self.filter(listing)], size=[0])}
        suggest = {"words": {"text": self.mistype(listing["title"].split()[0]), "term": {"field": "title"}}}
        return kind, body | draw.choice([*[{}] * 12, {"highlight": {"fields": {"title": {}}}}, {"suggest": suggest}, {} if "search_after" in body else {"from": 30}])

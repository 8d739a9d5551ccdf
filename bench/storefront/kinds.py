"""The kinds of request. To add one, give it a name and a function of a `Shopper` in one of the tables."""

from catalogue import DAY, FACETS

FIELDS = ["title^3", "brand^2", "description"]
FUNCTIONS = [
    {"field_value_factor": {"field": "sold", "modifier": "log2p"}},
    {"filter": {"term": {"in_stock": True}}, "weight": 1.5},
]
MARKS = {"fields": {"title": {}, "description": {}}}
CHEAPEST = [{"price": "asc"}, {"sku": "asc"}]
EIGHT_FACETS = {name: {"terms": {"field": name}} for name in FACETS}
METRICS = {"cheapest": {"min": {"field": "price"}}, "rating": {"avg": {"field": "rating"}}}


def title(text, **options):
    return {"match": {"title": {"query": text, **options}}}


def anywhere(text, **options):
    return {"multi_match": {"query": text, "fields": FIELDS, **options}}


def phrase(field, text, **options):
    return {"match_phrase": {field: {"query": text, **options}}}


def both(must, *filters, **more):
    return {"bool": {"must": must, "filter": list(filters), **more}}


def same(s, field):
    return {"term": {field: s.product[field]}}


def page(query, **more):
    return {"size": 24, "query": query, **more}


def usual(s, **more):
    """The search that facets and the like sit on."""
    return page(anywhere(s.words(), operator="and"), **more)


def boosted(text, query):
    return both(query, should=[anywhere(text, type="phrase", fields=["title^3", "description"])])


def multi_select(s):
    """Two facets have a value chosen, and each facet is counted under the others' choices."""
    chosen = {name: same(s, name) for name in s.rng.sample(["colour", "material", "style", "room"], 2)}
    others = lambda name: {"bool": {"filter": [it for field, it in chosen.items() if field != name]}}
    facets = {name: {"filter": others(name), "aggs": {name: EIGHT_FACETS[name]}} for name in FACETS}
    return {"post_filter": others(None), "aggs": facets}


def variant(s, **more):
    wanted = s.product["variants"][0]
    filters = [{"term": {f"variants.{field}": wanted[field]}} for field in ["size", "colour"]]
    return {"nested": {"path": "variants", "query": {"bool": {"filter": filters}}, **more}}


def inside(field, inner, **options):
    return {"buckets": {"terms": {"field": field, **options}, "aggs": inner}}


def whole_page(s):
    text = s.misspelt()
    query = boosted(text, anywhere(text, operator="and", fuzziness="AUTO", prefix_length=1))
    return page({"function_score": {"query": query, "functions": FUNCTIONS}}, highlight=MARKS, **multi_select(s))


def nested_facets(s):
    products = {"products": {"reverse_nested": {}}}
    facets = {field: {"terms": {"field": f"variants.{field}"}, "aggs": products} for field in ["size", "colour"]}
    return usual(s, aggs={"variants": {"nested": {"path": "variants"}, "aggs": facets}})


def numbers(s):
    ranges = [{"to": 5000}, {"from": 5000, "to": 20000}, {"from": 20000}]
    return usual(s, aggs={
        "histogram": {"histogram": {"field": "price", "interval": 10000, "min_doc_count": 1}},
        "ranges": {"range": {"field": "price", "ranges": ranges}},
        "stats": {"stats": {"field": "price"}},
    })


def rescored(s):
    text = s.words()
    rescore = {"window_size": 100, "query": {"rescore_query": phrase("title", text, slop=2)}}
    return page(title(text), rescore=rescore)


def next_page(s):
    since = {"range": {"listed": {"gte": s.product["listed"] - 200 * DAY}}}
    return page(since, sort=CHEAPEST, search_after=[s.product["price"], s.product["sku"]])


def middle_of_a_word(s):
    word = s.run_of("title", [1])
    return word[len(word) // 3 :][:3]


def terms(field, values):
    return {"terms": {field: sorted(set(values))}}


def script(source, **params):
    return {"source": source, "params": params}


def discounted(s):
    return script("doc['price'].value * (doc['in_stock'].value ? params.share : 1)", share=s.rng.randint(50, 95) / 100)


def script_score(s):
    source = "_score * Math.log(2 + doc['sold'].value) + params.weight * doc['rating'].value"
    return page({"script_score": {"query": usual(s)["query"], "script": script(source, weight=s.rng.randint(1, 9))}})


def script_filter(s):
    is_good_value = script("doc['price'].value < params.each * doc['rating'].value", each=s.rng.randint(1000, 9000))
    return page(both(usual(s)["query"], {"script": {"script": is_good_value}}))


def suggest(**suggester):
    return {"size": 0, "suggest": {"words": suggester}}


def completion(s):
    label = s.product["label"]
    return suggest(prefix=label[: s.rng.randint(1, 8)].strip(), completion={"field": "completion"})


def as_you_type(s):
    fields = ["label", "label._2gram", "label._3gram"]
    return page(anywhere(s.unfinished(s.run_of("label", [1, 2, 3])), type="bool_prefix", fields=fields))


def like_this(s):
    like = [{"_id": str(s.rng.randrange(s.catalogue.size))}]
    return page({"more_like_this": {"fields": ["title", "description"], "like": like, "min_term_freq": 1, "max_query_terms": 12}})


SEARCHES = {
    "title, all words": lambda s: page(title(s.words(), operator="and")),
    "title, any word": lambda s: page(title(s.words())),
    "best_fields, all words": usual,
    "best_fields, any word": lambda s: page(anywhere(s.words())),
    "cross_fields, all words": lambda s: page(anywhere(s.words(), type="cross_fields", operator="and")),
    "minimum_should_match": lambda s: page(anywhere(s.words(), minimum_should_match="2<75%")),
    "simple_query_string": lambda s: page(
        {"simple_query_string": {"query": s.words(), "fields": FIELDS, "default_operator": "and"}}
    ),
    "a sentence, any word": lambda s: page(anywhere(s.run_of("description", [6, 8, 10]))),
    "function_score": lambda s: page({"function_score": {"query": usual(s)["query"], "functions": FUNCTIONS}}),
    "highlight": lambda s: usual(s, highlight=MARKS),
    "deep page": lambda s: page(anywhere(s.words()), **{"from": 2400}),
    "any word, sorted by price": lambda s: page(title(s.words()), sort=CHEAPEST),
    "match_all, sorted": lambda s: page({"match_all": {}}, sort=[{"listed": "desc"}, {"sku": "asc"}]),
    "filters, sorted": lambda s: page(
        both([], same(s, "category"), same(s, "colour"), same(s, "in_stock")), sort=CHEAPEST
    ),
    "range, search_after": next_page,
    "terms, 500 skus": lambda s: page(
        terms("sku", (s.catalogue.sku(s.rng.randrange(s.catalogue.size)) for _ in range(500))), sort=CHEAPEST
    ),
    "terms, 500 sellers and words": lambda s: page(
        both(usual(s)["query"], terms("seller", s.rng.sample(s.catalogue.values["seller"].items, 500)))
    ),
    "geo filter": lambda s: page(
        both(title(s.words()), {"geo_distance": {"distance": "150km", "place": s.product["place"]}})
    ),
    "nearest first": lambda s: page({"match_all": {}}, sort=[{"_geo_distance": {"place": s.product["place"], "unit": "km"}}]),
    "nested filter": lambda s: page(both(usual(s)["query"], variant(s))),
    "nested with inner_hits": lambda s: page(both(usual(s)["query"], variant(s, inner_hits={}))),
    "collapse": lambda s: usual(s, collapse={"field": "family"}, sort=CHEAPEST),
    "collapse with inner_hits": lambda s: usual(
        s, collapse={"field": "family", "inner_hits": {"name": "others", "size": 2, "sort": CHEAPEST}}, sort=CHEAPEST
    ),
    "phrase in title": lambda s: page(phrase("title", s.run_of("title", [2, 2, 3]))),
    "phrase in description": lambda s: page(phrase("description", s.run_of("description", [2, 3]))),
    "phrase of common words": lambda s: page(phrase("description", s.rng.choice(["for the home", "easy to clean"]))),
    "phrase with slop": lambda s: page(phrase("title", s.run_of("title", [2, 3]), slop=2)),
    "phrase with facets": lambda s: page(phrase("title", s.run_of("title", [2])), aggs=EIGHT_FACETS),
    "common phrase with a facet": lambda s: page(
        phrase("description", s.rng.choice(["living room", "solid wood"])), aggs={"colour": EIGHT_FACETS["colour"]}
    ),
    "phrase boost": lambda s: page(boosted(text := s.words(), anywhere(text, operator="and"))),
    "phrase prefix": lambda s: page({"match_phrase_prefix": {"title": s.unfinished(s.run_of("title", [2, 3]))}}),
    "rescore by phrase": rescored,
    "prefix of sku": lambda s: page({"prefix": {"sku": s.product["sku"][: s.rng.randint(3, 6)]}}),
    "first keystrokes": lambda s: page({"prefix": {"title": s.words()[: s.rng.randint(1, 2)]}}),
    "edge n-grams": lambda s: page({"match": {"title.typed": s.words()[: s.rng.randint(1, 3)]}}),
    "bool prefix": lambda s: page({"match_bool_prefix": {"title": {"query": s.unfinished(s.words()), "operator": "and"}}}),
    "bool prefix, three fields": lambda s: page(anywhere(s.unfinished(s.words()), type="bool_prefix")),
    "wildcard in title": lambda s: page({"wildcard": {"title": f"*{middle_of_a_word(s)}*"}}),
    "wildcard of two letters": lambda s: page({"wildcard": {"title": s.rng.choice(["*en*", "*ar*", "*st*"])}}),
    "fuzzy title": lambda s: page(title(s.misspelt(), fuzziness="AUTO", operator="and")),
    "fuzzy title, first letter fixed": lambda s: page(
        title(s.misspelt(), fuzziness="AUTO", operator="and", prefix_length=1)
    ),
    "fuzzy multi_match": lambda s: page(anywhere(s.misspelt(), fuzziness="AUTO")),
    "did you mean": lambda s: suggest(text=s.misspelt(), term={"field": "title"}),
    "phrase suggester": lambda s: suggest(text=s.misspelt(), phrase={"field": "title"}),
    "completion suggester": completion,
    "search_as_you_type": as_you_type,
    "more_like_this": like_this,
    "rank_feature": lambda s: page(both(usual(s)["query"], should={"rank_feature": {"field": "popularity", "saturation": {"pivot": 2}}})),
    "script score": script_score,
    "script sort": lambda s: usual(s, sort=[{"_script": {"type": "number", "script": discounted(s)}}, {"sku": "asc"}]),
    "script filter": script_filter,
    "script field": lambda s: usual(s, _source=True, script_fields={"offer": {"script": discounted(s)}}),
    "8 facets": lambda s: usual(s, aggs=EIGHT_FACETS),
    "8 facets, any word": lambda s: page(anywhere(s.words()), aggs=EIGHT_FACETS),
    "8 facets, whole shop": lambda s: page({"match_all": {}}, aggs=EIGHT_FACETS, sort=CHEAPEST),
    "8 multi-select facets": lambda s: usual(s, **multi_select(s)),
    "8 multi-select facets, category": lambda s: page(same(s, "category"), sort=CHEAPEST, **multi_select(s)),
    "histogram, ranges, stats": numbers,
    "date_histogram": lambda s: usual(s, aggs={"months": {"date_histogram": {"field": "listed", "calendar_interval": "month"}}}),
    "cardinality": lambda s: usual(s, aggs={"makers": {"cardinality": {"field": "maker", "precision_threshold": 40000}}}),
    "terms with metrics": lambda s: usual(s, aggs=inside("maker", METRICS, size=20, shard_size=2000)),
    "terms ordered by a metric": lambda s: usual(
        s, aggs=inside("seller", {"takings": {"sum": {"field": "price"}}}, size=5, shard_size=2000, order={"takings": "desc"})
    ),
    "terms in terms": lambda s: usual(s, aggs=inside("room", {"colour": EIGHT_FACETS["colour"]})),
    "terms with top_hits": lambda s: usual(s, aggs=inside("room", {"best": {"top_hits": {"size": 2, "sort": CHEAPEST}}})),
    "nested facets": nested_facets,
    "a whole page": whole_page,
}
# OpenSearch counts nested objects as documents where these weigh a word, so they search an index that has none.
OF_TEXTS = {"phrase suggester", "more_like_this"}


def some_ids(s, count):
    return s.rng.sample(range(s.catalogue.size), count)


def mget(s):
    ids = [str(number) for number in some_ids(s, 50)]
    return lambda server: [it.get("_source") for it in server.send("POST", "/listings/_mget", {"ids": ids})["docs"]]


def through_alias(s):
    search = usual(s, sort=CHEAPEST)
    return lambda server: [hit["_id"] for hit in server.search("in-stock", search)["hits"]["hits"]]


def scroll(s):
    def read(server):
        answer = server.send("POST", "/listings/_search?scroll=1m", {"size": 1000, "query": same(s, "category"), "sort": "_doc"})
        ids = []
        while hits := answer["hits"]["hits"]:
            ids += [hit["_id"] for hit in hits]
            answer = server.send("POST", "/_search/scroll", {"scroll": "1m", "scroll_id": answer["_scroll_id"]})
        server.send("DELETE", "/_search/scroll", {"scroll_id": answer["_scroll_id"]})
        return sorted(ids)

    return read


def bulk(lines):
    """It can be searched when it has been answered, on either server."""
    return lambda server: server.bulk("listings", lines)


def whole(s, numbers):
    revision = s.rng.randrange(1, 1 << 30)
    return [line for it in numbers for line in ({"index": {"_id": it}}, s.catalogue.product(it, revision))]


def repriced(s, count):
    return [line for it in some_ids(s, count) for line in ({"update": {"_id": it}}, {"doc": {"price": s.rng.randrange(10**5)}})]


# Each gives a function that asks a server, and returns what both must agree on.
OTHER_READS = {"mget of 50": mget, "scroll of a category": scroll, "a filtered alias": through_alias}
WRITES = {
    "a bulk of 1,000": lambda s: bulk(whole(s, s.rng.sample(range(s.catalogue.size, 1 << 40), 1000))),
    "200 partial updates": lambda s: bulk(repriced(s, 200)),
    "200 whole updates": lambda s: bulk(whole(s, some_ids(s, 200))),
    "one partial update": lambda s: bulk(repriced(s, 1)),
    "200 deletes": lambda s: bulk([{"delete": {"_id": number}} for number in some_ids(s, 200)]),
}

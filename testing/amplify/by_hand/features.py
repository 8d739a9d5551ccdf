"""Hostile inputs for nested objects, score functions, points, suggestions and the like, written from their code."""
from inputs import MB, aggs, bad, bulk, load, match, nest, phrase, post, put, search, should, word, words

PLACES = 30_000
LEVELS = 15
HUGE = 1.7e308
LAST = 2**64 - 1
EVERYTHING = {"match_all": {}}


def typed(**types):
    return {name: {"type": kind} for name, kind in types.items()}


def mapped(index, properties, **body):
    return put(f"/{index}", {"mappings": {"properties": properties}, **body}, timeout=30)


def place(number):
    return {
        "title": f"the oak {word(number)}",
        "tags": [f"t{(number + step) % 5000}" for step in range(8)],
        "kind": f"k{number % 50}",
        "spot": [number % 360 - 180, number % 181 - 90],
        "at": number * 1_000_003,
        "big": LAST - number,
        "ratio": [HUGE, -HUGE, 5e-324, 0, number][number % 5],
        "needs": number % 7 - 2,
        "parts": [{"title": f"oak {word(number + step)}", "size": step, "code": f"c{step}"} for step in range(3)],
    }


def stock():
    parts = {"type": "nested", "properties": typed(title="text", size="long", code="keyword")}
    types = typed(title="text", tags="keyword", kind="keyword", spot="geo_point", at="date", big="unsigned_long", ratio="double", needs="long")
    for index in ("places", "heaps", "drain"):
        yield mapped(index, {**types, "parts": parts})
    for first in range(0, PLACES, 3000):
        yield load("places", map(place, range(first, first + 3000)), timeout=30)
    for number in range(12):
        heap = [{"title": f"oak oak {word(n)}", "size": 2**63 - 1 - n, "code": word(n)} for n in range(9000)]
        spots = [[n % 180, n % 90] for n in range(20_000)]
        yield put(f"/heaps/_doc/{number}", {"kind": "k", "parts": heap, "spot": spots, "tags": words(3000).split()}, timeout=30)
    yield mapped("deep", nest(LEVELS, lambda inner: {"n": {"type": "nested", "properties": inner}}, typed(v="text")))
    yield put("/deep/_doc/1", nest(LEVELS - 9, lambda inner: {"n": inner}, nest(9, lambda inner: {"n": [inner] * 2}, {"v": "oak"})), timeout=30)
    yield put("/late", {"mappings": {"dynamic": False}}, timeout=30)
    yield load("late", [{"parts": 1, "spot": "x"}, {"parts": [[{"size": "x"}], None]}, {"parts.size": 1}, {"parts": {"size": {"a": 1}}, "big": -1}])


def places(query=None, **body):
    return search(query, "places", **body)


def heaps(query=None, **body):
    return search(query, "heaps", **body)


def nested(query=EVERYTHING, path="parts", **options):
    return {"nested": {"path": path, "query": query, **options}}


def descend(**options):
    query = match("oak", "n." * LEVELS + "v")
    for level in range(LEVELS, 0, -1):
        query = nested(query, ".".join("n" * level), **options)
    return query


def scored(*functions, **options):
    return {"function_score": {"functions": list(functions), **options}}


def factor(name="ratio", **options):
    return {"field_value_factor": {"field": name, **options}}


def decay(name, curve="gauss", **options):
    return {curve: {name: options}}


def regexp(pattern, name="tags", **options):
    return {"regexp": {name: {"value": pattern, **options}}}


def since(date, **options):
    return places({"range": {"at": {"gte": date, "lte": date, **options}}})


def near(distance, origin="0,0"):
    return {"geo_distance": {"distance": distance, "spot": origin}}


def rescorer(query, window=10_000, **options):
    return {"window_size": window, "query": {"rescore_query": query, **options}}


def suggest(text, count=1, index="shop", clients=1, **options):
    term = {"field": "title", "suggest_mode": "always", "prefix_length": 0, "max_term_freq": 1e30, **options}
    return search(index=index, clients=clients, suggest={"text": text, **aggs(count, lambda _: {"term": term})})


def composite(*names, **options):
    return {"composite": {"sources": [{f"s{n}": {"terms": {"field": name, "missing_bucket": True}}} for n, name in enumerate(names)], **options}}


def metric(kind, name="ratio", **options):
    return places(size=0, aggs={"a": {kind: {"field": name, **options}}})


def assign(index, source, **parameters):
    return post(f"/{index}/_update_by_query", {"script": {"source": source, "params": parameters}}, timeout=10)


def write(document, index="drain", **options):
    return post(f"/{index}/_doc", document, timeout=10, **options)


SLOW_PARTS = should(match(word(n), "parts.title") for n in range(500))
ALL_OF_UNICODE = "[\u0001-\U0010ffff]"
COPIES = {f"f{n}": {"type": "keyword"} for n in range(400)}

INPUTS = {
    # Nested objects
    "nested: 500 words in 9,000 objects": lambda: heaps(nested(should([SLOW_PARTS, EVERYTHING])), _source=False),
    "nested: the same from 30 clients": lambda: heaps(nested(should([SLOW_PARTS, EVERYTHING])), _source=False, clients=30),
    "nested: 500 queries side by side": lambda: places(should(nested({"range": {"parts.size": {"gte": -n}}}) for n in range(500))),
    "nested: a loose phrase of 60 words": lambda: heaps(nested({"match_phrase": {"parts.title": {"query": "oak " * 60, "slop": 2**31 - 1}}})),
    "nested: a prefix of everything": lambda: places(nested({"wildcard": {"parts.title": "*a*"}}, inner_hits={}), clients=20),
    "nested: 15 levels of inner hits": lambda: search(descend(inner_hits={"size": 100}), "deep"),
    "nested: 15 levels of the highest boost": lambda: search(descend(boost=3e38, score_mode="sum", inner_hits={}), "deep", explain=True),
    "nested: 16 lists of 100 in 10,000 hits": lambda: places(should(nested(inner_hits={"name": f"n{n}", "size": 100}) for n in range(16)), size=10_000),
    "nested: lists with names of 400 KB": lambda: places(nested(inner_hits={"name": "\u0001" * 400_000}), size=10_000),
    "nested: inner hits of heaps from 40 clients": lambda: heaps(nested(inner_hits={"size": 100}), _source=False, clients=40),
    "nested: 128 named parts in inner hits": lambda: heaps(nested(should(match("oak", "parts.title", _name=f"n{n}") for n in range(128)), inner_hits={"size": 100})),
    "nested: inner hits with 32 sort keys": lambda: heaps(nested(inner_hits={"sort": ["parts.code"] * 32, "from": 99, "size": 1}), clients=8),
    "nested: inner hits from the last place": lambda: bad(places(nested(inner_hits={"from": LAST, "size": LAST}))),
    "nested: inner hits of nothing": lambda: places(should([nested({"match_none": {}}, inner_hits={"size": 0}), EVERYTHING])),
    "nested: inner hits sorted by a point": lambda: places(nested(inner_hits={"sort": {"_geo_distance": {"spot": "0,0"}}})),
    "nested: inner hits in top hits in buckets": lambda: places(nested(inner_hits={}), aggs={"a": {"terms": {"field": "tags", "size": 900}, "aggs": {"b": {"top_hits": {"size": 100}}}}}),
    "nested: a sum that overflows in a sort": lambda: heaps(sort=[{"parts.size": {"mode": "sum", "nested": {"path": "parts"}}}], _source=False),
    "nested: 32 filtered sort keys": lambda: heaps(sort=[{"parts.code": {"nested": {"path": "parts", "filter": SLOW_PARTS}}}] * 32),
    "nested: 64 aggregations of all codes": lambda: heaps(size=0, aggs={"n": {"nested": {"path": "parts"}, "aggs": aggs(60, lambda _: {"terms": {"field": "parts.code", "size": 1000}})}}),
    "nested: in and out of objects 4 times": lambda: places(aggs=nest(4, lambda inner: {"n": {"nested": {"path": "parts"}, "aggs": {"r": {"reverse_nested": {}, "aggs": inner}}}}, {})),
    "nested: out of objects that were not entered": lambda: bad(places(aggs={"r": {"reverse_nested": {}}})),
    "nested: a histogram of the largest numbers": lambda: heaps(size=0, aggs={"n": {"nested": {"path": "parts"}, "aggs": {"h": {"histogram": {"field": "parts.size", "interval": 1e-300}}}}}),
    "nested: an empty path": lambda: bad(places(nested(path=""))),
    # Scores
    "score: 128 of the largest factors": lambda: places(scored(*[{**factor(factor=HUGE, modifier="square"), "weight": 3e38}] * 128), explain=True),
    "score: infinity times nothing": lambda: places(scored(factor(factor=HUGE), {"weight": 0}, boost=3e38, score_mode="avg"), min_score=-HUGE),
    "score: a minimum of infinity": lambda: places(scored(factor(), min_score=HUGE), min_score=HUGE),
    "score: a factor that is not a number": lambda: bad(places(scored(factor(factor="NaN")))),
    "score: the smallest scale": lambda: places(scored(decay("ratio", "linear", origin=-HUGE, scale=5e-324, decay=5e-324, offset=HUGE))),
    "score: the longest scale of time": lambda: places(scored(decay("at", scale=f"{LAST}d"))),
    "score: 128 decays over 20,000 points": lambda: heaps(scored(*[decay("spot", origin="0,0", scale="1km")] * 128), _source=False, clients=12),
    "score: 128 random numbers from 30 clients": lambda: search(scored(*[{"random_score": {"seed": n, "field": "sku"}} for n in range(128)]), clients=30),
    "score: 128 filters that are phrases": lambda: search(scored(*[{"filter": phrase("the oak table"), "weight": 2}] * 128)),
    "score: 25 levels of functions": lambda: places(nest(25, lambda query: scored(factor(), query=query, boost=3e38), EVERYTHING), explain=True),
    "score: four minimums around 500 words": lambda: search(nest(4, lambda query: scored(factor("price"), query=query, min_score=1), match(words(500))), min_score=1),
    "score: 25 levels of boosting": lambda: places(nest(25, lambda query: {"boosting": {"positive": match("oak"), "negative": query, "negative_boost": 3e38}}, match("the"))),
    "score: no functions": lambda: places(scored(max_boost=0, score_mode="avg", boost_mode="replace"), explain=True),
    "rescore: eight windows of 10,000": lambda: search(match("oak"), rescore=[rescorer(phrase("the oak table"))] * 8, clients=20),
    "rescore: infinite weights": lambda: places(rescore=rescorer(EVERYTHING, query_weight=HUGE, rescore_query_weight=-HUGE), explain=True),
    "rescore: an empty window and page": lambda: places(size=0, rescore=rescorer(EVERYTHING, 0)),
    "rescore: with a sort": lambda: bad(places(sort=["at"], rescore=rescorer(EVERYTHING))),
    "rescore: with a collapse": lambda: bad(places(collapse={"field": "kind"}, rescore=rescorer(EVERYTHING))),
    "rescore: in a scroll": lambda: bad(post("/places/_search?scroll=1s", {"rescore": rescorer(EVERYTHING)})),
    "rescore: in several indexes": lambda: search(index="places,shop", rescore=rescorer(match("oak")), explain=True),
    "explain: 250 parts of 10,000 hits": lambda: search(should([match("oak")] * 250), size=10_000, explain=True, _source=False),
    "explain: 250 parts from 60 clients": lambda: search(should([phrase("the oak")] * 250), size=100, explain=True, clients=60),
    "explain: a fuzzy word of 2 MB": lambda: search(should([EVERYTHING, {"fuzzy": {"sku": "x" * 2 * MB}}]), size=1000, explain=True),
    "explain: 60,000 terms inside 25 levels": lambda: search(nest(25, lambda query: should([query, EVERYTHING]), {"terms": {"tags": words(60_000).split()}}), explain=True, clients=4),
    "explain: inner hits of a heap": lambda: post("/heaps/_explain/1", {"query": nested(SLOW_PARTS, inner_hits={})}),
    # Points
    "geo: 1,000 circles over 20,000 points": lambda: heaps(should(near("1mm", f"0.5,{n / 1000}") for n in range(1000)), clients=8),
    "geo: 32 sorts by distance": lambda: heaps(sort=[{"_geo_distance": {"spot": "0,0", "mode": "avg"}}] * 32, _source=False, clients=20),
    "geo: the largest circle": lambda: places(near(HUGE, "90,180")),
    "geo: a circle that overflows": lambda: bad(places(near("1e308mi"))),
    "geo: a centre that is not a number": lambda: bad(places(near("1km", "NaN,inf"))),
    "geo: a geohash of 7 MB": lambda: places(near("1km", "z" * 7 * MB), clients=12),
    "geo: a box without a size": lambda: places({"geo_bounding_box": {"spot": {"top": 90, "bottom": 90, "left": 180, "right": -180}}}),
    "geo: a page after infinity": lambda: places(sort=[{"_geo_distance": {"spot": "0,0"}}], search_after=["Infinity"]),
    "geo: points as terms": lambda: bad(metric("terms", "spot")),
    # Patterns and dates
    "regexp: a state for each subset": lambda: bad(places(regexp(".*a.{30}"))),
    "regexp: nothing, four billion times": lambda: places(regexp("(){4294967295}{4294967295}")),
    "regexp: no letters, a billion times": lambda: places(regexp("(a{0}|()){1000}{1000}{1000}")),
    "regexp: 499 levels": lambda: places(regexp("(" * 499 + "a" + ")" * 499)),
    "regexp: 999 stars": lambda: places(regexp("a" + "*" * 999)),
    "regexp: 80 stars": lambda: places(regexp("a" + "*" * 80)),
    "regexp: all of Unicode in either case": lambda: places(should([regexp(ALL_OF_UNICODE * 190, case_insensitive=True)] * 100), clients=8),
    "regexp: 1,000 large automata": lambda: places(should(regexp(f".*a.{{6}}{n}") for n in range(1000)), clients=8),
    "regexp: 30 walks of a dictionary": lambda: search(should(regexp(f".*{n}y", "sku") for n in range(30)), clients=8),
    "regexp: such walks from 60 clients": lambda: search(should(regexp(f".*{n}y", "sku") for n in range(30)), clients=60),
    "regexp: one without an end": lambda: places(regexp("(ab)*[^\u0000-\U0010ffff]")),
    "regexp: an empty one": lambda: places(regexp("")),
    "regexp: 64 in aggregations": lambda: search(aggs=aggs(64, lambda n: {"terms": {"field": "sku", "include": f".*{n}.{{4}}y"}})),
    "terms_set: 30 terms": lambda: places({"terms_set": {"tags": {"terms": [f"t{n}" for n in range(30)], "minimum_should_match_field": "needs"}}}, clients=30),
    "terms_set: 60,000 terms": lambda: bad(places({"terms_set": {"tags": {"terms": ["t"] * 60_000, "minimum_should_match_field": "needs"}}})),
    "terms_set: no terms": lambda: places({"terms_set": {"tags": {"terms": [], "minimum_should_match_field": "needs"}}}),
    "date: the fewest seconds": lambda: bad(since(f"now-{2**63}s")),
    "date: the end of time, rounded": lambda: since("9999-12-30||/y", time_zone="-18:00"),
    "date: the start of time, rounded": lambda: since("-377705023201000||/w", time_zone="+25:59"),
    "date: the last millisecond in a zone": lambda: since(2**63 - 1, time_zone="Pacific/Apia"),
    "date: a zone that is a path": lambda: bad(since("now", time_zone="../../../dev/zero")),
    "date: 64 times 256 ranges of date math": lambda: places(aggs=aggs(64, lambda _: {"date_range": {"field": "at", "ranges": [{"from": "now" + "/w" * 127}] * 256}}), clients=4),
    "date: ranges at the ends of numbers": lambda: metric("date_range", "at", ranges=[{"from": -(2**63), "to": 2**63 - 1}, {"from": HUGE}, {}]),
    "unsigned: beyond the last": lambda: places({"range": {"big": {"gt": LAST, "lte": LAST}}}, sort=["big"], search_after=[LAST]),
    "unsigned: a histogram": lambda: metric("histogram", "big", interval=1),
    # Aggregations
    "composite: 16 arrays": lambda: places(aggs={"a": composite(*["tags"] * 16, size=65_000)}),
    "composite: 16 arrays of 3,000": lambda: heaps(size=0, aggs={"a": composite(*["tags"] * 16, size=65_000)}, clients=8),
    "composite: every long key from 20 clients": lambda: search(aggs={"a": composite("sku", "serials", "sku")}, clients=20),
    "composite: after a key of 4 MB": lambda: places(aggs={"a": composite("tags", "big", after={"s0": "t" * 4 * MB, "s1": LAST})}),
    "composite: 1,000 buckets with percentiles": lambda: places(aggs={"a": {**composite("tags", size=1000), "aggs": aggs(30, lambda _: {"percentiles": {"field": "big", "percents": [1] * 1000}})}}),
    "percentiles: 64 of a million numbers": lambda: search(aggs=aggs(64, lambda _: {"percentiles": {"field": "serials"}})),
    "percentiles: from 40 clients": lambda: search(aggs={"a": {"percentiles": {"field": "serials"}}}, clients=40),
    "percentiles: the smallest share": lambda: metric("percentiles", percents=[5e-324, -0.0, 100], missing=HUGE),
    "percentiles: of an unmapped field": lambda: metric("percentiles", "none", missing=1),
    "extended_stats: infinite squares": lambda: metric("extended_stats", sigma=HUGE, missing=-HUGE),
    "value_count: missing keywords": lambda: metric("value_count", "tags", missing={}),
    # Suggestions, phrases and other reads
    "suggest: 128 words without a prefix": lambda: suggest(words(128), size=LAST, shard_size=LAST, max_inspections=LAST, accuracy=0),
    "suggest: the same from 30 clients": lambda: suggest(words(8), 16, clients=30, size=LAST, accuracy=0),
    "suggest: long keywords": lambda: suggest("0000001" + "x" * 150, 16, field="sku", size=LAST),
    "suggest: one letter": lambda: suggest("a", min_word_length=1, accuracy=0, max_inspections=0),
    "suggest: an empty keyword": lambda: suggest("", field="tags", min_word_length=1, prefix_length=LAST),
    "suggest: overlapping synonyms": lambda: suggest("oak \U0001F600é", analyzer="s"),
    "suggest: of nested objects": lambda: suggest("oakk", index="heaps", field="parts.title"),
    "fuzzy: 80 words with many neighbours": lambda: search(match(words(80), fuzziness=2), clients=8),
    "phrase: 200 under a negation": lambda: search({"bool": {"must_not": [phrase("oak the")] * 200}}, track_total_hits=True, clients=8),
    "prefix: 200 short ones beside a rare word": lambda: search({"bool": {"must": [{"prefix": {"sku": "0"}}] * 200 + [match(word(5))]}}, clients=20),
    "field_caps: 1,000 patterns of stars": lambda: post("/_field_caps?include_unmapped&fields=" + ",".join(["*a*b*c"] * 999 + ["*"]), {}, clients=30),
    "validate: costly patterns in every index": lambda: post("/_validate/query?explain", {"query": should(regexp(f".*a.{{6}}{n}") for n in range(1000))}, clients=8),
    # Writes, in order
    "store: 10,001 objects": lambda: bad(write({"parts": [{}] * 10_001})),
    "store: 200 times 10,000 empty objects": lambda: load("drain", [{"parts": [{}] * 10_000}] * 200, clients=4),
    "store: the highest limit on objects": lambda: put("/drain/_settings", {"index.mapping.nested_objects.limit": 2**31 - 1}),
    "store: two million empty objects": lambda: write('{"parts":[' + "{}," * 2 * MB + "{}]}"),
    "store: objects in 50 arrays": lambda: write({"parts": nest(50, lambda inner: [inner, None], {"size": 1})}),
    "store: a dotted key beside objects": lambda: bad(write({"parts": [{}], "parts.size": 1})),
    "store: 8 MB at the 15th level": lambda: write(nest(LEVELS, lambda inner: {"n": inner}, {"v": "a " * 3 * MB}), "deep"),
    "store: 2,000 patches of a heap": lambda: bulk("heaps", [({"update": {"_id": "1"}}, {"doc": {"needs": n}}) for n in range(2000)]),
    "store: objects by a dynamic template": lambda: put("/sprouts", {"mappings": {"dynamic_templates": [{"t": {"match_mapping_type": "object", "mapping": {"type": "nested"}}}]}}),
    "store: 300 kinds of such objects": lambda: load("sprouts", ({f"n{n}": [{"a": {"b": n}}]} for n in range(300)), clients=4),
    "store: 90 levels of such objects": lambda: write(nest(90, lambda inner: {"d": inner}, 1), "sprouts"),
    "store: objects copied to 16 fields": lambda: mapped("copies", {**COPIES, "n": {"type": "nested", "properties": {"k": {"type": "keyword", "copy_to": list(COPIES)[:16]}}}}),
    "store: 10,000 of those": lambda: write({"n": [{"k": word(n)} for n in range(10_000)]}, "copies"),
    "store: objects with 400 multi-fields": lambda: mapped("views", {"n": {"type": "nested", "properties": {"k": {"type": "text", "fields": COPIES}}}}),
    "store: 100 times 100 of those": lambda: load("views", [{"n": [{"k": word(n)} for n in range(100)]}] * 100, clients=4),
    "store: inner hits of those": lambda: search(nested(path="n", inner_hits={"size": 100, "fields": ["*"]}), "views", clients=20),
    "store: a million points": lambda: write('{"spot":[' + "[1,1]," * MB + "[1,1]]}"),
    "store: a point of three million numbers": lambda: bad(write('{"spot":[' + "1," * 3 * MB + "1]}", clients=4)),
    "store: a point with a deep latitude": lambda: bad(write('{"spot":{"lon":1,"lat":' + "[" * 100_000 + "]" * 100_000 + "}}")),
    "store: a point with a large latitude": lambda: bad(write('{"spot":{"lon":1,"lat":[' + "[1]," * 2_000_000 + "1]}}", clients=4)),
    "store: a geohash of 8 MB": lambda: write({"spot": "z" * 8_000_000}, clients=4),
    "store: an unsigned number of a million digits": lambda: bad(write({"big": "9" * MB})),
    "store: an unsigned number with a huge exponent": lambda: bad(write({"big": "1e2147483648"})),
    "store: a mapping with long null values": lambda: mapped("nulls", {"k": {"type": "keyword", "null_value": "x" * 64}, "n": {"type": "double", "null_value": "0." + "0" * 62}, "c": {"type": "keyword", "null_value": "x", "fields": COPIES}}),
    "store: a million nulls for a long keyword": lambda: write('{"k":[' + "null," * MB + "null]}", "nulls"),
    "store: a million nulls for a long number": lambda: write('{"n":[' + "null," * MB + "null]}", "nulls"),
    "store: a million nulls in 400 fields": lambda: write('{"c":[' + "null," * MB + "null]}", "nulls"),
    "store: 2,000 nulls for a long keyword": lambda: write({"k": [None] * 2000}, "nulls"),
    "store: the fields of those nulls": lambda: search(index="nulls", fields=["*"], docvalue_fields=["k"], query={"prefix": {"k": "x"}}, highlight={"fields": {"k": {}}}, clients=20),
    "store: objects and points over old documents": lambda: put("/late/_mapping", {"properties": {**typed(spot="geo_point", big="unsigned_long"), "parts": {"type": "nested", "properties": typed(size="long")}}}),
    "store: inner hits of those old documents": lambda: search(should([EVERYTHING, nested(inner_hits={})]), "late", fields=["*"]),
    "store: those old documents again": lambda: post("/late/_update_by_query", {}),
    "store: those old documents deleted": lambda: post("/late/_delete_by_query", {"query": EVERYTHING}),
    "store: a script of 400,000 statements": lambda: assign("late", "ctx._source['']=1;" * 400_000),
    "store: a script that repeats a parameter": lambda: bad(assign("late", "ctx._source.a=params.a;" * 10_000, a="x" * 4 * MB)),
    "store: a script that breaks every document": lambda: assign("places", "ctx._source.parts=params.a;ctx._source._id=1", a=nest(100, lambda inner: [inner], 1)),
    "store: a script that gives each 10,000 objects": lambda: assign("places", "ctx._source.parts=params.a", a=[{}] * 10_000),
}

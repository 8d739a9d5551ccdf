"""Hostile inputs, written from the manuals alone, and the documents that they are aimed at."""
import gzip
import json
from dataclasses import dataclass, field, replace

LISTINGS = 150_000
MB = 1 << 20


@dataclass
class Request:
    method: str = "POST"
    path: str = ""
    body: bytes = None
    headers: dict = field(default_factory=dict)
    timeout: int = 2
    clients: int = 1
    is_bad: bool = False
    raw: bytes = None


def encode(body):
    body = json.dumps(body, separators=(",", ":")) if isinstance(body, (dict, list)) else body
    return body.encode() if isinstance(body, str) else body


def lines(values):
    return b"".join(encode(value) + b"\n" for value in values)


def post(path, body, **options):
    return Request("POST", path, encode(body), **options)


def put(path, body, **options):
    return Request("PUT", path, encode(body), **options)


def search(query=None, index="shop", clients=1, **body):
    return post(f"/{index}/_search", {**body, **({"query": query} if query else {})}, clients=clients)


def bulk(index, items, timeout=10, **options):
    return post(f"/{index}/_bulk", lines(line for item in items for line in item), timeout=timeout, **options)


def load(index, documents, **options):
    return bulk(index, (({"index": {}}, document) for document in documents), **options)


def bad(request):
    return replace(request, is_bad=True)


def raw(text):
    return Request(raw=encode(text), timeout=5, is_bad=True)


def word(number):
    """A different word for each number, close in spelling to many others."""
    return "".join("aeiklmnorstu"[number // 12**place % 12] for place in range(6))


def words(count, first=0):
    return " ".join(word(number) for number in range(first, first + count))


def should(clauses, **options):
    return {"bool": {"should": list(clauses), **options}}


def match(text, name="title", **options):
    return {"match": {name: {"query": text, **options}}}


def phrase(text, name="title"):
    return {"match_phrase": {name: text}}


def nest(levels, wrap, inner):
    for _ in range(levels):
        inner = wrap(inner)
    return inner


def aggs(count, make):
    return {f"a{number}": make(number) for number in range(count)}


def terms(name, **options):
    return lambda _: {"terms": {"field": name, **options}}


def listing(number):
    return {
        "title": f"the oak table {word(number)} {word(number % 1000)} {word(number % 37)}",
        "sku": f"{number:07}" + "x" * 150,
        "tags": [f"t{(number * 7 + step * 131) % 60000}" for step in range(4)],
        "serials": [number * 8 + step for step in range(8)],
        "price": number,
        "weight": number * 1.5,
        "same": 1,
    }


def stock():
    types = dict(title="text", sku="keyword", tags="keyword", serials="long", price="integer", weight="double", same="integer")
    properties = {name: {"type": kind} for name, kind in types.items()}
    synonyms = {"type": "synonym_graph", "synonyms": [", ".join(["oak"] + [f"the {word(n)} table" for n in range(30)])]}
    analysis = {"filter": {"s": synonyms}, "analyzer": {"s": {"tokenizer": "standard", "filter": ["lowercase", "s"]}}}
    for index in ("shop", "tomes", "sink"):
        yield put(f"/{index}", {"settings": {"analysis": analysis}, "mappings": {"properties": properties}}, timeout=30)
    yield put("/flat", {"mappings": {"properties": {"any": {"type": "flat_object"}, "at": {"type": "date"}}}}, timeout=30)
    for node in range(3):
        yield put(f"/bystander/_doc/{node}", {"title": "oak " + words(4000), "count": -1}, timeout=30)
    for first in range(0, LISTINGS, 5000):
        yield bulk("shop", (({"index": {"_id": str(n)}}, listing(n)) for n in range(first, first + 5000)), timeout=30)
    for number in range(12):
        tome = {"title": "a " * 400_000 + "b c " * 50_000, "serials": list(range(20_000)), "sku": [f"{number}-{n}" + "y" * 30_000 for n in range(20)]}
        yield put(f"/tomes/_doc/{number}", tome, timeout=30)
    yield put("/tomes/_doc/values", {"title": ["a b"] * 100_000}, timeout=30)


OAK = match("oak")
HEAD = "POST /shop/_search HTTP/1.1\r\nHost: localhost\r\n"
GZIP = {"Content-Encoding": "gzip"}
HIGHLIGHT = {"fields": {"title": {}}}

INPUTS = {
    # Many clauses
    "search: 1,024 copies of a common word": lambda: search(should([OAK] * 1024)),
    "search: 1,000 required copies": lambda: search({"bool": {"must": [OAK] * 1000}}, track_total_hits=True),
    "search: 500 of 1,000 words": lambda: search(match(words(1000), minimum_should_match=500)),
    "search: 2 of 1,000 words, counted": lambda: search(match(words(1000), minimum_should_match=2), track_total_hits=True),
    "search: 1,000 words from 60 clients": lambda: search(match(words(1000)), clients=60),
    "search: 1,000 exclusions": lambda: search({"bool": {"must_not": [match(word(n)) for n in range(1000)]}}),
    "search: 300 pairs": lambda: search(should(match(f"oak {word(n)}", operator="and") for n in range(300)), size=1000),
    "search: 200 required alternatives": lambda: search({"bool": {"must": [match(f"oak {word(n)}") for n in range(200)]}}),
    "search: 300 negations as alternatives": lambda: search(should({"bool": {"must_not": match(word(n))}} for n in range(300))),
    "search: 28 levels of negation": lambda: search(nest(28, lambda q: {"bool": {"must_not": [q, match("aaaaaa")]}}, OAK)),
    "search: a binary tree of ands and ors": lambda: search(nest(4, lambda q: should([{"bool": {"must": [q, q, OAK]}}] * 2), match("table"))),
    "search: dis_max of 1,000": lambda: search({"dis_max": {"tie_breaker": 0.9, "queries": [match(word(n)) for n in range(1000)]}}),
    "search: 28 function scores": lambda: search(nest(28, lambda q: {"function_score": {"query": q, "field_value_factor": {"field": "price"}}}, OAK)),
    "search: 1,000 wide ranges": lambda: search(should({"range": {"price": {"gte": n}}} for n in range(1000)), track_total_hits=True),
    "search: 1,000 ranges of keywords": lambda: search(should({"range": {"sku": {"gte": f"{n:07}"}}} for n in range(1000))),
    "search: 500 ranges of arrays, 30 clients": lambda: search(should({"range": {"serials": {"gt": n}}} for n in range(500)), clients=30),
    "search: 1,000 exists": lambda: search(should([{"exists": {"field": "title"}}] * 1000), track_total_hits=True),
    "search: 1,000 match_all": lambda: search(should({"match_all": {"boost": n}} for n in range(1000)), size=10_000, _source=False),
    "search: a post_filter of 1,000 words": lambda: search(OAK, post_filter=match(words(1000)), aggs=aggs(8, terms("tags"))),
    "search: boosts that overflow": lambda: search(nest(20, lambda q: {"bool": {"must": q, "boost": 3e38}}, OAK)),
    "search: infinity times zero": lambda: search({"bool": {"boost": 0, "must": nest(3, lambda q: {"bool": {"must": q, "boost": 3e38}}, OAK)}}),
    "search: one field named 1,000 times": lambda: search({"multi_match": {"query": "oak table", "fields": [f"title^{n + 1}" for n in range(1000)]}}),
    # Lists
    "search: 60,000 tags": lambda: search({"terms": {"tags": [f"t{n}" for n in range(60_000)]}}, track_total_hits=True),
    "search: 65,536 numbers": lambda: search({"terms": {"serials": list(range(0, 65_536 * 9, 9))}}, sort=["price"]),
    "search: 20,000 tags from 30 clients": lambda: search({"terms": {"tags": [f"t{n}" for n in range(20_000)]}}, clients=30),
    "search: 100 lists of 600 tags, all required": lambda: search({"bool": {"filter": [{"terms": {"tags": [f"t{n + k}" for n in range(600)]}} for k in range(100)]}}),
    "search: 60,000 excluded tags": lambda: search({"bool": {"must": OAK, "must_not": {"terms": {"tags": [f"t{n}" for n in range(60_000)]}}}}),
    "search: 65,536 ids, sorted deep": lambda: search({"ids": {"values": [str(n) for n in range(65_536)]}}, sort=["sku"], **{"from": 9990}),
    "search: 200 keywords of 32 KB": lambda: search({"terms": {"sku": [f"{n}" + "z" * 32_000 for n in range(200)]}}, clients=8),
    # Pages and ties
    "search: the last page of ties": lambda: search(OAK, sort=["same"], **{"from": 9999, "size": 1}),
    "search: 10,000 tied hits, 40 clients": lambda: search(OAK, size=10_000, clients=40),
    "search: 32 tied sort keys": lambda: search(OAK, sort=["same"] * 32, size=10_000, _source=False, clients=20),
    "search: 32 sort keys of keywords": lambda: search(OAK, sort=["sku"] * 32, size=10_000, _source=False),
    "search: 32 sort keys of keywords, 30 clients": lambda: search(OAK, sort=["sku"] * 32, _source=False, clients=30, **{"from": 9990}),
    "search: 32 sort keys of 30 KB": lambda: search(index="tomes", sort=["sku"] * 32, size=12, _source=False, clients=30),
    "search: after a key of 4 MB": lambda: search(match(words(200)), sort=["sku"], search_after=["0" * 4 * MB]),
    "search: after the end of a range": lambda: search(OAK, sort=[{"serials": "desc"}], search_after=[-(2**63)]),
    "search: a deep page of 300 words": lambda: search(match("oak " + words(300)), clients=30, **{"from": 9990}),
    "search: 10,000 highlighted hits": lambda: search(match("oak " + words(1000)), size=10_000, highlight=HIGHLIGHT),
    "search: whole tomes, 30 clients": lambda: search(index="tomes", size=12, clients=30),
    "search: a profile of 1,000 words": lambda: search(match(words(1000)), profile=True, size=1000),
    # Buckets
    "buckets: 64 of every keyword": lambda: search(OAK, size=0, aggs=aggs(64, terms("sku"))),
    "buckets: 64 of every number": lambda: search(OAK, size=0, aggs=aggs(64, terms("serials"))),
    "buckets: 64 of every number, over everything": lambda: search(size=0, aggs=aggs(64, terms("serials", size=1000))),
    "buckets: every keyword, 60 clients": lambda: search(OAK, size=0, aggs=aggs(1, terms("sku")), clients=60),
    "buckets: every number, 60 clients": lambda: search(match(words(37)), size=0, aggs=aggs(1, terms("serials")), clients=60),
    "buckets: 65,535 by key": lambda: search(OAK, size=0, aggs=aggs(1, terms("sku", size=65_535, order={"_key": "desc"}))),
    "buckets: 64 of 30 KB keywords": lambda: search(index="tomes", size=0, aggs=aggs(64, terms("sku", size=240)), clients=4),
    "buckets: 64 fine histograms": lambda: search(OAK, size=0, aggs=aggs(64, lambda n: {"histogram": {"field": "serials", "interval": 1, "min_doc_count": 2}})),
    "buckets: an interval of 1e-300": lambda: search(OAK, size=0, aggs={"a": {"histogram": {"field": "weight", "interval": 1e-300}}}),
    "buckets: bounds of 1e308": lambda: bad(search(size=0, aggs={"a": {"histogram": {"field": "same", "interval": 1, "extended_bounds": {"min": -1e308, "max": 1e308}}}})),
    "buckets: 64 times 256 ranges": lambda: search(OAK, size=0, aggs=aggs(64, lambda n: {"range": {"field": "serials", "ranges": [{"from": k} for k in range(256)]}})),
    "buckets: 256 ranges over long arrays": lambda: search(index="tomes", size=0, aggs=aggs(64, lambda n: {"range": {"field": "serials", "ranges": [{"to": -k} for k in range(256)]}}), clients=8),
    "buckets: 64 stats, 60 clients": lambda: search(OAK, size=0, aggs=aggs(64, lambda n: {"stats": {"field": "serials"}}), clients=60),
    "buckets: facets in 1,024 searches": lambda: post("/shop/_msearch", lines([{}, {"size": 0, "aggs": aggs(1, terms("sku"))}] * 1024)),
    # Fuzzy words and prefixes
    "spelling: 80 fuzzy words": lambda: search(match(words(80, 5000), fuzziness=2)),
    "spelling: 1,000 fuzzy words of 4 expansions": lambda: search(match(words(1000), fuzziness=2, max_expansions=4)),
    "spelling: 4,096 expansions": lambda: search({"fuzzy": {"title": {"value": "aeikla", "fuzziness": 2, "max_expansions": 4096}}}),
    "spelling: a fuzzy keyword of 30 KB": lambda: search({"fuzzy": {"sku": {"value": "1-1" + "y" * 30_000, "fuzziness": 2}}}, index="tomes", clients=8),
    "spelling: a fuzzy keyword of 4 MB": lambda: search({"fuzzy": {"sku": {"value": "x" * 4 * MB, "fuzziness": 2}}}),
    "spelling: 80 fuzzy keywords": lambda: search(should({"fuzzy": {"sku": {"value": f"{n:07}" + "x" * 150, "fuzziness": 2}}} for n in range(80))),
    "spelling: fuzzy words from 60 clients": lambda: search(match(words(10), fuzziness=2), clients=60),
    "spelling: an empty prefix": lambda: search({"prefix": {"sku": ""}}),
    "spelling: 1,000 wide prefixes": lambda: search(should([{"prefix": {"title": "a"}}] * 1000)),
    "spelling: 140 prefixes of long keywords": lambda: search(should({"prefix": {"sku": f"{n:04}"}} for n in range(140)), clients=8),
    "spelling: fuzzy words, highlighted in tomes": lambda: search(match("a " + words(70), fuzziness=2), index="tomes", highlight=HIGHLIGHT, _source=False),
    # Phrases
    "phrase: 500 words that nearly match": lambda: search(phrase("a " * 499 + "c"), index="tomes", _source=False),
    "phrase: 500 words that overlap": lambda: search(phrase("a " * 500), index="tomes", _source=False, clients=20),
    "phrase: 300 phrases in tomes": lambda: search(should(phrase("a " * (n % 2 + 1) + "b") for n in range(300)), index="tomes", _source=False),
    "phrase: in too many documents": lambda: search(phrase("oak table"), clients=30),
    "phrase: in 99,000 documents, 30 clients": lambda: search({"bool": {"must": phrase("oak table"), "filter": {"range": {"price": {"lt": 99_000}}}}}, clients=30),
    "phrase: 300 in 4,000 documents each": lambda: search(should(phrase(f"table {word(n % 37)}") for n in range(300))),
    "phrase: 100 excluded": lambda: search({"bool": {"must": OAK, "must_not": [phrase(f"table {word(n)}") for n in range(100)]}}),
    "phrase: synonyms that multiply": lambda: search({"match_phrase": {"title": {"query": "oak " * 8, "analyzer": "s"}}}),
    "phrase: synonyms as phrases": lambda: search(match("oak " * 10, analyzer="s")),
    "phrase: highlighted in 100,000 values": lambda: search({"bool": {"must": phrase("a b"), "filter": {"ids": {"values": ["values"]}}}}, index="tomes", highlight=HIGHLIGHT),
    # Malformed reads
    "malformed: a negative size": lambda: bad(search(size=-1)),
    "malformed: a page that overflows": lambda: bad(search(**{"from": 2**64 - 1, "size": 2})),
    "malformed: a million open brackets": lambda: bad(post("/shop/_search", '{"query":' + "[" * MB)),
    "malformed: a number of a million digits": lambda: bad(post("/shop/_search", '{"size":' + "9" * MB + "}")),
    "malformed: a huge exponent": lambda: post("/shop/_search", '{"query":{"range":{"serials":{"gt":"1e999999999"}}}}'),
    "malformed: half a surrogate": lambda: bad(post("/shop/_search", '{"query":{"match":{"\\ud800":"oak"}}}')),
    "search: half a surrogate in a value": lambda: post("/shop/_search", '{"query":{"match":{"title":"\\ud800"}}}'),
    "malformed: not UTF-8": lambda: bad(post("/shop/_search", b'{"query":{"match":{"title":"\xff\xfe"}}}')),
    "malformed: a million conditions": lambda: search(match("oak table", minimum_should_match="1<1 " * MB)),
    "malformed: a percentage that overflows": lambda: search(match("oak table", minimum_should_match="-9223372036854775808%")),
    "malformed: a pit of 4 MB": lambda: bad(post("/_search", {"pit": {"id": "A" * 4 * MB}})),
    "malformed: a pit for ever": lambda: bad(post("/shop/_search/point_in_time?keep_alive=99999999999999999999d", None)),
    "malformed: the last epoch": lambda: post(f"/shop/_search?min_epoch={2**64 - 1}", {}, clients=100),
    "malformed: an index named 5,000 times": lambda: post("/" + ",".join(["shop"] * 5000) + "/_search", {"size": 10_000}),
    "malformed: a date in the year 1e15": lambda: search({"range": {"at": {"gte": "+999999999999999-01-01"}}}, index="flat"),
    "malformed: gzip of 1 GB": lambda: bad(post("/shop/_search", gzip.compress(b" " * 16 * MB) * 64, headers=GZIP, clients=30)),
    "malformed: 300,000 empty gzip members": lambda: post("/shop/_search", gzip.compress(b"") * 300_000, headers=GZIP, clients=30),
    "malformed: gzip cut short": lambda: bad(post("/sink/_bulk", gzip.compress(lines([{"index": {}}, {}] * 999))[:-9], headers=GZIP)),
    "malformed: two lengths": lambda: raw(HEAD + "Content-Length: 2\r\nContent-Length: 3\r\n\r\n{} "),
    "malformed: a length of 2^63": lambda: raw(HEAD + f"Content-Length: {2**63}\r\n\r\n"),
    "malformed: a chunk of 2^68": lambda: raw(HEAD + "Transfer-Encoding: chunked\r\n\r\n" + "f" * 17 + "\r\n"),
    "malformed: 500,000 chunks of a byte": lambda: replace(raw(HEAD + "Transfer-Encoding: chunked\r\n\r\n" + "1\r\nx\r\n" * 500_000 + "0\r\n\r\n"), clients=8),
    "malformed: 2,000 headers": lambda: raw(HEAD + "a: b\r\n" * 2000 + "\r\n"),
    # Writes
    "write: a word of 8 MB": lambda: put("/sink/_doc/word", {"title": "w" * 8 * MB}, timeout=10),
    "write: 2 million combining marks": lambda: put("/sink/_doc/marks", '{"title":"a' + "\u0301" * 2 * MB + '"}', timeout=10),
    "write: a million ideographs": lambda: put("/sink/_doc/han", '{"title":"' + "".join(chr(0x4E00 + n % 20_000) for n in range(MB)) + '"}', timeout=10),
    "write: 500,000 flags": lambda: put("/sink/_doc/flags", '{"title":"' + "\U0001F1E9" * MB + '"}', timeout=10),
    "write: a million numbers": lambda: put("/sink/_doc/numbers", {"serials": list(range(MB))}, timeout=10),
    "write: 400,000 keywords": lambda: put("/sink/_doc/keywords", {"tags": words(400_000).split()}, timeout=10),
    "write: a patch of 400,000 keywords": lambda: post("/sink/_update/keywords", {"doc": {"price": 1}}, timeout=10, clients=8),
    "write: 700,000 words in 100 documents": lambda: load("sink", ({"title": words(7000, n * 7000)} for n in range(100))),
    "write: 4,000 rows beside 200 words each": lambda: load("sink", ({"title": words(200, n), "sku": "k" * 1000} for n in range(4000))),
    "write: a huge row beside 1,000 words": lambda: load("sink", ({"title": words(1000), "serials": list(range(50_000))} for n in range(20))),
    "write: long paths in a flat object": lambda: put("/flat/_doc/1", {"any": nest(15, lambda v: {"k" * 2000: v}, list(range(50_000)))}, timeout=10),
    "write: 100,000 levels": lambda: bad(put("/flat/_doc/2", '{"any":' + '{"a":' * 100_000 + "1" + "}" * 100_001)),
    "write: a name with 100,000 dots": lambda: bad(put("/sink/_doc/dots", {"a." * 100_000 + "a": 1})),
    "write: a key repeated 500,000 times": lambda: put("/sink/_doc/twice", "{" + '"price":1,' * 500_000 + '"same":1}', timeout=10),
    "write: 50,000 new fields, one in each item": lambda: load("fields", ({f"f{n}": 1} for n in range(50_000))),
    "write: one id made and deleted 20,000 times": lambda: bulk("sink", [({"index": {"_id": "x"}}, {"title": "oak"}), ({"delete": {"_id": "x"}},)] * 20_000),
    "write: 60,000 deletes of long missing ids": lambda: bulk("sink", (({"delete": {"_id": f"{n:0200}"}},) for n in range(60_000))),
    "write: 60,000 failures that quote their value": lambda: bad(load("sink", [{"price": "p" * 200}] * 60_000)),
    "write: the last external version": lambda: put(f"/sink/_doc/last?version={2**63 - 1}&version_type=external", {}),
    "write: after the last external version": lambda: put("/sink/_doc/last", {}),
    "write: one key from 100 clients": lambda: load("sink", [{"title": "oak"}] * 5000, headers={"Idempotency-Key": "k"}, clients=100),
    "write: 30 bulks of patches of tomes": lambda: bulk("tomes", [({"update": {"_id": str(n % 12)}}, {"doc": {"price": n}}) for n in range(500)], clients=30),
    "write: 30 bulks of distinct words": lambda: load("sink", ({"title": words(700, n * 700)} for n in range(100)), clients=30),
    "write: 200 clients adding fields": lambda: load("fields2", ({f"f{n}": "x"} for n in range(400)), clients=200),
    "write: a mapping of 5,000 templates": lambda: put("/templates", {"mappings": {"dynamic_templates": [{f"t{n}": {"match": "*a" * 40 + f"{n}", "mapping": {"type": "long"}}} for n in range(5000)]}}),
    "write: 900 fields against those templates": lambda: put("/templates/_doc/1", {"a" * 240 + f"b{n}x": 1 for n in range(900)}),
}

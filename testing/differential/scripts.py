#!/usr/bin/env python3
"""Compares scripts with OpenSearch's: generated ones, and the shapes that shop programs send.

    scripts.py EPOCHAL_URL OPENSEARCH_URL [--seed N] [--count N]

Each script must give the same result on both, or fail on both. It uses the index `scripts`, and lifts OpenSearch's limit on compilations.
Left out are three things that work only here: a date's `millis`, `exists` as the guard of a script in `must_not`, and `ctx._id` in an upsert.
"""
import argparse, http.client, json, math, random, sys, urllib.parse

MAPPING = {"settings": {"number_of_shards": 1}, "mappings": {"properties": {
    "n": {"type": "integer"}, "price": {"type": "double"}, "weight": {"type": "float"}, "stock": {"type": "long"},
    "tags": {"type": "keyword"}, "title": {"type": "text"}, "at": {"type": "date"}, "sale": {"type": "boolean"},
    "x": {"type": "object", "enabled": False}}}}
PARAMS = {"i": 7, "l": 5000000000, "d": 2.5, "s": "Oak é,t", "list": [3, 1, 2], "map": {"a": 1}, "none": None}
PRICE = """double price(def ways, def doc) { for (way in ways) { def key = way['key'];
  if (!doc.containsKey(key) || doc[key].empty) { continue; } def it = Math.round(doc[key].value * way['factor'] * 100); return (double) it / 100; } return 0; }"""
WAYS = {"ways": [{"key": "absent", "factor": 1}, {"key": "price", "factor": 1.19}, {"key": "stock", "factor": 2}]}
FIELDS = [
    "doc['tags']", "doc['tags'].value", "doc.tags.length", "doc['weight'].value", "doc['sale'].value", "doc['_id'].value", "doc['title'].value",
    "doc['at'].value", "doc['at'].value.toInstant().toEpochMilli()", "doc['at'].value.year + doc['at'].value.monthValue",
    "doc['at'].value.dayOfWeekEnum.value", "doc['at'].value.plusDays(40).getDayOfYear()", "doc['absent'].size()", "params._source.title",
    "ChronoUnit.DAYS.between(doc['at'].value, ZonedDateTime.parse('2031-01-01T00:00:00Z'))", "doc['tags'].contains('t1')", "[doc['n'].value].contains(1)",
    "int a = doc['n'].value; a", "def a = 5; a *= 1.5; a", "int a = 5; a += 1.7; a", "true ? 1 : 2.0", "Math.max(1, 2)", "params.none?.a ?: 4",
    "def l = new ArrayList(params.list); l.sort((a, b) -> b - a); l.removeIf(x -> x == 2); l.add(0, 9); l", "def l = [5, 6, 7]; l.remove(1); l[-1]",
    "params.list.stream().filter(x -> x > 1).map(x -> x * 2).collect(Collectors.toList())", "params.list.stream().mapToInt(x -> x).sum()",
    "def m = [:]; for (x in params.list) { m[x % 2] = m.getOrDefault(x % 2, 0) + x } m[1]", "def s = new HashSet([1, 1, 2]); s.add(2); s.size()",
    "int f(int n) { return n < 2 ? n : f(n - 1) + f(n - 2) } f(10)", "int i = 0; do { i++ } while (i < 3); i", "while (true) { int a = 1 }",
    "if (params.i > 5) { 1 } else { 2 }", "throw new IllegalArgumentException('no')", "String.join('-', ['a', 'b']) + [1, [2]] + ['a': 1.0f]",
    "def l = [1, 2, 3]; for (x in l) { l.add(1) } l", "params.s.splitOnToken(',')[1]", "1e7 + ' ' + 1e-4 + ' ' + 100.0f / 3 + ' ' + -0.0",
    "int t = 0; for (Map.Entry e : params.map.entrySet()) { t += e.value } t", "params.list instanceof List && params.i instanceof Integer",
]
UPDATES = [
    "ctx._source.stock -= params.i", "ctx._source.stock *= 1.5", "ctx._source.stock++; ctx._source.remove('title')", "ctx.op = 'none'", "ctx.op = 'delete'",
    "ctx._source.stock = Math.max(0, ctx._source.stock - 1)", "ctx._source.tags.add(params.s); ctx._source.tags.removeIf(t -> t == 't1')",
    "ctx._source.x = params.map; ctx._source.x.b = params.list; ctx._source.x.b.add(ctx.op)", "ctx._source.putAll(['fresh': 1, 'n': 2])",
    "ctx._source.absent += 1", "ctx._source.n = 'word'", "if (!ctx._source.tags.contains('t9')) ctx._source.tags.add('t9')",
]


class Server:
    def __init__(self, url):
        self.connection = http.client.HTTPConnection(urllib.parse.urlparse(url).netloc)

    def send(self, method, path, body=None):
        text = body if isinstance(body, str) or body is None else json.dumps(body)
        self.connection.request(method, path, text and text.encode(), {"content-type": "application/json"})
        return json.loads(self.connection.getresponse().read())


def number(dice, depth):
    if depth == 0:
        return dice.choice(["0", "1", "-3", "31", "2147483647", "40L", "Long.MAX_VALUE", "0.1", "2.5f", "1e10", "a", "b", "c", "params.i", "params.l", "params.d", "doc['n'].value"])
    a, b = number(dice, depth - 1), number(dice, dice.randrange(depth))
    return dice.choice([
        f"({a} {dice.choice('+-*/%')} {b})", f"({a} {dice.choice('+-*')} {b})", f"(({dice.choice(['int', 'long', 'float', 'double', 'byte', 'short'])}) {a})", f"(- {a})",
        f"((int) {a} {dice.choice(['&', '|', '^', '<<', '>>', '>>>'])} (long) {b})", f"Math.{dice.choice(['round', 'abs', 'floor', 'sqrt', 'log1p'])}({a})",
        f"Math.{dice.choice(['min', 'max'])}({a}, {b})", f"({a} {dice.choice(['<', '<=', '==', '!='])} {b} ? {number(dice, 0)} : {number(dice, 0)})",
        f"('' + (long) {a})." + dice.choice(["length()", "indexOf('1')", "compareTo('2')"]),
    ])


def generated(dice):
    steps = [f"{dice.choice('abc')} {dice.choice('+-*')}= {number(dice, 2)};" for _ in range(dice.randrange(3))]
    if steps and dice.random() < 0.5:
        steps[0] = f"for (int i = 0; i < 4; ++i) {{ if (i == params.i % 3) continue; {steps[0]} }}"
    text = dice.choice(["''", "params.s.toUpperCase()", "params.s.substring(2, 5)", "params.s.replace('a', 'xx').trim()"])
    return f"int a = 3; double b = 0.5; def c = {number(dice, 0).strip('abc') or 2}; {' '.join(steps)} return {text} + ' ' + {number(dice, 3)} + ' ' + a + ' ' + c"


def searches():
    script = lambda source, params=PARAMS: {"script": {"source": source, "params": params}}
    by = lambda source, kind="number", order="asc", params=PARAMS: {"_script": {"type": kind, "order": order, **script(source, params)}}
    priced, words = {"exists": {"field": "price"}}, {"match": {"title": "oak pine table"}}
    cheap = {"script": script("doc['price'].value < 20")}
    for query in [{"match_all": {}}, words, {"match_phrase": {"title": "oak pine"}}, {"term": {"tags": "t1"}}]:
        for order in ["asc", "desc"]:
            for sort in [[by(PRICE + " price(params.ways, doc)", order=order, params=WAYS), "n"], [by("doc['tags'].value", "string", order), "n"], [by("doc['price'].value")],
                         ["sale", by("Long.parseLong(doc['_id'].value)", order=order)], [by("params._source.title.length()", order=order), "n"]]:
                yield {"query": query, "sort": sort, "from": 3}
        yield {"query": query, "sort": ["sale", by("Long.parseLong(doc['_id'].value)")], "search_after": [0, 250]}
        yield {"query": query, "sort": [by("doc['stock'].value"), "n"], "search_after": [4, 250]}
        for clauses in [{"filter": [priced, cheap]}, {"filter": cheap}, {"must_not": {"script": script("doc['price'].empty || doc['price'].value < 20")}},
                        {"filter": {"script": script(PRICE + " price(params.ways, doc) > 25", WAYS)}}]:
            yield {"query": {"bool": {"must": query, **clauses}}, "sort": "n", "aggs": {"tags": {"terms": {"field": "tags"}}}}
        for source in ["_score * Math.log(2 + doc['n'].value)", "1 / (1 + _score) + doc['n'].value / 1e4", "saturation(doc['n'].value, 50)", "doc['price'].value", "-1",
                       "sigmoid(doc['n'].value, 50, 2)", *(f"decayNumeric{shape}(100, 200, 10, 0.5, doc['n'].value)" for shape in ("Gauss", "Exp", "Linear"))]:
            yield {"query": {"script_score": {"query": query, "boost": 2, **script(source)}}, "sort": ["_score", "n"]}
            yield {"query": {"function_score": {"query": query, "functions": [{"filter": priced, "script_score": script(source)}, {"weight": 2}]}}, "sort": ["_score", "n"]}


def alike(a, b):
    if isinstance(a, (list, tuple)) and isinstance(b, (list, tuple)):
        return len(a) == len(b) and all(map(alike, a, b))
    return math.isclose(a, b, rel_tol=1e-5) if type(a) is type(b) is float else json.dumps(a, sort_keys=True) == json.dumps(b, sort_keys=True)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("urls", nargs=2)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--count", type=int, default=1000)
    options = parser.parse_args()
    dice, servers, tally = random.Random(options.seed), [Server(url) for url in options.urls], {"same": 0, "both fail": 0, "different": 0}
    servers[1].send("PUT", "/_cluster/settings", {"transient": {"script.max_compilations_rate": "1000000/1m"}})
    documents = [{"n": n, "stock": dice.randrange(9), "weight": 0.1, "tags": [f"t{dice.randrange(5)}", "t1" if n % 3 else "u"], "sale": n % 2 == 0,
                  "at": "2030-02-03T04:05:06Z", "title": " ".join(dice.choices(["oak", "pine", "table", "chair", "lamp"], k=dice.randrange(1, 6))),
                  **({"price": dice.randrange(4000) / 100} if n % 7 else {})} for n in range(600)]
    for server in servers:
        server.send("DELETE", "/scripts")
        server.send("PUT", "/scripts", MAPPING)
        server.send("POST", "/scripts/_bulk?refresh=true", "".join(f'{{"index":{{"_id":"{it["n"]}"}}}}\n{json.dumps(it)}\n' for it in documents))

    def compare(case, run):
        answers = [run(server) for server in servers]
        ours, theirs = ["fails" if isinstance(answer, dict) else answer for answer in answers]
        verdict = "different" if not alike(ours, theirs) else "both fail" if ours == "fails" else "same"
        tally[verdict] += 1
        if verdict == "different":
            print(json.dumps(case), *(f"\n    {json.dumps(answer)[:300]}" for answer in answers))

    def search(server, body):
        answer = server.send("POST", "/scripts/_search", body)
        hits = lambda: [[hit["_id"], hit.get("sort"), hit.get("fields", {}).get("x"), "_source" in hit] for hit in answer["hits"]["hits"]]
        return answer.get("error") or [hits(), answer["hits"]["total"], answer.get("aggregations", {}).get("tags", {}).get("buckets")]

    def update(server, source, options):
        server.send("PUT", "/scripts/_doc/u", documents[1]) if not options else server.send("DELETE", "/scripts/_doc/u")
        answer = server.send("POST", "/scripts/_update/u", {"script": {"source": source, "params": PARAMS}, **options})
        return answer.get("error") or [answer["result"], server.send("GET", "/scripts/_doc/u").get("_source")]

    for source in FIELDS + [generated(dice) for _ in range(options.count)]:
        body = {"query": {"ids": {"values": ["1"]}}, "script_fields": {"x": {"script": {"source": source, "params": PARAMS}}}}
        compare(source, lambda server: search(server, body))
    for body in searches():
        compare(body, lambda server: search(server, body))
    for source in UPDATES:
        for more in [{}, {"upsert": documents[2]}, {"upsert": documents[2], "scripted_upsert": True}]:
            compare([source, list(more)], lambda server: update(server, source, more))
    print(tally)
    return tally["different"] > 0


if __name__ == "__main__":
    sys.exit(main())

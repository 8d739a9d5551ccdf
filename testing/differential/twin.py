#!/usr/bin/env python3
"""Gives two Epochal servers the same writes, in rounds, and compares their answers to random searches. See README.md."""

import argparse, http.client, itertools, json, random, sys, threading, time, uuid, collections
from concurrent.futures import ThreadPoolExecutor


def ask(url, method, path, body=None):
    """Repeats a request until it has a definite answer."""
    body = json.dumps(body) if isinstance(body, dict) else body
    headers = {"Content-Type": "application/json"}
    if "_bulk" in path:
        headers["Idempotency-Key"] = str(uuid.uuid4())
    for attempt in range(400):
        link = http.client.HTTPConnection(url.split("//")[-1], timeout=100)
        try:
            link.request(method, path + ("&" if "?" in path else "?") + "timeout=60s", body and body.encode(), headers)
            reply = link.getresponse()
            status, answer = reply.status, json.loads(reply.read())
            if status < 429:
                return status, answer
        except (OSError, http.client.HTTPException) as error:
            status, answer = 0, repr(error)
        finally:
            link.close()
        if attempt % 40 == 5 or status == 500:
            print("retrying", url, path, status, str(answer)[:300], flush=True)
        time.sleep(0.3)
    sys.exit(f"{url} gave no answer")


WORDS = ["".join(it) for n in (2, 3, 4) for it in itertools.product(["ka", "lo", "mi", "nu", "pe", "ré", "so", "tu", "vi", "zo", "ba", "de"], repeat=n)]
WEIGHTS = list(itertools.accumulate(1 / (rank + 1) ** 1.1 for rank in range(len(WORDS))))
SETTINGS = {
    "analysis": {
        "filter": {
            "syn": {
                "type": "synonym_graph",
                "synonyms": [f"{WORDS[1]}, {WORDS[40]}, {WORDS[900]}", f"{WORDS[3]}, {WORDS[5]} {WORDS[70]}", f"{WORDS[7]} => {WORDS[0]}, nowhere"],
            },
            "edge": {"type": "edge_ngram", "min_gram": 2, "max_gram": 6},
        },
        "analyzer": {"syn": {"tokenizer": "standard", "filter": ["lowercase", "syn"]}, "edge": {"tokenizer": "standard", "filter": ["edge"]}},
    }
}
FIELDS = {
    "title": {"type": "text", "copy_to": "all"},
    "brand": {"type": "text", "copy_to": "all", "fields": {"grams": {"type": "text", "analyzer": "edge", "search_analyzer": "standard"}}},
    "all": {"type": "text", "analyzer": "standard", "search_analyzer": "syn"},
    "kind": {"type": "keyword"},
    "colours": {"type": "keyword"},
    "tags": {"type": "keyword", "doc_values": False},
    "owner": {"type": "keyword"},
    "small": {"type": "integer"},
    "huge": {"type": "long"},
    "real": {"type": "float"},
    "exact": {"type": "double"},
    "when": {"type": "date"},
    "turns": {"type": "integer"},
    "flag": {"type": "boolean"},
    "uid": {"type": "integer"},
    "skew": {"type": "long"},
    "parts": {"type": "nested", "properties": {"name": {"type": "text"}, "size": {"type": "integer"}}},
}
NUMBERS = ["small", "huge", "real", "exact", "when", "turns", "uid", "skew"]

OMITTED = []


def present(fields):
    return [field for field in fields if field.split(".")[0] not in OMITTED]


class Maker(random.Random):
    def __init__(self, seed, round):
        super().__init__(seed)
        self.round = round

    def words(self, count, round=None):
        """All but the commonest words change places every second round."""
        shift = (self.round if round is None else round) // 2 * 37
        ranks = self.choices(range(len(WORDS)), cum_weights=WEIGHTS, k=count)
        return [WORDS[rank if rank % 3 else (rank + 3 * shift * (rank > 0)) % len(WORDS)] for rank in ranks]

    def text(self):
        luck = self.random()
        if luck < 0.03 and self.round % 3 == 1:
            return " ".join(list(dict.fromkeys(self.words(120)))[: self.choice([31, 32, 33, 60])])
        words = self.words(self.randint(1, 8))
        if luck > 0.97:
            words += self.words(1) * self.choice([2, 3, 4, 7, 15, 16] + [29, 30, 31, 32, 33, 300] * (self.round % 3 == 1))
        elif luck > 0.9:
            words.append(f"u{self.getrandbits(30)}")
        elif luck > 0.899 and self.round % 3 == 1:
            words.append("x" * self.randint(120, 130))
        return words if 0.8 < luck < 0.85 else " ".join(words)

    def value(self, field):
        match field:
            case "small":
                return self.randint(-20, 20 + 100 * self.round)
            case "huge":
                return (
                    self.choice([-(2**63), 2**63 - 1, 0, -1])
                    if self.random() < 0.01 and self.round % 4 == 3
                    else self.randint(-1, 1) * self.getrandbits(self.choice([8, 33, 20 + 14 * (self.round % 4)]))
                )
            case "real":
                return self.choice([0.0, -0.0, 1e30, -1e-30]) if self.random() < 0.02 else round(self.lognormvariate(2, 2), 2)
            case "exact":
                return self.gauss(0, 1000)
            case "when":
                return 1_700_000_000_000 + self.round * 10**9 + self.randrange(2 * 10**9)
            case "turns":
                return self.randrange(70000)
            case "uid":
                return self.randrange(200000)
            case "skew":
                return 7 if self.random() < 0.9 or self.round < 2 else int(self.paretovariate(0.4)) % 2**50
            case "kind":
                return f"k{int(self.paretovariate(0.6) + self.round // 3) % 300}"
            case "colours":
                return f"c{int(self.expovariate(0.3))}"
            case "tags":
                return f"t{int(self.paretovariate(0.5)) % 2000}"
            case "owner":
                return f"o{self.randrange(9000)}"
            case "flag":
                return self.random() < 0.3
            case "added":
                return f"a{self.randrange(5)}"

    def document(self, uid):
        document = {field: self.value(field) for field in NUMBERS + ["kind", "owner", "flag"]}
        document.update(
            uid=uid,
            title=self.text(),
            brand=" ".join(self.words(self.randint(0, 2))),
            colours=[self.value("colours") for _ in range(self.choice([0, 1, 1, 1, 2, 4, 5, 7]) if self.round > 1 else 1)],
            tags=[self.value("tags") for _ in range(self.randint(0, 4))],
        )
        for field in ["small", "real", "title", "brand", "kind", "huge", "flag"]:
            if self.random() < (0.05 if self.round % 5 else 0):
                document.pop(field, None)
        if self.round % 6 == 4 and self.random() < 0.002:
            document.update(turns=[self.value("turns") for _ in range(3)], kind=[self.value("kind") for _ in range(2)])
        if self.random() < 0.1:
            document["parts"] = [{"name": " ".join(self.words(2)), "size": self.randrange(9)} for _ in range(2)]
        if self.round >= 3:
            document.update(about=" ".join(self.words(2)), added=self.value("added"))
        if self.random() < 0.00005:
            document["colours"] = [f"c{number}" for number in range(30000)]
        return {field: value for field, value in document.items() if field not in OMITTED}

    def bulks(self, writes):
        fresh = itertools.count(self.round * writes)
        while writes > 0:
            items = []
            for _ in range(count := self.choice([30, 500, 2500, 4000])):
                luck, uid = self.random(), next(fresh)
                old = self.randrange(uid + 1) if self.random() < 0.6 else max(0, uid - self.randrange(3000))
                if luck < 0.62:
                    items.append([{"index": {"_id": str(uid)}}, self.document(uid)])
                elif luck < 0.76:
                    items.append([{self.choice(["index", "index", "create"]): {"_id": str(old)}}, self.document(old)])
                elif luck < 0.9:
                    items.append([{"update": {"_id": str(old)}}, {"doc": dict(self.sample(list(self.document(old).items()), 2))}])
                else:
                    items.append([{"delete": {"_id": str(old)}}])
            writes -= count
            yield items

    def phrase(self, most=3):
        return " ".join(self.words(self.randint(1, most), self.era))

    def match(self):
        field = self.focus if self.random() < 0.8 else self.choice(self.texts)
        luck = self.random()
        if luck < 0.45:
            return {"match": {field: {"query": self.phrase(), "operator": "and", "boost": self.choice([1, 1, 1, 0, 2.5])}}}
        if luck < 0.7:
            return {"match": {field: self.phrase(5)}}
        if luck < 0.78:
            return {"match": {field: {"query": self.phrase(7), "minimum_should_match": 2}}}
        if luck < 0.88:
            return {
                "multi_match": {
                    "query": self.phrase(),
                    "fields": self.sample(self.texts, 2),
                    "type": self.choice(["best_fields", "most_fields", "cross_fields"]),
                    "operator": self.choice(["and", "or"]),
                    "tie_breaker": self.choice([0, 0.3]),
                }
            }
        if luck < 0.9:
            return {"match_phrase": {field: self.phrase()}}
        if luck < 0.91:
            return {"match": {field: {"query": self.phrase(2), "fuzziness": 1, "prefix_length": 3, "operator": "and"}}}
        if luck < 0.93:
            return {"prefix": {field: self.phrase(1)[:5]}}
        if luck < 0.96:
            return {"terms": {field: self.phrase(4).split()}}
        return {"nested": {"path": "parts", "query": {"match": {"parts.name": {"query": self.phrase(2), "operator": self.choice(["and", "or"])}}}}}

    def filter(self):
        luck = self.random()
        if luck < 0.35:
            field = self.choice(self.keywords + ["tags", "tags", "kind"])
            return {"term": {field: self.value(field)}}
        if luck < 0.45:
            field = self.choice(self.keywords + ["tags", "small", "skew"])
            return {"terms": {field: [self.value(field) for _ in range(3)]}}
        if luck < 0.8:
            field = self.choice(NUMBERS)
            ends = zip([self.choice(["gt", "gte"]), self.choice(["lt", "lte"])], sorted(Maker(self.random(), self.era).value(field) for _ in range(2)))
            return {"range": {field: dict(self.sample(list(ends), self.randint(1, 2)))}}
        if luck < 0.86:
            return {"exists": {"field": self.choice(NUMBERS + self.keywords + self.texts)}}
        return self.match()

    def query(self, depth=0):
        if self.random() < (0.25, 0.8, 1)[depth]:
            return self.match() if self.random() < 0.85 else self.filter()
        some = lambda make, counts: [make() for _ in range(self.choice(counts))]
        inner = lambda: self.query(depth + 1)
        luck = self.random()
        if luck < 0.05:
            return {"dis_max": {"queries": some(inner, [2, 3]), "tie_breaker": 0.2}}
        if luck < 0.1:
            return {
                "function_score": {
                    "query": inner(),
                    "field_value_factor": {"field": self.choice(["turns", "real", "skew"]), "modifier": "log1p", "missing": 1},
                    "boost_mode": self.choice(["sum", "multiply"]),
                }
            }
        if luck < 0.13:
            return {"boosting": {"positive": inner(), "negative": self.filter(), "negative_boost": 0.3}}
        if luck < 0.16:
            return {
                "function_score": {"query": inner(), "functions": [{"filter": self.filter(), "weight": 3}, {"gauss": {"small": {"origin": 5, "scale": 300}}}]}
            }
        if luck < 0.19:
            return {"constant_score": {"filter": inner()}}
        return {
            "bool": {
                "must": some(inner, [0, 1, 1, 1, 1, 2]),
                "should": some(inner, [0, 0, 0, 1, 2]),
                "filter": some(self.filter, [0, 1, 1, 2]),
                "must_not": some(self.choice([self.filter, self.match]), [0, 0, 1]),
            }
        }

    def facet(self):
        luck, number = self.random(), self.choice(NUMBERS)
        if luck < 0.6:
            return {"terms": {"field": self.choice(self.keywords + ["kind", "small", "skew"]), "size": 12}}
        if luck < 0.75:
            return {self.choice(["min", "max", "value_count"]): {"field": number}}
        if luck < 0.82:
            return {"stats": {"field": self.choice(["small", "turns", "uid"])}}
        if luck < 0.9:
            return {"histogram": {"field": "turns", "interval": 7001}}
        # Before cluster version 8, a bucket's bounds were not rounded to a float.
        number = "exact" if number == "real" else number
        return {"range": {"field": number, "ranges": [{"to": self.value(number)}, {"from": self.value(number)}]}}

    def search(self):
        self.era = self.randint(0, self.round)
        self.texts = present(["title", "all", "brand", "brand.grams"] + ["about"] * (self.round >= 3))
        self.keywords = present(["kind", "colours", "owner", "flag"] + ["added"] * (self.round >= 3))
        self.focus = self.choice(self.texts + ["title", "all"])
        search = {
            "query": self.query(),
            "size": self.choice([0, 1, 10, 10, 24, 200]),
            "track_total_hits": self.choice([True, False, 100, 1000]),
            "_source": self.choice([["uid"], True, ["tags", "title", "parts.name"], {"excludes": ["colours", "part*"]}]),
            "seq_no_primary_term": True,
            "version": True,
        }
        if self.random() < 0.55:
            search["sort"] = [
                {field: {"order": self.choice(["asc", "desc"]), **({"missing": "_first"} if field != "_score" and self.random() < 0.2 else {})}}
                for field in self.sample(NUMBERS + self.keywords + ["_score"], self.choice([1, 1, 2]))
            ]
        if self.random() < 0.3:
            search["aggs"] = {str(n): self.facet() for n in range(self.randint(1, 2))}
        if self.random() < 0.07:
            search["post_filter"] = self.filter()
        if self.random() < 0.03:
            search["min_score"] = self.uniform(0, 3)
        if self.random() < 0.05:
            search["track_scores"] = True
        if self.random() < 0.03:
            search.update(collapse={"field": "owner"}, sort=[{"small": "desc"}, {"uid": "asc"}])
        return search


def close(a, b):
    if isinstance(a, dict) and isinstance(b, dict):
        return a.keys() == b.keys() and all(close(a[key], b[key]) for key in a)
    if isinstance(a, list) and isinstance(b, list):
        return len(a) == len(b) and all(map(close, a, b))
    if isinstance(a, float) and isinstance(b, float):
        return abs(a - b) <= 2e-6 * abs(a)
    return a == b


def difference(search, control, tested):
    if control[0] != 200 or tested[0] != 200:
        return control[0] != tested[0] and f"statuses {str(control)[:200]} and {str(tested)[:200]}"
    control, tested = control[1], tested[1]
    if control["hits"].get("total") != tested["hits"].get("total"):
        return f"totals {control['hits'].get('total')} and {tested['hits'].get('total')}"
    if not close(control.get("aggregations"), tested.get("aggregations")):
        return "aggregations"
    if not close(control["hits"]["max_score"], tested["hits"]["max_score"]):
        return "max_score"
    rank = lambda hit: hit["sort"][: len(search["sort"])] if "sort" in hit else hit["_score"]
    due, got = control["hits"]["hits"], tested["hits"]["hits"]
    if not close([*map(rank, due)], [*map(rank, got)]):
        return "ranks"
    known = {hit["_id"]: hit for hit in due}
    if len({hit["_id"] for hit in got}) != len(got):
        return "a repeated hit"
    for hit in got:
        if twin := known.get(hit["_id"]):
            if not close([rank(twin), twin["_score"], twin["_source"]], [rank(hit), hit["_score"], hit["_source"]]):
                return f"hit {hit['_id']}"
        elif len(got) < search["size"] or not close(rank(hit), rank(got[-1])):
            return f"stray hit {hit['_id']}"
    if "track_scores" not in search and any(repr(rank(a)) == repr(rank(b)) and a["_seq_no"] < b["_seq_no"] for a, b in zip(got, got[1:])):
        return "order of ties"


class Twins:
    def __init__(self, options):
        self.options, self.index, self.urls = options, f"twin{options.seed}", options.urls.split(",")
        self.tally, self.pool, self.pins = collections.Counter(), ThreadPoolExecutor(16), []

    def both(self, *request):
        control = self.pool.submit(ask, self.options.control, *request)
        tested = ask(self.urls[0], *request)
        assert control.result()[0] == tested[0] == 200, (str(control.result())[:500], str(tested)[:500])
        return control.result()[1], tested[1]

    def send(self, url, items):
        """Each item's outcome. Those that there was no room for are sent again."""
        outcomes, left = {}, range(len(items))
        while left:
            status, answer = ask(url, "POST", f"/{self.index}/_bulk", "".join(json.dumps(line) + "\n" for place in left for line in items[place]))
            assert status == 200, answer
            outcomes |= {place: (it["status"], it.get("result"), it.get("_version")) for place, item in zip(left, answer["items"]) for it in item.values()}
            left = [place for place in left if outcomes[place][0] == 429]
        return list(outcomes.values())

    def write(self, round):
        if round == 0:
            fields = dict(random.Random(self.options.seed).sample(list(FIELDS.items()), len(FIELDS)))
            self.both("PUT", f"/{self.index}", {"settings": SETTINGS, "mappings": {"properties": fields}})
        if round == 3:
            self.both("PUT", f"/{self.index}/_mapping", {"properties": {"about": {"type": "text"}, "added": {"type": "keyword"}}})
        for bulk in Maker(f"{self.options.seed} {round}", round).bulks(self.options.writes):
            due, got = self.pool.map(lambda url: self.send(url, bulk), [self.options.control, self.urls[0]])
            assert due == got, [(a, b) for a, b in zip(due, got) if a != b][:5]

    def compare(self, round, pits, stop):
        maker = Maker(None, round)

        def run(side, search):
            url = maker.choice(self.urls) if side else self.options.control
            return ask(url, "POST", "/_search", {**search, "pit": {"id": pits[side]}}) if pits else ask(url, "POST", f"/{self.index}/_search", search)

        ids = lambda answer: [hit["_id"] for hit in answer[1]["hits"]["hits"]]
        while not stop():
            search = maker.search()
            control = run(0, search)
            if control[0] == 200 and search["size"] and not ids(control) and maker.random() < 0.5:
                continue
            tested = run(1, search)
            wrong = difference(search, control, tested)
            if not wrong and tested[0] == 200 and ids(tested) and "collapse" not in search and maker.random() < 0.4:
                # The servers number their versions differently, so ties are checked against a longer page.
                longer = run(1, {**search, "size": 3 * search["size"] + 50, "track_total_hits": True})
                after = {"search_after": tested[1]["hits"]["hits"][-1]["sort"]} if "sort" in tested[1]["hits"]["hits"][-1] else None
                if ids(longer)[: search["size"]] != ids(tested):
                    wrong = "a longer page begins otherwise"
                elif after and len(after["search_after"]) > len(search["sort"]):
                    wrong = ids(run(1, search | after)) != ids(longer)[search["size"] : 2 * search["size"]] and "the next page"
                elif after:
                    search |= after
                    control, tested = run(0, search), run(1, search)
                    wrong = difference(search, control, tested)
            self.tally.update(
                ["wrong" if wrong else "refused" if tested[0] != 200 else "with hits" if ids(tested) else "without hits"] + ["pinned"] * bool(pits)
            )
            if wrong:
                print("WRONG:", wrong, f"round {round}", "pinned" * bool(pits), json.dumps(search), flush=True)
                print(json.dumps([wrong, search, pits, control, tested]), file=open(f"{self.index}.wrong", "a"))

    def scroll(self, round):
        """Compares the whole result of one search, page by page."""
        maker = Maker(None, round)
        search = {key: value for key, value in maker.search().items() if key in ("query", "sort")} | {"_source": False, "size": 700}
        search["query"] = {
            "bool": {
                "must": search["query"],
                "filter": {"range": {"uid": {"gte": (low := maker.randrange((round + 1) * self.options.writes + 1)), "lt": low + 8000}}},
            }
        }
        results = []
        for url in self.options.control, maker.choice(self.urls):
            ids, (status, page) = [], ask(url, "POST", f"/{self.index}/_search?scroll=2m", search)
            while status == 200 and page["hits"]["hits"]:
                ids += [hit["_id"] for hit in page["hits"]["hits"]]
                status, page = ask(url, "POST", "/_search/scroll", {"scroll": "2m", "scroll_id": page["_scroll_id"]})
            if status == 200:
                ask(url, "DELETE", "/_search/scroll", {"scroll_id": page["_scroll_id"]})
            results.append((status, sorted(ids)))
        self.tally["scrolled" if status == 200 else "refused"] += 1
        if results[0] != results[1]:
            self.tally["wrong"] += 1
            print("WRONG: scroll", [(status, len(ids)) for status, ids in results], json.dumps(search), flush=True)

    def run(self):
        for round in range(self.options.rounds[0], self.options.rounds[1] + 1):
            writing = self.pool.submit(self.write, round)
            if self.pins:
                self.compare(*random.choice(self.pins), writing.done)
            writing.result()
            if round % 3 == 1:
                if len(self.pins) > 1:
                    for url, pit in zip([self.options.control, self.urls[0]], self.pins.pop(0)[1]):
                        ask(url, "DELETE", "/_search/point_in_time", {"pit_id": [pit]})
                self.pins.append((round, [it["pit_id"] for it in self.both("POST", f"/{self.index}/_search/point_in_time?keep_alive=15m")]))
            end = time.time() + self.options.seconds
            scrolls = self.pool.submit(lambda: [self.scroll(round) for _ in range(15)])
            list(self.pool.map(lambda _: self.compare(round, None, lambda: time.time() > end), range(4)))
            scrolls.result()
            print(time.strftime("%T"), f"round {round}:", dict(self.tally), flush=True)
        return self.tally["wrong"] > 0


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("control", help="the URL of the server that is trusted")
    parser.add_argument("urls", help="the gateways of the other, separated by commas")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--rounds", type=int, nargs=2, default=[0, 11])
    parser.add_argument("--writes", type=int, default=20000)
    parser.add_argument("--seconds", type=int, default=15)
    parser.add_argument("--omit", nargs="*", default=[], help="fields to leave out, so that lists cover other columns, or grow longer")
    options = parser.parse_args()
    OMITTED += options.omit
    NUMBERS = present(NUMBERS)
    sys.exit(Twins(options).run())

"""The requests that were behind known bugs. Each episode is a short story with indexes of its own, whose right end is known beforehand.

A change to an index whose outcome is unknown could still come later, so that ends the episode. A call may name statuses that it
`may` get beside a success, and an answer that it must `never` get.
"""
import contextlib, threading, time
from urllib.parse import quote
from catalogue import KEYWORD, LONG
from client import REFUSED, is_definite
from workloads import bulk, close_pit, expect, mapping, open_pit, without_items

EPISODES = []


class Unsure(Exception):
    pass


def episode(check):
    def register(story):
        EPISODES.append((check, story))
        return story
    return register


def play(client):
    if not client.__dict__.get("deck"):
        client.deck = client.random.sample(EPISODES, len(EPISODES))
    check, story = client.deck.pop()
    stage = Stage(client, check)
    with contextlib.suppress(Unsure):
        story(stage)
    for path in stage.leftovers:
        client.insist("admin", "DELETE", path, may=[400])   # The name may be an alias by now.


WORKLOADS = [(play, 0.5)] * 3


class Stage:
    def __init__(self, client, check):
        self.client, self.check, self.random, self.leftovers = client, check, client.random, []
        self.name = f"e{client.unique()}x"

    def expect(self, status=200, **answer):
        return expect(self.check, status, **answer)

    def change(self, *request, **about):
        if self.client.once("admin", *request, **self.expect(acknowledged=True), **about)["status"] != 200:
            raise Unsure

    def index(self, suffix):
        if (path := f"/{self.name}-{suffix}") not in self.leftovers:
            self.leftovers.append(path)
        return path[1:]

    def create(self, suffix, definition=None, documents=None):
        self.change("PUT", f"/{(index := self.index(suffix))}", definition)
        if documents:
            self.load(bulk(index, documents))
        return index

    def load(self, lines, path="/_bulk"):
        self.write("POST", path, lines, timeout=10, keep_body=False, keep_answer=without_items, **self.expect(errors=False))

    def write(self, *request, **about):
        if not is_definite(call := self.client.write("episode write", *request, **about)):
            raise Unsure
        return call

    def attempt(self, *request, **about):
        """A request of many steps, which takes no key."""
        return self.client.call("episode write", *request, timeout=15, **about)

    def read(self, *request, **about):
        return self.client.insist("episode read", *request, reads=True, **about)

    def count(self, index, count, **term):
        self.read("POST", f"/{index}/_count", {"query": {"term": term} if term else {"match_all": {}}}, **self.expect(count=count))

    @contextlib.contextmanager
    def beside(self, step, repeat=True):
        """Has the client's twin take a step meanwhile."""
        over = threading.Event()

        def run():
            step(self.client.twin)
            while repeat and not over.is_set():
                step(self.client.twin)

        (thread := threading.Thread(target=run)).start()
        try:
            yield thread
        finally:
            over.set()
            thread.join()


# Lost data.

STATES = mapping(state=KEYWORD, n=LONG)


def in_state(state, count):
    """The same loader gives the same ids and sequence numbers to each index that it fills."""
    return {str(n): {"state": state, "n": n} for n in range(count)}


@contextlib.contextmanager
def writing_by_query(stage, indexes, first, size, batch):
    """Goes on once the request has written something into the index `first`."""
    old, verb = {"query": {"term": {"state": "old"}}}, stage.random.choice(["delete", "update"])
    body = {**old, "script": "ctx._source.state = 'seen'"} if verb == "update" else old
    request = "POST", f"/{indexes}/_{verb}_by_query?scroll_size={batch}", body
    with stage.beside(lambda twin: twin.call("costly", *request, timeout=20, may=[404, 409]), repeat=False) as thread:   # Its index goes, so it may fail.
        while thread.is_alive() and (stage.read("POST", f"/{first}/_count", old)["answer"] or {}).get("count") == size:
            pass
        yield


@episode("by-query-own-index")
def an_index_is_made_again_under_a_write_by_query(stage):
    first, second = stage.create(1, STATES, in_state("old", 60)), stage.create(2, STATES, in_state("old", 10))
    with writing_by_query(stage, f"{stage.name}-*", first, 60, batch=1):
        stage.change("DELETE", f"/{second}")
        stage.create(2, STATES, in_state("new", 10))
    stage.count(second, 10, state="new")


@episode("by-query-own-index")
def an_alias_takes_the_name_under_a_write_by_query(stage):
    old, new = stage.create(1, STATES, in_state("old", 400)), stage.create(2, STATES, in_state("new", 400))
    with writing_by_query(stage, old, old, 400, batch=10):
        stage.change("POST", "/_aliases", {"actions": [{"remove_index": {"index": old}}, {"add": {"index": new, "alias": old}}]})
    stage.count(new, 400, state="new")


@episode("by-query-exclusions")
def a_delete_by_query_excludes_what_cannot_be_searched(stage):
    keep, old = (stage.create(suffix, mapping(code={**KEYWORD, "index": False})) for suffix in ("keep", "old"))
    for index, owner in ((keep, "alice"), (old, "bob")):
        stage.write("PUT", f"/{index}/_doc/1?routing={owner}", {"code": owner})
    for query in (f"NOT _index:{keep}", "NOT _routing:alice", "NOT code:*ice"):
        stage.attempt("POST", f"/{stage.name}-*/_delete_by_query?q={quote(query)}", may=[400, 409])
    stage.count(keep, 1)


@episode("reindex-own-source")
def an_index_is_copied_into_itself(stage):
    index = stage.create(1, {**STATES, "aliases": {stage.name: {}}}, in_state("whole", 20))
    source, dest = stage.random.choice([(f"{stage.name}-*", index), (stage.name, index), (index, stage.name)])
    stage.attempt("POST", "/_reindex", {"source": {"index": source, "_source": ["n"]}, "dest": {"index": dest}}, may=[400])
    stage.count(index, 20, state="whole")


@episode("numeric-ids")
def ids_are_written_as_numbers(stage):
    index, first = stage.create(1, mapping(number=KEYWORD)), stage.random.randrange(10 ** 21, 10 ** 22)
    ids = [*(str(first + n) for n in range(20)), "1.1", "1.10"]
    stage.load("".join('{"index":{"_id":%s}}\n{"number":"%s"}\n' % (id, id) for id in ids).encode(), f"/{index}/_bulk")
    stage.count(index, len(ids))
    documents = [{"_id": id, "_source": {"number": id}} for id in ids]
    stage.read("POST", f"/{index}/_mget", {"ids": ids}, **stage.expect(docs=documents))
    stage.read("POST", f"/{index}/_mget", {"ids": list(map(int, ids[:20]))}, **stage.expect(docs=documents[:20]))


@episode("exact-numbers")
def numbers_are_one_double(stage):
    index, large = stage.create(1, mapping(release=KEYWORD, parcel=KEYWORD)), stage.random.randrange(10 ** 21, 10 ** 22)
    old, new = stage.random.choice([("1.10", "1.1"), ("12345678901234567.01", "12345678901234567.02")])
    stage.write("PUT", f"/{index}/_doc/1", f'{{"release": {old}}}'.encode(), keep_body=False)
    stage.write("POST", f"/{index}/_update/1", f'{{"doc": {{"release": {new}}}, "detect_noop": false}}'.encode(), keep_body=False, **stage.expect(result="updated"))
    stage.count(index, 1, release=new)
    if stage.attempt("POST", f"/{index}/_update_by_query", {"script": {"source": "ctx._source.parcel = params.it", "params": {"it": large}}})["status"] == 200:
        stage.count(index, 1, parcel=str(large))


@episode("keyed-index-changes")
def a_keyed_deletion_of_an_index_comes_again(stage):
    index, key = stage.create(1, STATES, in_state("old", 3)), f"key-{stage.client.unique()}"
    request = stage.random.choice([("DELETE", f"/{index}"), ("POST", "/_aliases", {"actions": [{"remove_index": {"index": index}}]})])
    if stage.client.insist("admin", *request, key=key, **stage.expect(acknowledged=True))["status"] == 200:
        stage.create(1, STATES, in_state("new", 3))
        stage.client.insist("admin", *request, key=key)
        stage.count(index, 3, state="new")


@episode("keyed-index-changes")
def a_keyed_write_comes_again_after_its_index_has_gone(stage):
    index, key = stage.create(1, STATES), f"key-{stage.client.unique()}"
    request = "episode write", "PUT", f"/{index}/_doc/1", {"n": 1}
    if stage.client.call(*request, key=key)["status"] == 201:
        stage.change("DELETE", f"/{index}")
        stage.client.insist(*request, key=key)
        stage.read("POST", f"/{index}/_count", **stage.expect(404))


# Wrong answers.

@episode("alias-by-wildcard")
def an_alias_is_added_and_then_removed_by_a_wildcard(stage):
    alias = stage.name
    stage.create(1, {"aliases": {alias: {}}})
    new = stage.create(2)
    stage.change("POST", "/_aliases", {"actions": [{"add": {"index": new, "alias": alias}}, {"remove": {"index": f"{alias}-*", "alias": alias}}]})
    stage.leftovers.append(f"/{alias}")
    stage.write("PUT", f"/{alias}/_doc/1", {}, **stage.expect(201, _index=new))


@episode("scroll-beside-a-switch")
def an_alias_is_scrolled_while_it_is_switched(stage):
    def scroll(twin):
        call = twin.call("episode read", "GET", f"/{stage.name}/_search?scroll=1s", may=[404], check=stage.check,
                         never={"status": 404, "answer": {"error": {"type": "index_not_found_exception"}}})
        if call["status"] == 200:
            twin.call("close pit", "DELETE", "/_search/scroll", {"scroll_id": call["answer"]["_scroll_id"]})

    old = stage.create(0, {"aliases": {stage.name: {}}})
    with stage.beside(scroll):
        for turn in range(1, 9):
            new = stage.create(turn % 2)
            stage.change("POST", "/_aliases", {"actions": [{"add": {"index": new, "alias": stage.name}}, {"remove_index": {"index": old}}]})
            old = new


@episode("second-value")
def fields_gain_a_second_value(stage):
    """The matches never change. Each field is good for one try."""
    fields, matches = [f"f{number}" for number in range(30)], 1500
    definition = {"settings": {"split_hot_terms": False}, **mapping(n=LONG, **dict.fromkeys(["tag", *fields], KEYWORD))}
    documents = {str(n): {"n": matches - 1 - n, "tag": "a" if n < matches else "z", **dict.fromkeys(fields, "v")} for n in range(3 * matches)}
    index, field = stage.create(1, definition, documents), fields[0]

    def search(twin):
        searches = [{"size": 0, "track_total_hits": True, "aggs": {"facet": {"terms": {"field": field}}}, "query": {"bool": {"filter": [other, {"term": {field: "v"}}]}}}
                    for other in ({"terms": {"tag": ["a", "b"]}}, {"term": {"tag": "a"}}, {"range": {"n": {"gte": 0}}})]
        twin.call("facets", "POST", f"/{index}/_msearch", [line for each in searches * 8 for line in ({}, each)], keep_body=False, reads=True, matches=matches)

    with stage.beside(search):
        for field in fields:
            time.sleep(0.02)
            stage.write("POST", f"/{index}/_doc", {field: ["x", "y"]})


def tour(stage, request, following, matches):
    """Pages to the end, or until there have been far too many pages."""
    about = {"walk": stage.client.unique(), "matches": matches, "check": stage.check}
    for _ in range(12):
        call = stage.client.insist("tour", "POST", *request, **about)
        if call["status"] != 200 or not call["answer"]["hits"]["hits"]:
            break
        request = following(call["answer"])


def tour_under_a_pit(stage, index, body, matches):
    if pinned := open_pit(stage.client, index):
        body = {**body, "size": 10, "_source": False, "pit": pinned["pit"]}
        tour(stage, ("/_search", body), lambda answer: ("/_search", {**body, "search_after": answer["hits"]["hits"][-1]["sort"]}), matches)
        close_pit(stage.client, pinned)


@episode("paging-range-ends")
def pages_end_at_the_end_of_a_range(stage):
    ends = {"unsigned_long": (0, 2 ** 64 - 1), "integer": (-2 ** 31, 2 ** 31 - 1), "long": (-2 ** 63, 2 ** 63 - 1)}
    documents = {str(n): {kind: [low, high, high, low, n][n % 5] for kind, (low, high) in ends.items() if n % 7} for n in range(50)}
    index = stage.create(1, mapping(**{kind: {"type": kind} for kind in ends}), documents)
    for kind in ends:
        order = {"order": stage.random.choice(["asc", "desc"]), "missing": stage.random.choice(["_first", "_last"])}
        tour_under_a_pit(stage, index, {"sort": [{kind: order}, "_shard_doc"]}, 50)


@episode("random-order")
def pages_come_in_random_order(stage):
    index, query = stage.create(1, STATES, in_state("any", 50)), {"function_score": {"random_score": stage.random.choice([{}, {}, {"seed": 7}])}}
    tour(stage, (f"/{index}/_search?scroll=2m", {"query": query, "size": 10, "_source": False}),
         lambda answer: ("/_search/scroll", {"scroll": "2m", "scroll_id": answer["_scroll_id"]}), 50)
    tour_under_a_pit(stage, index, {"query": query, "sort": ["_score", "_shard_doc"]}, 50)


@episode("refused-untouched")
def a_copy_meets_a_document_that_does_not_fit(stage):
    source = stage.create("from", mapping(size=KEYWORD), {size: {"size": size} for size in [*map(str, range(20)), "large"]})
    dest = stage.create("to", mapping(size=LONG))
    call = stage.client.call("costly", "POST", "/_reindex", {"source": {"index": source}, "dest": {"index": dest}}, timeout=15, may=[400])   # A 500 is right too.
    if call["status"] in (400, *REFUSED):
        stage.count(dest, 0)


@episode("refused-untouched")
def one_of_two_indexes_refuses_a_setting(stage):
    blank = stage.create("blank")
    stage.create("used", STATES)
    settings = {"max_result_window": 5, "analysis": {"analyzer": {"default": {"type": "english"}}}}
    if stage.client.call("admin", "PUT", f"/{stage.name}-*/_settings", settings, may=[400])["status"] in (400, *REFUSED):
        stage.read("POST", f"/{blank}/_search", {"size": 6}, **stage.expect())


@episode("own-errors")
def an_index_cannot_be_made_from_its_template(stage):
    """The template's alias has a write index already."""
    other, template = stage.create("shop"), {**mapping(n=KEYWORD), "aliases": {stage.name: {"is_write_index": True}}}
    stage.leftovers.append(f"/_index_template/{stage.name}")
    stage.change("PUT", f"/_index_template/{stage.name}", {"index_patterns": [f"{stage.name}-logs*"], "template": template})
    stage.write("PUT", f"/{stage.index('logs1')}/_doc/1", {"n": 10})
    stage.read("POST", f"/{stage.name}/_count", {"query": {"prefix": {"n": "1"}}}, **expect("templates", count=1))
    lines = [{"index": {"_index": other}}, {}, {"index": {"_index": stage.index("logs2")}}, {}]
    stage.write("POST", "/_bulk", lines, **stage.expect(items=[{"index": {"status": 201}}, {"index": {"status": 400}}]))


@episode("strict-or-mapped")
def writes_meet_a_change_from_strict_to_dynamic(stage):
    def flip(twin):
        for rule in ("true", "strict", "strict"):
            twin.call("admin", "PUT", f"/{index}/_mapping", {"dynamic": rule})

    index = stage.create(1, {"mappings": {"dynamic": "strict"}})
    with stage.beside(flip):
        stored = [n for n in range(40) if stage.write("PUT", f"/{index}/_doc/{n}", {f"f{n}": 7}, may=[400])["status"] == 201]
    for n in stored:
        stage.count(index, 1, **{f"f{n}": 7})


@episode("mapping-whole")
def a_mapping_is_read_while_it_changes(stage):
    def step(number):
        return {"_meta": {"version": number}, "properties": {f"f{number}": LONG}}

    index = stage.create(1, {"mappings": step(1)})
    with stage.beside(lambda twin: twin.call("mapping", "GET", f"/{index}/_mapping")):
        for number in range(2, 20):
            stage.change("PUT", f"/{index}/_mapping", step(number))


# Items that have to be sent again.

def priced(*writes):
    return [line for name, id, price in writes for line in bulk(name, {id: {"price": price}})]


def items(*statuses):
    return [{"index": {"status": status}} for status in statuses]


@episode("no-room-in-order")
def a_bulk_has_one_name_too_many(stage):
    """A request takes 256 names. That is the cheapest way to leave a sound item without room."""
    aliases = [f"{stage.name}a{number}" for number in range(256)]
    index = stage.create(1, {**mapping(price=LONG), "aliases": dict.fromkeys(aliases, {})})
    first, late = [(name, "1", 0) for name in [index, *aliases[:-1]]], [(aliases[-1], "1", 1), (index, "1", 2)]
    stage.write("POST", "/_bulk", priced(*first, *late, (index, "2", 0)), keep_body=False, **stage.expect(items=items(201, *[200] * 255, 429, 429, 201)))
    stage.count(index, 2, price=0)
    stage.write("POST", "/_bulk", priced(*late), **stage.expect(items=items(200, 200)))
    stage.read("GET", f"/{index}/_doc/1", **stage.expect(_version=258, _source={"price": 2}))


@episode("fill-reserves-aliases")
def a_write_by_an_alias_meets_a_fill(stage):
    """It sends what `epochal restore` does."""
    alias, token = stage.name, f"fill:{stage.client.unique()}-1"
    index = stage.create(1, {**mapping(price=LONG), "fill": {"token": token, "phase": "open", "aliases": {alias: {}}}})
    early = [(alias, "1", 1), (index, "1", 2)]
    stage.write("POST", "/_bulk", priced(*early, (index, "2", 0)), **stage.expect(items=items(429, 429, 201)))
    stage.read("POST", f"/{alias}/_count", **stage.expect(404))
    finish = {"finish": {"tokens": [token], "unfinished": [], "aliases": True}}
    stage.write("POST", "/_epochal/fills", finish, **stage.expect(acknowledged=True))
    stage.write("POST", "/_bulk", priced(*early), **stage.expect(items=items(201, 200)))
    of_the_fill = [{"index": {"_index": token, "_id": "1", "require_alias": True}}, {"price": 3}]
    stage.write("POST", "/_bulk", of_the_fill, **stage.expect(items=items(404)))
    stage.read("GET", f"/{alias}/_doc/1", **stage.expect(_index=index, _source={"price": 2}))

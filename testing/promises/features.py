"""These requests and their judge: scripts, tasks, the feed of changes, filtered aliases, live reindexing and snapshots.

Most go to the index `market`, whose writes are part of the model. Half of its titles are long enough to have positions. It is loaded,
edited and searched from the start, as is `leaflets`, so it also meets the upgrade. The other workloads wait until `prepare` has prepared for them.
"""
import bisect, contextlib, hashlib, itertools, json, math, threading, time
import catalogue, oracle
from catalogue import KEYWORD, LONG
from client import is_definite
from episodes import Stage, Unsure
from history import epoch_of, reason
from workloads import IN_FULL, as_request, close_pit, edit, mapping, open_pit, whole

MARKET = [number for number in range(500) if not catalogue.takes_external_versions(number)]
LEAFLETS = [number for number in range(1000) if not catalogue.takes_external_versions(number)]
EVERYTHING = {"query": {"match_all": {}}, "size": 1000, **IN_FULL}
FILTERS = {"market-sale": {"term": {"tags": "sale"}}, "market-cheap": {"range": {"price": {"lt": 300}}},
           "market-red": {"nested": {"path": "variants", "query": {"term": {"variants.colour": "red"}}, "score_mode": "none"}}}
RAISE = "ctx._source.raised += 1"
COUNTERS = 3
WORKLOADS = []
ready = threading.Event()   # All of these workloads share a process.


def workload(rest, waits=True):
    def register(step):
        def when_ready(client):
            if not waits or ready.wait(0.5):
                step(client)
        WORKLOADS.append((when_ready, rest))
        return step
    return register


def play(client, check, tell):
    with contextlib.suppress(Unsure):
        tell(stage := Stage(client, check))
    for path in stage.leftovers:
        client.insist("admin", "DELETE", path, timeout=15)


def story(check, rest):
    """A workload that is told as an episode."""
    return lambda tell: workload(rest)(lambda client: play(client, check, tell))


def wordy(client, number):
    item = whole(client, "market", number)
    if client.random.random() < 0.5:
        item["source"]["title"] = catalogue.words(client.random, 28, 70)
    return item


def repetitive(client, number):
    """So few words that a phrase has hundreds of matches, some of which have it several times. All have positions, which changes the plan."""
    item = whole(client, "leaflets", number)
    words = client.random.choices(catalogue.WORDS[:8], k=client.random.randint(60, 90))
    refrain = client.random.sample(catalogue.WORDS[:12], 2) * client.random.choice([0, 0, 0, 10])
    item["source"]["title"] = " ".join(words + refrain)
    return item


def set_up(client):
    calls = [client.once("set-up", "PUT", "/market", catalogue.MAPPING, timeout=30), edit(client, [wordy(client, number) for number in MARKET]),
             client.once("set-up", "PUT", "/leaflets", catalogue.MAPPING, timeout=30), edit(client, [repetitive(client, number) for number in LEAFLETS]),
             client.once("set-up", "PUT", "/counters", mapping(raised=LONG), timeout=30),
             *(client.write("set-up", "PUT", f"/counters/_doc/{id}", {"raised": 0}) for id in range(COUNTERS))]
    for call in calls:
        assert call["status"] in (200, 201) and not call["answer"].get("errors"), str(call["answer"])[:500]


def prepare(client):
    aliases = [{"add": {"index": "market", "alias": alias, "filter": filter}} for alias, filter in FILTERS.items()]
    for request in [("PUT", "/market/_settings", {"index.changes": "both"}), ("POST", "/_aliases", {"actions": aliases}),
                    ("PUT", "/_snapshot/vault", {"type": "fs", "settings": {"location": "vault", "continuous": True}})]:
        client.insist("set-up", *request, timeout=10)
    ready.set()


@workload(rest=0.05, waits=False)
def edit_the_market(client):
    def some_edit():
        item, rev = wordy(client, chance.choice(MARKET[:chance.choice([10, len(MARKET)])])), client.unique()
        bare = {key: value for key, value in item.items() if key != "source"}
        params = {"cut": chance.randrange(300), "rev": rev, "word": catalogue.words(chance, 1, 1), "otherwise": chance.choice(["none", "delete"])}
        scripted = {**bare, "op": "update", "script": {"source": catalogue.MARKDOWN, "params": params}}
        return chance.choice([item, item, {**bare, "op": "update", "doc": catalogue.patch(rev)}, {**bare, "op": "delete"},
                              *[scripted, scripted, {**scripted, "upsert": item["source"]}] * ready.is_set()])

    chance = client.random
    edit(client, [some_edit() for _ in range(chance.choice([1, 1, 4]))])


@workload(rest=0.1, waits=False)
def search_the_market(client):
    body = catalogue.search_of_phrases_and_trees(client.random)
    if ready.is_set() and client.random.random() < 0.25:
        body["query"] = catalogue.with_a_script(client.random, body["query"])
    if ready.is_set() and client.random.random() < 0.4:
        alias = client.random.choice(list(FILTERS))
        client.call("search", "POST", f"/{alias}/_search", body, indexes=["market"], filter=FILTERS[alias], reads=True)
    else:
        client.read("search", "POST", "/market/_search", body, indexes=["market"])


@workload(rest=0.3, waits=False)
def edit_and_search_the_leaflets(client):
    edit(client, [repetitive(client, client.random.choice(LEAFLETS))])
    chance, body = client.random, catalogue.search_of_phrases_and_trees(client.random)
    if chance.random() < 0.5:
        rarer = {"match_phrase": {"title": " ".join(chance.sample(catalogue.WORDS[:12], 2))}}
        query = {"bool": {"must": [catalogue.phrase(chance)], chance.choice(["should", "must_not"]): [rarer]}}
        body = {"query": query, "size": chance.choice([3, 10]), **IN_FULL}
    client.read("search", "POST", "/leaflets/_search", body, indexes=["leaflets"])


@workload(rest=0.05, waits=False)
def raise_a_counter(client):
    """The first try often has too little time, and a twin often sends the same at once."""
    if not ready.is_set():
        return prepare(client)
    chance, id = client.random, str(client.random.randrange(COUNTERS))
    request, about = ("raise", "POST", f"/counters/_update/{id}", {"script": RAISE}), {"key": f"key-{client.unique()}", "counter": id}
    twin = threading.Thread(target=client.twin.call if chance.random() < 0.3 else lambda *_, **__: None, args=request, kwargs=about)
    twin.start()
    client.call(*request, timeout=chance.choice([None, chance.uniform(0.003, 0.03)]), **about)
    client.insist(*request, **about)
    twin.join()
    client.read("counter", "GET", f"/counters/_doc/{id}", counter=id)


@workload(rest=0.2)
def follow_the_market(client):
    """Copies a point in time, and then reads the changes after it, whole or in two slices."""
    if not (pinned := open_pit(client, "market")):
        return
    chance, walk = client.random, client.unique()
    client.insist("search", "POST", "/_search", {**EVERYTHING, "pit": pinned["pit"]}, indexes=["market"], pinned=pinned["epoch"])
    close_pit(client, pinned)
    slices = chance.choice([1, 2])
    cursors, end = [pinned["epoch"]] * slices, time.monotonic() + chance.choice([5, 20, 60])
    for slice in itertools.cycle(range(slices)):
        path = f"/market/_changes?after={cursors[slice]}&slice={slice}/{slices}&size={chance.choice([1, 7, 1000])}&wait={chance.choice([0, 300])}ms"
        call = client.insist("changes", "GET", path, reads=True, walk=walk, slice=slice, slices=slices, after=pinned["epoch"], may=[410])
        if call["status"] != 200 or time.monotonic() > end or client.is_told("stop"):
            return
        if chance.random() < 0.9:   # Or else the answer counts as lost, and the same cursor is sent again.
            cursors[slice] = call["answer"]["cursor"]
        time.sleep(0 if call["answer"]["has_more"] else chance.choice([0.05, 0.5]))


# Tasks.

def start_task(stage, method, path, body):
    call = stage.client.write("start task", method, f"{path}{'&' if '?' in path else '?'}wait_for_completion=false", body, timeout=10, **stage.expect())
    if call["status"] != 200:
        raise Unsure
    return call


def await_task(stage, start, response, meanwhile=lambda: None):
    """Returns the task's response, if it is as it should be."""
    about = {"task": start["answer"]["task"], "response": response, "of": stage.check, "started": {"via": start["via"], "t1": start["t1"]}}
    while not stage.client.is_told("abandon"):
        meanwhile()
        call = stage.client.insist("task", "GET", f"/_tasks/{about['task']}", **about)
        if call["status"] != 200 or call["answer"]["completed"]:
            if oracle.difference({"response": response}, call["answer"]):
                break
            return call["answer"]["response"]
        time.sleep(0.3)
    raise Unsure


def holds(stage, name, index, documents):
    """`documents` has the source and, where it is known, the version of each id."""
    hits = [{"_index": index, "_id": id, **documents[id]} for id in sorted(documents, key=int)]
    stage.read("POST", f"/{name}/_search", {"size": 1000, "sort": ["n"], "version": True}, **stage.expect(hits={"hits": hits}))


@story("task-once", rest=0.2)
def slow_tasks_run_at_three_gateways(stage):
    documents = {str(n): {"n": n, "third": n % 3, "raised": 0} for n in range(120)}
    index, tasks = stage.create(1, mapping(n=LONG, third=LONG, raised=LONG), documents), []
    for third, verb in enumerate(["update", "update", "delete"]):
        body = {"query": {"term": {"third": third}}, **({"script": RAISE} if verb == "update" else {})}
        start = start_task(stage, "POST", f"/{index}/_{verb}_by_query?scroll_size=2&requests_per_second=4", body)
        tasks.append((start, {"total": 40, f"{verb}d": 40, "version_conflicts": 0, "failures": []}))
    for task in tasks:
        await_task(stage, *task)
    holds(stage, index, index, {id: {"_source": {**source, "raised": 1}, "_version": 2} for id, source in documents.items() if source["third"] < 2})


@story("live-reindex", rest=3)
def an_index_is_written_to_while_it_is_copied_and_switched(stage):
    """One client writes by the alias, so every result is known beforehand. The copy need not know the version of what was once deleted."""
    def write(twin):
        items, results = [], []
        for n in twin.random.sample(range(170), twin.random.choice([2, 6])):
            item, old = {"index": stage.name, "id": str(n)}, documents.get(str(n))
            if not old:
                item.update(op="create", source={"n": n, "raised": 0})
                documents[item["id"]] = {"_source": item["source"]}
            elif twin.random.random() < 0.15:
                item.update(op="delete")
                del documents[item["id"]]
            else:
                item.update(op="update", script=RAISE)
                version = {"_version": old["_version"] + 1} if "_version" in old else {}
                documents[item["id"]] = {"_source": {"n": n, "raised": old["_source"]["raised"] + 1}, **version}
            items.append(item)
            results.append({item["op"]: {"result": f"{item['op']}d"}})
        if not is_definite(twin.write("episode write", *as_request(items), **stage.expect(items=results))):
            unsure.set()
        time.sleep(0.03)

    documents, unsure = {str(n): {"_source": {"n": n, "raised": 0}, "_version": 1} for n in range(150)}, threading.Event()
    stage.create("old", {**mapping(n=LONG, raised=LONG), "aliases": {stage.name: {}}}, {id: each["_source"] for id, each in documents.items()})
    body = {"source": {"index": stage.name}, "dest": {"index": (new := stage.index("new")), "mappings": {"properties": {"raised": KEYWORD}}}}
    with stage.beside(write):
        await_task(stage, start_task(stage, "POST", "/_reindex/_switch?requests_per_second=30", body), {"switched": True})
        time.sleep(0.3)
    if not unsure.is_set():
        holds(stage, stage.name, new, documents)


@story("snapshot-one-epoch", rest=3)
def the_market_is_restored(stage):
    """From a new snapshot, or to some epoch of the continuous backup."""
    def look(**about):
        stage.client.insist("restored index", "POST", f"/{index}/_search", EVERYTHING, reads=True, of_epoch=epoch, may=[400, 404], **about)

    body = {"indices": "market", "rename_pattern": ".+", "rename_replacement": (index := stage.index("restored")), "include_aliases": False}
    covered = stage.client.insist("coverage", "GET", "/_snapshot/vault/_continuous", timeout=10)["answer"]
    if covered and covered.get("covered") and stage.random.random() < 0.5:
        last = covered["covered"][-1]
        epoch = body["epoch"] = stage.random.randint(max(last["from_epoch"], last["to_epoch"] - stage.random.choice([0, 100, 10_000])), last["to_epoch"])
        path, least = "/_snapshot/vault/_restore", 0
    else:
        stage.leftovers.append(snapshot := f"/_snapshot/vault/{stage.name}")
        least, start = stage.client.seen, start_task(stage, "PUT", f"{snapshot}?requests_per_second=200", {"indices": "market"})
        path, epoch = f"{snapshot}/_restore", await_task(stage, start, {"snapshot": {"state": "SUCCESS"}})["snapshot"]["epoch"]
    await_task(stage, start_task(stage, "POST", f"{path}?requests_per_second=200", body), {"snapshot": {"epoch": epoch}}, meanwhile=look)
    look(is_due=True, least=least)


# What holds from cluster version 10 on. One client tells these stories by turns.

def excluded_fields_are_hidden(stage):
    definition = mapping(title={"type": "text"}, note={"type": "text"}, cost=LONG)
    definition["mappings"]["_source"] = {"excludes": ["note", "cost"]}
    index = stage.create(1, definition, {"1": {"title": "oak", "note": "oak veneer", "cost": 7}})
    stage.write("POST", f"/{index}/_update/1", {"doc": {"title": "oak table"}}, **stage.expect(result="updated"))
    body = {"query": {"bool": {"must": [{"match": {"note": "oak"}}, {"term": {"cost": 7}}]}}, "_source": True, "fields": ["*"],
            "highlight": {"fields": {"note": {}}}, "script_fields": {"seen": {"script": "params._source.containsKey('cost')"}}}
    hit = {"_source": {"title": "oak table"}, "highlight": None, "fields": {"title": ["oak table"], "note": None, "cost": None, "seen": [False]}}
    stage.read("POST", f"/{index}/_search", body, **stage.expect(hits={"hits": [hit]}))


def indexes_share_their_statistics(stage):
    """Of 20 titles of two words, 11 have "oak"."""
    def rounded(answer):
        return {**answer, "scores": sorted({round(hit["_score"], 4) for hit in answer["hits"]["hits"]})}

    for wood in ("oak", "pine"):
        stage.create(wood, mapping(title={"type": "text"}), {str(n): {"title": f"{wood} chair" if n else "oak table"} for n in range(10)})
    stage.read("POST", f"/{stage.name}-*/_search?search_type=dfs_query_then_fetch", {"query": {"match": {"title": "oak"}}, "size": 20},
               keep_answer=rounded, **stage.expect(scores=[round(math.log(1 + 9.5 / 11.5) / 2.2, 4)]))


def an_alias_is_excluded(stage):
    stage.create(1, {**mapping(n=LONG), "aliases": {f"{stage.name}-few": {"filter": {"term": {"n": 0}}}}}, {str(n): {"n": n} for n in range(3)})
    stage.count(f"{stage.name}-*,-{stage.name}-few", 3)


def a_write_has_a_conditional_header(stage):
    index = stage.create(1, mapping(n=LONG), {"1": {"n": 1}})
    stage.write("PUT", f"/{index}/_doc/1", {"n": 2}, headers={"If-None-Match": "*"}, **stage.expect(400))
    stage.count(index, 1, n=1)


def indexes_are_deleted_by_a_pattern(stage):
    def count(twin):
        twin.call("episode read", "GET", f"/{pattern}/_count", reads=True, check=stage.check, never={"status": 200, "answer": {"count": 1}})
        time.sleep(0.01)

    def delete():
        if not is_definite(stage.client.insist("admin", "DELETE", f"/{pattern}", key=key, **stage.expect(acknowledged=True))):
            raise Unsure

    pattern, key = f"{stage.name}-*", f"key-{stage.client.unique()}"
    for suffix in (1, 2):
        stage.create(suffix, mapping(n=LONG), {"1": {"n": 1}})
    with stage.beside(count):
        delete()
    stage.count(pattern, 0)
    stage.create(3, mapping(n=LONG), {"1": {"n": 1}})
    delete()
    stage.count(pattern, 1)


def a_bulk_comes_in_instalments(stage):
    """Each counter is raised three times, far apart. The receipts between have generated ids. The first tries have too little time."""
    def summary(answer):
        results = [result for item in answer["items"] for result in item.values()]
        raises = [results[2 * n::2 * counters] for n in range(counters)]
        epochs = [result["_epoch"] for result in results]
        return {"errors": answer["errors"], "digest": hashlib.sha256(json.dumps(results).encode()).hexdigest(), "ids": len({result["_id"] for result in results}),
                "ends_at_its_epoch": answer["epoch"] == max(epochs), "epoch": answer["epoch"],
                "in_order": all([(it.get("_version"), it["_epoch"]) for it in own] == [(v, own[0]["_epoch"]) for v in (1, 2, 3)] for own in raises)}

    def look(twin):
        halves = {"query": {"range": {"raised": {"lt": 3}}}}
        twin.call("episode read", "POST", f"/{index}/_count", halves, reads=True, **stage.expect(count=0))
        if twin.random.random() < 0.1:
            twin.call(*request, key=key, timeout=twin.random.uniform(0.3, 1.5), **about)
        time.sleep(0.05)

    counters, key = 500, f"key-{stage.client.unique()}"
    index, pad = stage.create(1, {"mappings": {"dynamic": False, "properties": {"raised": LONG, "n": LONG}}}), "x" * stage.random.choice([7500, 7500, 20_000])
    lines = [line for n in range(3 * counters) for line in (
        {"update": {"_id": str(n % counters)}}, {"script": RAISE, "upsert": {"raised": 1}}, {"index": {}}, {"n": n, "pad": pad})]
    request = "episode write", "POST", f"/{index}/_bulk", "".join(json.dumps(line) + "\n" for line in lines).encode()
    about = {"keep_body": False, "keep_answer": summary, **stage.expect(errors=False, ids=4 * counters, ends_at_its_epoch=True, in_order=True)}
    stage.write("POST", f"/{index}/_bulk?atomic=true", request[-1], timeout=10, keep_body=False, may=[413], **stage.expect(413))
    stage.count(index, 0)
    with stage.beside(look):
        for _ in range(3):
            stage.client.call(*request, key=key, timeout=stage.random.uniform(0.1, 0.6), **about)
        if not is_definite(stage.client.insist(*request, key=key, timeout=20, **about)):
            raise Unsure
    sums = {name: {"sum": {"field": name}} for name in ("raised", "n")}
    stage.read("POST", f"/{index}/_search", {"size": 0, "aggs": sums},
               **stage.expect(hits={"total": {"value": 4 * counters}}, aggregations={"raised": {"value": 3 * counters}, "n": {"value": sum(range(3 * counters))}}))


def vectors_move_and_are_sold(stage):
    """Listing n lies at n along one axis. The filter leaves so few that the neighbours are exact."""
    def at(place):
        return [place, *[1] * 39]

    def look():
        nearest = sorted((place, id) for id, place in places.items() if id not in sold)[:5]
        hits = [{"_id": id, "_source": {"look": at(place)}, "_score": round(1 / (1 + place ** 2), 6)} for place, id in nearest]
        body = {"query": {"knn": {"look": {"vector": at(0), "k": 5, "filter": {"term": {"sold": False}}}}}, "_source": ["look"]}
        return body, stage.expect(hits={"total": {"value": 5}, "hits": hits})

    def rounded(answer):
        for hit in answer["hits"]["hits"]:
            hit["_score"] = round(hit["_score"], 6)
        return answer

    places, sold = {str(n): n + 40 for n in range(200)}, set()
    index = stage.create(1, mapping(look={"type": "knn_vector", "dimension": 40}, sold={"type": "boolean"}, raised=LONG),
                         {id: {"look": at(place), "sold": False, "raised": 0} for id, place in places.items()})
    pinned, (_, as_at_first) = open_pit(stage.client, index), look()
    for place in range(39, 19, -1):
        moved, best = stage.random.choice(list(places)), min(places.keys() - sold, key=places.get)
        places[moved] = place
        sold.add(best)
        stage.load([{"update": {"_id": moved}}, {"doc": {"look": at(place)}}, {"update": {"_id": best}}, {"doc": {"sold": True}},
                    {"update": {"_id": moved}}, {"script": RAISE}], f"/{index}/_bulk")
        body, expected = look()
        stage.read("POST", f"/{index}/_search", body, keep_answer=rounded, **expected)
        if pinned:
            stage.client.insist("episode read", "POST", "/_search", {**body, "pit": pinned["pit"]}, keep_answer=rounded, pinned=pinned["epoch"], **as_at_first)
    if pinned:
        close_pit(stage.client, pinned)


STORIES_OF_VERSION_10 = itertools.cycle([
    ("neighbours", vectors_move_and_are_sold),
    ("instalments", a_bulk_comes_in_instalments),
    ("source-hidden", excluded_fields_are_hidden), ("shared-statistics", indexes_share_their_statistics), ("excluded-alias", an_alias_is_excluded),
    ("conditional-headers", a_write_has_a_conditional_header), ("delete-by-pattern", indexes_are_deleted_by_a_pattern)])


@workload(rest=0.5)
def tell_a_story_of_version_10(client):
    status = client.call("version", "GET", "/_epochal/status", keep_answer=lambda answer: {"cluster_version": answer["cluster_version"]})
    if status["status"] == 200 and (status["answer"]["cluster_version"] or 0) >= 10:
        play(client, *next(STORIES_OF_VERSION_10))


# The judge.

def judge_counters(history, verdicts):
    """A counter is the number of keys that had raised it by the epoch that is read."""
    for id, calls in history.by("counter", "raise", "counter").items():
        raises = [call for call in calls if call["kind"] == "raise"]
        raised = {call["key"]: epoch_of(call) for call in raises if call["status"] == 200}
        unsure = min((call["t0"] for call in raises if call["key"] not in raised), default=math.inf)
        epochs = sorted(raised.values())
        for call in calls:
            if call["kind"] == "counter" and call["status"] == 200 and call["t1"] < unsure:
                count = bisect.bisect(epochs, epoch_of(call))
                verdicts.judge("counter-once", call, oracle.difference({"_source": {"raised": count}, "_version": count + 1}, call["answer"], f"counter {id}"))


def judge_tasks(history, verdicts):
    for calls in history.by("task", "task").values():
        last, started = calls[-1], calls[-1]["started"]
        wrong = oracle.difference({"completed": True, "response": last["response"]}, last["answer"] or {})
        was_stopped = any(started["via"] in fault["stopped"] and fault["t0"] > started["t1"] for fault in history.faults_during(started["t1"], last["t0"]))
        for check in [last["of"], *[f"{last['of']}: gateway stopped"] * (was_stopped and last["of"] == "task-once")]:
            verdicts.judge(check, last, wrong and f"{wrong}: {(last['answer'] or {}).get('error') or reason(last)}")


def as_stored(documents):
    return {each.id: (each.version, each.source) for each in documents}


def unlike(expected, got):
    ids = [id for id in {*expected, *got} if expected.get(id) != got.get(id)]
    return ids and f"{len(ids)} differ, and {ids[0]} is {got.get(ids[0])} for {expected.get(ids[0])}"


def judge_restores(history, model, verdicts):
    for call in filter(is_definite, history.of("restored index")):
        if call["status"] != 200:
            is_hidden = call["status"] == 404 or "is being restored" in call["answer"]["error"]["reason"]
            verdicts.judge("snapshot-one-epoch", call, (call.get("is_due") or not is_hidden) and reason(call))
        elif call["of_epoch"] <= model.horizon:
            hits = call["answer"]["hits"]["hits"]
            got = {hit["_id"]: (hit["_version"], hit["_source"]) for hit in hits}
            wrong = unlike(as_stored(model.snapshot("market", call["of_epoch"]).documents), got)
            wrong = wrong or any(hit.get("_routing") != catalogue.routing(int(hit["_id"])) for hit in hits) and "a routing is lost"
            wrong = wrong or call["of_epoch"] < call.get("least", 0) and f"{call['least']} had been shown before the snapshot"
            verdicts.judge("snapshot-one-epoch", call, wrong and f"for epoch {call['of_epoch']}, {wrong}")


def pages_kept(calls):
    """Of the pages that were asked for with one cursor, the consumer has kept the last."""
    return list({call["path"].split("&")[0]: call for call in calls}.values())


def judge_feed(history, model, verdicts):
    log = {(change["_id"], change["_version"]): change for change in model.changes["market"]}
    for calls in history.by("walk", "changes").values():
        after, last = calls[0]["after"], calls[-1]
        if last["status"] == 410:   # Changes may go early only from a disk that is nearly full.
            is_tight = any(fault.get("blocks") or fault["name"] == "finish-upgrade" for fault in history.faults_during(calls[0]["t0"] - 5, last["t1"]))
            verdicts.judge("changes-complete", last, not is_tight and reason(last))
        pages = [call for call in calls if call["status"] == 200 and epoch_of(call) <= model.horizon]
        for call in pages:
            answer = call["answer"]
            wrong = next((f"{change} is no write; it should be {log.get(key)}" for change in answer["changes"]
                          if log.get(key := (change["_id"], change["_version"])) != change), None)
            is_behind = not answer["has_more"] and answer["complete_epoch"] < history.seen_before(call["t0"])
            verdicts.judge("changes-true", call, wrong or is_behind and f"it has no more, but is complete only to {answer['complete_epoch']}")
        slices = [pages_kept(call for call in pages if call["slice"] == slice) for slice in range(last["slices"])]
        if all(slices):
            judge_consumer(model, verdicts, after, slices)


def judge_consumer(model, verdicts, after, slices):
    """At up to five epochs, it is given the pages that it had when each slice first said that the epoch was complete."""
    end = min(pages[-1]["answer"]["complete_epoch"] for pages in slices)
    completed = sorted({epoch for pages in slices for call in pages if (epoch := call["answer"]["complete_epoch"]) <= end})
    for epoch in completed[::-1][::len(completed) // 5 + 1]:
        copy, given, in_order = as_stored(model.snapshot("market", after).documents), [], True
        for pages in slices:
            count = next(at for at, call in enumerate(pages, 1) if call["answer"]["complete_epoch"] >= epoch)
            changes = [change for call in pages[:count] for change in call["answer"]["changes"]]
            in_order &= all(one["_epoch"] <= other["_epoch"] for one, other in itertools.pairwise(changes))
            given += [change for change in changes if change["_epoch"] <= epoch]
        for change in given:
            copy[change["_id"]] = (change["_version"], change["_source"]) if "_source" in change else None
        made = sum(after < change["_epoch"] <= epoch for change in model.changes["market"])
        wrong = unlike(as_stored(model.snapshot("market", epoch).documents), copy)
        wrong = wrong or not in_order and "the epochs go back" or len(given) != made and f"{len(given)} changes were given, and {made} made"
        verdicts.judge("changes-complete", slices[0][0], wrong and f"from epoch {after} to {epoch}, {wrong}")

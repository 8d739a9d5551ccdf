#!/usr/bin/env python3
"""Measures what a nightly feed does to sellers' edits, on the cluster that `run up` and `run load` have made.

    feed.py streams RATE [ITEMS]    eight streams of bulks of 10,000 listings, or so many, beside the main job at RATE searches a second
    feed.py instalments RATE        the same for one bulk of 99 MB after another
    feed.py restore RATE            the same for a restore of the listings; `run up` needs `--snapshot-folder`
    feed.py huge                    small writes beside one bulk of 99 MB, which has the default timeout
    feed.py ngrams                  the same beside one of 10 MB, whose texts are cut into n-grams

It exits with 1 if a limit was missed.
"""
import http.client, itertools, json, os, subprocess, sys, time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

ROOT = os.path.abspath(f"{__file__}/../../..")
DIR = os.environ.get("DIR", f"{ROOT}/target/bench/data")
REFEREE = os.environ.get("BIN", f"{ROOT}/target/release") + "/referee"
FEED_LISTINGS = os.environ.get("FEED_LISTINGS", "1500000")
WARMUP, SECONDS = 4, 12
LEAST_FEED_RATE = 50_000


def ask(method, path, body=None, gateway=0):
    link = http.client.HTTPConnection(URLS.split(",")[gateway].split("//")[1], timeout=120)
    link.request(method, path, json.dumps(body) if isinstance(body, dict) else body, {"Content-Type": "application/json"})
    reply = link.getresponse()
    return reply.status, json.load(reply)


def referee(*words):
    """Its last line."""
    done = subprocess.run([REFEREE, *map(str, words), "--urls", URLS], capture_output=True, text=True)
    return (done.stdout or done.stderr).splitlines()[-1]


def stored() -> int:
    """How many listings the indexes `feed*` have, or have been given by the restores that are under way."""
    restores = ask("GET", "/_tasks?actions=*restore&detailed&group_by=none")[1]["tasks"]
    return sum(int(task["status"]["created"]) for task in restores) or int(ask("GET", "/feed*/_count")[1].get("count", 0))


def beside_the_main_job(rate: str, feed: Callable[[], None]) -> bool:
    """`feed` adds listings to indexes `feed*`, and is repeated. Only what it stores while the main job is measured counts."""
    def keep_feeding() -> None:
        while not main_job.done():
            feed()

    with ThreadPoolExecutor() as pool:
        main_job = pool.submit(referee, "run", "--state", f"{DIR}/state", "--rate", rate, "--edit-rate", int(rate) * 12 // 5, "--warmup", WARMUP, "--seconds", SECONDS, "--check", 20)
        time.sleep(WARMUP / 2)
        feeding = pool.submit(keep_feeding)
        time.sleep(WARMUP / 2)
        began, before = time.monotonic(), stored()
        time.sleep(SECONDS)
        speed = (stored() - before) / (time.monotonic() - began)
        summary = json.loads(main_job.result())
        ask("POST", "/_tasks/_cancel?actions=*restore")
        feeding.result()
    ask("DELETE", "/feed*?timeout=60s")
    limits = {"searches": 50, "edits": 250}
    times = ", ".join("{} p50 {p50_ms:.0f} p99 {p99_ms:.0f} ms, {failed} failed".format(kind, **summary[kind]) for kind in limits)
    print(f"{sys.argv[1]}: {speed:.0f} listings a second beside {times}; {summary['verdict']}")
    is_kept = all(summary[kind]["p99_ms"] <= limit and not summary[kind]["failed"] for kind, limit in limits.items())
    return summary["verdict"] == "ok" and is_kept and speed >= LEAST_FEED_RATE


def streams(rate: str, items: str = "10000") -> bool:
    def feed() -> None:
        referee("load", "--index", f"feed-{time.time_ns()}", "--state", f"{DIR}/feed-state", "--replace", "--listings", FEED_LISTINGS, "--clients", 8, "--batch", items)

    return beside_the_main_job(rate, feed)


def instalments(rate: str) -> bool:
    def feed() -> None:
        answer = ask("POST", "/feed/_bulk?filter_path=errors,error", body)
        assert answer == (200, {"errors": False}), answer

    body = bulk_of(some_listings(), 99)
    assert ask("PUT", "/feed?timeout=60s", ask("GET", "/listings/_mapping")[1]["listings"])[0] == 200
    return beside_the_main_job(rate, feed)


def restore(rate: str) -> bool:
    def feed() -> None:
        ask("POST", "/_snapshot/feed/one/_restore?wait_for_completion=true", {"rename_pattern": "listings", "rename_replacement": "feed"})

    assert ask("PUT", "/_snapshot/feed", {"type": "fs", "settings": {"location": "feed"}})[0] == 200
    ask("PUT", "/_snapshot/feed/one?wait_for_completion=true", {"indices": "listings"})
    return beside_the_main_job(rate, feed)


def bulk_of(sources: list[object], megabytes: int) -> bytes:
    body, lines = bytearray(), itertools.cycle([json.dumps(source) for source in sources])
    while len(body) < megabytes * 1_000_000:
        body += f'{{"index":{{}}}}\n{next(lines)}\n'.encode()
    return bytes(body)


def some_listings():
    return [hit["_source"] for hit in ask("POST", "/listings/_search?timeout=60s", {"size": 10_000})[1]["hits"]["hits"]]


def beside_one_bulk(definition, sources, megabytes):
    """Gives whether it was taken whole, and the longest time that a small write took."""
    def write():
        began = time.monotonic()
        assert ask("PUT", "/bystander/_doc/1?timeout=60s", {"n": 1}, gateway=-1)[0] in (200, 201)
        return time.monotonic() - began

    body = bulk_of(sources, megabytes)
    assert ask("PUT", "/feed?timeout=60s", definition)[0] == 200
    write()
    with ThreadPoolExecutor(64) as pool:
        began, writes = time.monotonic(), []
        bulk = pool.submit(ask, "POST", "/feed/_bulk?filter_path=errors,error", body)
        while not bulk.done():
            writes.append(pool.submit(write))
            time.sleep(0.02)
        took = time.monotonic() - began
    ask("DELETE", "/feed?timeout=60s")
    longest = max(it.result() for it in writes)
    print(f"a bulk of {megabytes} MB got {str(bulk.result())[:200]} in {took:.1f} s, and a write beside it took up to {longest:.2f} s")
    return bulk.result() == (200, {"errors": False}), longest


def huge():
    is_whole, longest = beside_one_bulk(ask("GET", "/listings/_mapping")[1]["listings"], some_listings(), 99)
    return is_whole and longest <= 1


def ngrams():
    titles = [listing["title"] for listing in some_listings()]
    sources = [{"title": title, "description": " ".join(titles[at:at + 8])} for at, title in enumerate(titles)]
    analysis = {"analyzer": {"grams": {"tokenizer": "standard", "filter": ["lowercase", "grams"]}}, "filter": {"grams": {"type": "ngram", "min_gram": 3, "max_gram": 4}}}
    properties = {field: {"type": "text", "fields": {"grams": {"type": "text", "analyzer": "grams"}}} for field in sources[0]}
    return beside_one_bulk({"settings": {"analysis": analysis}, "mappings": {"properties": properties}}, sources, 10)[0]


if len(sys.argv) < 2 or sys.argv[1] not in ("streams", "instalments", "restore", "huge", "ngrams"):
    sys.exit(__doc__)
URLS = open(f"{DIR}/urls").read().strip()
sys.exit(not globals()[sys.argv[1]](*sys.argv[2:]))

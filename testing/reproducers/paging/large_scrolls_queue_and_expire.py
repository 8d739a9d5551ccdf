#!/usr/bin/env python3
"""Scrolls with large searches that begin together queue at the coordinator. Some get a 503, and others have expired when their first page arrives.

Promised: docs/api.md: the search of a scroll may have 2 MB; if the coordinator has no room for it, "the id holds the search"; a keep-alive "counts from the end of the use".
Cause: gateway/src/admin.rs, `attach`, waits out the pacing (16 MB a second, also for searches that are then turned down), fails if that takes too long, and does not keep the pin open meanwhile.
Control: the same requests without `scroll`, and a build from before searches were attached.
"""
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from rig import *

CLIENTS = int(os.environ.get("N", 48))
SEARCH = '{"size":1}' + " " * 1_900_000


def body(c):
    assert until(c.takes_writes, 30)
    c.must("POST", "/shop/_bulk", [{"index": {}}, {"n": 1}] * 20)
    names = list(c.nodes())

    def post(url, request, via):
        status, answer = c.ask("POST", url, request, via=via)
        return "timed out" if status == 429 and "[timeout]" in str(answer) else status, answer

    def client(number, url):
        via = names[number % len(names)]
        status, answer = post(url, SEARCH, via)
        if status != 200 or "_scroll_id" not in answer:
            return (status,)
        return status, post("/_search/scroll", {"scroll_id": answer["_scroll_id"]}, via)[0]

    def burst(url):
        with ThreadPoolExecutor(CLIENTS) as pool:
            outcomes = Counter(pool.map(lambda number: client(number, url), range(CLIENTS)))
        say(url, dict(outcomes))
        c.must("DELETE", "/_search/point_in_time/_all")
        return {status for outcome in outcomes for status in outcome} - {200, 429}

    assert not burst("/shop/_search"), "the control failed"
    if wrong := burst("/shop/_search?scroll=1m") | burst("/shop/_search?scroll=2s&timeout=60s"):
        return f"with no fault, some got {sorted(wrong)}"


Cluster(25400, "--memory", "2G").attack(body)

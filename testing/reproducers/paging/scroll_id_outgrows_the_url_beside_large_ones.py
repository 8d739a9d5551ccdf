#!/usr/bin/env python3
"""While other scrolls' searches take up 16 MB, one whose search is over some 48 KB gets a 414 if its id is sent in the URL.

Promised (117, api.md): the JavaScript client works unchanged, and the search of a scroll may have 2 MB.
Cause: the coordinator keeps no more than that, so the id holds the search.
Control: the same scroll before the others.
"""
from rig import *


def scroll(c, size):
    """The id of a scroll whose search has about so many bytes."""
    search = {"size": 1, "query": {"ids": {"values": ["1"] + [f"{n:0400}" for n in range(size // 403)]}}}
    return c.must("POST", "/shop/_search?scroll=10m&timeout=60s", search)["_scroll_id"]


def fill(c):
    assert until(c.takes_writes, 90)
    c.must("PUT", "/shop/_doc/1?timeout=60s", {"n": 1})


def judge(c):
    id = scroll(c, 60_000)
    c.must("POST", "/_search/scroll?timeout=60s", {"scroll_id": id})
    status, _ = c.ask("GET", f"/_search/scroll/{id}?timeout=60s")
    return status != 200 and f"the id has {len(id)} bytes, and in a URL it got {status or 'a reset'}"


def body(c):
    fill(c)
    assert not judge(c), "the control failed"
    for size in (1_000_000, 200_000, 50_000):
        for _ in range(20):
            if len(scroll(c, size)) > size:
                break
    return judge(c)


Cluster(25300, "--memory", "2G").attack(body)

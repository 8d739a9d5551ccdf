#!/usr/bin/env python3
"""Hibernate Search's `scroll()` gets a 400 for any entity that has two indexed subclasses, if the search has a predicate or a sort.

Promised (117; docs/compatibility.md): Hibernate Search works unchanged, with its scrolls. OpenSearch 3.9 gives the hits.
Trigger: each subclass has an index of its own, so a search of their superclass is one of several indexes. By its source, Wagtail meets the same
between the last two steps of `update_index`, while its alias has two indexes, since it scrolls for any result that is not sliced.
Cause: a scroll goes through one index after another, and so refuses any order (`check_scroll_of_several`, api/src/search/body.rs:325). docs/api/paging.md says so.
Control: the same scroll of one subclass.
"""
from rig import *


def body(c):
    def scroll(names):
        search = {"query": {"match": {"title": "oak"}}, "sort": [{"price": "asc"}], "_source": False}
        status, page = c.ask("POST", f"/{names}/_search?size=2&track_total_hits=true&scroll=60s", search)
        ids = []
        while status == 200 and page["hits"]["hits"]:
            ids += [hit["_id"] for hit in page["hits"]["hits"]]
            status, page = c.ask("POST", "/_search/scroll", {"scroll": "60s", "scroll_id": page["_scroll_id"]})
        return ids if status == 200 else f"a {status}: {page['error']['reason']}"

    for name, prices in [("book", [1, 3, 5]), ("toy", [2, 4, 6])]:
        c.must("PUT", f"/{name}-000001", {"aliases": {f"{name}-read": {}}})
        for price in prices:
            c.must("PUT", f"/{name}-000001/_doc/{price}", {"title": "oak", "price": price})
    assert scroll("book-read") == list("135"), "the control failed"
    found = scroll("book-read,toy-read")
    return found != list("123456") and f"the scroll of both gave {found}"


Cluster(12670).attack(body)

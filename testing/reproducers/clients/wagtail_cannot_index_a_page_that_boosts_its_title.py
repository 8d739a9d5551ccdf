#!/usr/bin/env python3
"""Wagtail's `update_index` fails, and indexes no page at all, if one type of page gives its title another boost.

Promised (117): Wagtail works unchanged. OpenSearch 3.9 takes the same requests.
Trigger: `search_fields = Page.search_fields + [index.SearchField("title", boost=10)]`. All types of page share an index, and Wagtail puts each one's mapping
in turn. A boost is a `copy_to`, so the second mapping gives `title` another one.
Cause: `copy_to` is among the parameters that are fixed once a field is mapped (model/src/growth.rs:156, `is_indexed_as` in model/src/variety.rs:125).
Control: a type of page that repeats the boost of `Page`.

These are the requests of Wagtail 8.1, with only the fields that matter.
"""
from rig import *


def mapping(boost):
    boosted = f"_all_text_boost_{boost}_0"
    return {"properties": {"title": {"type": "text", "copy_to": ["_all_text", boosted]}, "_all_text": {"type": "text"}, boosted: {"type": "text"}}}


def body(c):
    def update_index(index, boost):
        c.must("PUT", f"/{index}")
        c.must("PUT", f"/{index}/_mapping", mapping(2))
        status, answer = c.ask("PUT", f"/{index}/_mapping", mapping(boost))
        if status != 200:
            return f"the second type's mapping got a {status}: {answer['error']['reason']}"
        c.must("POST", f"/{index}/_bulk", [{"index": {"_id": "1"}}, {"title": "Oak table"}])
        found = c.must("POST", f"/{index}/_count", {"query": {"match": {f"_all_text_boost_{boost}_0": "oak"}}})["count"]
        return found != 1 and "the title has not been copied to the field of its boost"

    assert not update_index("control", 2), "the control failed"
    return update_index("wagtailcore_page", 10)


Cluster(12600).attack(body)

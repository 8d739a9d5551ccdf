#!/usr/bin/env python3
"""Plain calls of Java's high-level client (2.19) for supported features get a 400, for the defaults that it spells out.

Promised: docs/switching.md: "Your application keeps its client and its requests"; api.md lists each feature, and names that client.
Cause: each reader in crates/http refuses the spelling. These are the client's own requests, as a proxy recorded them. OpenSearch 3.9 takes them all.
Control: the same with the defaults left out.
"""
from rig import *


def body(c):
    assert until(c.takes_writes, 30)
    c.must("PUT", "/shop?timeout=30s", {"mappings": {"properties": {"k": {"type": "keyword"}, "f": {"type": "double"}, "d": {"type": "date"}}}})

    def calls(name, spelt, in_url):
        def condition():
            return {"if_seq_no": c.must("PUT", "/shop/_doc/1", {"k": "a"})["_seq_no"], "if_primary_term": 1}

        search = lambda body: ("POST", "/shop/_search", body)
        defaults = spelt({"offset": 0, "order": {"_key": "asc"}, "keyed": False, "min_doc_count": 0})
        yield "create with an alias", ("PUT", f"/{name}", {"aliases": {f"{name}-alias": spelt({"is_write_index": None})}})
        yield "create(true)", ("PUT", f"/shop/_create/{name}" + in_url("?version=-4"), {})
        yield "create(true) in a bulk", ("POST", "/_bulk", [{"create": {"_index": "shop", "_id": name + "2", **spelt({"version": -4})}}, {}])
        nulls = {"routing": None, "stored_fields": None, "version": -3, "version_type": "internal", "_source": None}
        yield "mget", ("POST", "/_mget", {"docs": [{"_index": "shop", "_id": "1", **spelt(nulls)}]})
        yield "docAsUpsert", ("POST", "/shop/_update/1" + in_url("?doc_as_upsert=true"), {"doc_as_upsert": True, "doc": {"k": "b"}})
        yield "update with setIfSeqNo", ("POST", "/shop/_update/1", {"doc": {"k": "c"}, **spelt(condition())})
        given = condition()
        yield "the same in a bulk", ("POST", "/_bulk", [{"update": {"_index": "shop", "_id": "1", **given}}, {"doc": {"k": "c"}, **spelt(given)}])
        options = {"keep_alive": "1m", "allow_partial_pit_creation": True, "indices": ["shop"], "expand_wildcards": ["open"],
                   "ignore_unavailable": False, "allow_no_indices": True, "ignore_throttled": True}
        url = "&allow_partial_pit_creation=true&ignore_unavailable=false&expand_wildcards=open&allow_no_indices=true&ignore_throttled=true"
        yield "createPit", ("POST", "/shop/_search/point_in_time?keep_alive=1m" + in_url(url), spelt(options) or None)
        yield "regexp", search({"query": {"regexp": {"k": {"value": "a.", **spelt({"flags_value": 255})}}}})
        yield "histogram", search({"aggs": {"a": {"histogram": {"field": "f", "interval": 1.0, **defaults}}}})
        yield "date_histogram", search({"aggs": {"a": {"date_histogram": {"field": "d", "calendar_interval": "day", **defaults}}}})

    refused = lambda calls: [what for what, request in calls if c.ask(*request)[0] not in (200, 201)]
    assert not (control := refused(calls("control", lambda _: {}, lambda _: ""))), f"the control failed: {control}"
    return refused(calls("java", dict, str))


Cluster(22540, "--memory", "1G").attack(body)

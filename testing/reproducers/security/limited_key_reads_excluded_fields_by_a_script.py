#!/usr/bin/env python3
"""A limited key reads all that a mapping leaves out of `_source`, also fields that are not indexed, with one search.

The mapping has `"_source": {"excludes": ["internal"]}`, and `internal` has `"enabled": false`. A seller's read key with a filter sorts by the
script `params._source.toString()`, and each hit's `sort` has the whole document. So does a partner's key with only `indexes`, for every seller's
listings, and so do `top_hits`. A limited write key also gets it from an update whose script throws it, which changes nothing. OpenSearch shows none of it.

Promised (docs/security.md): "A limited key is not shown what a mapping leaves out of `_source`, but it can search, sort and aggregate by
such a field if that is indexed." These are further routes to K31, which is said to be fixed.

Cause: `search` in crates/api/src/search/scripts.rs fetches with `SourceFilter::All` and never calls `Reader::as_shown`. An update's script
runs in the partition on the whole source, whatever the key.

Control: a plain search, a get and `script_fields` with the same script show nothing.
"""
from flags_and_keys import Keyed
from rig import *

SECRET = "fraud suspected, margin 41"


def body(cluster):
    properties = {"seller": {"type": "keyword"}, "internal": {"type": "object", "enabled": False}}
    cluster.must("PUT", "/listings", {"mappings": {"_source": {"excludes": ["internal"]}, "properties": properties}})
    cluster.must("PUT", "/listings/_doc/1", {"seller": "ann", "internal": {"note": SECRET}})
    cluster.add_key("ann", {"filter": {"term": {"seller": "ann"}}})
    cluster.add_key("partner", {"indexes": ["listings"]})
    cluster.add_key("feed", {"indexes": ["listings"], "right": "write"})
    script = "params._source.toString()"
    sort = [{"_script": {"type": "string", "script": script}}]
    for key in ("ann", "partner"):
        assert SECRET not in str(cluster.must("GET", "/listings/_doc/1", key=key))
        for search in ({}, {"script_fields": {"all": {"script": script}}}):
            shown = str(cluster.must("POST", "/listings/_search", search, key=key))
            assert "ann" in shown and SECRET not in shown, "the control failed"
    routes = {
        "a filtered key's sort": ("ann", "_search", {"sort": sort}),
        "a partner's sort": ("partner", "_search", {"sort": sort}),
        "a filtered key's top_hits": ("ann", "_search", {"size": 0, "aggs": {"top": {"top_hits": {"sort": sort}}}}),
        "a write key's failing update": ("feed", "_update/1", {"script": "throw new IllegalArgumentException(ctx._source.toString())"}),
    }
    leaks = []
    for name, (key, path, request) in routes.items():
        status, answer = cluster.ask("POST", f"/listings/{path}", request, key=key)
        say(name, status, json.dumps(answer)[-230:])
        leaks += [name] * (SECRET in str(answer))
    return leaks and f"a field that is left out of _source and not indexed was shown by: {leaks}"


Keyed(12600, "--memory", "1G").attack(body)

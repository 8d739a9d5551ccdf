#!/usr/bin/env python3
"""`POST /logs-*,-logs-old*/_open?expand_wildcards=closed` gets a 400, which says that the exclusion "would spare nothing". So does a `DELETE` of closed indexes.

Promised (docs/api.md): `expand_wildcards` is as in OpenSearch, where `closed` is the default of `_open`. Only a `-` that can exclude nothing is refused (docs/api/aliases.md).
Trigger: any exclusion beside `expand_wildcards=closed`. Release 0.10 obeys both requests, and spares what they exclude.
Cause: `Selection::select` (api/src/names/selection.rs) gives `refuse_idle_exclusions` only `expands_wildcards`, which means *open* indexes, and not `expands_to_closed`.
Control: the same with `expand_wildcards=all`.
"""
from rig import *


def fault(c, method, path, expected):
    c.must("DELETE", "/logs-*?expand_wildcards=all")
    for name in ("logs-1", "logs-old"):
        c.must("PUT", f"/{name}?timeout=30s", {})
    c.must("POST", "/logs-*/_close")
    status, answer = c.ask(method, path)
    states = {it["index"]: it["status"] for it in c.must("GET", "/_cat/indices/logs-*?format=json&expand_wildcards=all")}
    return None if (status, states) == (200, expected) else f"{method} {path}: {status} {str(answer)[:260]}"


def faults(c, states):
    opened = fault(c, "POST", f"/logs-*,-logs-old*/_open?expand_wildcards={states}", {"logs-1": "open", "logs-old": "close"})
    deleted = fault(c, "DELETE", f"/logs-*,-logs-old?expand_wildcards={states}", {"logs-old": "close"})
    return "\n".join(filter(None, [opened, deleted]))


def body(c):
    assert not (control := faults(c, "all")), control
    return faults(c, "closed")


Cluster(10000, "--nodes", "3", "--memory", "1G").attack(body)

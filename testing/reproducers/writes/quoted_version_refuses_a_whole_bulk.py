#!/usr/bin/env python3
"""A bulk is refused whole with a 400 if one action gives a number or a flag as a string, as a shipper's template does.

What happens: `"version": "5"`, `"retry_on_conflict": "3"`, `"require_alias": "false"` or `"doc_as_upsert": "true"` in one item fails
all items. So does `"version": 5.0`, and a byte order mark at the start of the body. OpenSearch 3.9 applies each of these bulks.
For the version, the reason is only "invalid number at line 1 column 32". The manual lists none of this as missing.

Promised (105, 145; API.md): a request means what it means in OpenSearch, so that existing clients work unchanged, and shippers
drop what gets a 400.

Cause: `Metadata` in crates/api/src/write/bulk.rs and `UpdateBody` in item.rs are read by serde's strict types, and not by the readers of
crates/dsl/src/json.rs, which take such strings everywhere else.

Control: the same bulks with plain numbers and flags.
"""
from plain_sockets import *
from rig import *


def refused(cluster, index, spell, start=b""):
    cluster.must("PUT", f"/{index}/_doc/old", {"n": 0})
    bulks = {
        "version": lines({"index": {"_id": "a", "version": spell(5), "version_type": "external"}}, {"n": 1}),
        "retry_on_conflict": lines({"update": {"_id": "old", "retry_on_conflict": spell(3)}}, {"doc": {"n": 1}}),
        "require_alias": lines({"index": {"_id": "b", "require_alias": spell(False)}}, {"n": 1}),
        "doc_as_upsert": lines({"update": {"_id": "c"}}, {"doc": {"n": 1}, "doc_as_upsert": spell(True)}),
        "a byte order mark": start + lines({"index": {"_id": "d"}}, {"n": 1}),
    }
    answers = {name: cluster.ask("POST", f"/{index}/_bulk", bulk + lines({"index": {}}, {"n": 2})) for name, bulk in bulks.items()}
    return {name: status for name, (status, answer) in answers.items() if status != 200 or answer["errors"]}


def body(cluster):
    assert not refused(cluster, "control", lambda value: value), "the control failed"
    wrong = refused(cluster, "shop", json.dumps, "\ufeff".encode())
    return wrong and f"bulks that OpenSearch applies were refused whole: {wrong}"


Cluster(19280, "--memory", "1G").attack(body)

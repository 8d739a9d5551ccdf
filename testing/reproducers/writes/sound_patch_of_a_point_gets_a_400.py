#!/usr/bin/env python3
"""A sound partial update gets a 400, which shippers drop, if it changes one coordinate of a `geo_point` and also brings a new field.

The listing has `"at": {"lat": 1, "lon": 2}`. The patch `{"at": {"lat": 5}, "moved": true}` is refused, since `{"lat":5}` "is not a point", alone or in a bulk.
The very same patch is taken once `moved` is mapped. OpenSearch 3.9 takes it at once. No fault or race is needed.

Promised (113, 145, 105): a partial update maps the whole merged document, and a sound item never gets a 400.

Cause: as for patch_refused_for_old_values_chooses_the_type.py. The rehearsal (crates/gateway/src/write/rehearsal.rs, present.rs) merges the patch into `{}` in place of the
stored source, and `Turn::take` refuses it for the fault of that stand-in.

Control: the same patch, with the field mapped beforehand.
"""
from rig import *

PATCH = {"doc": {"at": {"lat": 5}, "moved": True}}


def statuses(cluster, index, more):
    cluster.must("PUT", f"/{index}", {"mappings": {"properties": {"at": {"type": "geo_point"}, **more}}})
    cluster.must("PUT", f"/{index}/_doc/1", {"at": {"lat": 1, "lon": 2}})
    item = cluster.ask("POST", f"/{index}/_bulk", [{"update": {"_id": "1"}}, PATCH])[1]["items"][0]["update"]
    return [item["status"], cluster.ask("POST", f"/{index}/_update/1", PATCH)[0]]


def body(cluster):
    assert statuses(cluster, "control", {"moved": {"type": "boolean"}}) == [200, 200], "the control failed"
    got = statuses(cluster, "shop", {})
    return got != [200, 200] and f"a sound patch got {got}, in a bulk and alone"


Cluster(12600, "--memory", "1G").attack(body)

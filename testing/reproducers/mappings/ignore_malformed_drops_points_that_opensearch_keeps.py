#!/usr/bin/env python3
"""With `ignore_malformed`, a `geo_point` that OpenSearch indexes is left out in silence, so no geo search finds its listing.

For a point, that option tells OpenSearch to wrap coordinates into range. Maps that have been panned round the world give longitudes such as 373.4,
and many data sets count from 0 to 360, so that New York is at 286. OpenSearch 3.9 finds those at 13.4 and -74. It also takes `{"geohash": "..."}`,
which Epochal refuses without that option, and drops with it. Each write is acknowledged, and hits have no `_ignored`.

Promised (42, 105, 226): geo queries answer as OpenSearch's do, apart from the listed differences. docs/compatibility.md lists neither.

Cause: crates/source/src/geo.rs takes any point out of range, and an object with `geohash`, for malformed.

Control: the same place with plain coordinates is found.
"""
from rig import *

POINTS = {"control": [13.4, 52.5], "panned east": [373.4, 52.5], "panned west": {"lat": 52.5, "lon": -346.6}, "geohash": {"geohash": "u33d8v"}}


def body(cluster):
    cluster.must("PUT", "/shops", {"mappings": {"properties": {"at": {"type": "geo_point", "ignore_malformed": True}}}})
    cluster.must("POST", "/shops/_bulk", [line for name, at in POINTS.items() for line in ({"index": {"_id": name}}, {"at": at})])
    hits = cluster.must("POST", "/shops/_search", {"query": {"geo_distance": {"distance": "20km", "at": [13.4, 52.5]}}})["hits"]["hits"]
    missed = sorted(POINTS.keys() - {hit["_id"] for hit in hits})
    assert "control" not in missed
    return missed and f"these points are not found: {missed}"


Cluster(12600, "--memory", "1G").attack(body)

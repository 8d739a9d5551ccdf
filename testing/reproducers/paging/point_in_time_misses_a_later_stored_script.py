#!/usr/bin/env python3
"""A script that is stored after a point in time was opened gets a 404 under it, with no step in the changelog.

In bb576157, a point in time used the latest stored scripts. It now keeps those of its epoch on purpose, so that its answers cannot change.

Promised (214): what breaks a program has a step in the changelog. This looks for that step, and follows it.

Control: a script that was stored before.
"""
import pathlib
from rig import *


def body(cluster):
    cluster.must("PUT", "/shop/_doc/1", {"rank": 2})
    store = lambda name: cluster.must("PUT", f"/_scripts/{name}", {"script": {"lang": "painless", "source": "doc['rank'].value > 1"}})
    pin = lambda: cluster.must("POST", "/shop/_search/point_in_time?keep_alive=1m")["pit_id"]
    search = lambda pit, name: cluster.ask("POST", "/_search", {"pit": {"id": pit}, "query": {"script": {"script": {"id": name}}}})[0]
    store("v1")
    old = pin()
    store("v2")
    assert search(old, "v1") == 200
    if (statuses := (search(old, "v2"), search(pin(), "v2"))) != (404, 200):
        return f"the old and a new point in time give {statuses}"
    steps = (pathlib.Path(__file__).resolve().parents[3] / "CHANGELOG.md").read_text()
    if "| Store or replace a script while a point in time" not in steps:
        return "the changelog has no step"


Cluster(13600, "--memory", "1G").attack(body)

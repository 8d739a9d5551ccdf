#!/usr/bin/env python3
"""Two conditions on which OpenSearch refuses a write are dropped without a word: `wait_for_active_shards`, and `If-Match`.

What happens: with one of three nodes dead, a write with `wait_for_active_shards=all` or `=3` is applied and acknowledged with two
copies, and no `Warning`. So is one with `=7` or `=zz`. OpenSearch waits for that many copies before it applies anything.
A write with the header `If-Match: 7` replaces version 1. OpenSearch reads that header as `version`, and
so refuses the write with a 400, as Epochal does for `?version=7`. The manual mentions neither.

Promised (43, 116; API.md): "Nothing is silently ignored if it could change an answer. An option that cannot change one is accepted,
with a `Warning` header if it has no effect."

Cause: `take_common_params` in crates/api/src/write/mod.rs ignores the parameter, and nothing reads the header.
A refusal is right for both. For the parameter, this script accepts a warning too.

Control: `wait_for_active_shards=2` succeeds, and `?version=7` is refused.
"""
from plain_sockets import *
from rig import *


def body(cluster):
    link, wrong = Link(cluster), []
    cluster.must("PUT", "/shop/_doc/1", {"price": 1})
    assert cluster.ask("PUT", "/shop/_doc/1?version=7", {"price": 2})[0] == 400, "the control failed"
    status, _ = cluster.ask("PUT", "/shop/_doc/1", {"price": 2}, headers={"If-Match": "7"})
    if cluster.must("GET", "/shop/_source/1") != {"price": 1}:
        wrong.append(f"a write with If-Match: 7 got {status} and replaced version 1")
    cluster.kill("c1")
    assert until(lambda: cluster.ask("POST", "/shop/_doc?wait_for_active_shards=2", {})[0] == 201, 20), "the control failed"
    for copies in ("all", "3", "7", "zz"):
        link.send(request("POST", f"/shop/_doc?timeout=2s&wait_for_active_shards={copies}", {"price": 3}))
        status, answer = link.answer()
        if status == 201 and "Warning" not in link.headers:
            wrong.append(f"wait_for_active_shards={copies} got a 201 with {answer['_shards']['successful']} copies and no warning")
    return "; ".join(wrong)


Cluster(19260, "--memory", "1G").attack(body)

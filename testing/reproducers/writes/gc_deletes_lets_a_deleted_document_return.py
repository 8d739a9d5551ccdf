#!/usr/bin/env python3
"""`index.gc_deletes` is accepted and shown, but not obeyed, so a connector's replay brings a deleted document back. It takes 12 minutes.

What happens: a feed with external versions sets `gc_deletes` to a day, so that it may replay old events. It writes version 5, and deletes
with version 6. Twelve minutes later it sends version 5 again. That is `created`, where OpenSearch 3.9 gives a 409.

Promised (43, 105; API.md): "Whatever is not supported gets a 400 that names it." Only an option that cannot change an answer is
accepted with a `Warning`. This one decides which documents there are.

Cause: it is among `IDLE_SETTINGS` in crates/api/src/manage/settings.rs, and a delete is remembered for a fixed time.

Control: the same replay after a minute gets the 409. Refusing the setting passes too.
"""
from rig import *


def body(cluster):
    status, answer = cluster.ask("PUT", "/clients-feed", {"settings": {"index.gc_deletes": "24h"}})
    if status == 400 and "gc_deletes" in str(answer):
        return None
    assert status == 200, answer
    event = "PUT", "/clients-feed/_doc/1?version=5&version_type=external", {"title": "withdrawn"}
    cluster.must(*event)
    cluster.must("DELETE", "/clients-feed/_doc/1?version=6&version_type=external")
    time.sleep(60)
    assert cluster.ask(*event)[0] == 409, "the control failed"
    time.sleep(660)
    status, answer = cluster.ask(*event)
    assert status in (201, 409), answer
    return status == 201 and f"the deleted document is back: {cluster.must('GET', '/clients-feed/_doc/1')}"


Cluster(12240, "--memory", "1G").attack(body)

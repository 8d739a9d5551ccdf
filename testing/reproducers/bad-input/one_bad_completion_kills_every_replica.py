#!/usr/bin/env python3
"""One malformed value of a `completion` field takes all three replicas past `--memory`, and again at every restart.

The document has 6 MB of arrays inside arrays, where the field wants strings. Its write is sealed, and each replica of its partition then
needs 1.3 GB to find that out. The nodes have `--memory 768M`. The guard here kills a node at 1,100 MB, as a container's limit would, and
starts it again. So the epoch is never applied, and no other client's write is acknowledged again. `rank_feature` and `rank_features` are read in the same way.

Promises 82 and 83 (API.md: no request takes a node down or stops other clients' writes), and 85 (docs/overload.md: a node keeps to its `--memory`).

Cause: `read` in crates/source/src/structured.rs charges 40 units for each byte, and then `tree` parses the whole value into a `serde_json::Value`.
An array of one element takes two bytes of text and over 400 of memory.

The control writes the same value to a `keyword` field. Any refusal is accepted, so long as the nodes keep to their budget.
"""
from bystanders import *

VALUE = "[" + ",".join(["[" * 60 + "0" + "]" * 60] * 49000) + "]"


def attack(cluster):
    cluster.must("PUT", "/shop", {"mappings": {"properties": {"tags": {"type": "keyword"}, "name": {"type": "completion"}}}})
    status, _ = cluster.ask("PUT", "/shop/_doc/1?timeout=30s", '{"tags":%s}' % VALUE)
    say(f"control: {status}; the largest node took {cluster.peak_mb} MB")
    assert status in (201, 400) and cluster.peak_mb < 768 and until(cluster.takes_writes, 20)
    time.sleep(8)
    status, _ = cluster.ask("PUT", "/shop/_doc/2?timeout=20s", '{"name":%s}' % VALUE)
    time.sleep(3)
    say(f"as a completion: {status}; the largest node took {cluster.peak_mb} MB; killed: {cluster.killed}")
    if cluster.peak_mb <= 768:
        return None if until(cluster.takes_writes, 20) else "writes stand still"
    for _ in range(2):
        cluster.kill(*cluster.names)
        cluster.killed.clear()
        for name in cluster.names:
            cluster.command("start", name)
        is_back = until(cluster.takes_writes, 15)
        say(f"after a restart: takes writes: {is_back}; killed again: {cluster.killed}")
        if is_back:
            break
    return f"one document took nodes to {cluster.peak_mb} MB of --memory 768M" + ("" if is_back else ", and restarts did not bring writes back")


Guarded(17160, memory="768M", kill_mb=1100).attack(attack)

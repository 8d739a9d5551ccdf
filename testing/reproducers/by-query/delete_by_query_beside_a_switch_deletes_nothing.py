#!/usr/bin/env python3
"""A `_delete_by_query` that meets a switch with `delete_source` gets a 200 without failures, and leaves its unchanged matches alive.

Promise 261 (docs/api.md, Reindexing with a switch): a write by a query that is no task yet at the switch fails. Promise 55: it
deletes the matches of one epoch, but for those that have changed since. Promise 185: the copies have the same `_seq_no`.

What happens: with `conflicts=proceed`, the answer is a 200 with `"deleted": 0`, `"failures": []` and a version conflict for each
match. Nobody has written those documents, and they are still found under the same name, with the same `_seq_no`. No fault is needed,
and the switch itself holds the batch back until it is too late. `_update_by_query` counts in the same way.

Cause: `Run::count` (crates/jobs/src/by_query/run.rs) turns every `IndexNotFound` into a version conflict, since "a match whose index
has been deleted has changed". That is untrue of an index which a switch has deleted.
Control: without `delete_source`, each request deletes its matches or fails with a 403.
"""
import itertools, threading
from rig import *


def purge_beside_switches(cluster, name, deletes_source, seconds):
    def switch():
        for number in itertools.takewhile(lambda _: not done.is_set(), itertools.count(1)):
            cluster.must("POST", "/_reindex/_switch", {"source": {"index": name}, "dest": {"index": f"{name}-{number}"}, "delete_source": deletes_source})

    cluster.must("PUT", f"/{name}-0", {"aliases": {name: {}}, "mappings": {"properties": {"seller": {"type": "long"}}}})
    done, end, switches = threading.Event(), time.time() + seconds, threading.Thread(target=switch)
    switches.start()
    try:
        for seller in itertools.takewhile(lambda _: time.time() < end, itertools.count()):
            written = cluster.must("PUT", f"/{name}/_doc/{seller}", {"seller": seller}, via="b1")
            status, answer = cluster.ask("POST", f"/{name}/_delete_by_query?conflicts=proceed", {"query": {"term": {"seller": seller}}}, via="b1")
            if status == 200 and cluster.ask("GET", f"/{name}/_doc/{seller}")[1].get("_seq_no") == written["_seq_no"]:
                shown = {key: answer[key] for key in ("total", "deleted", "version_conflicts", "failures")}
                return f"the request got a 200 with {shown}, but its match was never changed, and is still there"
        assert switches.is_alive()
    finally:
        done.set()
        switches.join()


def body(cluster):
    assert not purge_beside_switches(cluster, "control", False, 5), "the control failed"
    say("control: without delete_source, no request succeeded in vain")
    return purge_beside_switches(cluster, "shop", True, 20)


Cluster(11300, "--memory", "1G").attack(body)

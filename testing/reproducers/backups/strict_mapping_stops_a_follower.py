#!/usr/bin/env python3
"""A follower stops for good at a document that has a field which was ignored when it was written, if the mapping has since been made `strict`.

Promised (347, 348): a follower has all of its source's indexes, and mappings follow.

Cause: a follower writes the documents under the fields of their time, but under the rule for unknown fields that the index has now.

Control (LATER=false): the same index, whose rule stays as it was.
"""
from rig import Cluster, os, shutil, tempfile, until

FOLDER, REPLICATION = tempfile.TemporaryDirectory(), "/_plugins/_replication/_all"
LATER, IS_REPLAYED = os.environ.get("LATER", "strict"), "REPLAYED" in os.environ


def tighten(source, index):
    source.must("PUT", f"/{index}", {"mappings": {"dynamic": False, "properties": {"n": {"type": "long"}, "seller": {"dynamic": False, "properties": {"id": {"type": "long"}}}}}})
    source.must("PUT", f"/{index}/_doc/1", {"n": 1, "title": "oak", "note": "old", "seller": {"id": 1, "name": "Ann"}})
    source.must("PUT", f"/{index}/_mapping", {"dynamic": LATER, "properties": {"title": {"type": "text"}, "seller": {"dynamic": LATER, "properties": {}}}})
    return source.must("PUT", f"/{index}/_doc/2", {"n": 2, "title": "oak"})["_epoch"]


def differs(source, follower, index, epoch):
    if not until(lambda: follower.ask("GET", f"/{index}/_count?min_epoch={epoch}")[0] == 200, 20):
        return f"it has not got [{index}]: {follower.ask('GET', f'{REPLICATION}/_status')[1].get('reason')}"
    for path in "_mapping?", "_search?filter_path=hits&", "_search?q=oak&filter_path=hits&":
        theirs, ours = (cluster.must("GET", f"/{index}/{path}min_epoch=0") for cluster in (source, follower))
        if theirs != ours:
            return f"it has {ours} for {theirs}"


def body(source):
    epoch = 0 if IS_REPLAYED else tighten(source, "loaded")
    source.must("PUT", "/_snapshot/vault", {"type": "fs", "settings": {"location": "vault", "continuous": True}})
    assert until(lambda: source.must("GET", "/_snapshot/vault/_continuous").get("covered"), 30)
    follower = Cluster(0, *source.flags, "--after-epoch", str(10**12))
    follower.port = source.port + 20
    follower.up()
    try:
        follower.must("PUT", "/_snapshot/vault", {"type": "fs", "settings": {"location": "vault"}})
        follower.must("PUT", f"{REPLICATION}/_start", {"leader_alias": "vault"})
        if wrong := epoch and differs(source, follower, "loaded", epoch):
            return wrong
        until(lambda: follower.ask("GET", "/_count?min_epoch=0")[0] == 200, 20)
        follower.must("POST", f"{REPLICATION}/_pause", {})
        epoch = tighten(source, "replayed")
        follower.must("POST", f"{REPLICATION}/_resume", {})
        return differs(source, follower, "replayed", epoch)
    finally:
        follower.kill(*follower.nodes())
        shutil.rmtree(follower.dir)


Cluster(13000, "--memory", "1G", "--snapshot-folder", FOLDER.name).attack(body)

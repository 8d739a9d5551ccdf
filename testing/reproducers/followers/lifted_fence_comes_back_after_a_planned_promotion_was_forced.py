#!/usr/bin/env python3
"""A lifted fence still comes back with the backup, if the promotion was planned first and forced afterwards.

Promised (row 442, docs/disaster-recovery.md): "Registering the repository as `continuous` again then removes the claim that had fenced it."
Trigger: a planned promotion fences the source, and is held up since the follower cannot read the log. The operator forces it. Later the
successor is given up, and the fence is lifted as documented. The registration gets a 200, and a second later all writes get a 503.
Cause: the source remembers the planned claim's name, `token`. `claim_by_force` has replaced that file with one named `!token`, and written another,
and `remove_lifted_claim` (snapshots/src/follow/fence.rs) deletes neither.
Control: the same, but the planned promotion is left to end by itself.
"""
from bucket import Bucket
from follow_common import *


def beside(bucket, **settings):
    path = f"{BUCKET}/{Site.count}.toml"
    with open(os.open(path, os.O_WRONLY | os.O_CREAT, 0o600), "w") as file:
        file.write(f'[default]\nendpoint = "http://127.0.0.1:{bucket.server.server_port}"\naccess_key = "a"\nsecret_key = "b"\n')
    made = site("--s3-clients", path)
    register(made, **settings)
    return made


def register(cluster, **settings):
    cluster.must("PUT", "/_snapshot/vault?timeout=60s", {"type": "s3", "settings": {"bucket": "bucket", **settings}})


def trial(forces):
    theirs, ours = Bucket(0), Bucket(0)
    ours.files = theirs.files
    source = beside(theirs, continuous=True)
    source.saves(epoch := source.write("shop", 0, {}))
    follower = beside(ours)
    follower.surely("follow", "--repository", "vault")
    follower.reaches(epoch)
    ours.hook = lambda method, key: (503, "SlowDown") if "log/" in key and any("successors/" in it for it in list(ours.files)) else None
    assert follower.ask("POST", f"{REPLICATION}/_stop?timeout=8s", {})[0] != 200
    assert until(lambda: source.replication()["status"] == "FENCED", 20)
    if forces:
        follower.ask("POST", f"{REPLICATION}/_stop?timeout=2s", {"force": True})
    ours.hook = lambda *_: None
    say(follower.must("POST", f"{REPLICATION}/_stop", {"force": forces}))
    follower.remove()
    source.must("DELETE", "/_snapshot/vault")
    assert until(lambda: source.run("promote", "--force").returncode == 0, 20)
    assert until(source.takes_writes, 10)
    register(source, continuous=True)
    is_back = until(lambda: source.replication()["status"] == "FENCED", 10)
    say(f"fenced anew: {is_back}; takes writes: {source.takes_writes()}; claims:", [it for it in list(ours.files) if "successors/" in it])
    source.remove()
    return is_back


def body():
    assert not trial(False)
    return trial(True) and "the source is fenced anew by a successor that was given up"


judge(body)

#!/usr/bin/env python3
"""A follower's gateway that wakes after a forced promotion turns the forced claim into a planned one, so the source is never fenced.

Promised (docs/disaster-recovery.md, rows 211 and 352): after a forced promotion, a source "is fenced within seconds of being able to read [the
repository] again". Here both clusters acknowledge writes, as fresh, for good.

Trigger: the source is cut off from the bucket. The operator tries a planned promotion, and then forces it. The gateway that ran the follower's task
was paused while it looked at the bucket. The source's backup comes back with a new stream, as it does after ten minutes without the bucket, or
after being turned off and on, which is quicker.

Cause: `claim_once_caught_up` (snapshots/src/follow/promotion.rs) finds its own cluster's claim with another `stream` (None, the forced one),
and overwrites it unconditionally. `Claim::holds` obeys that claim only for the old stream.

Control: the gateway is killed, and not woken.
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


def busiest(cluster, port):
    """The node that has the most connections to a port."""
    sockets = {f"socket:[{line.split()[9]}]" for line in Path("/proc/net/tcp").read_text().splitlines() if line.split()[2].endswith(f":{port:04X}")}
    return max(cluster.nodes(), key=lambda name: sum(os.path.realpath(it).split("/")[-1] in sockets for it in glob.glob(f"/proc/{cluster.pid(name)}/fd/*")))


def trial(wakes):
    theirs, ours = Bucket(0), Bucket(0)
    ours.files = theirs.files
    source = beside(theirs, continuous=True)
    source.saves(epoch := source.write("shop", 0, {}))
    follower = beside(ours)
    follower.surely("follow", "--repository", "vault")
    follower.reaches(epoch)
    register(source)
    theirs.hook = lambda *_: "reset"
    runner = busiest(follower, ours.server.server_port)
    other = next(name for name in follower.nodes() if name != runner)
    time.sleep(2)
    # The store only tells when to pause it. It does that call as usual.
    paused = ours.once(lambda: follower.signal(runner, signal.SIGSTOP), "LIST", "log")
    follower.ask("POST", f"{REPLICATION}/_stop?timeout=2s", {}, via=other)
    assert until(lambda: paused, 20)
    assert until(lambda: follower.ask("POST", f"{REPLICATION}/_stop?timeout=5s", {"force": True}, via=other)[0] == 200, 60)
    follower.signal(runner, signal.SIGCONT if wakes else signal.SIGKILL)
    time.sleep(5)
    say("the claim is", [json.loads(data)["body"] for name, (data, _) in ours.files.items() if "successors/" in name])
    theirs.hook = lambda *_: None
    register(source, continuous=True)
    is_fenced = until(lambda: source.replication()["status"] == "FENCED", 30)
    statuses = [it.ask("PUT", "/shop/_doc/late", {}, via=other)[0] for it in (source, follower)]
    say(f"fenced: {is_fenced}; a write gets {statuses} at the source and its successor")
    source.remove(), follower.remove()
    return is_fenced


def body():
    assert trial(wakes=False)
    return not trial(wakes=True) and "30 s after it has reached the bucket again, the source is not fenced, and both clusters take writes"


judge(body)

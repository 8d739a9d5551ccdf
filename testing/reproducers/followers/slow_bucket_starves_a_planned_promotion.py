#!/usr/bin/env python3
"""A planned promotion never begins while the source is written to, if each of the follower's calls to the bucket takes a tenth of a second or more.

Promised (docs/disaster-recovery.md, rows 351, 440 and 441): "Once it has caught up, the follower asks the source to stop", and `reason` says what
holds it up. This follower is under five seconds behind throughout, stays PROMOTING, and gives no reason. The order cannot be taken back.

Cause: `claim_once_caught_up` (snapshots/src/follow/promotion.rs) claims only after `Tail::outlook` has said `End`. That takes eleven calls in a
row, during which no segment may appear, and a busy source saves one each second.

Control: the same bucket, and no writer: it is promoted within seconds. With DELAY=0.08 it is promoted beside the writer too.
"""
import threading

from bucket import Bucket
from follow_common import *

DELAY, PATIENCE = float(os.environ.get("DELAY", 0.125)), int(os.environ.get("PATIENCE", 60))


def beside(bucket, **settings):
    path = f"{BUCKET}/{Site.count}.toml"
    with open(os.open(path, os.O_WRONLY | os.O_CREAT, 0o600), "w") as file:
        file.write(f'[default]\nendpoint = "http://127.0.0.1:{bucket.server.server_port}"\naccess_key = "a"\nsecret_key = "b"\n')
    made = site("--s3-clients", path)
    made.must("PUT", "/_snapshot/vault?timeout=60s", {"type": "s3", "settings": {"bucket": "bucket", **settings}})
    return made


def body():
    near, far = Bucket(0), Bucket(0)
    far.files, far.hook = near.files, lambda *_: time.sleep(DELAY)
    source = beside(near, continuous=True)
    source.saves(source.write("shop", 0, {"n": 0}))
    follower, is_quiet = beside(far), threading.Event()
    follower.surely("follow", "--repository", "vault")

    def write():
        while not is_quiet.wait(0.2):
            source.ask("PUT", "/shop/_doc/1", {"n": 1})

    threading.Thread(target=write, daemon=True).start()
    time.sleep(3)
    began, seen = time.time(), []
    follower.ask("POST", f"{REPLICATION}/_stop?timeout=1s", {})
    is_promoted = lambda: seen.append(follower.replication()) or "promoted" in seen[-1]
    if until(is_promoted, PATIENCE):
        is_quiet.set()
        return say(f"promoted after {time.time() - began:.1f} s")
    last, lag = seen[-1], max(it["syncing_details"]["lag_in_millis"] for it in seen)
    is_claimed, began = any("successors/" in name for name in near.files), time.time()
    is_quiet.set()
    assert until(is_promoted, 30), seen[-1]
    say(f"control: without the writer, it is promoted in {time.time() - began:.1f} s")
    return f"after {PATIENCE} s it is {last['status']} with the reason {last['reason']}, never over {lag} ms behind; it has claimed: {is_claimed}"


judge(body)

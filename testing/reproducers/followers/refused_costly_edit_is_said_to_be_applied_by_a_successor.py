#!/usr/bin/env python3
"""A keyed patch of a large document gets "429, not applied; keep the key". After a lossless promotion its retry gets a 409
`already_applied_exception`, and it is never applied anywhere.

Promised (docs/disaster-recovery.md): "A retry of one that had had an effect or a final answer there gets a 409 ... Any other is applied."
Trigger: the mapping has grown, so the patch takes a later try, which is put off while others write. No fault is needed.
Cause: a single write's first try claims the client's key, and keeps "no room" under it. The later tries have keys of their own (`try_until_decided`,
gateway/write/mod.rs). Only keys with receipts are tentative, so `Keys::page` (coordinator/state/keys/inherited.rs) passes this one on as decided.
Control: the same patch of another such document, which got the same 429, is applied when it is retried at the source.
"""
import threading

from follow_common import *


def patch(cluster, id, timeout):
    return cluster.ask("POST", f"/shop/_update/{id}?timeout={timeout}", {"doc": {"stock": 1}}, headers=key(f"restock {id}"), timeout=130)


def roomy_site():
    made = Site()
    made.flags = ["8G" if flag == "1G" else flag for flag in made.flags]
    made.up()
    return made


def body():
    source, follower = roomy_site(), roomy_site()
    source.must("PUT", "/shop", {"settings": COSTLIEST, "mappings": {"properties": {"text": {"type": "text"}, "stock": {"type": "integer"}}}})
    for id in "control", "tried":
        source.must("PUT", f"/shop/_doc/{id}?timeout=60s", {"text": " ".join(f"w{n}" for n in range(400_000)), "stock": 0})
    source.register(continuous=True)
    source.saves()
    follower.register()
    follower.surely("follow", "--repository", "vault")
    source.must("PUT", "/shop/_mapping", {"properties": {"text": {"type": "text", "fields": {f"f{n}": {"type": "text"} for n in range(24)}}}})
    is_over = threading.Event()
    others = threading.Thread(target=lambda: until(lambda: source.takes_writes() and is_over.is_set(), 300))
    others.start()
    refusals = [patch(source, id, "10s") for id in ("control", "tried")]
    is_over.set(), others.join()
    say([(status, answer.get("error", {}).get("reason")) for status, answer in refusals])
    assert [status for status, _ in refusals] == [429, 429]
    assert until(lambda: patch(source, "control", "120s")[0] == 200, 200), "the control failed"
    follower.surely("promote")
    for _ in range(5):
        status, answer = patch(follower, "tried", "120s")
        if status not in (429, 503, 504):
            break
    stock = follower.must("GET", "/shop/_source/tried?_source=stock")["stock"]
    return stock != 1 and f"the source gave a 429, its successor gives {status} {kind(answer)}, and the stock is still {stock}"


judge(body)

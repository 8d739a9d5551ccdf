#!/usr/bin/env python3
"""One 409 from S3 on an upload is taken for success. The snapshot says SUCCESS and cannot be restored, and a continuous
backup lists epochs as covered whose changes it never saved. Nothing is logged or counted.

S3 answers 409 OperationAborted when a write met another operation. It means that nothing was stored, and asks for a retry.
Promised (189, 193, 273; docs/snapshots.md): a snapshot that could not finish shows as FAILED, every covered epoch can be restored,
and a failed call is tried again.
Cause: `Store::call` in crates/snapshots/src/store.rs turns `AlreadyExists`, which is what any 409 becomes, into `Ok(None)` for every
call, and `put_text` and `replace_root` drop the `false` that results.
Control: the same steps with one 500 in place of the 409.
"""
from backed_cluster import *

DOCUMENTS = {str(n): {"title": f"oak table {n}", "price": n} for n in range(200)}


def fail_once(c, fault, pattern, skipped):
    seen = []

    def hook(method, key):
        if method == "PUT" and re.search(pattern, key):
            seen.append(key)
            return fault if len(seen) == skipped + 1 else None

    c.store.hook = hook
    return seen


def trial(c, name, fault):
    wrong = []
    c.load(name, DOCUMENTS)
    c.repository(name, "s3")
    # The first object has the definitions, and the second has documents.
    seen = fail_once(c, fault, f"^{name}/objects/", 1)
    status, answer = c.snapshot(name, "monday", indices=name)
    assert len(seen) > 1, "the fault was not reached"
    if status == 200 and answer["snapshot"]["state"] == "SUCCESS":
        status, answer = c.restore(f"{name}/monday", name, f"{name}-monday")
        if status != 200 or c.documents(f"{name}-monday") != DOCUMENTS:
            wrong.append(f"a snapshot that is SUCCESS cannot be restored: {reason(answer)}")

    log = f"{name}-log"
    c.repository(log, "s3", continuous=True)
    assert c.covers(log)
    seen = fail_once(c, fault, f"^{log}/changes/[^/]+/[0-9]+/", 0)
    epoch = c.load(name, {"new": {"title": "pine chair", "price": 1}})
    assert until(lambda: seen, 20), "the fault was not reached"
    if c.covers(log, epoch):
        state = c.continuous(log)
        status, answer = c.restore(log, name, f"{name}-last")
        if status != 200 or c.count(f"{name}-last") != len(DOCUMENTS) + 1:
            wrong.append(f"the last covered epoch cannot be restored, with the error {state['error']}: {reason(answer)}")
    c.must("DELETE", f"/_snapshot/{log}")
    return "; AND ".join(wrong)


def body(c):
    control = trial(c, "control", (500, "InternalError"))
    assert not control, f"the control failed: {control}"
    say("the control held")
    return trial(c, "shop", (409, "OperationAborted"))


Backed(13000).attack(body)

#!/usr/bin/env python3
"""While a reindex with a switch runs, clients' writes to its destination are acknowledged, and the task then overwrites them.

What happens: a client that already knows the new index's name edits 100 listings there and adds one. All are acknowledged. The task
later copies the older versions over the edits, and reports `switched` without a failure. Their `_version`s go back from 2 to 1.
The added listing stays, so the two indexes do not have the same documents in the epoch of the switch either.

Promised: an acknowledged write is never lost (1), `_version` grows (7), and at the switch both indexes have the same documents (185).
docs/api.md says of the destination that "nothing else may write to it", but nothing refuses such a write or notices it.

Cause: `JobEffect::Follow` in `take_effect` (crates/coordinator/src/state/jobs.rs) keeps out only a second task. A mirrored write
passes over the stored version (crates/replica/src/partition/edit.rs), and `State::switch` looks only at writes to the source.

Control: the same edits through the alias are all kept. A refusal of the writes passes too.
"""
from flags_and_keys import *


def trial(c, alias, target):
    c.must("PUT", f"/{alias}-1", {"aliases": {alias: {}}})
    load(c, alias, ((n, {"price": 100}) for n in range(1000)))
    task = begin_switch(c, alias, f"{alias}-2")
    lines = [line for price in (90, 80) for n in range(900, 1001) for line in ({"index": {"_id": str(n)}}, {"price": price})]
    status, answer = c.ask("POST", f"/{target}/_bulk?timeout=30s", lines)
    taken = sorted({item["index"]["_id"] for item in answer["items"][101:] if item["index"]["status"] < 300}) if status == 200 else []
    state = finish(c, task)
    documents = c.must("POST", f"/{target}/_mget", {"ids": taken})["docs"] if taken else []
    lost = [it for it in documents if it.get("_source") != {"price": 80}]
    say(f"to {target}: {len(taken)} acknowledged, {len(lost)} lost; switched: {state.get('response', {}).get('switched')}")
    return taken, lost


def body(c):
    taken, lost = trial(c, "control", "control")
    assert len(taken) == 101 and not lost, "the control failed"
    taken, lost = trial(c, "shop", "shop-2")
    return lost and f"{len(lost)} of {len(taken)} acknowledged documents have gone back, such as {lost[0]}"


Cluster(18200, "--memory", "1G").attack(body)

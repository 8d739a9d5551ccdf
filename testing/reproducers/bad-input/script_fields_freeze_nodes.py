#!/usr/bin/env python3
"""`script_fields` of one document hold a gateway's workers for seconds, and at two nodes they stop the cluster.

Each `_msearch` has 8 searches with 32 `script_fields`, on an index of one document. Each script calls `Math.tan` in a loop, within
the 10 million units that it may take at once. Six such requests go to each of two gateways. Those then answer no probe and take no
part in epochs, so a write through the third gateway waits or fails.

Promises 82 and 83 (API.md), and in docs/overload.md "Long work does not run on the workers that carry heartbeats and epochs".

Cause: `add_fields` in crates/api/src/search/scripts.rs runs each script on the worker, and yields only by `consume_budget`, which is once
in 128 runs. Each new `Runner` begins with a credit of 10 million units, so that can be over a billion units without a pause. `Pipelines::apply`
likewise stays on the worker for up to 64 buckets.

The control sends the same requests with loops of 50 rounds. Answers and refusals are both accepted.
"""
from bystanders import *


def flood(cluster, rounds):
    fields = {f"f{n}": {"script": f"for(int i=0;i<{rounds};i++){{Math.tan(1e308)}}1"} for n in range(32)}
    with writer(cluster, "c1") as writes, Bystander(cluster, "GET", "/_epochal/live") as probes:
        statuses = side_by_side(cluster, ["a1", "b1"] * 6, "/canary/_msearch?timeout=12s", [{}, {"script_fields": fields}] * 8)
    say(f"{rounds} rounds: {statuses}\n  writes through the third node: {writes}\n  probes: {probes}")
    return max(writes.longest, probes.longest)


def attack(cluster):
    assert flood(cluster, 50) < 4, "the control was held up"
    if (longest := flood(cluster, 50000)) > 4:
        return f"script fields held up other clients' writes or a node's probes for {longest:.0f} s"


use_few_cores()
Guarded(17090).attack(attack)

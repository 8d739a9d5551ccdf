#!/usr/bin/env python3
"""A few search templates of under 2 KB freeze a node until their `timeout`, and at two nodes they stop the cluster.

Each template joins a list of 500 empty strings, inside two sections that repeat it 75,000 times. That writes nothing, and is under
the limit on steps. It needs only the right to read, and a limited key may send it too. Six `_msearch/template`s of 8 KB go to
each of two gateways. Those then answer no probe and take no part in epochs, so a write through the third gateway fails. A client may
choose a `timeout` of an hour.

Promises 82 and 83 (API.md: no request takes a node down or stops other clients' writes), and in docs/overload.md "Long work does not run on the
workers that carry heartbeats and epochs".

Cause: in crates/dsl/src/mustache.rs, `Writer::section` counts a whole `join` as one step. `render` reckons the work at 256 for each byte
of the template and its parameters, so anything under 2 KB is rendered on a worker, though it can take several seconds.

The control sends the same requests with a list of one string to join. Answers and refusals are both accepted.
"""
from bystanders import *


def flood(cluster, joined):
    source = "{{#b}}{{#a}}{{#join delimiter=''}}" + joined + "{{/join delimiter=''}}{{/a}}{{/b}}{}"
    lines = [{}, {"source": source, "params": {"a": [""] * 500, "b": [1] * 150, "c": [""]}}] * 4
    with writer(cluster, "c1") as writes, Bystander(cluster, "GET", "/_epochal/live") as probes:
        statuses = side_by_side(cluster, ["a1", "b1"] * 6, "/canary/_msearch/template?timeout=12s", lines)
    say(f"joining [{joined}]: {statuses}\n  writes through the third node: {writes}\n  probes: {probes}")
    return max(writes.longest, probes.longest)


def attack(cluster):
    assert flood(cluster, "c") < 4, "the control was held up"
    if (longest := flood(cluster, "a")) > 4:
        return f"small templates held up other clients' writes or a node's probes for {longest:.0f} s"


use_few_cores()
Guarded(17080).attack(attack)

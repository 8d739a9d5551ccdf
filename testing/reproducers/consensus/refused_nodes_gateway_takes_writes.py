#!/usr/bin/env python3
"""A node that the cluster has refused goes on reading and writing through its gateway.

Promised (docs/changing-a-cluster.md): a node "is refused while its namesake runs", and one that is refused serves nothing.
Trigger: a node's disk is copied, and the copy starts on another machine with the original's seeds. Its clients write at once.
Cause: a gateway needed no registration.
Control: the same write through the original's node is taken.
"""
from netrig import *


def body(net):
    net.lay_out(1)
    original = net.add("a2")
    net.found()
    original.must("PUT", "/shop/_doc/1", {"by": "the original"})
    copy = net.add("a2-copy", name="a2")
    original.signal(signal.SIGSTOP)
    shutil.copytree(original.dir, copy.dir)
    original.signal(signal.SIGCONT)
    copy.start()
    statuses = set()

    def is_refused():
        statuses.add(copy.ask("PUT", "/shop/_doc/1?timeout=1s", {"by": "the copy"})[0])
        return "to replace it, stop that one first" in copy.log()

    assert until(is_refused, 30, 0.001), "the copy was not refused"
    answers = [copy.ask("PUT", "/shop/_doc/1", {"by": "the copy"}), copy.ask("GET", "/shop/_doc/1"), copy.ask("DELETE", "/shop")]
    if 200 in statuses or any(status != 503 for status, _ in answers):
        return f"the refused node has answered with {sorted(statuses)}, and then with {[status for status, _ in answers]}"
    if original.must("GET", "/shop/_doc/1")["_source"] != {"by": "the original"}:
        return "a write that it refused has been applied"
    if "a2 is running at" not in str(answers[0]):
        return f"the refusal does not say why: {answers[0]}"


Net("1G").attack(body)

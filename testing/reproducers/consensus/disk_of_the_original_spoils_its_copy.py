#!/usr/bin/env python3
"""A data node's directory that has gone on in the original is let into a copy, which then stops, or may answer from the other history.

Promised (1, 23): a node that returns with another disk costs no right answer.
Trigger: the cluster is copied while it runs, and takes more writes. One of its data nodes is then started in the copy, in place of its namesake.
Cause: that node has not registered since the copying, so its stamp is one that the copy knows too, and its disk passes for an older one.
With ROUNDS=300 the copy has passed the last epoch of the node.
Control: with CONTROL=1 the node is restarted in the original first, and so is refused.
"""
from netrig import *


def body(net):
    net.lay_out(1)
    stray = net.add("a2")
    net.found()
    originals = list(net.nodes.values())
    copies = [net.add(f"{node.name}-copy", node.roles, name=node.name) for node in originals]

    def write(node, by, rounds=1):
        for _ in range(rounds):
            node.must("POST", "/shop/_bulk", [line for id in range(40) for line in ({"index": {"_id": str(id)}}, {"by": by})])

    write(stray, "both")
    for step in (lambda node, _: node.signal(signal.SIGSTOP), lambda node, copy: shutil.copytree(node.dir, copy.dir), lambda node, _: node.signal(signal.SIGCONT)):
        for node, copy in zip(originals, copies):
            step(node, copy)
    if os.environ.get("CONTROL"):
        stray.kill(), stray.start()
        assert until(stray.takes_writes, 30)
    write(stray, "original", 100)
    for node in originals:
        node.kill()

    net.seeds = [node.ip for node in copies[:3]]
    for copy in copies[:3]:
        copy.start()
    assert until(copies[0].takes_writes, 30), "the copy did not start"
    write(copies[0], "copy", int(os.environ.get("ROUNDS", "1")))
    logged = len(stray.log())
    stray.start()
    is_refused = until(lambda: any(it in stray.log()[logged:] for it in ("has registered with a copy", "has served in a copy")), 30)
    answers = [it.ask("GET", "/shop/_count?q=by:copy&timeout=2s") for it in copies[:3]]
    counts = [it["count"] if status == 200 else status for status, it in answers]
    if not is_refused or counts != [40] * 3:
        return f"it was {'refused' if is_refused else 'let in'}, and the copy's gateways count {counts} of 40 documents"
    write(copies[0], "copy")


Net("1G").attack(body)

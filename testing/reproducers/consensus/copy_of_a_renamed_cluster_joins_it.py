#!/usr/bin/env python3
"""A copy of a cluster joins the original again, if the original's addresses were renamed after the copy was made. Its clients then overwrite the original's documents.

Promised (1; changing-a-cluster.md): "If it finds a member of the original running, it refuses its own nodes, and their logs say so."
Trigger: the disks are copied. The original goes from IP addresses to host names, which b4c33ebd made possible. The copy first starts, at
addresses of its own, while the original's a1 is down. What follows is a race, which the copy's a1 wins in about one start in forty. It mostly
wins if the copy's other two members stop just as a leader is elected, so this does that, up to 20 times. Otherwise the copy stops, and says that it has lost writes.
Cause: since b4c33ebd, `twins::is_of_a_twin` answers `None` for a member that introduces itself by another address than the one on record. Both
callers take `None` for "no twin", so `running_twin` refuses nobody, and `Client::choose` points the seats at the original's members.
Control: CONTROL=1 leaves the original's addresses as they are. The copy then refuses its nodes.
"""
from netrig import *


def body(net):
    net.found(1)
    originals = a, b, _ = list(net.nodes.values())
    copies = [net.add(f"{node.name}-copy", ALL, name=node.name) for node in originals]
    a.must("PUT", "/shop/_doc/1", {"by": "both"})
    for node in originals:
        node.kill()
        shutil.copytree(node.dir, node.dir + ".saved")

    if not os.environ.get("CONTROL"):
        for node in originals:
            node.host = f"{node.name}.test"
        for node in net.nodes.values():
            node.resolve({it.host: it for it in originals})
    net.seeds = [node.host for node in originals]
    for node in originals:
        node.start()
    assert until(lambda: net.is_green() and a.takes_writes(), 30), "the original did not start"
    for _ in range(20):
        b.must("PUT", "/shop/_doc/1", {"by": "the original"})
    a.kill()

    net.seeds = [node.host for node in copies]
    for attempt in range(1, 21):
        for node, copy in zip(originals, copies):
            copy.wipe()
            shutil.copytree(node.dir + ".saved", copy.dir)
        logged = {copy: len(copy.log()) if attempt > 1 else 0 for copy in copies}
        for copy in copies:
            time.sleep(0.3), copy.start()
        until(lambda logged=logged: any("Leading" in copy.log()[logged[copy]:] for copy in copies), 3, 0.001)
        copies[1].kill(), copies[2].kill()
        time.sleep(2)
        copies[0].ask("PUT", "/shop/_doc/1?timeout=500ms", {"by": "the copy"})
        copies[0].kill()
        if not until(b.takes_writes, 10):
            return f"at attempt {attempt} the original has stopped: {[(it['name'], it['state'], it.get('reason')) for it in b.status()['nodes']]}"
        if (found := b.must("GET", "/shop/_doc/1")["_source"]) != {"by": "the original"}:
            return f"at attempt {attempt}, a write through the copy has replaced the original's document by {found}"


Net("1G").attack(body)

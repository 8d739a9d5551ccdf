#!/usr/bin/env python3
"""When an upgrade is tried again after going back, each member's restart throws both others out of their seats. PREVIOUS is the program of b6cd905b.

Promised (65; docs/upgrading.md, Going back): a rolling restart has one node out at a time. Here all three recover, and requests wait for up to 2 s.
Trigger: all members go from 0.9 to this build, back, and forth again. No fault is needed.
Cause: 0.9 leaves the file of tenures as it is. At the next start `Tenures::is_suspect` holds the member's own ballot, which has 0.9's later claims,
against that stale file, and finds a fork of all three seats. It came with the fix of K1.
Control: the first upgrade.
"""
from netrig import *

UNSEATED = "know of another process in this one's seat"


def roll(net, clients, program):
    """Who has been unseated by whose restart."""
    net.binary, unseated, began = program, [], time.time()
    for node in net.nodes.values():
        seen = {other: len(other.log()) for other in net.nodes.values() if other is not node}
        node.signal(signal.SIGTERM), node.process.wait(), node.start()
        assert until(lambda node=node: net.is_green() and node.takes_writes() and not node.status()["vacant_seat"], 60), "it did not come back"
        time.sleep(1.5)
        unseated += [f"{other.label} by {node.label}" for other in seen if UNSEATED in other.log()[seen[other]:]]
    say(clients.summary(began))
    return unseated


def body(net):
    new, old = net.binary, os.path.abspath(os.environ["PREVIOUS"])
    net.binary = old
    net.found(1)
    clients = Clients(list(net.nodes.values()), 2, 2, timeout="5s")
    assert not (unseated := roll(net, clients, new)), f"the control failed: {unseated}"
    roll(net, clients, old)
    return (unseated := roll(net, clients, new)) and f"running members were unseated: {unseated}"


Net("1G").attack(body)

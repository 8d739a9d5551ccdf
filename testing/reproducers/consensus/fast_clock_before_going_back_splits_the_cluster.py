#!/usr/bin/env python3
"""The mirror of K1: the cluster splits although the member that meets the replaced machine has this build. PREVIOUS is the program of b6cd905b.

Promised (1, 3, 5, 321; docs/upgrading.md, Going back).
Trigger: the steps of replaced_member_splits_the_cluster.py, with this build everywhere at cluster version 9. b1 meets the new c1, and is cut off
once more. After its full disk and its fast clock, a1 goes back to 0.9.
Cause: the claim of the fast clock is only in the file of tenures, which 0.9 does not read, so a1's next claim is the lower. `Tenures::is_suspect`
doubts only a claim of 0.9 that is above a synced one, and here the synced one is above.
Control: CONTROL=1 leaves a1's clock right.
"""
import netrig
from netrig import *
from replaced_member_splits_the_cluster import body


def go_back(net):
    new, old, start = net.binary, os.path.abspath(os.environ["PREVIOUS"]), netrig.Node.start
    met = []

    def found_and_upgrade(node, *flags, **options):
        start(node, *flags, **options)
        if node.label == "c1" and "--found" in flags:
            assert until(lambda: net.is_green() and node.takes_writes(), 60), "the cluster was not founded"
            net.binary = new
            for it in (net["a1"], net["b1"], node):
                it.kill(), start(it)
                assert until(lambda it=it: it.takes_writes() and net.is_green(), 60), "the cluster was not upgraded"
        if node.label == "c1-new" and not met:
            a, b = net["a1"], net["b1"]
            assert until(a.takes_writes, 60), "c1 was not replaced"
            met.append(node), b.resolve({"c1.test": node}), net.cut([a, b, node], [net["c1"]])
            assert until(lambda: net.is_green() and not a.status()["vacant_seat"] and b.takes_writes(), 60), "b1 did not come back"
            net.cut([a, node], [b], [net["c1"]])
            assert until(lambda: a.status()["vacant_seat"] == "b1", 60), "the seat was not vacated"

    net.binary, netrig.Node.start = old, found_and_upgrade
    return body(net, is_clock_fast=not os.environ.get("CONTROL"), upgrade=old)


Net("1G").attack(go_back)

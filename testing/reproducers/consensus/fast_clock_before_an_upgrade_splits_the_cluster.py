#!/usr/bin/env python3
"""A cluster whose members all run this build splits, for what one of them did before it was upgraded. PREVIOUS is the program of b6cd905b.

Promised (1, 3, 5; guarantees, "A member is replaced under its own address" and "Clocks jump or disagree: nothing changes").
Trigger: the steps of replaced_member_splits_the_cluster.py. b1 and the new c1 have this build beforehand, and a1 gets it after its full disk.
Cause: 0.9 has forgotten a claim that was numbered by a fast clock. Until the upgrade is finished, this build numbers the next by the right one, so it is the lower.
Control: CONTROL=1 leaves a1's clock right.
"""
import netrig
from netrig import *
from replaced_member_splits_the_cluster import body


def upgrade_one_by_one(net):
    new, start = net.binary, netrig.Node.start
    net.binary = os.path.abspath(os.environ["PREVIOUS"])

    def start_with_this_build(node):
        others, net.binary = net.binary, new
        start(node)
        net.binary = others

    def start_upgraded(node, *flags, **options):
        if node.label == "c1-new":
            return start_with_this_build(node)
        start(node, *flags, **options)
        if node.label == "c1" and "--found" in flags:
            assert until(lambda: net.is_green() and node.takes_writes(), 60), "the cluster was not founded"
            net["b1"].kill(), start_with_this_build(net["b1"])

    netrig.Node.start = start_upgraded
    return body(net, is_clock_fast=not os.environ.get("CONTROL"), upgrade=new)


Net("1G").attack(upgrade_one_by_one)

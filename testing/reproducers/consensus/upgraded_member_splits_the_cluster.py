#!/usr/bin/env python3
"""An upgrade splits a cluster whose clocks are all right, and acknowledged writes are lost. PREVIOUS is the program of b6cd905b.

Promised (1, 3, 5), and release 0.9 keeps that while its clocks are right.
Trigger: the steps of replaced_member_splits_the_cluster.py on 0.9, without the fast clock. After its full disk, a1 starts with this build.
Cause: 0.9 has forgotten a claim that was numbered by the wall clock. This build numbers the next by what is on the disk, so it is the lower.
Control: CONTROL=1 upgrades nothing.
"""
from netrig import *
from replaced_member_splits_the_cluster import body


def upgrade_meanwhile(net):
    new, net.binary = net.binary, os.path.abspath(os.environ["PREVIOUS"])
    return body(net, is_clock_fast=False, upgrade=None if os.environ.get("CONTROL") else new)


Net("1G").attack(upgrade_meanwhile)

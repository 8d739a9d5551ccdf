#!/usr/bin/env python3
"""One member of a copy that has run by itself is started with two of the original's seeds, while its namesake is down. The original's
members take up the copy's log. The cluster stops for good, and asks for a salvage.

Promised (1, 213; changing-a-cluster.md, Copying a cluster): such a node is like "a node of the original that has moved with an older disk".
Control: with CONTROL=1 the copy has never run, so the disk is only older.
"""
from netrig import *
from node_of_a_copy_answers_for_the_original import stray

Net("1G").attack(lambda net: stray(net, "c1"))

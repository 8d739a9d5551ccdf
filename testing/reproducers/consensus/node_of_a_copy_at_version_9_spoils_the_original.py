#!/usr/bin/env python3
"""An upgrade is rehearsed on a copy, and one of its nodes is then started with the original's seeds. The original answers wrongly and
stops for good, although every node of both has this build. PREVIOUS is the program of b6cd905b.

Promised (319; changing-a-cluster.md): such a node is refused "always once it has served in the copy".
Cause: a directory gets a stamp only if it registers at version 10, and these have last registered at 9. It goes wrong too if the copy
has finished its upgrade and has not restarted since, and whether or not the original has finished its own. NAME=c1 takes a member.
Control: with CONTROL=1 the copy has never run, so the disk is only older.
"""
from netrig import *
from node_of_a_copy_answers_for_the_original import stray

Net("1G").attack(lambda net: stray(net, os.environ.get("NAME", "c2"), founder=os.path.abspath(os.environ["PREVIOUS"])))

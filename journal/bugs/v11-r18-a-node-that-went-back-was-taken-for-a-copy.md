# R18: A node that went back to 0.9 was taken for a copy

An independent test of upgrades found it (`node_that_went_back_is_taken_for_a_copy.py`). The node was told to empty its disk, and so was `epochal serve`, whose disk is the only one.

**The cause.** Its directory had the address of this build's last start, which 0.9 does not renew, and the roster keeps only four former addresses.

**The fix.** Once that list is full, an address proves nothing, and the node is judged by its records like any directory of version 9. A cluster of one node is not judged by its address at all.

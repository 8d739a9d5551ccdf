# R16: `epochal found` succeeded, and left no cluster

An independent test of operations found it (`found_succeeds_and_leaves_no_cluster.py`).

**The cause.** An empty member keeps to the cluster that a peer has named. The command took that for a cluster that exists, and had meanwhile ordered the third member to found another.

**The fix.** It first asks all three, and gives the order only if none knows of a cluster. It succeeds once most of them have joined one. If some only remember a cluster that no directory has, it fails, and names those to restart.

To have the order clear that memory was the first idea. But such a process may also have the old roster, epochs and cluster version.

# T: A restart forgot the nodes that were added beside it

**How it showed.** Found by a tester of the operator's tools. `cluster add` ran during a `cluster restart`, and both exited with 0. The new nodes, with half of all replicas, were then missing from
`cluster.json`. `cluster down` left them running, and after a reboot no command could start them (`testing/reproducers/operations/restart_forgets_added_nodes.py`).

**The cause.** Each command read the list of nodes once, before it had the lock, and wrote that list back whenever it started or stopped one. Only `add` and `remove` read it again.

**The fix.** Taking the lock reads the list (`Cluster::lock`), for every command. `restart` passes over a node that has been removed meanwhile, and `up` neither starts nor awaits one.

**The test.** `commands_that_waited_for_the_lock_know_of_the_nodes_that_were_added_meanwhile`, for `restart`, `down` and `start`.

**What it cost.** Nothing.

## Attacked

Three operators ran `add`, `remove`, `replace`, `restart`, `start` and `up` at random and at once for two minutes, under writes. The list of nodes, the processes and the roster agreed at the end and no write was lost, though the second of two removals of one node ends in a bare "No such file or directory".

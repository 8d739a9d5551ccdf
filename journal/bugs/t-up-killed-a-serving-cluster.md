# T: A failed `cluster up` killed a cluster that was serving

**How it showed.** Found by a tester of the operator's tools. A cluster's first `cluster up` was interrupted, and its nodes went on to serve. Any later `up` that failed, say on a taken port,
killed all of them (`testing/reproducers/operations/up_kills_a_serving_cluster.py`). Such a cluster's members were also still started with `--found`, and `up` still waited for every machine.

**The cause.** The file `founding` stood for "has never served", and only an `up` that succeeded removed it.

**The fix.** A cluster is new only while none of the machine's disks has an identity (`Cluster::is_new`). Any command that takes the lock and sees one removes the file.

**The test.** `an_up_that_fails_stops_no_node_of_a_cluster_whose_first_up_was_interrupted`.

**What it cost.** An `up` that fails leaves the nodes running once one has joined, and the next must leave out `--partitions`, `--groups` and `--after-epoch`.

## Attacked

Foundings that were killed at random moments all finished at the next `up`.

A tester of this fix found an older bug in the same case: Ctrl-C between starting a node and writing its pid left one that no command could stop (`interrupted_up_leaves_a_node_without_a_pid.py`).
Such a node is now found by its standard input, which is that file (`a_node_whose_pid_was_never_written_is_stopped_all_the_same`).

The same tester found two gaps in the fix. `down` and `start` left the file, so a later `up` without its disks founded an empty cluster (`interrupted_up_founds_a_second_cluster.py`;
`no_cluster_is_founded_again_once_a_command_has_seen_its_disks`). And a first `up` that gave up after ten minutes went by what it had seen at its start, and killed nodes that served
(`a_first_up_that_fails_leaves_the_nodes_that_have_joined`; the tester's script takes 11 minutes, and was not run again). If no command at all has run since the interruption, nothing can know of the missing disks.

In a later attack: a first `up` and its nodes were killed eight times, four of them when just one disk had an identity. Each time `down` and `up` gave a cluster that took writes.

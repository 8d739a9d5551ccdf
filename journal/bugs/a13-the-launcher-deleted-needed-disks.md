# A13: The launcher deleted disks that were needed

**How it showed.** While another cluster ran on its ports, `cluster replace --dir OLD` deleted every disk of a stopped one, and `backup --dir OLD` saved the other's
documents. Two `cluster replace` at once emptied two disks of three (`testing/reproducers/operations/launcher_deletes_needed_data.py`).

**The cause.** A command believed whoever answered at an address. And `replace` asked whether a node could be spared before it took the directory's lock.

**The fix.** With `--dir`, a gateway of this machine is asked only while that directory's own process runs, which also tells a cluster from a copy of it. Each request names its cluster, from the
directory's `identity` files, in the header `Epochal-Cluster`, and a gateway of another answers 421. With `--url`, a backup, a restore or an import keeps likewise to the cluster that answered first.
`replace` and `restart` check under the lock, and hold it until the node has been started. `remove` looks once more under the lock before it deletes.

**The tests.** `no_command_takes_the_cluster_on_its_ports_for_that_of_its_directory`, `a_gateway_of_another_cluster_is_passed_over` and
`a_node_is_replaced_only_if_it_can_be_spared_once_the_lock_is_held`.

**What it cost.** `GET /` has a real `cluster_uuid`. `--dir` no longer reaches a node that was started by hand on a launcher's directory; `--url` does. Gateways of the last release ignore the header,
so on other machines they are still believed.

## Attacked

`cluster replace` on two machines at once emptied two disks of three. Each now stops its node, then looks at the other zones again, and only then empties the disk. So of two, at least one sees that the other's node
is down; it waits for up to 15 s, starts its own node again, and fails (`of_two_nodes_that_are_replaced_at_once_on_two_machines_one_keeps_its_disk`). Both may fail, and the cluster then has no majority for that time.
No document offered `--dir` for nodes that were started by hand.

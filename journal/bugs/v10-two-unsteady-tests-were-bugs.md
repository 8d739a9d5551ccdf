# Two unsteady tests were bugs of the program

Both had been put down to crowded cores, and to the tests themselves.

## A moved node took a stranger for its original

`a_directory_of_each_version…` failed whenever another test's `epochal serve` had port 24001, which its fixture names. In a network namespace it failed every time.

A directory of version 9 that starts at a new address looks whether its original still runs at the old one. It took any member of this build that was not its own for that, without comparing the clusters' numbers, and refused to start.
So an operator could not move a node while upgrading it, if an unrelated one had taken its port. Now the numbers are compared, and a node that has none yet is no evidence.
`a_directory_of_the_last_release_starts_while_another_cluster_has_its_former_address` failed before.

A true copy at that port is rightly refused, as when two runs of that test meet. So no test but the one that writes a fixture takes the fixtures' ports any more.

## `prepare-upgrade` gave wrong advice just after `finish-upgrade`

`a_cluster_of_b2e1ba4_opens_whole` runs one command after the other, as the manual does. A node writes the new version into its directory a moment after the cluster has it, and in that moment the command said to run `finish-upgrade` again.
The first guess was to have the test wait. But an operator's script would meet the same, so now the command waits, if the running cluster is at that version.
`a_directory_that_has_yet_to_name_the_clusters_version_is_waited_for` freezes a node to hold that moment open, and failed before.

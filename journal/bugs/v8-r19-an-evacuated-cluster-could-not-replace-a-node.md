# R19: An evacuated cluster could not replace or restart a node

An independent test of the operator's tools evacuated a dead zone. `cluster replace` and `cluster restart` then refused every data node, for the sake of that zone's member of the coordinator.

The check took every member for needed, though the node that was to be stopped was none. Now a member that holds no replica counts only if another member is to be stopped. The coordinator must have a leader in either case.

The test is `a_data_node_is_restarted_and_replaced_beside_the_dead_member_of_an_evacuated_zone`. The fix costs nothing.

# A rolling restart left the balancer no gateway

An independent test of clients behind the shipped balancer found it (`rolling_restart_leaves_the_balancer_no_gateway.py`), and a review its second half (`draining_gateway_counts_as_well.py`).

A stalling gateway stands aside while two thirds of the gateways are well. `IsWell` was a second opinion on readiness: it counted a gateway that drained, and one that the balancer had checked only once since its restart.

One function now answers the balancer and `IsWell` (`Gateway::check_readiness`), and it knows of [the drain](v11-r3-a-draining-node-passed-for-serving.md). A gateway is well only once it has passed two checks in a row, and two seconds have gone by since the first.
So a stalling gateway stays in service throughout a rolling restart, which costs its clients some slower answers.

To have `cluster restart` wait for the balancer was rejected: a node cannot know that it is going to be checked, so every start would have to wait.

The test is `a_gateway_is_not_well_while_it_drains_nor_before_a_balancer_has_taken_it_back`.

# A draining node passed for serving

An independent test of the operator's tools found it (`nodes_wait_passes_a_node_that_is_draining.py`). `nodes wait` returned for the process that was about to exit, so the manual's rolling restart took all three zones down.

Only the HTTP server knew of the drain. It is now a state of the process (`Host::is_draining`), which the node's health, `/_epochal/ready` and [`IsWell`](v11-r7-a-rolling-restart-left-the-balancer-no-gateway.md) read. The status, green health, `epochal ready`, `nodes wait` and `cluster restart` go by that health.

The state is `draining`, and `catching_up` before cluster version 11. A draining node still counts towards `available`, since it still does its work. Before version 11 it cannot, so health may be red for those seconds if another zone is down.

The test is `a_draining_node_does_not_pass_for_serving_but_still_counts`.

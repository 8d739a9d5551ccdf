# T: The status ignored its `timeout`

**How it showed.** Found by the tester of the promises, with `testing/reproducers/operations/status_ignores_its_timeout.py`. While a node was silent, the status, `_nodes`, `/metrics` and the tables of `_cat` took 0.3 s, whatever their `timeout`.

**The cause.** They ask every node, and waited for a fixed time.

**The fix.** At the `timeout` they give a 503, as other requests do. To answer with the nodes that have been heard by then would call a node unreachable that is only far away.

**The test.** `what_asks_every_node_keeps_to_its_timeout_while_one_is_silent` failed before. The script holds.

**What it cost.** While a node is silent, they need a `timeout` of about a second or more. The usual 5 s will do.

## Attacked

Single requests kept to their `timeout` beside a silent node.

A tester of this fix found that it made overlapping polls cancel each other's surveys: with a node silent, nine in ten with a `timeout` of 500 ms failed (`polls_cancel_each_others_status.py`). A survey now runs to its end
whoever gives up (`a_survey_of_the_nodes_outlasts_the_poll_that_began_it`). A poll that has less time than the rest of one survey and the whole of the next still gets a 503.
Health that had heard nothing by its `timeout` said "red", with no nodes. It is now that 503 too (`a_health_that_has_heard_nothing_is_not_red`).

In a later attack: with a node frozen, 60 to 70% of overlapping polls of 500 ms were answered, and none said red. Health with a `timeout` of 0 or 1 ms is a 503.

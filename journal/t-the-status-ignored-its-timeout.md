# T: The status ignored its `timeout`

**How it showed.** Found by the tester of the promises, with `tools/reproducers/status_ignores_its_timeout.py`. While a node was silent, the status, `_nodes`, `/metrics` and the tables of `_cat` took 0.3 s, whatever their `timeout`.

**The cause.** They ask every node, and waited for a fixed time.

**The fix.** At the `timeout` they give a 503, as other requests do. To answer with the nodes that have been heard by then would call a node unreachable that is only far away.

**The test.** `what_asks_every_node_keeps_to_its_timeout_while_one_is_silent` failed before. The script holds.

**What it cost.** While a node is silent, they need a `timeout` of about a second or more. The usual 5 s will do.

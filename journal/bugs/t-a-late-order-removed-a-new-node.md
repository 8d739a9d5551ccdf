# T: An order that was held up removed a new node of the same name

**How it showed.** Found by a tester of the operator's tools, with `testing/reproducers/operations/late_order_removes_a_new_node.py`. `nodes remove b2` gave up on a paused gateway, and the next one took the order.
When the first woke, it carried out its copy, on the new b2 that had been added since. An old `nodes set` could come back in the same way, and so could a `finish-upgrade` that had been refused.

**The cause.** A gateway sent an order once before it looked at the deadline. And unlike a proposal, an order had nothing by which the coordinator could tell that it was late,
so a copy that lay in the socket of a frozen member did the same.

**The fix.** A gateway sends no order whose time has run out. An order names the version of the roster that its gateway knows, and has no effect on a later one (`Change::OrderFor`).
Every order and every registration makes a later one. A gateway that is told so in time gives the order again, for that roster.

**The test.** `an_order_that_was_held_up_undoes_no_later_one` failed without the check of the roster, and has a late order for the gateway to refuse too. The scripts hold.

**What it cost.** A new kind of entry in the coordinator's log and a new answer, from cluster version 7. Until then, see [below](#at-version-6).

## Attacked

Orders in the sockets of paused gateways had no effect, and 300 orders from 30 clients at once were all taken.

A tester of the fix found that an order which was held up *before* it reached its gateway was still carried out late, with `testing/reproducers/operations/order_held_on_its_way_is_carried_out.py`. The gateway named the roster
that it knew when the order arrived. Now the command reads a status first, and names that roster by `if_roster_version`. A later roster gives a 409, and a command that is still waiting then gives its order again.

`an_order_that_is_held_up_before_its_gateway_undoes_no_later_one` failed without this, at versions 6 and 7, and the script holds. Each order costs one more status. A gateway of `de33e19` tells no roster, and is given
its orders as before. `a_removal_is_not_done_by_a_status_that_is_older_than_its_order` now lets that one more status pass.

## At version 6

**How it showed.** In `testing/reproducers/late_order_of_version_6_undoes_a_later_one.py`, a member that woke put back a copy rate that a later order had replaced.

**The cause.** An order of version 6 cannot name its roster. The member that woke was a follower, and passed on to the leader what it found in its socket.

**The fix.** Only the leader takes such an order, and only straight from a gateway. So a follower of `de33e19` cannot pass one on to an upgraded leader either.
A leader that was frozen while a later order was taken has lost its term, and its proposal is dropped.

**The test.** `an_order_that_was_held_up_undoes_no_later_one_before_the_upgrade_is_finished` failed without the fix, and the script holds.

**What it cost.** Until the upgrade is finished, an order needs a gateway that can reach the leader itself. No format has changed.

## What is still open

Both of these end with the upgrade, and the same script shows the first if `PREVIOUS` names a build of `de33e19`.

- While the leader and the frozen member both run `de33e19`, none of this code is asked.
- An order that the network holds up between its gateway and the leader, while a later one goes through another gateway, is still carried out. In the messages of version 6 it is the same bytes as one that was just given.

# The simulation forgot a second order to remove a node

Seed 4000940185 failed on `b6cd905b` with "node 3 was removed, though nobody asked for that". The fault was the simulation's, and not the server's.

The suspicion was that an order had been refused and carried out all the same. The simulation did not log what orders were answered, so it does now, and the replay shows this:

| Second | What happened |
| --: | --- |
| 38.839 | The operator orders the removal of a3 through gateway 4. There is no leader. |
| 39.462 | Another lane orders the same through gateway 0. |
| 39.778 | There is a leader again. |
| 39.789 | The first order is refused with a 503. |
| 39.813 | The second order is acknowledged. |
| 40.050 | a3 leaves. |

The simulation kept a set of the nodes that may leave, and the refusal of the first order took a3 out of it while the second was still under way. It now counts the orders that have not been refused.
That is as strict: a node all of whose orders were refused may still not leave.

The test is `a_node_leaves_by_one_order_though_an_earlier_one_is_refused_meanwhile`, which fails with the set.

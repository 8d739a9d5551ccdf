# C6: lookups of dead peers' names took the threads that sync the disk

**How it showed.** A zone failed, and the name servers fell silent with it. The two zones that were left stopped taking writes
(`testing/reproducers/consensus/silent_name_server_stops_surviving_zones.py`). With only the first of two name servers down, no connection was ever made
again, though every name resolved (`testing/reproducers/consensus/slow_lookup_keeps_nodes_apart.py`).

**The cause.** Each attempt to connect looked its name up afresh, in the pool that also did the disk's jobs. The attempt was given up after 1 s, but
its lookup kept a thread for 5 to 20 s, and its answer was thrown away.

**The fix.** A name has at most one lookup under way, on a thread of its own (`platform/real/names.rs`). It outlives the attempt that began it.
An attempt waits for a fresh answer until the lookup is 250 ms old, and then uses the last one, as it does if the lookup fails.

**The tests.** `attempts_that_give_up_share_one_lookup_and_the_next_has_its_answer` and `an_answer_outlasts_a_failure_but_not_another_answer`, and
for the disk's threads that of [D10](d10-slow-searches-took-every-thread.md).

**What it cost.** One thread for each name that is being looked up. While name servers are slow or do not know a name, a node tries the address
that the name had last. No format or message has changed.

## Attacked

On three processes with names: while the first name server was silent, a member moved to a new address, and then two swapped theirs. Health was green after 6 s each time. With both silent, each of two nodes was frozen for 6 s:
writes went on, and a node had at most 15 threads. A name that was unknown for 3 s and came back at another address was found at once. Nothing was found.

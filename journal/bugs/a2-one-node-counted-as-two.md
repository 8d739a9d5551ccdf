# A2: one node counted as two

**How it showed.** A node came back at an address that another had just had, or a name server gave an old record. A member was then a
majority by itself, and old data was served as fresh. A batch was sealed with one copy. A dead node was `serving`, and health green.
See `testing/reproducers/consensus/one_member_counts_twice.py`, `testing/reproducers/consensus/one_stager_counts_twice.py`,
`testing/reproducers/consensus/dead_node_serves_at_reused_address.py` and `testing/reproducers/consensus/swapped_pod_address_is_green.py`.

**The cause.** Calls went to addresses, and every majority counted replies. Nothing said who had answered. A connection that worked was kept
for good, so a name was never looked up again.

**The fix.** A call names a `Peer`: a node, a member's seat, or both. The side that answers a connection begins with an introduction: its
cluster, name, address and seat, and its number of seeds. No request leaves unless that is the peer which was meant. Otherwise the attempt
fails like any other, and the next one looks the name up anew. Rounds, staging, digests, recovery, Raft and the status all call through
this, so each counts different nodes.

The introduction goes by the two builds, and not by the cluster version, so it guards each pair of nodes as soon as both are upgraded.
Beside the previous build, a gateway counts a slice only for the node that the reply names, and a leader turns down a batch whose stagers are too
few. The rounds of an old gateway, and calls to an old node, stay unguarded until that node is upgraded.

**The test.** In `testing/sim/tests/identity.rs`: `a_member_at_anothers_address_is_no_majority_by_itself`,
`a_slice_is_not_sealed_with_one_copy_that_answers_at_two_addresses`, `a_dead_node_does_not_serve_because_another_has_its_address` and
`members_that_were_led_to_each_others_addresses_meet_once_the_names_are_right`. Each fails with its check taken out. A third of the random runs
now reuse and swap addresses between their other faults. With the two checks of `planted/any-peer-believed.patch` taken out, seeds 8, 26 and 33 failed,
the last with a read that was not fresh. The four reproducers hold.

**What it cost.** One more frame for each connection, and no more round trips. A node connects to each member once more, when it gets its first
roster. No stored format changes.

## Attacked

Every call between nodes was read: relays, feeds, copies, digests, renewals, recovery and the status. Each names a node or a seat, and each majority
counts those. The one call to anybody fetches a roster. Once an upgrade is finished, a peer that cannot introduce itself is refused at its hello.

Until then a member of the previous build can still count twice in a round. None of its replies to a gateway names it, and old gateways would not ask.

## The simulation, run again

On `a14b2f4`, `epochal-sim --seeds 0..120` passes, and with `--log` seeds 2 and 5 show their `AddressTaken` faults. This takes the fix out, and stops at seed 2:

```sh
SEEDS=200 testing/sim/planted/hunt testing/sim/planted/any-peer-believed.patch
target/planted/target/release/epochal-sim --seeds 0..120 --max-failures 100
```

The second line finds 14: a call is not served in seeds 2, 55 and 96, and the cluster never recovers in 5, 10, 33, 59, 63, 71, 85, 95, 102, 111 and 115. Of 120..360, 29 fail, some with wrong
answers: in 136 a read is not fresh, and in 231 and 271 the minority side answers as if it were not. Any change to the protocol deals the seeds anew, which is why they are not those above.

# C10: an old machine ousted its successor

**How it showed.** A replaced machine came back with an empty disk, or a removed one came back after its name had been given out again. It
registered, and the healthy node of that name stopped for good. See `testing/reproducers/consensus/old_machine_evicts_its_replacement.py` and
`testing/reproducers/consensus/removed_node_ousts_its_successor.py`.

**The cause.** An empty directory was always taken for a replacement, and the roster forgot a removed node's address when its name was used again.

**The fix.** Before the leader takes a registration from another address than the roster has for that name, it connects to the roster's. If that node
introduces itself there, the newcomer is refused. From version 7 on, the roster also keeps a removed node's address among those that were replaced.

A replaced member's old machine could also pass the fence of peers that still had it among their seeds, and then vote beside its successor. It now
looks at the registrations in the log that it has recovered, and stays out if they say that it was replaced. That case was reasoned, and not seen.

**The test.** `a_replaced_machine_that_comes_back_with_an_empty_disk_is_turned_away` and
`a_removed_machine_is_turned_away_though_its_name_has_been_given_out_again`, in `testing/sim/tests/identity.rs`. Both fail with the checks taken out.
`the_log_keeps_a_replaced_members_old_machine_out_before_anything_is_committed`, in `coordinator`, has the old member. Both reproducers hold.

**What it cost.** A node that moves or is replaced registers up to a second later, if its former address is silent. A replacement that is started
while the old process still runs is refused, and must be started again. One rule of the roster changes with version 7.

## Attacked

An old machine with an *empty* disk still took the name while its successor was down, as `testing/reproducers/consensus/old_machine_takes_the_name_of_a_successor_that_is_down.py` showed.
The cluster sees the same name, address and empty directory as when an operator replaces the successor on the former machine. So only the operator can tell the two apart.

A node with an empty directory now reads the roster before it takes a name that is in use. If its address is among those that this name has replaced, it waits, and logs why.
A successor that comes back keeps its name. `--take-back` is the operator's word that it will not, and `epochal cluster replace` gives that by itself. A pod keeps its address, so Kubernetes needs nothing.

The test is `a_replaced_machine_with_an_empty_disk_waits_for_a_successor_that_is_down`, in `testing/sim/tests/identity.rs`. The reproducer failed before, and holds.

It cost a flag in one step of the manual. A node that takes a name needs a majority of the members in reach, and waits 250 ms more if one is silent. No message has changed, so it holds at version 6 too,
though not for an old machine that runs the previous build.

Without that fix its test fails, as the successor is turned away. But the fix gave the members only 250 ms for the roster, so a node with an empty directory and a slower link
never got its name back, even at its own address. It now asks again and waits for up to 10 s. The test is `a_node_with_an_empty_disk_gets_its_name_back_over_a_slow_link`, which failed first.

## Attacked again

In the simulation, `--take-back` and the wait for a successor were tried with a node that had moved, and with a successor that was only cut off. Both found something, and each has a story that failed first.

- **A machine that had given its disk to another ousted that node.** The roster remembered only the addresses that were replaced. So the emptied machine took the name while the node was restarting, and the node, with its
  sound disk, was turned away for good. From version 7 on the roster keeps the last four addresses that a node has moved from, and an empty directory there waits as at a replaced one.
  The test is `a_machine_that_a_node_has_moved_from_does_not_take_its_name_while_it_is_down`. It cost a field in the roster.
- **A member that was only cut off for five minutes lost its seat** to the emptied machine that it had replaced. Nobody had asked for that, and two running processes then had one seat, which the guarantees do not cover.
  The wait had ended once the successor was `lost`. Now only `--take-back` ends it, for any node. The test is `a_member_that_is_cut_off_until_it_is_lost_keeps_its_seat_from_the_machine_that_it_replaced`.
  The end of `a_replaced_machine_with_an_empty_disk_waits_for_a_successor_that_is_down` had asked for just that takeover, and now shows that a lost data node keeps its name too.

A member and a data node that had moved then lost their disks. Each came back unasked at its present address, and with `--take-back` at its former one: `a_node_that_has_moved_gets_its_name_back_when_it_loses_its_disk`. That found nothing.

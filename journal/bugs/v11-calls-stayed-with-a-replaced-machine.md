# Calls, and a seat, stayed with a machine that had been replaced

An independent test of replaced members found both (`calls_stay_with_a_machine_that_was_replaced_under_its_name.py`, `replaced_machine_takes_its_seat_back_for_good.py`). Seed 6008000520 of the simulation is the second.
A node was replaced under its DNS name during a short pause. The cluster looked sound, and the loss of one other node then stopped writes.

A caller looks a name up only when it connects, and the superseded process went on answering. As a member it also claimed its seat anew, since the peers looked for the seat's holder over the connection that led to itself.

## The fix

- A process whose incarnation has been superseded hangs up on all callers, and does so every two seconds until its address leads to it again.
- Before a claim, a peer looks for the holder over a new connection as well as the standing one.

The test is `a_machine_that_was_replaced_during_a_pause_leaves_its_seat_and_its_callers_to_the_successor`.

## What it costs

Each recovery takes one more connection from each peer. A node whose name server still gives the old machine loses its calls to that every two seconds.

## A lead that came with it

While the old machine holds the seat, it is the successor that lacks entries. A member with an *older* disk that recovers from the successor then loses them, and only an empty disk checks who holds the seat.
`vetting.rs` finds that history once it allows an older disk beside a second machine. It is two older disks, and to check the holder would not cure it: the stale machine would recover from the same two logs, and then hold the seat.
The fix shortens that state from any length of time to seconds.

# One process for a seat of the coordinator

## The problem

Two machines can have one member's name and address, and each peer may reach either. [The first fix](../bugs/v8-r6-a-replaced-member-answered-stale.md) told them apart in two ways:
by the incarnation in the log for reads, and by retired tickets for Raft. It [left two wrong answers](../bugs/v8-a-replaced-member-was-found-again.md) and [caused an outage](../bugs/v9-late-messages-shut-out-a-living-member.md).

## The options

| Option | Why not |
| --- | --- |
| Tell the sender of a retired ticket, so that it recovers again | A late message could then cost a sound member its vote, and for good if a peer is down. A restart still forgets the tickets. |
| Put the log's incarnation into every envelope | A member must take part before it can register, after a power cut and beside a vacant seat. And a peer that is cut off does not get the entry. |
| A random id in each directory | A machine that is restored from an image has the same. |
| A number that a process claims from both peers as it recovers | This was chosen. Recovery needs both peers anyway. It is much like the crash vectors of Michael, Ports, Sharma and Szekeres. |

`crates/consensus/src/tenure.rs` has the rules.

## What the model refused

A claim is not on a peer's disk at once, since a full disk must not keep another member from recovering. So both peers can forget one. `testing/spec/src/succession.rs` broke three designs with that, each in 31 to 38 steps:

1. A process gives up its tenure when it hears of new ones in both other seats.
2. Also when a peer greets it under a tenure that is new to it.
3. Or instead when any news comes from one that lacks its own.

Each time, the forgotten claim came back on its owner's word, after the peers had worked with the other machine. So that word now counts only in a fence, which is followed by both surveys.
A late fence could still cause one needless recovery, so one whose own claim has been beaten now tells nothing. The model then held in over 8 million states, with two restarts and four claims. CI runs it with three claims. It also checks that the members come together from every state, once either machine is off.

The simulation found what the model leaves out. A member whose seat had been vacant while both others restarted believed neither of them. It now takes each one's word for the other.
And a moved member that lost its claim while it waited to be admitted made no other, though a peer with an empty disk was waiting for that.

## What it costs

- A recovery takes three more round trips, and up to 250 ms more after a power cut, while the peers see whether another process answers at its address.
- Envelopes, watermarks and ballots have up to 20 bytes more.
- A member with an empty disk waits until each peer has claimed its own seat.
- It needs cluster version 9. Before that a replaced member must be dead, as in `bb576157`, where the retired tickets had kept it out of elections.

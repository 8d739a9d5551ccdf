# One process for a seat of the coordinator

> The wall clock that is chosen here let a cluster split. [syncing-claims.md](syncing-claims.md) replaces it.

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

`crates/consensus/src/tenure.rs` has the rules. The next section is about the first ones, which have been replaced.

## What the model refused

A claim is not on a peer's disk at once, since a full disk must not keep another member from recovering. So both peers can forget one. `testing/spec/src/succession.rs` broke three designs with that, each in 31 to 38 steps:

1. A process gives up its tenure when it hears of new ones in both other seats.
2. Also when a peer greets it under a tenure that is new to it.
3. Or instead when any news comes from one that lacks its own.

Each time, the forgotten claim came back on its owner's word, after the peers had worked with the other machine. So that word now counts only in a fence, which is followed by both surveys.
A late fence could still cause one needless recovery, so one whose own claim has been beaten now tells nothing. The model then held in over 8 million states, with two restarts and four claims. It also checks that the members come together from every state, once either machine is off.

The simulation found what the model leaves out. A member whose seat had been vacant while both others restarted believed neither of them. It now takes each one's word for the other.
And a moved member that lost its claim while it waited to be admitted made no other, though a peer with an empty disk was waiting for that.

## One rule in place of six

Those rules merged two lists seat by seat, and then had to say whose word counts: in a fence, in a fence that was beaten, from a sole peer, beside an operator's override, from a stranger, and about a successor.
[An independent test](../bugs/v9-what-tenures-broke.md) found five outages in them. So the model was given vacant seats, and two more ways in which the members must go on: without the vacant seat, and with one link to it.

| Design | What the model said |
| --- | --- |
| A peer's word for its own tenure also counts if it is behind on no other seat. | It fails in 27 steps. The vacant seat remembers a claim that the only peer has forgotten. It merges that with the peer's new tenure, and tells both, so the claimant works on without what was decided meanwhile. By reading, the first rules allow the same. |
| Lists are never merged. The later wins whole, and where two have forked, the seats on which they differ go to nobody. | It fails in 28 steps, if two members decide something while they agree only about their own two seats. |
| The same, and an envelope counts only if its whole list is the receiver's. | It holds with two restarts and three claims. With four claims it fails: a member forgets a claim of its own too, so that the list which has that passes for a later one, and the fork is hidden. |
| The same, and a claim's number is at least the wall clock's milliseconds. | It holds with four claims, in 31 million states. This was chosen. CI checks three claims, once with stopped clocks. |

To have a claim saved before it is granted would end the forgetting, but a peer with a full disk could then grant none.

The model has no disk that goes back, and no `Knock`. A member whose clock has gone back is no safer than under the third design. That failed when it restarted twice beside a vacant seat, while two machines ran for its peer's.

## What it costs

- A recovery takes three more round trips, and up to 250 ms more after a power cut, while the peers see whether another process answers at its address.
- Envelopes, watermarks and ballots have up to 20 bytes more.
- Envelopes that are on their way while a third member claims its seat are dropped, which can hold a commit up until the next heartbeat, 50 ms later.
- A fork has a sound member recover again, which takes a second.
- A member with an empty disk waits until each peer has claimed its own seat.
- It needs cluster version 9. Before that a replaced member must be dead, as in `bb576157`, where the retired tickets had kept it out of elections.

# Moving replicas

> **In short.** A whole replica is copied to its new node, and one entry of the coordinator's log swaps the two nodes.
>
> **Since then.** The numbers of [groups](regrouping.md) and [partitions](repartitioning.md) follow the nodes, so they no longer limit how many a zone
> can use.

**The problem.** The layout was fixed at founding. Nodes must come and go under load, with no wrong answer and no failed
request, and without using up the allowance of one lost disk.

## What moves

| Option | For | Against |
| --- | --- | --- |
| Single term shards | Any number of nodes can be used. | A group's shards share its rows, so a shard is not a set of files. Both owners must be fed during a backfill, and asked by epoch for as long as any pin lasts. |
| **Whole replicas of a set** | A copy of a checkpoint with its pins exists already, for repairs. No reader can be answered short, as a replica has all of an epoch or refuses. | A zone can use no more nodes than there are sets. |

The first was reasoned about and not built. To soften the second's limit, a cluster now starts with at least four sets
of each kind, in a multiple of its zone's nodes: 12 nodes keep their four, and 6 can double.

## The hand-over

The simplest way is to swap the nodes in the roster and let the new one repair itself. That leaves two copies for as
long as a throttled copy takes, and a drain would count as a lost disk. Joint majorities, as in Raft, were not needed:
old and new are in one zone, so one takes the other's place and a majority is two zones before and after.

So the new node copies without counting, one log entry swaps them, and the old one lingers. The trouble is everybody who
has not yet heard. Each safeguard was removed in turn from `spec/moving.rs` (1,246,032 states with all of them), and the
last three from the code as well:

| Without | What happens | Caught in the simulator by |
| --- | --- | --- |
| One node for each zone | Old and new pass for a majority. | (model only) |
| The roster's version in a batch | A slice is sealed on the word of a node that then deletes it. | Its story. |
| The bound on how far a member counts reports | A member that is behind with the log counts the old node for ever. | Its story. |
| The old node's lingering | It leaves with one of only two copies. | Its story. |

The third was the surprise. Restarts never needed it, because an old incarnation is dead before the new one registers, whereas an
old owner lives on. Members work the watermark out without the log on purpose. Three cures were weighed:

- Put the roster's version into every epoch's head and every report. That touches each hot message.
- Let a member count reports only for what it has seen sealed. A follower hears of a commit at about the time that replicas do, so
  acknowledgements would wait for it.
- **Let it count them four epochs beyond its log**, and keep the old node until the watermark is past those. It is one `min`.

The first idea for ending a move was that the new node says when it holds those epochs. Then a new node that dies
after the hand-over strands the move. But a watermark beyond them already proves that two of the *new* three hold
everything, whichever two. The state knows the horizon, so it ends moves by itself, and the horizon's six seconds give
gateways time to learn. An idle cluster seals an epoch a second, so there the wait is about 11 s.

Two smaller rules keep a node from deleting what counts. It acts on no roster older than its registration. And it asks for
the hand-over itself, naming the move and its incarnation, after any deletions, so no stale report can speak for it.

## Replacing a member of the coordinator

Raft's own change of membership would have had to be fitted to a recovery that needs exactly two peers. A member with an
empty disk was already safe, so all that was missing was a new address. Calls to members now go through aliases, which
follow the roster. A peer accepts a recovery only from the address that it has itself, so the new member takes part only
once both have stopped talking to the old one, and an old machine that reboots is turned away. An old process that was only
cut off could still give a watermark to a gateway that is as far behind, hence the rule that it must be dead.

## Results

`NODES=6 bench/scenarios/run up`, `SEED=7 bench/scenarios/run load 1000000`, `bench/scenarios/run resize --rate 1000`: 1,000 searches
and 2,400 edits a second for two minutes, with a point in time held throughout, on 24 cores shared with other work.

| Load average | 6 to 12 nodes | 12 to 6 | Failed | Wrong, of those compared | Search p99 before, and at worst while changing |
| --- | --- | --- | --- | --- | --- |
| 120 to 160 | 13 s | 18 s | 0 | 0 of 2,160, 160 of them pinned | 84 ms, 92 ms |
| 60 to 75 | 13 s | 15 s | 0 | likewise | 43 ms, 76 ms |

**The limit of 50 ms was missed** in all twelve spans of the first run, and in three of the second, two of them without moves.
The worst span of each was the one in which the cluster grew, so growing probably does cost latency; how much takes a quiet
machine. Nor was the capacity measured, of which the rate is meant to be half. With `--copy-rate 5`, a partition of 78 MB took 16 s.
A [later run](../../results/cluster-sizes.md#on-one-machine) had 10 million listings and half of the measured capacity. There the searches kept their limit, and the edits did not.

`epochal-sim --seeds 1000000000..1000001000` passed, with 8,622 replicas deleted after a move, 475 nodes lost, and 6,473
batches staged again. So did the next thousand.

Random runs reach these races far less often than was hoped: the 112 of the test suite broke no promise with any one of the
three safeguards gone. A first trial seemed to say otherwise, but those runs had failed for an unrelated reason.

# Vacating the seat of a silent member

**Decided:** once both other members have missed one for 3 s, or cannot connect to it, they suspend its seat and then vacate it, by two entries of the log. Either can then recover from the other alone.

**The problem.** With a zone down, one restart of another member [stopped everything](../bugs/c18-a-restart-while-a-zone-is-down.md) until that zone was back. That entry proves that nothing
can be done after the restart. The proof needs the absent member to be able to form a majority, and the survivors can rule that out beforehand.

## The model

`testing/spec/src/vacating.rs` holds in all 2,469,941 states of two terms and five entries, with one lost disk at a time. Somebody can be elected in every state in which all take part.

| Shortcut | Steps until a committed entry is lost |
| --- | --: |
| Vacating by one entry | 6 |
| Giving the seat back by one entry | 9 |
| Counting a suspended seat's acknowledgements | 9 |
| Changing a seat before the leader has committed an entry of its own term | 11 |
| Believing one's own disk about the vacancy | 12 |

A sixth shortcut is to excuse the vacant seat's own lost disk. An earlier and larger sketch lost an entry by that, but these bounds do not, so it has no test. The code does not take it:
a peer that answers within a second is heard even if its seat is vacant, and two empty disks still stop the cluster.

## Choices beyond the model

| Question | Choice | Why |
| --- | --- | --- |
| Who must miss the member? | Both survivors. Envelopes say what their sender knows of the third. | By the leader's word alone, one bad link would cost a sound member its vote, and the leader's death would then stop the cluster. |
| Who must hear it again? | Either. "Not silent for long" is not enough. | A survivor that restarts has not missed anyone yet, and would give the seat back to a dead member. |
| How is a seat kept from campaigning? | It ignores the answers. | Without ticks, the library would stay loyal to a dead leader and refuse every vote. |
| Raft's own changes of membership? | No. | They take effect when applied, and recovery needs a rule that it can read from the end of any log. |

**What the model missed.** The first run on a whole cluster failed for an empty disk. Such a node [believes no cluster](../bugs/a9-an-empty-member-believed-any-cluster.md) until two seeds agree on one, and only
one can answer. So a survivor's introduction now gives the other survivor's address, and the member at that address takes this as the second word.

## The price

Before, the zone that came back could stand in for a survivor that had died meanwhile, if its member had only been cut off. Now it needs both peers in order to vote. An empty disk at the dead
member's address cures that by itself. A replacement at another address does not, since the log must first record the address. So `--without-seed` with `--lost-for-good` gives the vacant seat its vote back,
unless the named peer is heard first. That override is outside the model. At first `--without-seed` did so alone, which [lost writes](../bugs/t-without-seed-left-a-false-vacancy.md).

## From 30 s to 3

A restart within 30 s of a zone's loss still stopped everything (`zone_down_restart.py`). That script restarts a member as soon as one write has got through, some 10 ms after the loss. So a failed call now wakes the member at once, the leader's word has the other
follower try the third too, and each step is proposed when the last is committed, and not at the next tick.

**What went wrong.** A member restarted beside one whose disk hung, and its seat was suspended within milliseconds. That entry could not be committed, so the seat could not be given back, and nothing was committed again
(`a_replica_recovers_beside_one_whose_disk_hangs`). Taking back an uncommitted suspension would need a new model. Instead the two first commit one entry by themselves, which as a rule is the write that found the third gone.

**The price,** as the simulated stories showed it. Of 55 stories of the log and 141 of whole clusters, five had relied on a seat that stays:

| The story | What happens now |
| --- | --- |
| A member is cut off for 5 s, and its successor must at once stand in for another member | It could not, until [the successor carried its peers' envelopes](#a-courier). The story is played with cuts of 2 s and 5 s. |
| A member is killed, the two others lose power, and two of the three come back with seeds that lead to a replaced machine | They did not meet: the two had recovered from the successor, but went on calling the machine at their seed, and only a leader would have told them better. I first took that for the price. Now a member calls the successor that its recovery found, whatever roster the replaced machine gives it, and the story is played both ways. |
| Three in which an operator's word or an empty disk meets a dead third | They recover sooner than the stories expected. |

On real processes, `member_that_missed_a_successor_answers_stale.py` is the first of those. It served nothing until the cut ended.

A planned restart costs nothing more: the member needs both peers to come back anyway, and has its seat again two entries later, before it says that it serves.

## A courier

In that story the successor can call both peers. But they cannot call each other, and their name for the seat still leads to the old machine. So the seat was not given back, though all three ran.

| Option | Verdict |
| --- | --- |
| The two send a copy of each envelope by way of the returning member | Built first, and the story still failed. I had missed that they cannot call it either. |
| Each peer syncs a veto of the vacancy, and the returning member then counts at once | Dropped on paper. The veto must name an entry that a snapshot forgets, and every rule for clearing it that I tried let a late entry bring the vacancy back. |
| The returning member is elected by both peers, and commits on both | Safe as it stands, but it deposes the leader, and the library counts a leader's own vote. |
| **The returning member calls for the copies, and hands them on** | **Chosen.** It is only a second path for messages, which the models already lose, repeat and delay. |

A peer asks for that while the seat has no vote, and goes on for as long as it cannot connect. Otherwise it would find the member silent, and vacate the seat again at once. A member now logs `Returning` until it has its vote, and only then `Following`.
The story is strict again. The script waits for `Following` before its second cut, so that cut now comes a few round trips later. **So the window is shortened, and not closed.** A second reader made the cut at `Returning`, and nothing was served.

## Envelopes that were held up

`one_bad_link_keeps_a_seat_vacant.py` went wrong in 42 of 64 runs on crowded cores, and in 3 of 8 with the build before the courier. The seat went back to `Suspended` half a second after it was vacated, just as a survivor was killed, which then could not recover.
By the logs' timing, the absent member had closed its silent connections, whose last bytes then passed a firewall that goes by a socket's owner. Any network that lets old bytes through would do the same.

A member without a vote now counts as heard only if it has also answered a call within half a second, or collects its envelopes. The script then held in 24 runs of 24. The price is that a seat comes back only once a peer has connected again, which can take a second.

## A planned stop

A crash within 3 s of a zone's silence [cannot be cured](../bugs/c18-a-restart-while-a-zone-is-down.md) by three disks. But SIGTERM need not stop a member at once. It first calls both peers, and waits for up to 4 s until a silent one's seat is vacant, or a returning one has its vote
(`planned_restart_just_after_a_zone_falls_silent.py`). An ordinary stop takes one round trip more.

At first it waited only while it knew a leader. But a silent leader is followed by an election, and a member that looked during that stopped at once. With the leader frozen, that brought the cluster down in 2 of 20 tries.
It now waits whenever it takes part (`planned_restart_during_an_election.py`). In one more try the successor froze just as the lead was handed to it, so a leader whose hand-over fails looks at the seats again.
Of 28 such tries on crowded cores, 27 then served within 5 s. The last had waited for the vacancy, and was not watched for longer. In 30 more of its kind all came back, the slowest after 5.4 s.
A zone that falls silent after the last look still meets a member that is gone, as it would meet a crash.

## Checks

The crate's random faults run a second time with seats vacated after 600 ms, and with faults aimed at the moments when a seat goes and comes back. Their 30 seeds had 111 recoveries from one peer.
`testing/sim/tests/lost_zones.rs` plays it on a whole cluster, and the row `kill-zone-then-restart` on real processes.

Rebuilding a lost zone's copies on the nodes that are left has not been built.

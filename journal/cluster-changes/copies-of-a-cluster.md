# Telling a cluster from its copy

This replaces the guess of [the first fix](../bugs/v9-a-copy-of-a-cluster-joined-the-original.md). Its rule for a member beside a vacant seat lost writes, and [has been replaced](../bugs/v11-c1-a-member-gave-up-its-log-for-a-replaced-machines.md).

## The problem

A copy of a cluster's disks has the original's id, its names, and its addresses on record. The first fix asked a member for its roster, and took it for the original's if that had none of the asker's addresses. Three scripts broke that:

- `clone_reads_a_node_of_the_original.py`: a data node has no roster to show, so the copy read from the original's. 15 of 40 gets were wrong.
- `copy_of_a_renamed_cluster_joins_it.py`: "cannot tell" was taken for "ours", and a write through the copy replaced the original's document.
- `cut_off_member_passes_for_the_original.py`: a member that had only been cut off passed for the original, and the cluster refused every new node.

## The options

| Option | Verdict |
| --- | --- |
| A command that gives a copy a new id, as in etcd | Whoever forgets it has the bug. |
| Better guesses by address | Each of the two so far caused the next bug. A copy on another network can have the very same names. |
| Record each process's random token at its registration. Both ends of a connection must have the other's from their own coordinator. | A small model showed it safe between registered nodes. It was designed in full, and dropped for the reasons below. |
| **Both ends must have met the same members, by their tokens, in two of three seats** | **Chosen** |

Tokens on record left four things to be solved otherwise. Members talk before any can register. A node that has not registered must choose where to. A node whose members have all restarted knows none of their tokens, and so nobody to fetch them from.
And a member that is cut off from the log, but makes a majority for reads, could not verify a gateway that had restarted. Every answer to those came down to "believe what most of your seeds lead to".
Once that rule was there for members, it did for all other nodes too, and the table of tokens, its fetching and a second kind of connection for strangers were needless.

The rule adds no message and no round trip. The side that answers puts its findings in the introduction that it sent anyway, and the caller decides. Nothing is checked for a call.
A caller that lacks evidence connects to its seeds once more, at most every 50 ms. The rule needs no cluster version either, only two builds that have it.

## What the rule needed

`testing/spec/src/copying.rs` breaks without each of the first four.

- **A majority.** One address that is reused would otherwise join the clusters.
- **Tokens, and not names.**
- **A memory of only the members that proved to be ours.** Some memory is needed, so that nodes go on while members are down. But if it kept all that was ever found, two mistakes on different days would add up to a majority.
- **A narrow allowance for silence.** With one zone down and one member moved, a node that keeps running can meet only the third. A seed that is spelt alike and silent for both counts then, but not if all three are spelt alike.
- **Seeds that follow the members.** Otherwise a copy on the machines that the members have left would own the stale seeds of every node that has not restarted. One member may still go back to its seed, as the simulation's members do after three moves.

**The cost** is that a node with only one right seed no longer finds its cluster. It cannot be told from a copy's node with one wrong seed, so it waits and says so.

## Disks that cross over

Seeds say where a process belongs, and nothing of its disk. A node that had served in the copy, and was then given the original's seeds, passed for one that had moved. A gateway of the original then counted none of its documents (`node_of_a_copy_answers_for_the_original.py`).
Fingerprints did not help, since groups have none. So each registration gets a random stamp, which the directory keeps. The coordinator keeps 32 for each node, since an older copy of a disk must still pass.
The stamp is saved beside the replicas' start, and not before it, so a restart is no slower and a full disk stops none.

A member takes part before it registers, and a copy's log is often of a later term. To adopt no log of one's own while both peers take part would have cured that, but changes the recovery, and comes too late: the tenures have forked by then.
So a member first shows its stamp to its peers, which takes one round trip. Without a leader nobody can refuse it, and it is the peers that miss their own stamps in its log.

At first a stamp changed only at a registration. An original that was copied while it ran then had stamps that the copy knew too, and after a power cut its members would adopt the copy's log.
So a member's stamp is now renewed through the log every 3 s, which takes a counter and no more history. Other nodes' stamps are not. That would be an entry for each of up to a thousand nodes, and after a loss of two members' disks
they would be refused, where now their reports are what shows the loss. So stamps do not recognise a data node's directory that has gone on in the original without a restart.

## Eras

That last case needed a mark in the data itself (`disk_of_the_original_spoils_its_copy.py`).

| Option | Verdict |
| --- | --- |
| Fingerprints of the history, thinned out with age | They catch only a disk that has diverged for a good part of the time since. |
| Each node saves the last epoch that it has heard of, every 3 s | It misses a node that was killed within 3 s of the copying, which is just what the script does. |
| Groups get the partitions' chain of fingerprints | A fork shows only with the next record, and a replica that holds the last sealed epoch answers before that. |
| **Each epoch names the leader's process, and the coordinator keeps the first epoch of each** | **Chosen** |

Two histories part only where one gets a leader that the other never had, so the table has one row for each change of the leader, and is exact for any age. The name is in every record and checkpoint, so it needs no sync of its own, and a copy of a checkpoint brings it along.
A replica shows its last epoch once it has opened its files, which adds one round trip to a start. My first design put the table into the answer to the registration. That fails when the copy seals past the replica's epoch while the replica is still opening.

A replica whose epoch the log lacks is either a stray, or the proof that the log has lost its end, and to refuse the proof would hide a loss. The leader tells them apart by whether an epoch that the replica contradicts reaches the watermark, which takes a majority of every set.
At first any epoch of the leader's own era would do. A simulated story broke that: a leader that slept while the others lost their disks seals again in its old era.
Otherwise the replica is in doubt: it reports how far it is, which stops the members as before, but it neither counts, answers nor lends its log.

## A refused node

A gateway needed no registration, so that of a refused node took writes. Refusing only after the refusal would have left a window, which `refused_nodes_gateway_takes_writes.py` hits at every start. So a gateway has no view until its node has registered.
The price is that a gateway which starts during an election serves reads only after it. A removed node's gateway goes on until it is stopped, since a load balancer may still use it.

## Beside version 9

An old build has no token. Its address stands for one, and the guess stays for old members that are not at their seeds, with two changes. "Cannot tell" now means "do not call", and it takes two such members for a copy to refuse its nodes.

The log of version 9 cannot hold a stamp either, so a copy on which an upgrade was rehearsed spoilt the original as before (`node_of_a_copy_at_version_9_spoils_the_original.py`). Every node now gets a stamp as soon as the upgrade is finished.
Until then a directory remembers the address at which it last registered, and waits if the roster has never had that for its node. That misses a copy with the original's very names, and a member's disk that is put at the original member's address.

## Disks of version 9

That left one wrong answer, which nobody had shown. `disk_from_a_copy_at_version_9_passes_for_an_older_one.py` runs the copy on 0.9, so that its directories have no mark at all. With the copy's data node, two gateways counted 0 of 20 documents.
With its member, the original took no writes, even with its own disk back.

| For a replica whose last epoch has no era | Verdict |
| --- | --- |
| Copy it anew | Every node of a rolling upgrade would be copied. |
| The partitions' fingerprints, as they are reported | The coordinator knows only those of the last six seconds, a mismatch stops the cluster, and groups have none. |
| A new request that shows a replica's last epoch to its peers | 0.9 cannot answer it, and two disks of one copy would vouch for each other. |
| **Compare the last record with the coordinator's epoch, or with a peer's log, by the calls that 0.9 has** | **Chosen** |

A replica lends nothing until it has been judged, so each proof goes back to the coordinator. After a power cut that is enough, since a majority of every set has reached the horizon. One that ends exactly at the horizon is the awkward case: the coordinator has forgotten that epoch, and no peer may have it.
A partition then goes by the next epoch's `previous` fingerprint, and a group by the time in a partition's log.

**A group's proof is not a chain.** It compares the log time in milliseconds and the checksum of each epoch in the last megabyte of its log. Where no peer can lend yet, it has only the time of its last epoch. Two histories would have to agree on that to the millisecond.

A member's case was harder, since two logs that do not overlap cannot be compared. But they need not be. Peers that take part have forgotten nothing, so the member can take the better of their logs for its own. I had rejected that above because the tenures fork first,
which makes the peers recover from the stray. The cure for that is the order: the member asks before it shows its disk or its tenures. `testing/spec/src/vacating.rs` has the step, and loses an entry without it.

**Version 10 needed that step too.** Once the nodes started a little sooner, `a_members_disk_from_a_copy_does_not_replace_the_originals_log` brought its stray back 2.8 s after the copying, before any stamp had been renewed. Its namesake had led, so no leader refused it.
The two others took up its log, and a gateway did not see an index that had been made. A member is now vetted unless a peer knows its stamp.

**What is left** is a stray member that starts while another member is restarting too. Its log may then be the best. The replicas prove not to be of it, so the cluster stops.

## The simulation

The seeds from 7000000000 copy the disks, stopped or running, under new names or the same, start the copy in any order, and lead one address to the wrong cluster. On 0.9, 47 of the first 60 fail.
In five the copy shows the original's writes or loses its own, first at 7000000005, and in the rest it never serves.

# Two lost disks, and a zone down while a member restarts

> **In short.** If two of three copies are lost, the cluster stops and says so. `epochal salvage` then makes a backup of what is left, for a new
> cluster.

## Two disks wiped, and the third behind

**Problem.** A review killed one node of three, wrote 100 documents, wiped the other two and started all three. The cluster
turned green by itself, without the 100 documents, and handed their epochs out again. Nothing can bring those writes back,
but a cluster must not pretend that they never were.

Two separate things were wrong.

- An empty member of the coordinator adopted the best of three logs. That is right if one disk has forgotten, and it never counted.
- A set of replicas under a sound coordinator never went wrong, because no replica answers before it has all that was sealed.
  But it showed `catching_up` for ever, asked its peers every 5 ms, and logged nothing.

**Noticing.** Members already survey each other at every start, so now they count the empty disks. The difficulty is that a
founder is also alone with its state. Its log is empty, though: the first entry needs a leader, and a leader needs a second disk.
So two empty disks beside a log with an entry mean a loss. Nothing is stored about this, so putting a disk back cures it.

A replica that gets its next epoch from nobody for three seconds asks both peers whether they lack it too, and says so only if
both answer. A first version would have taken a closed replica for one that lacks it. But a replica is also closed while its
disk is full, and may then hold the very epoch; the operator would have been told to accept a loss that had not happened.

**Going on.** The survivors need not be at one epoch. With four nodes a zone, wiping two leaves a quarter of the sets behind,
the others ahead, and the coordinator's log wherever the third member was. The options, of which only the last was built:

| Option | Why not |
| --- | --- |
| Let the members adopt the survivor's log on an operator's word | Right only if no replica is ahead of it. Those that are have applied other contents under the same epochs and `Seq`s, and a store cannot go back below its checkpoint. |
| Seal an epoch that may follow any other, and rebuild the groups in place | Groups would hold postings of documents that partitions have lost, so all must be rebuilt anyway. Index numbers, `Seq`s, incarnations, pins, moves and log time would each need a leap of their own, in code that runs once in a cluster's life, on the only copy that is left. |
| Restore the last backup | Loses a day where the survivor had lost a second. |
| **Make a backup from the surviving directories, and restore it into a new cluster** | Chosen. It only reads the last copy, treats every case alike, and the restore makes postings that agree with the documents. |

The cost is time: everything is indexed again, even if only the coordinator's disks were lost, and the directories must be
within reach of one machine, which reads one partition at a time. The largest trial had 199,000 documents in four partitions, with checkpoints and later edits:
the salvage took about a second, the restore three, and every count was right.

**Epochs that only grow.** The survivor does not know the last epoch that a client saw, and nobody else is left to ask. So the
new cluster begins 10^12 epochs later, which takes 95 years at the shortest epoch of 3 ms. A cluster now has an *origin*, the
epoch at which it is empty, and an empty store opens there. The salvage records the origin that it needs, and `restore`
refuses a cluster below it, so forgetting the flag does no harm.

The models in `testing/spec` assume one lost disk, and within that nothing has changed: the new rule only makes a member wait.

**Still silent:** one member wiped and another rolled back to an older copy, at once. An older copy looks like any other.

## A zone down, and a member restarted

**Problem.** A member that starts must [hear from both peers](../replication/coordinator-recovery.md). With a zone down it cannot, so one restart
stops everything. That was documented, but its log said that it waited for a majority, which it had, and the status said nothing.

Now the member knows whom it waits for. Its log, the log of any node that cannot register, `/_epochal/status` and `epochal status`
name the address and both cures, and `cluster restart` refuses to restart a member while another is out, unless forced.

**What would remove the trap** (reasoned about, none built):

| Option | Verdict |
| --- | --- |
| Five members, as 2 + 2 + 1 | A member that may have forgotten must hear from enough others to meet every majority that it was in: three of the other four. Losing a zone of two leaves it two. No cure. |
| Six members, two in each zone | A majority is four, so three of the other five are enough, and a lost zone leaves exactly three. It also leaves no majority *while* the member restarts, but that ends by itself. |
| Nine, three in each zone | A majority is five, four of the other eight are enough, and a lost zone leaves five. This removes the trap and the pause. |
| Trust the disk after an orderly stop | A copy made while the node was stopped has the same mark. And a crash or a power cut leaves none. |
| Trust the disk if the machine has not rebooted, by a counter in memory that outlives the process | Cures an upgrade or a crash, but not a reboot. It is a second place for state, which containers and snapshots of running machines get wrong silently. |

Nine members is the real cure, for clusters of nine nodes or more. It is not cheap. Every replica reports to every member and
every partition follows them all, so that traffic triples. Every round of reads would wait for five answers instead of two. And
the leader's lease, the order of elections and the models all count on "any one peer makes a majority". That is a price on every
request, against a double fault that a single command now visibly cures: start the absent member anywhere, on an empty disk.

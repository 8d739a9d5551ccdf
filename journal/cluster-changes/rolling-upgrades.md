# Upgrading while the cluster serves

> **In short.** All nodes keep to one cluster version, which an operator raises. Each value is written in the oldest version that can hold it, so until
> then any node can go back.

**The problem.** Two builds could work together only if the protocol's one number and the format's one number were the same. Otherwise the way was a backup and a
restore, with the writers stopped. And nothing made anybody raise those numbers: `da9bb75` changed a message, and both stayed as they were. Postcard writes neither names nor field
numbers, so an old node would have read that message as another value, without an error.

Our replicas also apply each epoch for themselves, and compare digests. Two builds that priced a write differently would outvote each other.

## The version

It is in the coordinator's state, as in etcd, CockroachDB and Kafka. Each node says what it supports when it registers. Raising the version is an entry of the same log, so a node that
goes back either comes first and prevents it, or comes second and is refused. Each epoch's head carries the version, so all replicas change their rules at the same epoch.

**The operator finishes an upgrade.** In etcd the version rises by itself with the last node. Then there is no time in which every node runs the new build and can still go back, which is when most bugs show.
The price is a command that can be forgotten. The status names it, and the next build refuses to start until it has been given.

**A member of the coordinator takes part before it registers,** so refusing registrations is not enough. One that went back at the wrong moment would apply later commands by its old rules. So its state machine stops at the
entry that raises the version, and its peers refuse its connections from then on.

## The encoding

Only the last was built, so there are no numbers for the others.

| Option | Why, or why not |
| --- | --- |
| Protocol buffers, or another encoding with field numbers | An old node skips a field that it does not know. That is what we must not have: it would apply the epoch without it. And every message would be rewritten. |
| A version for each connection, as in Elasticsearch | Frames are encoded before a connection exists. Slices and records are encoded once, and then go to several nodes and to disk. |
| Each node writes the version that it knows the cluster to have | A node that had not heard yet would drop a new field as it passed a record on. Every encoder would need to be handed the version. |
| **Write each value in the oldest version that can hold it** | Chosen. The writer needs to know nothing, no field is ever dropped, and a value has the same bytes in every build. |

A value that needs a later version is begun in the first, and begun again when it meets such a field. For an epoch's head that wastes a few bytes' work. The first version has no tag, so its
messages and files are as long as they were. Later ones take four bytes more.

## The guard

`serde-reflection` traces types from a list of roots, and needs their names to be unique. We have several called `Report`, `Entry` and `Record`, most of them private, and a list of roots is
one more thing to forget. So the guard parses the sources, and writes a line for everything that derives `Serialize`. It takes a rename for a change, and cannot see a layout that is written
by hand. For those there are a directory of each version, and a hash of what three epochs come to.

## What it was tried on

Version 6 is small but real. It puts the version in the epoch's head, which changes the coordinator's messages, the feeds and both kinds of log. It also changes a rule of the coordinator, the [limit on indexes](../storage/many-indexes.md).
No rule of a partition differs between 5 and 6, so that path has been used only by the check that stops an old build.

| Run | Result |
| --- | --- |
| Six real nodes, with one binary passing for both builds | No request failed. |
| The same from a binary of `3b62cbd`, which has no version 6 in it, to one of `61a03ac` | No request failed, in three runs. |
| 400 seeds of the simulation, with restarts in any order, going back, and orders to finish that race with that | Every promise held. |
| The guard, with the change of `da9bb75` undone | It fails, and names the enum. |
| The simulation, with heads of version 6 as soon as every node could read them | It fails in the first seeds. |

The load on the real nodes is light: five clients, each with a few bulks and searches during each restart.

**The first runs of the simulation failed,** 3 of the first 12, and the fault was the test's. A lone lane of faults allows 30 s for all nodes to be well, and the operator kept restarting them. That time now counts from the last restart.

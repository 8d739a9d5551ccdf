# Bringing the data of old releases to a new build

**The problem.** Three releases have stored data: `2cfd397` (cluster version 4), `de33e19` (6) and `b2e1ba4` (7). The directories of the first did not open at all, and no test
covered the way by a backup. For the others, the tests had single nodes with three fields, and their "previous build" was this build with a lower version number.
That cannot show a change of meaning that both sides share.

## Directories that are too old

| Option | Outcome |
| --- | --- |
| A frozen reader of data format 4 and segment format 2 | Not built. A directory that was killed has writes only in its logs, so the old rules for replaying the coordinator and the partitions would have to stay too. |
| A page of steps: start the old build, back up, found, restore | Kept only for clusters on several machines. A client that writes after the backup loses that write, and a forgotten `--after-epoch` makes epochs go back. |
| `epochal migrate`, which runs the old program on a copy | Chosen. It takes under 400 lines, and reads nothing of the old formats but a node's name and address. It costs a stop, a second directory, and open points in time. |

The command holds the old directories' locks and moves the gateways to other ports, so no client can write to either cluster while it runs.
It does not keep the old numbers of partitions and groups. Version 4 fixed those at the founding to leave room for growth, and they now follow the nodes.
Six nodes of `2cfd397` with 63,642 Debian packages were migrated in 17 s, with debug builds on four busy cores, and every source was the same afterwards.

**A mistake.** The single node of `epochal serve` was first run on any free port. That passed its test once, and then hung. A node of version 4 follows the addresses in its roster, so if it reads that
before it has registered again, it looks for its coordinator at the old port for ever. Of 30 migrations, 13 had not ended after 25 s. The command now finds the old address in the coordinator's files
and has the node advertise it, and all 30 end. A `--port` option would have hung whenever it was forgotten. The tests had moved the recorded cluster's ports too, which `migrate` never does, and now leave them.

## What the tests compare

`tools/release/record` has each release's own program fill one node and a cluster of three, and saves the directories, a backup and the release's answers. The six archives take 1.1 MB.
Pins and idempotency keys expire by the log's time, which stands still in an archive, so the recordings do not age.

Equal answers are not enough. A posting is removed by analyzing the old source again, so a change of analysis leaves terms behind that no search shows. The tests therefore edit
and delete every old document, and then read the groups' stores, in which every term's count must be zero.

`tools/release/check-upgrade` does the same around a rolling upgrade of six real nodes of `b2e1ba4`.

**A mistake.** Its first run made 49,829 edits to 10,000 documents, so hardly a document of the release was left to compare at the end. It now edits only every other document.

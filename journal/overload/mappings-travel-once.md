# Mappings travel once

> **In short.** Epochs no longer carry their mappings over the network, and a large change of the catalog comes from one member, on a lane of its own. Beside a bulk that makes 12 MB of mappings, 24 nodes received 420 MB in place of 1,200, and no search failed.
> [Compressed](#compressing-them), that is 110 MB, and writes on four crowded cores wait for about a second.

## The problem

`wide_mappings_fill_the_members_links.py` showed that new mappings reached each node about six times. A gateway's round fetched the catalog from all three members. A node asked all three for a late epoch, which carried the mappings too. All of it used the lane of the small calls.

## Options

| To tell that a node has a mapping | Outcome |
| --- | --- |
| A hash of it | Not built. Each member would hash every version, and a collision would have replicas diverge. |
| A version in the coordinator's state | Not built. Every place that changes an index would have to raise it. |
| **The first epoch since which a member has seen it unchanged** | Chosen. It needs no state, and a member that has forgotten only causes a fetch. |

A change of up to 16 KB comes with its epoch, since every node lacks it. Partitions still log the mappings with each epoch, so that a record can be applied, lent and salvaged by itself. The leader still counts their weight for that.

## Each change, by the script

These are single runs of a debug build, with 24 nodes on four cores of a busy machine.

| | Received, MB | Failed writes | Failed searches |
| --- | --: | --: | --: |
| Epochs without mappings, and one download of the catalog | 1,186 | 16 | 10 |
| And the two changes below | 420 | 7 | 0 |

**A wrong guess:** that the first row would be all of it. The second row's changes were not run apart.

- **A member was given up as soon as it missed a ping.** One that serves two dozen downloads does that, so all three were asked after all. Now the next is asked only once nothing has come for 700 ms.
- **A partition asked its peers for a record after 500 ms,** while its node was still downloading the mappings. Each partition got them once more that way. It now waits for as long as they keep arriving.

A relay sent its gateways the whole catalog at each change. If that is over 64 KB, it now has them ask the members, which send only what has changed.

## Compressing them

An optimised build still had writes wait for 1.45 and 1.50 s, and I took that for a want of cores. But a profile showed idle ones. The nodes received 486 and 504 MB, all from three links of 1 Gbit/s, which is 1.3 s. So both downloads are now compressed, with Zstandard at level 1.

| Three runs each, nearly by turns | Received, MB | The slowest write, s | The slowest search, s |
| --- | --- | --- | --- |
| Before | 486, 464, 477 | 1.45, 1.50, 1.36 | 0.97, 0.97, 1.03 |
| Compressed | 118, 110, 107 | 0.92, 1.15, 0.73 | 0.41, 0.73, 0.36 |

No request failed in any of them, so the failures above were those of a debug build. The script's names repeat far more than a shop's do, which flatters the bytes. The second build also had a quarter of an hour of other changes.
A member compresses anew for each node, which would lose on links of 10 Gbit/s if it had few cores.

## What is left

A node that is both a gateway and a holder of partitions gets a mapping twice. And every partition decodes and logs all mappings of an epoch, even those that it has no write for, because a salvage rebuilds one partition's record from another's.
Stored scripts and pins are still sent whole with each change of the catalog.

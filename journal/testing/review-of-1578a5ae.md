# The review of 1578a5ae

Thirteen independent tests of release 0.10 reproduced 115 bugs on real processes. Each had one narrow part, read its code for weak places first, and tried where it meets another feature.
Their scripts are in [testing/reproducers](../../testing/reproducers/README.md). Each bug that has been fixed has [an entry](../bugs/README.md#the-review-of-1578a5ae), and the others are among the README's [known issues](../../README.md#known-issues).

| Letter | Part | Bugs |
| --- | --- | --: |
| C | The coordinator | 3 |
| W | Writes and bulks | 10 |
| L | Overload | 4 |
| F | Followers and promotions | 17 |
| B | Backups | 10 |
| R | Restarts, upgrades and members | 18 |
| S | Storage | 2 |
| V | Vectors and hybrid search | 22 |
| Q | Searches, analysis and clients | 14 |
| J | Tasks and the feed of changes | 5 |
| I | Importing | 10 |

A number after a K names a bug that our own records had admitted.

## What further tests found

Three more independent tests, of the coordinator's members, of clients and of operators' tools, found 20 other bugs in the same release: 4, 9 and 7.
Five tests then tried to break the fixes, and found 22 more: 5 in bulks and backups, 6 in vectors, searches and importing, 5 in the coordinator, 4 in followers and late writes, and 2 in planned restarts. Most were other routes to a bug that had been called fixed.

Before the fixes at the system's limits landed, three more tests found 12 bugs: 1 in the core, 5 in vectors and limited keys, and 6 in followers. The one of the core also checked its record against the promises, 18 of them for the first time, and found no loss and no wrong answer.
Four tests then tried to break those fixes, and found 18 more: 4 in members and tasks, 5 in followers, 3 in admission and catching up, and 6 in searches. Several were caused by a fix, and one of those lost writes in a forced promotion. The cures of those 18 have had no further test.

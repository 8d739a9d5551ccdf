# Steps waited for their own slots

**How it showed.** Random searches were sent to two builds, in order to compare the answers. After a minute one node answered no search at all, not even a `_count`, though its cores were idle and it
still served documents. That lasted until some phrases' timeouts of 60 s had ended, and began again when they were retried. No answer was wrong.

**The cause.** A step has one place for its slot, as if it did one thing at a time. But a pass matches up to four shares of a phrase's candidates side by side, and with a slop each of them pauses now and then.
The first to pause takes the step's slot into the line, and the second asks for a new one. A share that then finished left its slot with the step, which kept it while the other share waited in line.
Once every slot of a node was held like that, nothing gave one back. A node has two for each worker, and fewer after a costly step. `561f1393` has the bug too.

**A wrong guess.** We first blamed probes of the node's own groups, which can be answered at once. Conjunctions of many words never stood still. Nor did phrases with much work in each share, since every further pause hands a slot on.

| Option | Outcome |
| --- | --- |
| Match the shares one after another, once all their positions have come | It mends this caller only. |
| **Take the slot away whenever the step as a whole waits** | Kept. A pause holds its slot by itself, and not in that place, so it loses nothing. The cost is one uncontended lock for each wait. |

**The test.** `testing/reproducers/overload/steps_wait_for_their_own_slots.py` sends 20 rounds of 12 such phrases to nodes with one worker. Three builds without the fix stood still in the first, first and fourth round.
It holds with the fix, and without it if the searches go one at a time.

# One rule of admission

> **In short.** A gateway has only so many reads and edits under way, and the rest wait in line there. Only a line that stands is refused. How many are under way goes by what finishes in time,
> and by a congestion window that follows the transit of epochs. [The results](../../results/overloads.md) say which aims that meets.

**The problem.** Nothing limited the writes in the cluster until an overload had been proved, and the proof took the longer the worse the overload was. With 399 nodes on five cores, seconds of work
were let in first, and timed out with an unknown outcome. [Three](../bugs/v11-l1-an-overload-after-a-stall-was-never-refused.md) [cures](../bugs/v11-l3-many-gateways-let-in-too-much.md) and
[a trial](refusing-only-where-it-helps.md) each mended a part.

## The rule

| Part | What it replaces | Why |
| --- | --- | --- |
| Reads and edits wait in line for a turn, also before any overload is known. | The reads' own semaphore, and no limit for writes | What waits costs the cluster nothing, and is refused cleanly. So a stall need not be told from an overload in haste. |
| The *transit* of epochs is the epochs under way divided by their rate. Each round brings both. | Timing one epoch until a later round saw it | It needs no new message, and a slow gateway finds the same value as a quick one. |
| Writes may take 1.5 s while the transit is short, and 500 ms once it is long. | The trial of whether refusing helps | It tells a slow gateway from a busy cluster at once, and by no guess. |
| The share falls while both the transit and the rounds are slow, and grows only while it is used. | A fixed share that fell only once a gateway was refusing | Together they mean a lack of cores. Either alone has other causes, in which searches must go on. |
| A share of under one request is an overload by itself. | Proof by three periods | A gateway that finishes a write each second has no periods to speak of. |
| The writes' usual `timeout` scales their room, and the transit that counts as late. | A limit for each write, in an overload only | Those who overload a cluster set its pace, and one hasty client among many does not. |
| A rise of the watermark counts as progress. | A write that timed out counted | It is the same evidence, and comes sooner. |

Members also answered each node's question about the disks' headroom by going through all groups, which took 8% of their time on 399 nodes. One answer now serves for 2 ms a group. Its gain was not measured alone.

## What was tried

Each row is one run on 399 nodes and five cores, at five times a capacity of 305 searches a second, while builds used the machine's other cores.

| Rule | Searches done, % of capacity | Edits done | Unknown, % of the edits sent |
| --- | --: | --: | --: |
| As it was | 228 | 106 | 19.8 |
| The line, and a share of 15 that falls while the cluster is starved | 175 | 32 | 24.9 |
| A share that begins at 2, and grows only while it is used | 132 | 117 | 1.1 |
| And under one request it refuses at once; the transit follows sooner; two slow rounds are needed | 111 | 88 | 0.0 |
| The same from 1.3, with half as much gain again | 170 | 98 | 0.1 |
| The same from 2, but late from 250 ms, and down to 4 in the cluster | 137 | 100 | 0.0 |

The last row still refused some requests at half of the capacity, so its thresholds were not kept.

## Wrong guesses

- **That a line alone would do.** With one turn at each of 132 gateways, and a line behind it, searches ran without a pause and took all five cores.
- **That a share could fall fast enough.** It is steered by rounds, and those took a second once the cores were full. It has to be small beforehand.
- **That a stall of any length can count as one short period.** After one, each period took 2 s, and the proof took 10 s. Only the first is short now.

## What is left

- On 399 nodes, the first three or four seconds of an overload still acknowledge few edits. About 200 are let in before two rounds have been slow, and they wait until the searches have given way.
- There, edits take about 300 ms even at the capacity, and a `timeout` of 400 ms gets most of them refused. Thresholds that were a third as high raised the edits that were done only from 29% to 38%, and refused requests at half of the capacity.
- [Disks that become slow under the load](../bugs/v11-slow-disks-passed-for-a-queue.md) pass for a queue.
- A gateway whose writes take over 1.5 s however few they are still refuses most of them. More room would be as much more latency in each overload that leaves epochs prompt.

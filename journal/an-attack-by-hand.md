# An attack by hand

**The problem.** [The accounts](metering-requests.md) and [the budget of an epoch](bounding-an-epoch.md) had been tested by those who wrote
them, and the search had been rewritten since. So somebody else wrote [124 hostile inputs](../tools/amplify/by_hand/inputs.py) from the manuals alone.
They were sent to three nodes of 1G that held 150,000 listings, while a bystander searched, patched and read through every gateway.

All runs were on 32 cores with a load average of 110 to 280 from other work, with the cluster at a slightly higher priority. So times are long, and each
figure is from one run. The first build was `86cba73`.

## What they found

No answer was a 500, every malformed request got a 4xx, and the bystander never read a wrong value. But:

| Input | On `86cba73` | Cause |
| --- | --- | --- |
| One search with 64 `terms` aggregations | A node at 4,195 MB | Replicas had no accounts |
| One with 32 sort keys and 10,000 hits | 1,115 MB | The same |
| One with 64 times 256 ranges over arrays | The watermark stood for 3.5 s. After that and the next input, a gateway had no majority for over three minutes. | Each value met each range, in a step that counted as short |
| 500 filters from 30 clients; 140 prefixes from 8 | The bystander got 503s | Filters did not count towards a step's effort |
| A phrase of 500 words | No answer 20 s after the timeout | Its check never paused |
| 200 bulks of 8 KB, each document with another of 400 fields | 2,037 MB, and the watermark stood for 3 s | Every column had a place for every row |
| 30 bulks of 490 KB at one gateway | The bystander's writes there got 503s | They shared batches with its writes, and made slices that were paced as large |

## The cures, and the wrong guesses

**A step has an account,** from the same pool as the node's requests. Collectors charge it as they grow. They cannot fail in the middle of a scan
without a `Result` on every hot path, so a refusal is kept aside, and the pass ends at its next pause. The gateway charges for what it merges.

- *At first a step could have as much as a request.* But the four steps of one search then filled the pool between them, and a search that could never fit
  got a 429, which invites a retry. Now a step has a fifth.
- *Then a step that grew large was merely moved off the workers.* With 60 clients the node still reached 1,132 MB, since nothing limited how many large replies were in
  transit. Now a short step may have 2 MB. One that needs more is sent again as a long one, of which a gateway has four at a time.

**Long steps were not really aside.** With filters and aggregations counted in a step's effort, one search of 1,000 ranges still cost its gateway the majority.
A handler is first polled in the task that reads its connection. `block_in_place` frees the *worker*, but that task stayed blocked, and with it the
calls for the watermark on the same connection. A long step now yields first.

**A phrase's words become numbers, and its check pauses** about every millisecond, so the ordinary timer ends it. Only looking at the deadline would have let it
keep one of the 16 turns of large requests for as long as its `timeout`, which may be an hour.

**That made a new finding: 1,380 MB, with little of it in use.** The first guess was a phrase's 100,000 candidates, which now come in pages. It did not help. Sent alone, the same
input took 647 MB. After the long phrase, the node had 382 threads: each time that work leaves a worker, another thread is started unless one is idle, and the
allocator keeps megabytes for each. A node now has at most one for each 16 MB of its budget. With those 64, 60 facets at once still took 1,223 MB, so a
node of up to 2G also ends a thread that has been idle for 100 ms.

**A column with fewer values than one row in 16 is sparse,** in feeds and memtables. It lists the row of each value. Raising the price of a place would have
refused honest bulks, and would not have helped a memtable, whose rows come from many epochs. The 200 bulks then took 667 MB, and the watermark stood for 0.4 s.

**A write goes in a batch of its own if its slices would be paced as large.** The first guess was that large slices counted too much against small ones. That is now
bounded too, but was not the cause: only the bystander's writes at the flooded gateway failed.

## Holes that were known

**Several requests could use up an epoch's reserve.** A third of it is now shared equally among the epoch's requests, or among 128 if there are more. The other
two thirds are enough for the costliest document. To give each request a fraction of what is left would have failed after five of them.

**A bulk of 6 MB took a node from 11 to 620 MB.** Its 600,000 distinct terms had been blamed. A profile showed that they were tags with `doc_values`, so each
went with its row to all four groups, and into two hash tables there: some 190 bytes, at a price of 50. A keyword that is new to a group's column in an epoch now costs 300
more, after the first 65,536, and counts towards the pacing of writes. The price is a compromise. At 800, a bulk of 100 MB with dynamic mappings would by arithmetic no longer fit.

**A bulk of tiny patches was granted 960 million on a node of 1G,** as much as the largest body. It now gets half. From 7G up nothing changes.

**SIGBUS has no cheap cure.** A handler could map zeros over the page, so that its checksum fails and the replica mends itself. But it would need
a table of all maps that is safe in a signal handler, and would compete with the runtime's own handler. A restart has the same effect, so
[the manual](../docs/operations.md#when-a-file-is-damaged) says that.

## What the fuzzer then found

- **Signatures took time in the square of a document's texts** (`--seed 1 --first 51`, with 500 multi-fields), which no price covered. A version now signs 16 texts at most. That
  bulk stood the watermark for over 2 s, and now for 0.3 s.
- **Thousands of placed terms of 240 bytes took all three nodes past 1G** (`--first 83`), since an index's splits travel with every epoch. The bulk that was in hand was blamed first, and
  then the resending of its slices. A profile showed terms being encoded. Only terms of up to 48 bytes are now placed, and the case peaks at about 500 MB.

## What is open

- **The number of an index's splits is not bounded in bytes.** With 1,024 shards and short terms, they can still add hundreds of kilobytes to each epoch.
- **A burst of 60 facets over a million values** cost a gateway its majority for a moment in one of the last two runs. Each is first tried as a short step, in its connection's task.
- **A step pauses only between batches of rows,** so filters or aggregations over huge arrays can outlast a timeout by seconds.
- **A node of 1G has little slack.** Half of it may be freed pages, and `--seed 1 --first 71` passed the budget after other cases, on a build before the last change to threads. Alone it takes 860 MB.
- **The fuzzer has not run for an hour without a finding.** [The results](../docs/fault-results.md#hostile-requests) say how long it has.


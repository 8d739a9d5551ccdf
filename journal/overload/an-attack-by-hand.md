# An attack by hand

> **In short.** Hostile requests found memory and time that nothing bounded on the replicas. Each step of a search now has an account, and costly steps
> leave the workers.

**The problem.** [The accounts](metering-requests.md) and [the budget of an epoch](bounding-an-epoch.md) had been tested by those who wrote
them, and the search had been rewritten since. So somebody else wrote [124 hostile inputs](../../testing/amplify/by_hand/inputs.py) from the manuals alone.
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
[the manual](../../docs/troubleshooting.md#when-a-file-is-damaged) says that.

## What the fuzzer then found

- **Signatures took time in the square of a document's texts** (`--seed 1 --first 51`, with 500 multi-fields), which no price covered. A version now signs 16 texts at most. That
  bulk stood the watermark for over 2 s, and now for 0.3 s.
- **Thousands of placed terms of 240 bytes took all three nodes past 1G** (`--first 83`), since an index's splits travel with every epoch. The bulk that was in hand was blamed first, and
  then the resending of its slices. A profile showed terms being encoded. Only terms of up to 48 bytes are now placed, and the case peaks at about 500 MB.

## What was left, and its cures

**A burst of 60 facets cost a gateway its majority.** It had been seen once. Sent eight times in a row, it gave the bystander a 503 four times. Each search
had 37 words, so a burst is some 2,000 passes. Each ran for about 15 ms, passed its 2 MB and ended, all without ever waiting. A step that does not wait never leaves the task that reads
its connection, so they ran there one after another, with the calls for the watermark behind them. Steps also begin their time only when they are read, so
the nodes went on for 9 s after the last answer. Now, for a second after any step has gone 5 ms without a pause, every step leaves that task first, and so
takes its place in the scheduler's line. To do that always would cost every ordinary step a task.

| Eight bursts | With a 503 for the bystander | Connections' time in stretches of over 10 ms | Busy afterwards |
| --- | --: | --: | --: |
| Before | 4 | 38 s | 3 to 8.8 s |
| After | 0 | 1.3 s | under 1 s |

Both ran at a raised priority. Without that, at a load of 70 to 190, a node of eleven workers got 1.4 cores, and both builds failed. After the change it was the watermark that stood, for up to 6.7 s, since every worker
then had a step in hand. That was put down to the machine, wrongly, as the next finding showed.

**Twenty fuzzy searches stood the watermark for 2 s** (`--seed 1 --first 324`), every time. A memtable had 120,000 terms, and each step sorted all of them to look at the first few. It now sorts a growing
share at a time. But any costly step would have done the same, since applying an epoch is a chain of tasks and each waited for a worker. So while steps are costly, they get two thirds of the workers, and not two slots for each.
The time that passes cannot tell that, since on a busy machine a cheap step is often kept from its core for 5 ms, and the main job would lose most of its slots at its peak. So a slow stretch only has the next second's steps read their thread's CPU time, and
that decides. With both changes the watermark stood for 0.12 s. They were not measured apart.

**A search's passes were not charged for** (`--first 258` and `264`). Each carries all of the query's terms, and up to 64 are made at once for each group, though only four are sent at a time. One search of 2 MB took a node from 337 MB to its 1,024.

**A step over huge arrays is abandoned by unwinding** (`store/read/time_limit.rs`), as one that meets damage is. Smaller batches would not have done, since one row
can be read a thousand times, and a `Result` from every read of a column would have cost the hot path. The store counts the values of arrays, and looks at the clock after each 16,000. A short step
gets 50 ms and is then sent again as a long one, which gets until its timeout.

**Placements are bounded in bytes** by the coordinator (`catalog/placement_limits.rs`). Reading that code showed a worse product than the known one: each settlement keeps a copy of
all its index's splits, so 256 of them within the horizon made 65,536 in the catalog. Those are bounded too. A term may always go home, since that is how room is made.

**A node of 1G passed its budget** in `--seed 1 --first 131`, with 23 documents of 6 MB at once. A build that counted allocations showed 955 MB resident for 708 in use. Freed pages
were given back only ten times a second. With the allocator's delay at zero it was 790 MB. That costs page faults, so it is now zero only within 704 MB of the budget.

**Nor were profiles** (`--first 619`). Each lists up to 1,024 shards as a tree of JSON, and an `_msearch` of 178 KB asked for 1,024 of them.

## What is open

- **The node that was gone** before the first input of one run on `86cba73` is not explained. Its log was not kept, and the kernel's shows no kill. It has not happened again.
- **The costliest document takes 0.4 to 0.75 s of CPU to refuse,** where its price says 0.32, and the watermark stands meanwhile. On a machine with a load of over 100 for 32 cores, that has several times come to the 2 s that is a finding.
- The limit on a node's threads has no test, and that slow steps leave their connection has only one of the scheduler's part.
- [The results](../../results/fault-results.md#hostile-requests) say how long the fuzzer has run.

## A second attack, on the newer features

Nested objects, score functions, points, patterns, suggestions and more aggregations came later. Somebody who wrote none of them read their code and wrote
[142 more inputs](../../testing/amplify/by_hand/features.py). They went to three nodes of 1G, on 32 cores with a load of 10 to 70. No node died, panicked or passed 555 MB, and no answer was a 500.
Nor was any of 5,482 random searches with extreme numbers. In 2,897 more, a page of five and a count agreed with the list of all hits.

| Finding | Cause | Cure |
| --- | --- | --- |
| Sixty clients with 30 patterns each, over keywords of 157 bytes, stood the watermark for 1.3 to 8.1 s | A step's walk of a dictionary never pauses, and was bounded in terms, however long they were | Each 16 bytes that a pattern reads count as one more term. In four bursts it then stood for 0.4 to 0.7 s. |
| A histogram of numbers beyond 2^53 repeated its buckets with their counts. With keys that overflow, it had no buckets. | Empty buckets were made by adding 1, 2, 3 and so on to the first key | Each key is at least the next float. Infinite keys are too many buckets. |
| A `case_insensitive` pattern of 190 classes was answered 2 s late | The parser visits each character of a class, and cannot be interrupted | The classes may span Unicode four times |
| `rest_total_hits_as_int` was ignored in inner hits and top hits | They have bodies of their own | They take it from their search |
| `_name` and `inner_hits` were ignored in a `rescore` | Its query's parts were thrown away | They join the search's |

What is open:

- **That burst of patterns still slowed the watermark,** for up to 1.8 s on a debug build. Whether a step's CPU time was measured was decided when it arrived, so a burst that arrived before any of its steps had ended
  could keep all the slots. It is now decided for each stretch. That cure was read from the code, and the burst was not sent again.
- **A hedged step carried the time that was left when the first copy was sent,** so a replica worked on after the answer: for 2 s after a timeout of 5 s, and for 6.6 s after one of 8 s. Each copy now gets what is left. That has no test of its own.
- A sum that overflows is shown as `null`. Of two corners of a box that disagree about a side, one is taken without an error.

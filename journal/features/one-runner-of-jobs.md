# One runner of jobs

**The problem.** A write by a query ran inside its HTTP request. OpenSearch's Python client leaves after 10 s, and a `_reindex` then stopped half-way. Snapshots and a live reindex
would each have needed the same loop again, with their own retries.

**What there was.** A request with an `Idempotency-Key` already kept a bookmark in the coordinator after each page, and its batches were sealed only once and only while that
bookmark stood. That is all that exactly-once takes. It lacked only somebody to go on unasked.

| Option | For | Against |
| --- | --- | --- |
| A table of jobs with its own cursors and keys | One clean structure | A cluster at version 7 would need the bookmarks as a second mechanism, beside old gateways that read them |
| Every request gets a made-up key and a record at once | One path | A small request takes 5 epochs and not 3, by count. Receipts have room for about 8,000 requests in ten minutes, so 13 a second would get a 429 |
| **A bookmark, plus a record once the first page has not sufficed** | Small requests are as before. Version 7 runs the same loop, without the record | A request of one page is not in `_tasks` |

**The lease decides nothing.** Two runners of one job are safe, since the coordinator takes a step only from the lease's holder, and a batch only for the standing bookmark. So the
lease can be short: 4 s, renewed every second.

**Two kinds of step.** A write by a query reads a pin, so a repeated step makes the same batches and is given their results. A live reindex reads fresh epochs and cannot. For such a kind the runner first
keeps the same cursor under a new number, which turns away whatever an earlier try has left on its way.

**Cancelling** must not leave out a batch that a dead runner had applied. The cancelling bookmark is therefore refused if a batch has followed the last one, and the step is replayed first.

**What it costs.** A request of many pages without a key now takes one more epoch for each page, for its bookmark. That was not timed. Several pages for a bookmark would win it back.

**What did not move.** Sweeps, regrouping, conversion and transfers keep their loops. Their state is in the catalog already, they must run at version 7, where there are no records, and they are
below the crate that parses requests.

A second look did not change that, and found the same of the backup to a directory. It writes on the client's machine, which no gateway can reach, and it is the only backup of a cluster at version 7. Salvage writes its format with no cluster at all.
As jobs, each of these would need its old loop beside the new one for as long as version 7 is served.

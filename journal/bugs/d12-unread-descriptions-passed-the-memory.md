# D12: Answers that nobody read were on no account

**How it showed.** A read key asked for the status of 500 indexes, 10 MB, and did not read it. Twenty such shut out another key's bulks, and a hundred passed `--memory`:
`testing/reproducers/overload/unread_status_answers_pass_memory.py`.

**The cause.** The status, and descriptions of mappings, settings and aliases, were built without asking the account. A finished answer can only be overdrawn for.

**The fix.** They are charged for as they are built, an index at a time. The status must never be refused, so where there is no room it leaves `shards` empty, with a `Warning`.

**The test.** `descriptions_of_many_indexes_that_nobody_reads_stay_within_the_accounts`. Before, accounts of 85 MB held 442.

**What it cost.** A description of many indexes can get a 429, or a 400 that names `--memory`.

## The status lost its shards

**How it showed.** A reader who compared the documents with those of `de33e19` found that the fix had made them promise less: there the status always had its `shards`. The dashboard and `epochal status` would show no index.

**The fix.** Where there is no room for the list, it is written 32 shards at a time, as the client takes them (`http/batches.rs`). Each batch is read from the newest status, of which a gateway keeps one anyway.
So a client that does not read holds only its place in the list. `filter_path` is applied to each batch.

**The tests.** The test above now demands every shard beside the unread answers, and failed before. `batches_come_to_the_same_as_a_whole_reply_under_any_filter` is for the joints.

**What it cost.** Such an answer is neither indented nor compressed, as was already allowed where memory is short. Its later shards may be of a later status than its first.

## Attacked

A tester of that fix found that the list ended halfway, as a well-formed 200, if a later status had no shards for want of a majority (`streamed_status_is_cut_short.py`). An empty first batch could also make `[,{`.

The batches are now read from a status that the gateway keeps for them. A newer one takes its place only if it has all of its shards, or at least as many, and a status without shards is not sent in batches.
`a_status_that_is_sent_in_batches_is_whole_though_a_later_one_has_no_shards` is the test. It costs the memory of one more status, on a gateway that has once been short.

The witness took an answer without a `Content-Length` for a lost one. It now also takes one in chunks, whose reader fails unless it sees the last.

A status in batches was whole and well-formed under ten filters, and `epochal status` read it.

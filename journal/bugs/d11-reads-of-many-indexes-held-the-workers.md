# D11: Small reads of many indexes held the workers

**How it showed.** With 500 indexes, some hundreds of `_validate/query`, `GET /_mapping` or waiting health checks stopped all writes for 20 s:
`testing/reproducers/overload/reads_of_many_indexes_hold_the_workers.py`.

**The cause.** Work left the workers by the size of its request, and these are tiny. Their work is in proportion to the catalog. Each health check also gathered the
status of every shard for itself, twenty times a second.

**The fix.** Validating, and describing mappings, settings and aliases, reckon their work from the indexes that they cover. They take a turn off the workers, and look at
the deadline between indexes. A gateway gathers one status at a time, and all who asked before it began share it.

**The test.** `clients_that_ask_for_the_status_together_share_its_calls`. The turns have no test but the reproducer.

**What it cost.** A status may wait for the one before it, which takes up to 0.6 s while a node is silent. These reads get a 429 when all turns are taken and many wait.

## Attacked

Hundreds of clients repeated each listing: `testing/reproducers/overload/listings_hold_workers_and_memory.py`. `/metrics`, `_field_caps`, `_cat/aliases` and `_mapping` did no harm.

- `GET /_index_template` held writes for 7 s. It now takes a turn, and holds none.
- `_cat/indices` took a node of 1G to 1.1 GB. It is now charged 16 KB for each index, so it can get a 429, or a 400 that names `--memory`.
- Its counts were outside admission, so 400 such clients with 750 indexes on four cores still held a write for 4 s. `_cat/nodes` held one for 4.5 s in a later run, as each request asked every node
  for the size of every index.

Now a gateway makes each of these *surveys* once at a time, for all who were waiting when it began (`gateway/status/survey.rs`, `http/observe/counts.rs`): the status, the sizes and the counts.
No client gets one that began before it asked. A listing no longer copies each mapping, and is charged only for its rows. The shards of a large status are counted and sorted off the workers.
In the reproducer a write then took 0.4 s, in a debug build. A listing may wait for the count before its own, which takes up to 2 s while a group is silent.

`clients_that_list_indexes_together_share_the_searches_that_count_them` failed before. With sharing switched off, `clients_that_ask_for_the_status_together_share_its_calls` failed too, with 4,413 calls.
The same attack found [patterns of names](d11-patterns-of-names-held-the-workers.md). Hundreds of `_cat/shards`, `/*/_count` and waiting health checks, and `_mget` and `_bulk` by thousands of aliases, held a write for under 2 s.

A second attack had thirty clients list 1,000 indexes, once with timeouts so short that they left in the middle of a count. Another wrote through one gateway and then listed its own index through theirs.
All 11 of its listings had its write, and only its row. They took up to 1.3 s.

# D11: Patterns of names held the workers

**How it showed.** With 9,000 long aliases, sixteen reads with a timeout of 1 s stopped all writes for 10 s or more, if their URL listed a thousand patterns:
`testing/reproducers/bad-input/patterns_of_names_hold_the_workers.py`. Any endpoint that takes indexes would do, and so would `_alias` and `_cat/aliases`. A plain `_cat/aliases` from 200 clients held a write for 5.6 s.

**The cause.** D5's, at the gateway. Each pattern was tried on every name, on a worker, with no look at the deadline. The listings also went through all aliases for each index.

**The fix.** The work is estimated from the patterns and the names, and takes a turn if it is long. It looks at the deadline as it goes. Aliases are chosen once for all indexes.
The estimate for describing an index now counts its aliases, `analysis`, `_meta` and dynamic templates. An `_msearch` gives way after its first eight searches, since one that finds no index waits for nothing.

**The test.** `patterns_that_choose_indexes_and_aliases_are_tried_only_until_the_timeout`, which failed before.

**What it cost.** Such a request gets a 429 when all turns are taken and many wait. A name without a star takes no turn in a search.

## Attacked

With 1,000 indexes and 9,000 long aliases, 100 clients chose indexes by two patterns, and half of their requests got a 429. A count by a pattern with one star was answered every time, within 0.8 s.

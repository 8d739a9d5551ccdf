# B1: A facet went by what a later epoch had done to a column

**How it showed.** A facet counted 5,625 where the total was 6,000, or the search panicked, while a write brought a field's first
document with two values: `testing/reproducers/search/facet_miscounts_while_a_field_turns_multivalued.py`.

**The cause.** A snapshot sees a prefix of a memtable's rows, but asked the live column whether any row has several values. A pass asks
twice for each batch of matches: whether to look rows up, and how to count. A later epoch could change the answer in between.

**The fix.** A memtable's column remembers each *shape* that it has had: its bounds, whether it has gaps or arrays, and how many keywords. A snapshot
takes the shape of its own epoch, and does not see a column or a keyword that came later.

The rest of what a search reads from a memtable or a cache was gone through, by reading, and left as it is:

| What | Why no answer depends on it |
| --- | --- |
| Postings, rows, deletes and terms' counts | They are cut off at the snapshot's extent or epoch. |
| A list's highest frequency | It is read once, and is only an upper bound. |
| The sorted terms | They include later ones. Those that count towards a limit on expansions are checked against the epoch's counts, and the others match nothing. |
| The column cache and the global ordinals | They copy what never changes: full blocks, and keywords' ordinals. |
| The filter cache | A chunk serves only its own epoch and later ones. |

**The test.** `what_a_snapshot_tells_of_a_column_owes_nothing_to_later_epochs` in `store` failed before the fix.
`searches_on_threads_are_exact_while_later_epochs_change_the_shape_of_the_data` in `search` has three threads search while new fields, arrays, gaps and wider
ranges are applied and flushed. It looks for a race, and failed in most runs before the fix.

**What it cost.** A memtable keeps 40 bytes for each epoch that changes a column's shape, and each epoch looks at every column once. No format or protocol changed.

**Attacked.** The test on threads was run 65 times, six at once on four cores of a busy machine, and never failed.

# B10: A reissue changed random scores

**How it showed.** Splitting a hot term changed the seeded `random_score` of documents that nobody had written, and so what passed a `min_score`:
`testing/reproducers/regrouping/splitting_a_term_changes_random_scores.py`.

**The cause.** The score was said to go by `_seq_no`, but hashed the version's seq. Those differ after a reissue, and the groups knew only the seq.

**The fix.** The rows of a reissued version have its `_seq_no` in a column, and the score hashes that where there is one. Other documents score as they did.

**The test.** `a_reissue_changes_no_random_score`.

**What it cost.** One more number in the rows of reissued versions, from cluster version 7, and one more column to read for such a score. A document that version 6 reissued
has no such number: see [below](#after-a-reissue-at-version-6).

## Attacked

A cluster grew from 3 nodes to 15, which regrouped and repartitioned an index that nobody wrote, and was restarted. 142 searches gave the same answers throughout, but for the order of ties. They had seeded scores
with a `min_score`, in a filter, over a phrase, ids or nested objects, in a `rescore` and in `top_hits`. Nothing was found.

## After a reissue at version 6

**How it showed.** In `testing/reproducers/reissue_after_version_6_changes_scores.py`, all 100 reissued listings changed their scores, and all 200 their places among ties, both before the upgrade and once more after it.

**The cause.** Groups know a document that version 6 reissued by its new seq. Version 7 then gave them its `_seq_no`, which they had stopped going by.

**The fix.** A reissue keeps whatever number the groups have been going by, and the document's own row remembers that for the next one.

**The test.** `a_hit_that_version_6_has_reissued_keeps_its_place_among_ties_at_version_7` failed without the fix. The script now sees no change after the upgrade.

**What it cost.** One more number in a partition's row of a reissued document, from cluster version 7.

## What is still open

A reissue *at* version 6 still changes both, so that script is still expected to fail. No build can make such a reissue unseen. The rows and feeds of an epoch must be the very bytes that a replica of `de33e19` makes of it,
and those have no room for the old number. Any search may be answered by such a replica, which goes by the new seq. To reissue nothing until the upgrade is finished would not do either: a gateway of `de33e19`
reissues by itself, and without reissues a cluster can neither regroup nor finish splitting a hot term.

# B10: A reissue changed random scores

**How it showed.** Splitting a hot term changed the seeded `random_score` of documents that nobody had written, and so what passed a `min_score`:
`tools/reproducers/splitting_a_term_changes_random_scores.py`.

**The cause.** The score was said to go by `_seq_no`, but hashed the version's seq. Those differ after a reissue, and the groups knew only the seq.

**The fix.** The rows of a reissued version have its `_seq_no` in a column, and the score hashes that where there is one. Other documents score as they did.

**The test.** `a_reissue_changes_no_random_score`.

**What it cost.** One more number in the rows of reissued versions, from cluster version 7, and one more column to read for such a score. A document that version 6 reissued
has no such number. Its score changes once more, back to what it first was, if it is reissued again.

## Attacked

A cluster grew from 3 nodes to 15, which regrouped and repartitioned an index that nobody wrote, and was restarted. 142 searches gave the same answers throughout, but for the order of ties. They had seeded scores
with a `min_score`, in a filter, over a phrase, ids or nested objects, in a `rescore` and in `top_hits`. Nothing was found.

## What is still open

That one more change is a reissue that clients can see, as is every reissue until the upgrade is finished. `tools/reproducers/reissue_after_version_6_changes_scores.py` is expected to fail:
all 100 reissued listings changed their scores, and all 200 their places among ties, both before the upgrade and after it. It ends for a document once it has been written or reissued at version 7.

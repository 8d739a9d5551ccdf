# The plan decided whether a script failed its search

A review of [P8's fix](v8-p8-p9-needless-scripts-failed-searches.md) left the lead that pruning could skip a document for which a script fails. A test with random plans showed it at once: a filter that fails for one old match gave a 200.

## The cause

Failures were looked for only after a pass had met one. A pass skips what cannot reach the page, and stops counting at its limit, so that depended on the plan and on the replica's segments.

## The fix

Each script is tried first among all the documents that reach it. The error is that of the newest one that it fails for.
Two common shapes need no such trial, since no plan can skip a match of theirs: a `script_score` around the whole query, and a sort that is led by a script.
Nor do the later pages of a scroll. A first version tried the script for each, which made a delete by a query quadratic.
That version also showed that a script was not guarded by a later one, such as one in `must` beside one in `filter`. Now it is, wherever the later one does not fail itself.
To fail only for hits of the page would have been cheaper, but a document whose filter or score has failed has no place to go by.

The test is `a_script_fails_a_search_for_any_match_whether_or_not_the_page_needs_that`.

## The cost

Any other search takes one more search for each script, which runs it on every document that the other clauses let through. A filter by a script no longer stops at `track_total_hits`.

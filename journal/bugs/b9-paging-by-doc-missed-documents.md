# B9: Paging by `_doc` missed documents that nobody wrote

**How it showed.** With `search_after` by `_doc` and no point in time, a third of an index at rest was missed, or came twice:
`testing/reproducers/paging/paging_by_doc_misses_after_reissue.py`.

**The cause.** `_doc` is a version's seq. Splitting a hot term, or regrouping, reissues documents under new seqs between two pages.

**The fix.** It gets a 400 that says what to do instead, as paging by `_shard_doc` did already. Sorting by `_doc` is as before, and so are scrolls and paging under a pit.
To sort by `_seq_no` instead would have been steady, but postings are not in that order, so each page of an export would have ranked every match.

**The test.** `paging_by_doc_takes_a_point_in_time`.

**What it cost.** A client that paged this way must open a pit, scroll, or sort by a unique field.

## Attacked

`_shard_doc`, `_msearch` and several indexes are refused alike.

## Paging by `from`

**How it showed.** With nobody writing, hits that tie moved between two pages: `testing/reproducers/paging/paging_by_from_misses_after_reissue.py`.

**The cause.** Ties fell by seq, and a reissue gives a new one.

**The fix.** They go by `_seq_no`, which [reissued rows keep](b10-reissue-changed-random-scores.md). The gateway adds it as a last sort key, so merging, phrases,
`collapse`, `rescore` and `top_hits` all follow. A `_seq_no` is never above its seq, so a posting's seq still bounds its place, and pruning stays sound. Where nothing was reissued,
the order is as before. Scrolls read one epoch, and go on by seq. An explicit `_doc` still is the seq, so `from` with it needs a pit, as `search_after` does.

**The tests.** `a_reissue_moves_no_hit_among_its_ties`, `no_reissue_moves_a_hit_whose_ties_go_by_seq_no` and `paging_by_doc_takes_a_point_in_time`. The random histories
of the `search` crate now reissue, and half of their searches have the new key.

**What it cost.** A new kind of sort key, from cluster version 7, and one more number in each hit, which then takes an allocation. A reissued version that ties with the last hit of the page can
no longer be skipped by its seq, so its row is read. At worst, a `match_all` of an index that was regrouped and not written since reads one number of every row. That was not measured.
A document that version 6 reissued has no such number, and [keeps the place that it got then](b10-reissue-changed-random-scores.md#after-a-reissue-at-version-6).

## Attacked again

On a real cluster, 91 searches were paged by `from` before and after over 1,000 of 6,000 tied documents were reissued: eleven kinds of query by eight orders, `collapse` and `post_filter`, each with and without
an exact total. So were `top_hits`, `inner_hits` and two indexes at once. No hit moved. Scrolls, and `search_after` under a pit, then visited each hit once. Nothing was found.
No YAML test of OpenSearch that sorts by `_doc` has a `from`.

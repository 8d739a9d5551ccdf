# B8: A scroll in random order skipped documents

**How it showed.** A scroll or a pit with an unseeded `random_score` missed a third of the documents, and gave others twice:
`testing/reproducers/paging/random_scroll_skips_documents.py`.

**The cause.** Each compilation of the query drew a new seed, so each page was cut from another order.

**The fix.** The seed is made from the epoch. Equal requests at one epoch get equal answers, on any gateway. Without a pit each page may read
another epoch, so `search_after` by such a score gets a 400 that asks for a seed or a pit.

**The test.** `a_shuffle_without_a_seed_holds_still_under_a_pin_and_nowhere_else`.

**What it cost.** Two unseeded searches at one epoch get the same shuffle. An idle cluster has a new epoch each second. No format or protocol changed.

## Attacked

On three processes, with writes between the pages and each from any gateway: scrolls by the score, by a field's shuffle, and with a `min_score` in the query or in a filter each gave every hit once. A `_delete_by_query` of a
random half of two indexes deleted its total. Hits, buckets and explanations of one search agreed. `search_after` without a pit was refused inside a `wrapper`, ascending and as a second key. Nothing was found.

# C13: Large documents stalled a regrouping, and a hot term's move

**How it showed.** With 16 partitions and other writes going on, an index with one document of 6 MB was never regrouped
(`testing/reproducers/regrouping/large_document_stalls_regrouping_under_writes.py`). In an idle cluster, a hot term that twelve large documents had was never moved
(`testing/reproducers/regrouping/large_documents_stall_a_hot_terms_move.py`). A client's patch or deletion of such a document failed likewise, and was told to send smaller bulks.

**The cause.** A reissue is paid from the epoch's reserve, which shrinks with the partitions that the epoch writes to. And the sweep of a hot term never sent a costly one alone.

**The fix.** A write that came alone and could not be paid for is sent again by its gateway, as a batch of its own, with an allowance that does for any document. The coordinator
already bounds an epoch's allowances, so no rule changes. A keyed write goes the second time under a key that is derived from its own, where a retry finds it again. Regrouping and sweeping now share the code
that sends a costly reissue alone.

**The tests.** `a_write_that_comes_alone_fits_beside_writes_to_every_partition` and `a_hot_term_is_moved_although_large_documents_have_it`. On four cores the first reproducer did not
quite fail before the fix: its regrouping ended after 40 s, and now ends at once.

**What it cost.** Such a write takes two epochs, and waits for its turn at its gateway, or gets a 429 where it got a 400. Every single write is copied once more, without its source. That was not measured.
While 30 clients patched one document of 2 MB for 20 s, another client's slowest write took 3.8 s before and 3.5 s after, in one run each.

## Attacked

Reading the second try against the promise of idempotency keys found two ways to apply a write twice.

- The first key expired 11 minutes after the first try, but the second try may come minutes later, after a 429. A retry within the promised time of that found neither key. The coordinator now also looks for the second
  (`a_key_lasts_as_long_as_that_of_the_second_try_which_applied_its_write`), which doubles its lookups for a new key.
- A gateway of the last release answered a retry with the first try's 400, although the second had been applied. So a keyed write has a second try only from cluster version 7. `a_keyed_write_has_no_second_try_until_the_upgrade_is_finished` fails without that.

A further reading found two more. The coordinator looked for a second try's key at version 6 too, so a writer who chose its keys could have made old and new members
disagree: `a_key_of_version_6_is_not_taken_for_that_of_a_second_try` failed before that was mended. And a gateway that heard of the upgrade only during a retry gave it the
first try's 400. It now looks at the version afterwards. `a_gateway_that_hears_of_the_upgrade_only_during_a_retry_finds_its_second_try` fails if it looks before.

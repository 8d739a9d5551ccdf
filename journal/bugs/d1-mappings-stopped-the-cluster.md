# D1: Wide mappings stopped the cluster for good

**How it showed.** One bulk of 2 MB gave 256 indexes 998 long field names each, and no node served again, even after a restart
(`testing/reproducers/bad-input/wide_mappings_stop_the_cluster_for_good.py`). With fewer, a bulk of 100 deletes had each node log 200 MB
(`testing/reproducers/bad-input/tiny_bulk_copies_every_mapping.py`). Twenty indexes with synonyms took nodes past their memory
(`testing/reproducers/overload/large_mappings_overrun_the_nodes.py`).

**The cause.** Indexes were counted and not weighed. A gateway that waited for a large catalog asked every member for another copy each 200 ms,
and kept a copy for each of the last five seconds' changes. An epoch carries the mappings that it writes to, and nothing charged for that.

**The fix.**

- A mapping has a weight (`model/weight.rs`). Each index may have 4 KB, so 1,500 small ones always fit, and all share 12 MB beyond that. Templates have 16 MB,
  and so has what is kept only for older epochs. The coordinator refuses growth beyond that, and a gateway refuses just the items of a bulk that would cause it.
- Nothing else is refused, so a cluster that is over the limit serves, and its indexes can be deleted. `epochal restore` asks for the limits to be waived, since version 6 had none.
- A member is asked for the catalog by one call at a time, and leaves out the indexes and templates that the asker has. Copies of the catalog share the indexes that have not changed, and stale reads use the newest copy.
- After an epoch that carries or changes more than 64 KB, the leader seals only light proposals for 60 ms for each MB (`coordinator/server/burden.rs`).
  A reply with epochs ends after 1 MB of mappings. Epochs no longer carry expanded synonyms, with which no document is indexed.

**The tests.** `mappings_are_bounded_together_and_small_ones_always_have_room`, `synonyms_count_as_they_are_kept`, `epochs_carry_no_synonyms_from_version_7_on`,
`a_point_in_time_has_no_mapping_or_template_sent_again` and
`a_round_that_waits_for_the_catalog_does_not_ask_for_more_copies` failed without the fix. `the_limit_on_weight_holds_from_version_7_on_and_only_against_growth`,
`what_was_replaced_is_bounded_while_it_can_be_read` and `a_heavy_epoch_is_followed_by_a_rest_in_which_light_proposals_pass` test the new parts.

**What it cost.** A new limit, rules of version 7, and fields of `Proposal`, `ReadWatermark` and `Watermark`. Writes to heavy indexes wait out the rests: by the formula, 6 ms between epochs for 1,000 ordinary fields,
and 0.75 s for a bulk to all of the 12 MB. So does a request that shares their batch. Any change of the catalog still sends all aliases to every gateway, and all of it to those that ask a relay.

## Attacked

1,490 indexes, each with 40 text fields and their keywords, six aliases and a pattern of its own, were all accepted, and so were ten wide ones beside them. Their backup restored to the same definitions.
That took four minutes in a debug build on a busy machine, as a restore makes its changes one at a time. `Epochal-Restoring` has an effect only on requests that need an `admin` key.

# E39: Versions after a gap in a salvage, and empty numbers in a restore

[E44](e44-a-salvage-gave-a-source-another-version.md) replaces what this entry says of versions.

Each was seen once by a tester. Both are reproduced, and neither breaks a promise.

**A lower `_version`.** A document was written three times, and the record of the second write is in no log. The salvage has the third's source, as version 2.
Only a partition numbers versions, and nothing that is left tells which documents the lost record changed, or how often. The salvage promises all that was acknowledged through the epoch that it prints, which is before the gap,
and needs `--accept-loss` for the rest. A document whose last write is the lost one goes back to a lower version too. To guess higher would be wrong for every document that the record did not touch,
and would refuse the lost writes when they are sent again with their external versions. A version that its write gave is kept.
`a_salvage_counts_no_lost_write_in_a_version_and_says_from_which_epoch_on` holds it to all of that.

**An empty number.** Version 6 indexed nothing for `""` in a number with a `null_value`. From version 7 on, such a document [gets it when it is next written](../../docs/upgrading.md#the-versions), as in OpenSearch, and a restore writes it anew.
With a cluster of `de33e19`, upgraded, a `term` query for the `null_value` found one of two such documents, and both after a restore. Sources and versions were the same, and so is the mapping, which has asked for that answer all along.
To keep the old miss, a restore would need a way to ask for a bug. The test is `an_empty_number_of_version_6_is_restored_as_it_would_be_written_now`.

**What it cost.** No code was changed. The manual now says both.

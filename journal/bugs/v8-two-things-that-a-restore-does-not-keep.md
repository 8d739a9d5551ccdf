# Two things that a restore did not keep

An independent test of the operator's tools found them. Neither lost a document. They were at first left open, for these reasons.

**The reserved aliases of an unfinished index:** `testing/reproducers/backups/restored_unfinished_index_frees_its_aliases.py`. A saved definition has only the aliases that were given, and the end of a fill forgets the reserved ones.
To save both kinds as one would give a partial index its aliases, or else take away those that it had. So they need a place of their own in a backup, in a snapshot and in the coordinator's history, and the end of a fill must tell them apart.

**The lengths of a field that got `"index_options": "docs"` later:** `testing/reproducers/backups/restore_reorders_hits_after_index_options.py`. Such a field goes on counting repeated words, since its lengths must be taken back as they were added.
A restore makes the field with the option, so it scores as the mapping says, and the original does not. To keep the difference would take a hidden parameter in saved mappings.
To refuse the change, as OpenSearch does, would break programs that send their mapping at each start, since `bb576157` did not store the option.

## The fixes

A saved definition now lists its `reserved_aliases` and the fields with `late_index_options`, if it has any. A running cluster saves them only from version 9 on, and earlier releases pass over them.

A restore makes such a field with its first option, and then changes that, as the client had done. The documents of `every_kind.rs` now repeat a word, without which that test could not see the difference.

The reserved names become those of the new fill, which is abandoned and not finished. Their options are not saved, since an abandoned fill never gives its aliases.

The coordinator's history still has no reserved names. So an epoch within a segment gets those of the segment's two ends, and lacks those of a fill that began and ended within that second.
Nor does a backup have those of a fill that ended between its pin and its reading of the definitions.

The tests are `a_text_that_gave_up_its_frequencies_later_keeps_its_scores` and `an_unfinished_index_keeps_the_aliases_that_it_reserves`. Both failed before.

## Attacked

A test of these fixes found three more. Each has its script in `testing/reproducers`.

- `restore_gives_an_alias_early.py`: an index that had both kinds of alias was given its own by a separate request, and so before the other indexes were loaded. Later would not have been one epoch either.
  That was undone, so such an index gets its aliases with all others and reserves none. This stayed open until version 10, whose fills have *withheld* aliases: reserved like the others, never given, and kept when the fill ends unfinished. The test is `unfinished_index_with_an_alias_frees_the_others.py`.
- `unchanged_mapping_is_refused_during_a_restore.py`: the option was changed only after the documents. It now is before clients are let in.
- `restore_reorders_hits_after_index_options_are_taken_back.py`: only the change to `docs` was saved, and not the one from it.

The test of the first two is `a_restore_loads_under_the_saved_mapping_and_gives_no_alias_before_its_end`.

# T: A text that was cut inside an emoji got a 400

**How it showed.** Found by a tester of the clients. JavaScript's `slice` can cut a character in two, which gives `"nice \ud83d"`. OpenSearch takes that, and we refused it in a document and in a query
(`testing/reproducers/clients/half_an_emoji_is_refused.py`). Nothing was lost or wrong, and an import of such a document exited with 1.

**The cause.** [It was chosen](../writes/reading-sources.md), since such a string is no Unicode, but no manual said so.

**The fix.** The source is kept as it was sent. Whoever decodes a value takes the half for U+FFFD, the replacement character, as Lucene does when it makes a term. The body of a search is read in the same way, so a
keyword is found by the text that was written. A partial update does not take one half for another, though they are indexed alike.

The half is still refused where replacing it would change what is stored: in a field's name, an id, a mapping, or a script's source. A script's `params` may have it.

**The tests.** `half_an_emoji_is_stored_as_it_is_and_indexed_as_the_replacement_character` failed without the fix, and the script holds. `half_an_emoji_is_refused_at_cluster_version_6` holds the old rule.
It was [a second reader](../testing/bugs-found.md#from-8964f84-to-5cb3f23) who saw these tests fail, after the fix had been made.
`whatever_was_accepted_is_restored` has always sent such strings, and now takes them through a backup.

**What it cost.** A rule for applying an epoch, from cluster version 7. Until then such a document gets its 400, since replicas of `de33e19` refuse it. Each search's body is scanned once more for backslashes.
A highlighted fragment shows U+FFFD in place of the half.

## Attacked

A tester of the fix found that such a document got a 201 and was never found by its new fields, if it was on its way as the upgrade was finished (`half_an_emoji_at_the_finish_is_never_found.py`).
Its gateway went by version 6, mapped nothing, and left the refusal to the partition, which went by version 7.

Now a gateway that would have had to map a field refuses the document itself, and likewise a patch. `a_source_that_only_a_newer_version_takes_is_refused_and_not_passed_on_without_its_fields` failed without this, and the script holds.
No test covers the refusal of a patch. At version 6, a document with a new field is checked once more.
A second tester found a further cost: at version 6 an update gets the 400 too if the half and a new field are in an `upsert` that it turns out not to need, which `de33e19` took. It might have been stored, so that stays.

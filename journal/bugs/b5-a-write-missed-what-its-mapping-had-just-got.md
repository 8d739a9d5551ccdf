# B5: A write missed the fields that its mapping had just come to bring

**How it showed.** An object with `"dynamic": false` got a field with a `copy_to`. A document that was written right after that had been acknowledged was never found by the
copy, 20 times of 20, and even through the same gateway. OpenSearch finds it.

**The cause.** A gateway aims a write by the catalog that it has, and the coordinator turns the batch away if the rules for unknown fields have changed since. Growth did
not count as such a change. But where unknown fields are passed over, a new `copy_to` makes one of them bring its target, and a new object lets templates at what is inside it.

**The fix.** Those two count as a change of the rules, in a mapping that does not simply add every unknown field.

**The test.** `a_write_just_after_a_mapping_has_grown_gets_the_fields_that_it_now_brings`, which failed at its first case before the fix.

**What it cost.** Batches that are under way at such a change are staged again. It is a rule of the coordinator, so it holds from cluster version 7.

## Attacked

On three processes, bulks of 2,000 documents went beside keyed patches, writes without ids, documents with new objects, and new fields with a `copy_to`. Each acknowledged write
was applied once. At version 7 every field was found. Beside a node of `de33e19`, most of the copies were missed, as docs/upgrading.md says of version 6.

**The fix starved large bulks.** One object with `"dynamic": false` made every new object count as a change of the rules, even one that a document brought elsewhere. In 8 s, one bulk was
acknowledged and two got a 504, and the next bulk, to another index, got a 503. Now a copy counts only if its target is still unmapped, and an object only if it was asked for,
where only templates add fields. In the same run 26 bulks were then acknowledged, and none failed. The test is `an_object_that_a_document_brings_turns_no_batch_away`.

Requests that change the rules some 15 times a second still kept such a bulk out, [until they took turns](e23-changes-of-rules-kept-a-bulk-out.md).

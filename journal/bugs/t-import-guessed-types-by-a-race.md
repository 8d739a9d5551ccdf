# T: An import mapped a price as a float or a long by chance

**How it showed.** Found by a tester of clients and of switching, with `testing/reproducers/import/import_guesses_types_by_a_race.py`. The first document had 9.99 and the second 10. A third to a half of the imports made a `long`, which cut every price off.

**The cause.** Documents are dealt out to eight lanes, and the lane that arrived first decided the type.

**The fix.** The loader remembers each field and kind of value that the cluster has accepted. Before a document with any other, it waits for all lanes. That document and those after it then go as one bulk, with no other under way.
So the first document that has a field decides its type, wherever in the file that is.

**The test.** `the_first_document_that_has_a_field_decides_its_type` failed without the fix. The script holds.

**What it cost.** The command parses each document once more. A file whose documents keep bringing new keys, as into a `flat_object`, is loaded in one lane. A restore is as it was.

## Attacked

Forty fields that began with a fraction at different places in 120,000 lines all became floats, while each node in turn was killed.

# A5: Numeric ids became one

**How it showed.** A `_bulk` of 1,000 documents with 22-digit numbers for ids was acknowledged, and left one document. `1.10` and `1.1` were
one id too. Routings, `_mget`, the `ids` query and a script's `params` lost their digits likewise (`testing/reproducers/writes/bulk_numeric_ids_collide.py`).

**The cause.** A request's JSON became a tree that holds a number in 64 bits, and the id was that number written out again.

**The fix.** An action line's `_id` and `routing`, and a script's values, are taken as the text that was sent. In every other body, the tree keeps a number
as a string of its digits if it is an integer beyond 64 bits, or if it names a document, an index or an alias and a double would spell it otherwise. So a `term` query finds a long
number in a keyword too. `_meta` is only kept to be shown again, so there such an integer gets a 400.

**The tests.** `a_number_that_names_a_document_keeps_its_digits`, `a_script_sets_numbers_as_they_were_written` and `names_and_long_integers_keep_their_digits`.

**What it cost.** A body that has a fraction is scanned once more, up to its last one. That was not measured. A document that an earlier build stored under a
mangled id, such as `9.400111899223197e+21`, keeps that id.

## Attacked

Some 250 searches with long numbers in every place that takes one were put to this build and the last, and their answers compared. Backups of the last with such an integer in `_meta` restore. Found and fixed:

- `9007199254740993.0` in a query was still rounded, and `{"match": {"_id": {"query": 1.10}}}` still meant `1.1`, so a deletion by either took another document. Both now keep their digits
  (`a_deletion_spares_the_documents_whose_numbers_are_the_same_double`). A shorter fraction in a query on a keyword is [a case of its own](e17-an-unquoted-fraction-in-a-keyword.md).
  That `match` has since [become one of those](e33-three-small-differences.md#attacked): it finds what OpenSearch finds, and a deletion by it gets a 400.
- Bytes of a URL's parameter that are not UTF-8 all became one character, so `routing=%FE` was `routing=%FD`. That is now a 400, as in a path (`a_parameter_that_is_not_utf_8_is_refused`).
- The fix had made a 400 of a `size`, a `track_total_hits` or an end of a `date_range` beyond 64 bits, such as JavaScript's spelling of the least long (`a_number_beyond_64_bits_still_does_for_no_limit`).

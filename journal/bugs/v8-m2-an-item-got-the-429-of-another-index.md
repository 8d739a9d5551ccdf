# M2: An item got the 429 of another index

**Who found it.** An independent test of bulks.

**How it showed.** A failed item got a 429 between items of its document that succeeded. Sending it again undid those:
`testing/reproducers/writes/false_429_in_a_bulk_undoes_a_later_write.py`.

**The cause.** A failure behind an item without room is turned into a 429, and that went by the id alone.

**The fix.** It goes by the index too. The name in the request would not do, since an alias and its index must count as one. Nor would the
catalog, since a keyed retry must come to the same answer. So the kept result of a refused item now names its index, as others do.

**The test.** `a_failed_item_is_put_off_only_behind_an_item_of_its_own_index_by_whichever_name`.

**What it cost.** The `_index` of an item that was sent to an alias and refused is now the index, as in OpenSearch.

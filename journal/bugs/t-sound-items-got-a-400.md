# T: Sound items of a bulk got a 400, which shippers drop

**How it showed.** A bulk of 5,000 ordinary descriptions went into a field of n-grams. The 3,462 that were beyond [the epoch's budget](../overload/bounding-an-epoch.md) got a 400
that said "send smaller bulks". Only Epochal's own commands read those words. Logstash drops an item with a 400, and sends one with a 429 again. OpenSearch takes the whole bulk.

**The cause.** One kind of error stood both for "there was no room this time" and for "this can never fit".

## The options

| Option | Verdict |
| --- | --- |
| Give that kind the status 429, and change nothing else | A shipper sends just the refused items again. If each of them needs more than a bulk may draw, or can never fit, it does so for ever. |
| Have the gateway apply the rest in later epochs | The items of a bulk would no longer share an epoch. |
| Raise the budget | That is worth doing for speed, but some bulk is always beyond it. |
| Tell the kinds apart, and see that every request decides an item | Chosen. |

The first three were ruled out by argument, and were not built or measured.

## The fix

- **Three new kinds of error** are a 429 for an item: no room in the epoch or among a request's 256 indexes, no room in the catalog, and an index that is still being restored.
  Replicas compare their results, so an epoch of cluster version 7 records the old kinds. An upgraded gateway gives the 429 for the first even then.
- **The later items of an id are refused too,** by the gateway (`gateway/write/no_room.rs`) or by the partition, whichever refused the first. Otherwise the item that is sent again would undo them.
- **A request of which no item found room has a second try,** in which its first item is granted what any one write may have. If that is too little, it gets the 400.
  This goes by the first try's results alone, so every keyed retry does the same. It needs version 8, since an older gateway would answer a retry with the first try.
- **One large source among small ones** may draw as much as if it came alone, so that it is usually decided at once.
- **A bulk that is too large for the gateway's memory** gets a 413, and no longer a 400.

**The tests** are in `epochal/tests/api/no_room.rs`. They send refused items again as a shipper does, retry every request under its key, and fail if a request decides nothing.

**Mistakes on the way.** The first version left writes by a query looking for the old kind, so that they would have reported an item without room as a failure. A review found it.
It also gave the second try to batches of reissues, and `large_documents_stall_a_hot_terms_move.py` then had 4 of its 12 documents left after 45 s. Without that try the script holds, in 44 s in all
against 39 s on the old build. Each ran once, as a debug build on a busy machine, so the load may have had a part in the failure.

**What it cost.** A shipper now waits for as long as the cluster has no room for its new index, where it used to drop the documents and go on. An ordinary write pays for one look into an empty map, which was not measured.

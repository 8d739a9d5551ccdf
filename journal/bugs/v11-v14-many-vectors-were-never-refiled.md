# V14: listings with very many vectors were never refiled

**Who found it.** An independent test of vectors.

**How it showed.** On nodes of 1G, the backlog stayed for ever once 900 listings had 1,024 vectors each. Only a debug line told.

**The cause.** A batch was a count of documents, which were reckoned at 32 vectors each. It passed the memory of a request, and the same one was made again.

**The fix.** Vectors are fetched until they have a million values, and only those documents are refiled or sampled. A batch that is refused for memory is halved, and a single document that is refused is passed over until the next round. That alone was still moving after five minutes, since each region that was retired had all of those listings reissued. So in nested objects, all regions that are due are retired before any is emptied. A field whose rounds have failed for a minute gets a warning.

**The test.** `listings_with_many_vectors_are_never_refiled.py`.

**What it cost.** A few vectors are fetched twice, where one partition has answered further than another.

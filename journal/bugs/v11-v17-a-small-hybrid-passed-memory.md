# V17: a small `hybrid` passed the node's memory

**Who found it.** An independent test of vectors.

**How it showed.** A search of 800 bytes took a node of 1G to 1.8 GB.

**The cause.** Its filter looked up 65,000 ids, and each of 15 `knn` had a copy, which each further search copied again.

**The fix.** It is [that of Q10](v11-q10-lookups-beside-top-hits-passed-memory.md). The queries of a large `hybrid` also run one after another. To charge for every copy, as version 11 first did, kept the bound but refused the search.

**The test.** `small_hybrid_search_passes_memory.py`, and the story `limit-hybrid` of `amplify`.

**What it cost.** A `hybrid` with over a megabyte of terms takes the sum of its queries' times.

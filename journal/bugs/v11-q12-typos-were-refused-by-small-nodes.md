# Q12: typos in two texts were refused by small nodes

**Who found it.** An independent test of searches and analysis.

**How it showed.** On nodes of 768M, fifteen fuzzy words got a 400 for want of memory. 0.9 answered them.

**The cause.** A sweep was cut into ranges of a million postings, whatever a step may hold, and nothing fell back on passes.

**The fix.** A range has no more postings than a step has room for on a node like the gateway. A sweep that still lacks memory declines. So does the scan of nearest codes, which `amplify` saw refuse a `k` of 10,000 on such nodes. Beside that, a posting's other words are now sorted, and no longer each compared with all, which took a second past the `timeout` with 4,096 expansions.

**The test.** `typos_in_two_texts_are_refused_by_small_nodes.py`, and the story `limit-typos` of `amplify`.

**What it cost.** Small nodes take more ranges, one after another.

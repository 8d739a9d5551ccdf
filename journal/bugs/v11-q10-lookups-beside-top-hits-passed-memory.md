# Q10: lookups beside `top_hits` passed the node's memory

**Who found it.** An independent test of searches and analysis.

**How it showed.** A search of 600 bytes took a node of 1G to 1.4 GB.

**The cause.** Each further search held several copies of the compiled query, and was charged by the size of the body, which has nothing of what was looked up.

**The fix.** All copies of a query share its lists of terms and ids. A search pays for what it compiles of those while it runs, and further searches pay by the size of the compiled query. Fewer of them run at a time if that is large, so that they are answered and not refused.

**The test.** `lookups_beside_top_hits_pass_memory.py`, and `copies_share_their_lists_and_not_their_words`.

**What it cost.** Each search walks its query once more. Terms that are spelt out in a body are charged three times their size more than before, which only the smallest nodes can notice. A shared list is encoded as a `Vec` was, so the record of the last release has the new spelling of the type too.

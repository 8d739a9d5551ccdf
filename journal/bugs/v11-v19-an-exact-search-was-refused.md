# V19: an exact search was refused above 100,000 matches

**Who found it.** An independent test of vectors.

**How it showed.** LangChain's `script_scoring` got a 400, and so did a scroll's second page, a `collapse`, and a `post_filter` beside aggregations.

**The cause.** Only a first page of a query by itself knew how few values it needed.

**The fix.** Under a `min_score`, the values of the matches that are counted are listed too. A later page is found among just the values that follow its cursor, and counted apart. A query that several searches share keeps a function with too many matches, and each search lists what it needs. To raise the limit would have sent 16 MB with every step.

**The test.** `langchains_exact_search_is_refused_above_100000.py`, and `vector_scores.rs` of the API's tests.

**What it cost.** Each page, and each round of a `collapse`, compares all matches again. More than 100,000 that tie, or that are counted above a positive `min_score`, are still refused.

# Small faults of vectors and `hybrid`

**Who found it.** An independent test of vectors saw these, and had no time for scripts. The second was among the known bugs.

**How it showed.**

1. Scores of vectors above 1e30 tied in the wrong order.
2. A `hybrid` refused aggregations beside a `min_score`.
3. Its `top_hits` went by the best of the queries' scores, and in OpenSearch by their sum.
4. The `inner_hits` of a listing with 1,024 vectors of 384 dimensions were refused for memory.
5. Beside 120,000 idle fields of vectors, a new index had not settled after 40 s.
6. Deleting pipelines by a pattern got a 404.
7. A search of two indexes had `k` neighbours from each, and one by a radius missed some.

**The cause.** The first kept the highest values, and not all whose scores tie. The fourth charged for a vector as for a text. In the fifth, one loop looked at all fields in their order.

**The fix.** Values are compared by the scores that they give. Aggregations count the fused hits that reach the minimum, as the total does. The union is a sum. Vectors are charged at their size, and so is all outside the objects, since `amplify` then had a long text refused. Each index has 32 fields looked at in its turn. A pattern gets a 400, since several deletes could not share one key. The last is as in OpenSearch, and as the contract says, so only the guide has changed.

**The test.** `vector_scores.rs` and `hybrid.rs` of the API's tests, and `inner_hits_of_many_pictures_are_refused.py`.

**What it cost.** A `hybrid` with a `min_score`, aggregations and a `post_filter` is fused twice.

# V7: a thousand vectors were not compared exactly

An independent test of vectors found that one search in ten missed a neighbour among 1,000 vectors, if its filter was `match_all`. Only a filter that narrowed allowed the exact comparison.

From cluster version 11, any search of at most 1,024 vectors has it, and so fetches that many where it fetched 64 or more. The test is `a_thousand_vectors_are_compared_exactly_without_a_filter`.

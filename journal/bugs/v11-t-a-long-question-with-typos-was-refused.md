# A long question with `fuzziness` was refused

**Who found it.** An independent test of clients and limited keys.

**How it showed.** Haystack's retriever by words got a 400 for any question of over 255 characters.

**The cause.** It searches all fields, and for a keyword the whole question is one word. A fuzzy word had a limit, since its table of distances grew with the square of its length.

**The fix.** Only the five diagonals within two edits are kept, so the limit is gone from cluster version 11. To pass over the keyword would have missed one that is nearly the same.

**The test.** `haystacks_search_by_words_refuses_a_long_question.py`, and `the_edits_are_those_of_the_whole_table`.

**What it cost.** Nothing.

# T: A script that inverts scores met the plan for rare words

**How it showed.** Found by reading, before any release had it. A `script_score` of `1 / (1 + _score)`, over a query with eight or more rare words, gave wrong scores, hits and totals:
`testing/reproducers/scripts/script_that_inverts_scores_misses_rare_words.py`. One fuzzy word can have that many. The same search with a `search_after` above every score was right, since that takes the ordinary plan.
Compared in that way, 52 of 96 such searches differed, and none of 604 of 15 other shapes, `_score * 2` among them.

**The cause.** The plan for rare words also runs the search without them, and keeps each document's best hit. That is right only if a score never falls when a word is added. Every function kept to that until scripts came,
and the two were written side by side.

**The fix.** A search with a script that reads `_score` takes the ordinary plan. That one already asked `needs_exact_scores`, of which the plan for rare words had its own, older copy. Both now ask the same function.

**The test.** That script failed first, with 12 wrong scores of 2,012. Its control, with two rare words, passed.

**A wrong guess.** The first comparison added an aggregation to force the ordinary plan, and found nothing. The page of such a search is often found apart, by the very plan that was in question.

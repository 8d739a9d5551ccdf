# A second phrase hid the best hits

**How it showed.** Two builds got the same writes and random searches. One answer in some 14,000 lacked a hit, though its total was right: a required phrase, with another under `must_not`.
The hit came back on a longer page, and without the second phrase. Its text had the first phrase twice.

**The cause.** Since `dd24d4af`, a count decides a required phrase for a whole window. The frequencies of its words are then not needed, so each was given as 1, to keep it from being probed for.
But a match for which anything else is still open goes on to the round of phrases. That forgot the phrase's frequency, took the lowest of its words' as a bound, and dropped the match if that could not reach the page.
No release has the bug.

**The fix.** That round keeps a frequency that a window has found, which also spares reading those positions again. And the stand-in for a word's frequency is now the highest, so it is a true bound.

**The test.** `a_text_that_repeats_a_required_phrase_comes_first_beside_another_phrase` has 1,000 texts. The bug needs more candidates than the round takes at once, which is about 170 at the usual limits.

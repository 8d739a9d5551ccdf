# Planting bugs in the signatures and the bounds

> **In short.** Bugs were planted in the bounds by which a search skips postings, and the tests were sharpened until they caught all 28.

**The problem.** A search skips nearly all postings on the word of signatures, codes, the extremes of blocks and bounds of BM25. If one of those is a
little too tight, a page now and then lacks a hit, and nothing else shows it. Property tests compare every search with a naive evaluator, but a test that
passes says little until it is known to fail when it should.

**What was done.** Somebody who had written none of that code read it, found no wrong answer, and wrote 28 bugs of one line each. They are in
`crates/search/planted`, each with a sentence that says what it breaks, and `hunt` there tries them one by one.

| Where | Bugs | For example |
| --- | --: | --- |
| Signatures | 4 | A wrong bit; a long text with the signature of its first words |
| The prefilter and marks | 5 | `Not` takes a possible word for a certain one |
| Bounds of a score, and the rounds | 10 | One repeat is ignored; a word that the query names twice gains only once |
| Codes, extremes and the bounds of blocks | 8 | Off by one at either end; 256 values in a byte that has room for 255 |
| Dead postings | 1 | Certain matches are counted without a look at whether they are alive |

**A second kind of collection.** The random documents of `exactness.rs` have up to 60 words, and numbers that are nearly all between -10 and 30. So bounds are loose there, and
a quantized code is seldom shared by two values. `bounds.rs` has titles of eight words and three lengths, some with 45 words and some with 300 repeats, dense prices, tags whose
lists have extremes and no codes, splits with marks, pins, and deleted listings. Its seeds are fixed, so that a bug which is caught stays caught.

**What it took.** Its first form caught 25. The other three showed what it lacked:

| Missed | Why | Added |
| --- | --- | --- |
| The weakest optional words are added up | All words were equally common, and so weighed the same | Words of different frequency, and boosts |
| A column of 256 values | Ratings had 255 | Either number |
| A code's highest value is one too low | Every page lay in the first code or the last, and a tie went to the newest, which is seen first | A filter on the sorted field, and a second key that prefers the oldest |

Those changes drew the searches anew, and two bugs about missing prices, which had been caught by luck, got through. They now have a test of their own.
All 28 are caught. That was measured with one build that had them all behind a switch, as a build for each was too slow on a crowded machine.

**Were the older tests enough?** Nearly. They were given 21 of the bugs before time ran out, and caught all but `last-code-certain`. Their seeds are random, so that is one draw.

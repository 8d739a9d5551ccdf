# `max_expansions` was cut to 1,024 in silence

**Who found it.** An independent test of the fixes of Q6 and X2.

**How it showed.** A `match_phrase_prefix` with 10,000 expansions counted 1,024 of 3,000 listings: `testing/reproducers/search/max_expansions_is_cut_in_silence.py`.

**The cause.** A phrase shared the parser of fuzzy words, and Lucene cuts the number only for those.

**The fix.** It is cut where a fuzzy word is made. A prefix takes as many words as are asked for, and gets a 400 if that comes to over 16,384.
To refuse a large number at once would have broken clients that send one to mean all, and whose prefixes have few words.

**The test.** `a_prefix_stands_for_as_many_words_as_max_expansions_says`.

**What it cost.** Such a phrase can be 16 times as much work. A lone prefix of over 1,024 words, which OpenSearch refuses, scores 1.

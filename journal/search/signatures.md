# Signatures

> **In short.** Beside each posting is a small Bloom filter of its title's words, which rules most candidates out on the spot. Keeping only the commoner
> words in it saved too little.
>
> **Since then.** A word [sets 2 bits or 5](weighted-signatures.md), by how common it is, and no longer 3.

## Options: ranking them, and the bits for a word

A signature has 62 bits, and each of a text's words sets 3. A prototype had done better by *ranking*. The rarest word of a search drives, so a
posting needs only the words that are at least as common as its own, and the fewer words a signature has, the more it rules out. The price is
a table of word classes that every partition and gateway must agree on, in versions that last as long as the postings signed with them.

Commit `abf4702` has the experiment, and the next one removes it. Its table is an oracle's: the logarithm of how many of 100,000 listings have
a term, for the 10,000 to 15,000 terms that at least 16 have (38,000 with long texts). A row has one signature for a field, so in each group it holds
the words that are as common as the row's rarest there. A category's postings go by the category's own class.

`SIGNATURES=4,ranked KNOWN_LENGTHS=1 RUNS=2 search_cost DIR 10000000 15 10000` gives the second row, and `TERMS=53,103` makes titles of 18
words. Cells with three figures are the mean, the p99 and the p99.9 of the peak's searches. All variants gave the same answers. The machine was
overloaded and each variant is a run of its own, so the last column corrects the CPU by that of the searches with no word, which no
signature affects. Trust it to about 0.03.

| Titles | Signature, bits a word | Candidates moved | Those of "all words, sorted" | Bytes | Messages in a row | CPU, µs | Corrected, relative |
| --- | --- | --- | --: | --: | --- | --: | --: |
| 12 words, 10 million | plain, 3 | 914 / 14,274 / 137,331 | 531 | 2,506 | 7.5 / 10 / 12 | 429 | 1.00 |
| | ranked, 4 | 858 / 14,347 / 140,060 | 387 | 2,371 | 7.4 / 10 / 12 | 409 | 0.95 |
| 18 words, 10 million | plain, 3 | 2,035 / 28,810 / 186,060 | 1,367 | 4,430 | 7.7 / 12 / 12 | 695 | 1.00 |
| | ranked, 3 | 1,750 / 25,730 / 198,175 | 899 | 3,900 | 7.6 / 12 / 12 | 594 | 0.95 |
| 12 words, 2 million | plain, 3 | 258 / 3,926 / 30,705 | 139 | 1,142 | 7.3 / 10 / 12 | 153 | 1.00 |
| | plain, 2 | 264 / 4,307 / 30,705 | 147 | 1,154 | 7.3 / 10 / 12 | 150 | 0.99 |
| | plain, 4 | 265 / 4,138 / 30,705 | 150 | 1,164 | 7.3 / 10 / 12 | 153 | 1.01 |
| | ranked, 3 | 254 / 4,076 / 31,620 | 106 | 1,124 | 7.2 / 10 / 12 | 162 | 0.97 |
| | ranked, 4 | 254 / 4,124 / 31,620 | 107 | 1,132 | 7.3 / 10 / 12 | 157 | 1.02 |
| 18 words, 2 million | plain, 3 | 599 / 9,699 / 72,800 | 345 | 1,741 | 7.4 / 10 / 12 | 181 | 1.00 |
| | plain, 2 | 590 / 9,672 / 72,773 | 335 | 1,724 | 7.4 / 10 / 12 | 224 | 1.02 |
| | plain, 4 | 637 / 10,246 / 72,871 | 396 | 1,808 | 7.5 / 10 / 12 | 206 | 1.03 |
| | ranked, 3 | 530 / 9,404 / 72,796 | 236 | 1,620 | 7.4 / 10 / 12 | 180 | 0.98 |
| | ranked, 4 | 543 / 9,455 / 72,828 | 254 | 1,646 | 7.4 / 10 / 12 | 199 | 0.98 |
| 41 to 71 words, 700,000 | none | 1,789 / 24,219 / 135,195 | 1,709 | 3,383 | 7.7 / 12 / 14 | 373 | 1.00 |
| | ranked, 3 | 1,759 / 23,631 / 156,604 | 1,696 | 3,340 | 7.7 / 12 / 14 | 459 | 1.01 |

**Signatures stay plain, with 3 bits.**

- **Ranking saves about 5% of the CPU at 10 million,** and 6% or 14% of the candidates. It saves a tenth of a message in a row, and nothing at
  the p99.9. Where all words are required it does what was promised, and moves a quarter to a third fewer. But it makes searches for any word
  with a facet worse, by a fifth to a half: their drivers are common words, whose signatures then know nothing of the rarer ones. The gain grew
  from 2 million to 10, so it may be larger at 400, which we did not measure.
- **It needs the gateway to know the lengths of lists.** The table's runs warm up with the very searches that they measure. With the usual warm-up,
  at 4 million, ranking moved *more* candidates: 527 against 452. A plan prefers a list that it knows to be short to one that it has never seen,
  and a ranked signature cannot rule out that rarer word. So the planner would have to use the table too.
- **2, 3 and 4 bits are within 3% of each other in candidates for 12 words.** For 18 words, 2 and 3 are level, and 4 moves 6% more.
- **Ranking does not rescue long texts.** It gives a signature to the postings that have at most 32 words as common as their own, and that saved 2%.
- It made a write to the groups about 4 µs dearer, with a table that was not tuned.

**A wrong guess:** that most candidates are false ones, so that a sharper signature would remove most. Searches of one word or of none have no other
word to rule out, and move as many candidates as the others do. What travels is mostly true matches, which must be verified to be counted, and
postings that are probed for a tag, which no signature covers. We infer that from the classes of searches, and did not count the two apart. At 100 million
it is the other way round, which led to [weighted signatures](weighted-signatures.md).

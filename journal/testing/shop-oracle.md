# An oracle for a shop's searches

> **In short.** The referee checks typos, prefixes, phrase boosts, function scores, facets under a `post_filter` and `collapse` against an oracle that shares no code with the engine.
> It takes about 13 µs of CPU a listing for 2,000 searches, twice the plain oracle's, so some 85 core-minutes at 400 million. All 16 planted bugs are caught.

**The problem.** `shop.toml` was sent and timed, but its answers were never checked, so no figure for it could be trusted, and nothing could be made faster safely.

A plain search names its words, so one pass over the listings scores it. A typo does not: it stands for the 50 nearest words *that are alive at the search's epoch*, and all of them share the highest frequency among them.
So the check (`bench/referee/src/check/shop/`) first takes a census of the words near each typo, then works out what each search means, and only then scores.

- **Searches that are skipped.** A delete's reply need not tell its epoch. If a typo's choice of words depends on whether such a delete came before the search, the search is counted as unchecked, and not excused.
- **Planted bugs.** `tests/end_to_end/naive.rs` is a second, naive engine, with a switch for each bug. One bug, a dead word that keeps its place among the 50, was not caught at first: random typos are seldom near a word whose last holder
  was just replaced. The test now aims searches at the words of replaced titles.
- **CPU by kind.** `referee kinds` reads the servers' CPU time around a run of one kind. With edits running, their CPU drowned the searches'. It now alternates searching with rests of 200 ms, and subtracts what the rests took.
- **Workloads.** `descriptions.toml` adds a brand, a description, default options, eight facets, `collapse` and `match_all`. `natural.toml` has words that are spelt like a language's, since those of `peak.toml` are so dense that every typo has its full 50 neighbours.
  `peak.toml`'s listings and traffic are unchanged.

The engine agreed with the oracle on 1,500 searches of all 14 kinds, with edits running. The figure for 400 million is extrapolated.

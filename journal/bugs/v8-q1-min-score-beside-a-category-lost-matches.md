# Q1: A `min_score` beside a category lost matches

An independent test of search plans found that "oak table", among tables and with a `min_score`, counted 40 matches the first time and 10 from then on.
The total, the facets and any page that was not by score lacked the listings with both words.

## The cause

Once a gateway knows the lengths of the lists, the category's list stands for the commoner words of a union. Its pass takes the rarer words to be absent, and their passes
leave out whoever has a commoner word. That is right if it only matters that a document has some word. A `min_score` names the words again, so it got too low a score in the first
pass, and no later pass looked at the document. The shortcut's condition listed what was known to be unsafe, and nobody had listed this.

## The fix

The conditions are now in `crates/search/src/gateway/shortcuts.rs`. They look at no length, and list what they let in.

- Passes that exclude each other share a union only if nothing else names its words. That is the very fact that the proof needs. Testing for a `min_score` would have cured this case only.
- A pass may overlook a word only if every part of the condition and the score is listed as monotonic. A new kind does not compile until somebody has decided.

We read the neighbouring shortcuts too: rarer alternatives, namesakes, counts from statistics, declined drivers, stages, and the lists that are measured as empty. Each uses an estimate only to choose
among right plans, or relies on a length only if it was measured at the search's epoch.

## The test

The random searches seldom had a union, a keyword and a `min_score` at once, and misled the gateway only about terms that a search had just named. `tests/shortcuts.rs` gives each feature a chance of its own,
runs each search under six sets of estimates, and fails unless each shortcut is taken ten times. It fails on the old code within seconds.

## The cost

A search that counts all its matches, and has a `min_score` or a phrase over the union's words, is driven by the category or by the words, and not by both.

# The HTTP layer

> **In short.** A search is parsed as a tree from which each known key is taken, so that whatever is left over gets a 400. Tests replay OpenSearch's
> recorded answers.
>
> **Since then.** A gateway [glances at documents' keys](../writes/dynamic-mapping.md), and options that cannot change an answer
> [get a warning](libraries-and-tools.md#refuse-ignore-or-warn) and not a 400.

**The problem.** At the target load a search may cost about 500 µs of CPU in all, and an edit about 60 µs on each
replica. The edge must take little of that, answer as OpenSearch does, and never ignore part of a request.

## Requests as trees, responses as bytes

Options for search bodies, the first and last only reasoned about:

- Structs derived with serde. Fast, but the DSL has shorthands, keys that are field names, and numbers in quotes.
  That takes untagged enums, whose errors do not name the fault.
- **A `serde_json::Value` from which the parser takes what it knows** (chosen). What is left is refused by name, so
  forgetting an option gives a 400 and not a wrong answer.
- A parser of our own that borrows from the body. Worth writing only if the tree shows up in a profile.

Measured with a throw-away loop: one thread, release build, the system allocator, a busy machine.

| Step | Time |
| --- | --- |
| Parse the benchmark's fullest search | 8.9 µs |
| Compile it against the mapping | 6.9 µs |
| Write a response of 24 hits | 2.2 µs |
| Cut an `index` item out of a `_bulk` | 0.42 µs |
| Cut out an `update` item, with its wrapper | 0.71 µs |

So JSON takes under 4% of a search's budget. Documents are not parsed at the gateway at all. The partitions have to
parse them anyway, and a bad one becomes its item's error there.

`serde_json` keeps the last of two equal keys, which would drop a clause of a query in silence. A small visitor
refuses them, as OpenSearch does.

## Ask OpenSearch, and keep its answers

The API tests replay about a hundred searches against answers recorded from OpenSearch 3.9. Asking corrected three guesses:

- We expected BM25 for `term` on a keyword. Every match scores 1. A `boolean` field does get BM25, which at first we did not
  follow, as it had no postings. [Now it has](listings-search.md).
- We expected `minimum_should_match` to be capped at the number of clauses. It is not, and nothing matches.
- We counted the buckets below `min_doc_count` in `sum_other_doc_count`. OpenSearch does not. This was the one answer
  that differed on the first replay.

Its own answer was wrong once: for `exists` on a text field that is empty in one document, it returned seven hits and
a total of six. The recorded search adds a filter, with which the two agree.

## Bodies

A body is charged to a budget as its bytes arrive. Charging the declared length would let a few idle connections lock
everyone out. The first 64 KB are free, so that loads cannot starve searches. A refused body is still read and thrown
away for a while: closing a socket with unread bytes resets it, and turns a clear 429 into an unknown outcome.

# B13: Corners of queries gave other answers than OpenSearch's

**How it showed.** Thirteen requests got a 200 with other hits, scores or sums: `testing/reproducers/search/corners_of_queries_answer_wrongly.py`.

**The causes, and the fixes.** Each was a rule of Lucene's or OpenSearch's that had not been copied. OpenSearch 3.9 was asked about each, and about its neighbours.

| Case | Now |
| --- | --- |
| An `analyzer` for a field that is no text | Each word is looked for as a value. That came with the fix for lenient queries, and has its recorded answers here. |
| `must_not` alone | Its `minimum_should_match` does not apply. |
| A boost of 0 | The query only filters, so no function adds to its score, and a `min_score` inside sees the score without it. |
| A named query | It keeps its boost. |
| `geo_shape` | Its boost is 0 unless one is given, even 1. |
| A lone clause of a `query_string` | It has no `bool` around it just if it came first and has no sign. |
| `minimum_should_match` in a `query_string` | It reaches the clauses inside a boost, such as that of `"fields": ["title^2"]`. It had been ignored there. |
| `\uXXXX` | It is a unit of UTF-16, except in a pattern. Without four digits it is refused. |
| `analyze_wildcard` | The last word before the `*` is unfinished, even if a hyphen or a stop word follows it. |
| `>5` | It is a range, unless the word is looked for in a list of `fields`. |
| A class in a `regexp` | Whatever follows a hyphen ends its range. So `[a-]` is never closed, and is refused. |
| A `case_insensitive` `regexp` | Ranges in classes keep their case. So the limit on wide classes, which were slow to fold, has gone. |
| `preference=_shards:N` | It is refused in every read, and in the headers of `_msearch`. Shards here hold terms, not documents. |
| A sum that overflows | It is `"Infinity"`, also in `avg`, `stats` and `extended_stats`. |

**The tests.** `corners_of_queries_and_dates_are_opensearchs`, with OpenSearch's recorded answers, and `a_preference_for_some_shards_is_refused`.

**What it cost.** The three refusals above. No format changes.

## Attacked

No `case_insensitive` pattern of 1,000 characters, of `\W`, `\D`, `\S` or classes of all Unicode, took as much as 0.7 s, and a `query_string` takes no regular
expressions. 180 query strings agreed with OpenSearch. Two things differed, and now have recorded answers.

- A field that `docvalue_fields` names twice was shown once, so of two formats of a date one was lost. Each mention now adds its values, and is paid for.
- A sum that had overflowed became `"NaN"` if its `missing` overflowed the other way. It now stays infinite. In OpenSearch the sign is that of whichever
  documents come first, so it can still differ.

## Analyzers on fields that are no text

**How it showed.** `testing/reproducers/analysis/analyzers_on_other_fields_differ.py`. Of 552 such queries that were put to OpenSearch 3.9, 61 differed, some in their hits.

**The causes, and the fixes.**

- With an `analyzer`, `cross_fields` made a group of the texts alone. All fields are now one group, so each word may be in any of them.
- `match_bool_prefix` with an `analyzer` took its last word for a value in a number, and for a prefix in a keyword even if a space followed. It is now a prefix
  just if it is unfinished, which a number, a date and `_id` refuse.
- Without an `analyzer`, it looks for the whole value in a `flat_object`.

**The test.** Ten more searches in `corners_of_queries_and_dates_are_opensearchs`.

**What it cost.** Those refusals. No format changes.

**Attacked.** 507 more of `multi_match` and `match_bool_prefix`, over texts, keywords and numbers with and without an `analyzer`, had OpenSearch 3.9's hits and scores, or were refused by both.

# Reading sources without a tree

> **In short.** Documents are analyzed, merged and filtered by one cursor over their JSON text, without building a tree.

**Problem.** For each edit, each replica of a partition merges a patch and analyzes two sources, the old and the new.
Each search filters a page of 24. At 25,000 searches a second that is 600,000 sources.

**Options**, on a 443-byte listing (`cargo bench -p epochal-source`, three runs on a shared machine):

| | Time |
| --- | --- |
| Only building and dropping a `serde_json::Value` | 2.5 to 2.9 µs |
| A cursor over the text: analysis, with all checks | 1.9 to 2.9 µs |
| The same: merging a price edit | 1.2 µs |
| The same: keeping three fields | 0.8 µs |

A serde visitor was only reasoned about. It would need no tree either, but it does not show a number as it was written
(`1.50` in a keyword field is `"1.50"`), and it cannot both look inside a value and copy it unchanged.

**Choice.** One small cursor, `source/json/`, under all three. Each is tested against a twin that works on a tree.

**What OpenSearch 3.9 does** was asked of a running one, with about 90 odd values, bounds, texts and filters. Surprises:

- The JSON number `2024` in a date field, or as a bound, is the year.
- Rounding up fills in only the time of day: `lte: "2024-03"` ends with the first of March.
- A `term` on a date that has no time matches the whole day.
- A text without any word still `exists`.
- The standard analyzer keeps emoji, and keeps runs of Thai whole. Unicode's annex 29 alone does neither.

**Where we differ, knowingly.** We refuse comments in JSON, half a surrogate pair ([no longer](../bugs/t-half-an-emoji-is-refused.md)), a field name that ends in a dot,
named time zones other than `UTC`, years of five digits written as a date, and nesting beyond 100 levels. We accept
spaces around a quoted `long`.

**Left open.** A field is found by scanning the schema, which suits tens of fields better than a thousand.
The tokenizer was later [rewritten](../features/every-code-point.md).

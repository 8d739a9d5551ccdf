# B12: Dates were misread in formats and zones

**How it showed.** Ranges, buckets and pages were wrong where a date had a `format` or a `time_zone`, and a day with two midnights had two buckets:
`testing/reproducers/mappings/dates_misread_in_formats_and_zones.py`.

**The cause.** Each option read its dates in its own way. Two guessed from a date's letters whether it had an offset, some forgot the format, and
`date_histogram` had a second, smaller language of formats.

**The fix.** `DateReader` reads every date of a search, and the parser tells it whether the date had an offset. A `date_histogram` reads and writes with the
same formats as a mapping, in its zone. A day, week or month starts at the first of two midnights. OpenSearch 3.9 was asked about each place:

| A JSON number in | Is |
| --- | --- |
| A query, an `origin`, a `date_range`, `include`, `exclude`, `missing` | Read in the format |
| `search_after`, `extended_bounds`, a `range` aggregation, a `composite`'s `after` | Milliseconds |

Two of its answers surprise, and are copied. A `time_zone` moves a count from 1970 as it moves any date without an offset. And `/d` rounds to the second
of two midnights, if the date is after it.

**The test.** `corners_of_queries_and_dates_are_opensearchs`, with OpenSearch's recorded answers.

**What it cost.** No format changes, and the dates of documents are read as before. What OpenSearch refuses because it is not in the format is now refused too,
such as milliseconds in a `date_range` of a field whose format is `yyyy-MM-dd`. A `range` query with both milliseconds and a `time_zone` finds other hits than before.

## Attacked

Some 2,100 searches, most of them about dates, were put to this build, the last release and OpenSearch 3.9. None that the other two take is refused, and
OpenSearch does move a count from 1970 by a `time_zone`. Three things differed, and now have recorded answers in the same test.

- **Clocks that go back across midnight,** as St. John's did from 00:01 to 23:01. The 59 minutes after that were counted in the new day, and belong to the old one.
  Both buckets are then in two pieces, so each is counted by a further search.
- **Steps of days or months into an hour that comes twice** always took the first, as `-1d` did from the next night. They now keep their offset, and so does `/M`.
- **A `date_histogram` of a `long`** had a `key_as_string`, and read the bound `"2020"` as a year. It now does so only with a `format` or a zone.

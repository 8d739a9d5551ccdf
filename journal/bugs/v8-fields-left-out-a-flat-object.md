# `fields` left out a `flat_object`

**Who found it.** An independent test of regressions and other routes.

**How it showed.** `fields` gave nothing for a `flat_object` or for a key inside it, with a 200.

**The cause.** Such fields were skipped, since their keywords are not their values.

**The fix.** From cluster version 9, the objects are given as the source has them, and a key gives its values as strings.
Copying OpenSearch 3.9 was ruled out. It gives a string such as `{x=1, y={z=[q, 2.5]}}`, which cannot be parsed, and gives all of that for a key of the first level too.

**The test.** `fields_shows_a_flat_object_and_its_keys`.

**What it cost.** One more pass over a hit's source for each such field that is asked for.

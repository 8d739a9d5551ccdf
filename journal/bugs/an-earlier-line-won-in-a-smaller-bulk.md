# An earlier line of an import could replace a later one

**How it showed.** Found by reading the loader. A line is told to come in a smaller bulk, while a later and cheaper one with its id is applied. The first was sent again alone, and won.

**The cause.** The later line was sent again only if the earlier had met a higher version.

**The fix.** It goes again in both cases.

**The test.** `a_line_that_is_sent_again_in_a_smaller_bulk_does_not_replace_a_later_one` failed without the fix.

**What it cost.** Such a document is written twice, which its `_version` shows.

## Attacked

Of 20,000 ids that came twice, the later line won each time, with a node killed meanwhile. A bulk that must be split was only read, not run.

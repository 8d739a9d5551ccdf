# A copy went by its first source, and not by its template

**Who found it.** An independent test of regressions and other routes.

**How it showed.** A `_reindex` of a `float` and a `long` made a `float`, so 20000001 counted as 20000000. In an index that a script named, and whose template had a `copy_to`, 9.5 counted as 9.

**The cause.** The fix of M11 took the type from the source of the page at hand, and took an index that was yet to be made to have no mapping.

**The fix.** With several sources, a field with fractions becomes a `double` unless all of them map a `float`. An index that is yet to be made has its template's mapping.
That alone still gave a `float`, since dynamic mapping asked the copy only about a field that began with a whole number. It now also asks about one that begins with a fraction, so a single source's `double` stays one too.

**The test.** `a_copy_goes_by_all_of_its_sources_and_by_the_template_of_a_new_index`, and `reindex_cuts_or_rounds_by_two_more_routes.py`.

**What it cost.** One more look at the catalog for each page with new numbers. A `float` that only some sources have becomes a `double`.

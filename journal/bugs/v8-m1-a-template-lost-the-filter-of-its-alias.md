# M1: A template lost the filter of its alias

**Who found it.** An independent test of definitions.

**How it showed.** An index that was made by `PUT /{index}` got its template's alias without the filter, and a delete by that alias took
everybody's documents. Backups saved the template without it too: `testing/reproducers/mappings/template_loses_the_filter_of_its_alias.py`.

**The cause.** Templates had a printer of aliases of their own, which was older than filters. Its text is parsed again for each new index.

**The fix.** They use the printer that indexes use. A stored template also has its parsed aliases, which were always whole, so whatever reads
the text takes the aliases from those. That mends the templates that `bb576157` stored without rewriting any, which would have
had to wait for version 9. Indexes and backups that were made from the short text cannot be mended.

**The test.** `the_alias_of_a_template_keeps_its_filter_in_a_new_index_and_in_a_backup` and
`a_definition_that_was_stored_without_its_filters_gets_them_back`.

**What it cost.** Filters now count towards a template's 64 KB, except in a restore.

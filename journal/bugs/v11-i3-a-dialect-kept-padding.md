# A dialect ignored `--spaces trim`

**Who found it.** An independent test of `import`, with the exports of real databases.

**How it showed.** The ids of a `char(10)` kept their padding.

**The cause.** Only plain cells were trimmed.

**The fix.** Every cell outside quotes has its padding set aside, once its escapes are undone.

**The test.** `import_with_a_dialect_ignores_spaces_trim.py`, and `every_dialect_keeps_or_trims_spaces_as_it_is_told`.

**What it cost.** A cell of only spaces is now missing in a dialect too, as the manual says.

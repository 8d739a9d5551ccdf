# A quote cut an escaped JSON array

**Who found it.** An independent test of `import`, with the exports of real databases.

**How it showed.** A `json_agg` lost every row between two inch marks.

**The cause.** The items were found before the escapes were undone.

**The fix.** The escapes are undone as a stream, first. Without a dialect, such a file is refused with the option that reads it, whether its quotes are odd or even.

**The test.** `import_cuts_an_escaped_json_array_at_a_quote.py`, and `an_escaped_array_is_cut_only_between_its_items`.

**What it cost.** A stray backslash now refuses the file before anything is written, where it spoiled one item.

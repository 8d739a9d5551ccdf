# `--id-field` dropped `_id` in silence

**Who found it.** An independent test of `import`, with the exports of real databases.

**How it showed.** MongoDB's `_id` was gone, and the command said nothing.

**The cause.** No document may have a field of that name, and the list of fields hid it.

**The fix.** The command says that it is left out, and how to keep it, for tables too and in `--dry-run`. We did not refuse the file: choosing another id is just what the option is for, and JSON would have had no way on. To store it under a name of our own would be a guess.

**The test.** `import_drops_mongodbs_id_in_silence.py`, and `an_id_that_is_left_out_is_named`.

**What it cost.** Nothing.

# A dump was taken for JSON

**Who found it.** An independent test of `import`, with the exports of real databases.

**How it showed.** A piped table of one row, or with an array first, was "not JSON".

**The cause.** The guess did not look at the options.

**The fix.** `--header-line`, `--column` and `--delimiter` make a file a table, unless its name says JSON.

**The test.** `import_takes_a_dump_for_json.py`.

**What it cost.** Nothing.

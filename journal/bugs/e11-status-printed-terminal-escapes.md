# E11: `epochal status` printed clients' terminal escapes

**How it showed.** By reading, and then in the test below. A hot term and its field's name are a client's bytes, and went to the operator's terminal as they were.

**The cause.** Only the names of indexes are free of control characters.

**The fix.** Every cell of the tables has its control characters escaped. The logs already escaped terms.

**The test.** `a_table_gives_a_terminal_no_control_characters`, which failed without the fix.

**What it cost.** Nothing.

# A unit test compared two times of day

**Who found it.** CI, which refused a commit for it.

**How it showed.** `a_null_type_an_exponent_and_empty_options_change_no_write` failed in one run of sixty.

**The cause.** It parses one scripted update twice and compares the writes. Each has the millisecond in which it was parsed.

**The fix.** The test gives its meter a time. The product was right.

**The test.** That test.

**What it cost.** Nothing.

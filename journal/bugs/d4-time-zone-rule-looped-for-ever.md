# D4: A `time_zone` that was a POSIX rule looped for ever

**How it showed.** A `date_histogram` of 170 bytes never ended, and a hundred ended a gateway's reads: `testing/reproducers/bad-input/time_zone_rule_loops_for_ever.py`.

**The cause.** The parser of zones also took POSIX rules, which no document offered. With a change at the turn of the year, the search for the start of an
interval met the same change again and again.

**The fix.** A zone is a name or an offset, and anything else gets a 400. Each turn of that loop must go back in time. `UTC+1` and `GMT+1` had
been read as POSIX rules too, and so as an hour *behind*. They are now an hour ahead, as in Java.

**The test.** `a_time_zone_cannot_be_a_rule_that_never_settles`, which got no answer before, and `a_zone_is_a_name_or_an_offset`.

**What it cost.** POSIX rules are refused.

## Attacked

OpenSearch was asked about 27 spellings of zones. All that it takes give the same buckets here, `UTC+1` among them. Epochal also takes `+19:00`, `EST` and names in lower case.

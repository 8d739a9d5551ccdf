# The last day of 9999 failed a search

**Who found it.** An independent test of scripts, on the released program.

**How it showed.** A script that read a part of that date, or showed it, failed.

**The cause.** The library's timestamps end a day earlier than its calendar does.

**The fix.** Dates go straight to the calendar.

**The test.** `a_search_script_reads_the_last_day_of_9999`.

**What it cost.** It holds only from cluster version 9.

# W8: The destination of a switch could be remapped or closed

**Who found it.** An independent test of the core, and again one of the fixes of J2 and J4.

**How it showed.** After `"dynamic": false` was put on the destination, a field that was written meanwhile could no longer be found once the switch was made. After `_close`, the live alias was switched to a closed index.

**The cause.** Those fixes guarded the source's mapping, and the destination's documents and aliases, but not the rest of the destination.

**The fix.** Both get a 400 while the task runs. Its other settings can still be changed, since people tune those during a copy.

**The test.** `the_destination_refuses_writes_and_aliases_for_just_as_long_as_the_task_runs`.

**What it cost.** It needs cluster version 9.

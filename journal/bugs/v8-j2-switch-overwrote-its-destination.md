# J2: A live reindex overwrote clients' writes to its destination

**How it showed.** Found by an independent test of tasks. Acknowledged edits of the destination were replaced by older versions from the source.

**The cause.** Only the manual said that nothing else may write there.

**The fix.** The catalog names the destination, and gateways refuse writes to it. Its targets are outdated when the task begins and ends, so no gateway can go by an old catalog. The coordinator refuses it new aliases. To merge the writes was not tried, as the two indexes would then differ at the switch.

**The test** is `the_destination_refuses_writes_and_aliases_for_just_as_long_as_the_task_runs`.

**What it cost.** It needs cluster version 9. Writes that are under way as the task begins are aimed again once.

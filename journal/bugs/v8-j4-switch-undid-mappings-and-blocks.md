# J4: A switch undid mappings and write blocks

**How it showed.** Found by an independent test of tasks. A keyword that was mapped during the task became a text, and a write block ended at the switch.

**The cause.** The source's definition was read once.

**The fix.** The coordinator gives the destination the source's new settings and dynamic fields, and at the switch its blocks. Other changes of the mapping are refused, since they may not fit what the request has redefined. A hash shows a change between the reading of the definition and the first step, and fails the task. Two gaps remain in that short time: a new field is not carried where `dest` has other rules for its path, and a keyed retry that finds the destination made cannot see earlier changes of settings.

**The test** is `a_change_of_the_sources_definition_is_carried_over_or_refused`.

**What it cost.** It needs cluster version 9. `PUT _mapping` has to wait for the task.

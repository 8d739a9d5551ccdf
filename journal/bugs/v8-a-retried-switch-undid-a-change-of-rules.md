# A retried switch undid a change of its source's rules

**How it showed.** Seeds 3368 and 3447 of [the simulation of upheavals](../testing/tasks-under-upheavals.md) killed a gateway just after it had made the destination. The source was then made strict, and the keyed retry switched to a copy that was not.

**The cause.** The retry took the index that the first copy had made, and watched the source's rules and settings only from its own time on.

**The fix.** It compares that index with the one that it would make now, and gets a 400 if they differ in more than fields and write blocks, which are carried over. To make the index anew could delete what a client has since written to it.

**The test.** `the_retry_of_a_switch_takes_the_first_copys_index_only_if_the_source_is_as_it_was`.

**What it cost.** Such a retry reads the definition once more.

# Hibernate Search rejected the index that it had made

**Who found it.** An independent test of clients and connectors.

**How it showed.** An application with a `termVector`, or with one shard or no replicas in its settings, failed at its second start.

**The cause.** It compares the index with what it sent. `term_vector` was not kept, and the two numbers were shown as those in force.

**The fix.** From cluster version 11, a text keeps its `term_vector`, and an index the numbers that it was given and does not obey. Backups save those beside the true ones. The warnings stay.

**The test.** `hibernate_cannot_start_again_on_its_own_index.py`, and `an_index_keeps_the_idle_options_that_it_was_given`. `what_has_no_effect_is_named_in_a_warning` had the old answers.

**What it cost.** `_settings` no longer tells the numbers in force, which `_cat/indices` does. An older index must be made again to show one shard.

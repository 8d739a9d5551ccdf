# S2: A removed similarity spoilt backups

An independent test of backups reset the settings of a similarity that a field still named. Every later snapshot and backup reported success, and none could be restored.

## The cause

A change of settings was checked only for parameters without a type, and not at all if it had a pattern such as `index.*`. A restore reads the mapping again, and refused the unknown name.

## The fix

A similarity cannot be removed while a field or a dynamic template names it. Gateways check that, also for patterns. From cluster version 9 the coordinator checks the fields too, since one may be added meanwhile.

A restore takes a mapping that names a missing similarity, and parameters without a type. So the index is defined and scored exactly as it was. Defining the similarity anew would have changed its settings,
of which it may already have the most.

The tests are `a_similarity_stays_while_a_field_or_a_dynamic_template_names_it` and `the_backups_that_the_last_release_could_not_restore_are_restored`. The fix costs nothing.

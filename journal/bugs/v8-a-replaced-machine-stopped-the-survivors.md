# A machine that had been replaced kept the survivors of a vacant seat from resuming

An independent test of the operator's procedures started such a machine for a seat that was vacant, and restarted the other two members. Nothing served until it was turned off, which nothing suggested.

Recovery did without a vacant seat only if that was silent, and it refuses the answer of a replaced machine. So this one was neither silent nor heard.

Recovery now begins again without that machine, and goes on if the other two logs show the vacancy. That is the model's `RecoverFromOne`, which never depended on silence.

The tests are `survivors_meet_though_a_machine_that_was_once_replaced_answers_for_the_vacant_seat` and `replaced_machine_stops_the_survivors_of_a_vacant_seat.py`. The fix costs nothing.

# A replacement could not move to the address of the machine that it had replaced

An independent test of the operator's procedures put a replacement's disk into the repaired first machine. That node was turned away. If the cluster was down at the time, nothing served again.

## The cause

The roster knows a replaced machine by its address, for good, and `--take-back` counted only for an empty directory.

## The fix

From cluster version 9 the flag counts for any directory: in the log, and in the recovery of the other members. Each refusal names it.

Taking such a node unasked would also take the replaced machine itself, whenever its successor is down.

The tests are `a_replacement_moves_with_its_disk_to_the_address_of_the_machine_that_it_replaced` and `replacement_cannot_move_to_the_first_address.py`. The fix costs nothing.

# A replacement beside a vacant seat waited in silence

An independent check of the promises replaced b1 at a new address while c1's seat was vacant. All three members ran, nothing was served, and the status named no obstacle.

## The cause

A replacement takes part only once its peers have recorded its address, which they cannot while one has no vote. That wait had no obstacle. The survivor's own ends as soon as something answers for the member that it waits for.

## The fix

The wait has an obstacle, with its three cures. The wait itself must stay: if the replacement helped to record itself, the survivor could lose its disk, recover from the old machine alone, and never hear of it. The fix costs nothing.

The tests are `a_replacement_that_cannot_be_recorded_beside_a_vacant_seat_says_so`, and `replacement_beside_a_vacant_seat_hangs_in_silence.py`, which follows the advice.

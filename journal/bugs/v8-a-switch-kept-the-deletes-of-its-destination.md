# A switch kept the deletes of its destination

**How it showed.** An independent test of switches used a destination that had been emptied by deletes. After the switch, a write with an external version got a 409 for a delete that the source never had, and a new document began at version 3.

**The cause.** An index counted as empty if it had no documents, whatever tombstones it had.

**The fix.** From cluster version 9, the task first scans the destination, and gives each tombstone the version 0. To refuse such a destination would take back what the manual offers, and to wait would take 11 minutes.

**The test.** `the_deletes_that_emptied_a_destination_are_forgotten`.

**What it cost.** One more step for every switch, and one write for each tombstone. For 11 minutes, such an id still refuses the external version 0.

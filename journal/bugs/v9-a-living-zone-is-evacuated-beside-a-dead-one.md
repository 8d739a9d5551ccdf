# A living zone can be evacuated beside a dead one (open)

**How it showed.** An independent test of operations killed zone c and evacuated zone b. Some sets came to have both living copies in zone a, and the moves to dead nodes stood still. No write was lost or refused.

**The cause.** `Roster::evacuate` counts the nodes of the other zones, dead or not.

**Why it is open.** No fix was tried. The roster does not know who answers just now, so the gateway would have to survey the nodes before each such order. That would delay or refuse the order in the very outage that it is for, and there was no time to put it through the fault tests.

**The test.** `evacuating_a_live_zone_beside_a_dead_one.py`, which is expected to fail.

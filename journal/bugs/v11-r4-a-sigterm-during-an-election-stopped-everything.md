# A SIGTERM during an election stopped everything

An independent test of restarts found it (`sigterm_during_an_election_stops_everything.py`). The member stopped before the silent leader's seat was vacant, and so could not come back without that zone.

`until_seats_are_settled` waited only while the member had a leader. It now waits for as long as the member takes part, within the same four seconds.

It had a second way out: it gave up if both peers missed one call of 250 ms, as when the sound one stalls. It now gives up only if both calls fail outright, as when the whole cluster is being stopped.
So a member that is cut off from both peers may take four seconds longer to stop.

The tests are in `testing/sim/tests/addresses/stopping.rs`.

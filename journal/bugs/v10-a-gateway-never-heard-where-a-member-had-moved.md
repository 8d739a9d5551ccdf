# A gateway never heard where a member had moved

The simulation's seed 4000940403 failed on `b6cd905b` with "a call was not served, with only nodes {3, 4, 5} out of action". Zone b was frozen and its seat vacant, and c1 moved to another address.
The two members were serving again two seconds later. But gateway c0 refused everything until zone b came back, which might have been never.

The error was the same as in [seed 940285](v9-a-gateway-refuses-reads-just-after-an-outage.md), so the first guess was that bug. It could not be, since this refusal came 3.7 s after the majority was back.

## The cause

A gateway learns of a new roster from the members' answers to its rounds. A round asked each member until that had answered once. a1 answered as soon as it had registered itself, 9 ms before c1's new address was in the roster.
The round then waited for b1, which was frozen, and for c1 at its old address, and no other round begins while one is under way. Data nodes are not affected, since they check in with every member all the time.

## The fix

A round that has lasted for its longest delay before a hedge, 200 ms, asks all three members again. The requests that wait for an epoch do not, since there may be thousands, and the round's roster serves them too.

The test is `gateways_find_a_member_that_moves_while_a_zone_is_lost`. Its third seed fails on `b6cd905b`.

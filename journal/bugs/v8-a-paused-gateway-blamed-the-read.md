# A paused gateway blamed the read

An independent test froze the document nodes, and paused a gateway over the end of a get's `timeout`. The get was told to ask for less, with a 429, where a 503 was due.

## The cause

The gateway [checks the sets' health](../request-path/why-a-read-timed-out.md) in the last third of the `timeout`. It had slept through that, and took a check that had not ended for one that found all in reach.

## The fix

A check begins with what the gateway knows already: a set is out of reach if all of its replicas have been silent for a second. Without that evidence, a gateway that has slept through the last third says so, in the 429 of an overload.
A 503 for every late wake would have been simpler, but an overloaded gateway wakes late too, and its clients would then multiply the load.

It costs a look at each link, for reads that are overdue. The tests are `a_gateway_that_is_paused_over_the_end_of_the_timeout_does_not_blame_the_read` and `paused_gateway_blames_the_request.py`.

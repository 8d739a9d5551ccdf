# R20: health failed beside a frozen node, and so did clients that sniff

An independent test of operations polled health with `timeout=500ms` beside a frozen node, and got 503s. An independent test of clients saw many requests of a sniffing client fail there.

## The cause

Every survey waited 300 ms for a node that had long been silent, and a poll waits for up to two surveys. Python's client gives a sniff only 100 ms.

## The fix

A peer that has not been responsive for a second is given a quarter of the time. It is still asked, so a node that comes back is seen. Going by mere suspicion would have had a slow node pass for dead.
A sniff that has no survey after 40 ms gets the last one, less the nodes that have fallen silent, unless a node may have come or come back since.

The test is `surveys_do_not_wait_long_for_a_frozen_node`. A gateway's very first sniff still waits for its survey.

Two older tests waited for a 503 from a survey with a `timeout` of 100 ms, which can now be answered in time. They allow 20 ms instead.

# Hiccups got searches refused

The runs at 400 million listings found this. On hosts that withhold their cores now and then, some searches got a 429 without any fault, and 0.3% with a zone cut off, though cores were idle on average.
Those runs did not record who refused, so the causes below are from reading, and from tests of the scheduler.

## The causes

- A replica took any line of over 40 ms for an overload after half a second. A node that is 80% busy needs 1.6 s to work off a hiccup of 400 ms.
- It then stayed overloaded for as long as some step found such a line in each second. So one overload, and a small hiccup each second, refused searches for ever.
- A gateway took reads of over 225 ms for an overload after one second, and stayed in it while it was half full.

## The fix

A replica now looks at the shortest wait of each half second, and a line that drains is no overload (`replica/group/scheduler/overload.rs`). An overload ends once most steps find a short line.
A gateway gives reads five seconds unless they take half a second, and ends an overload below three quarters.

## The tests

`a_busy_node_refuses_nothing_while_it_works_off_a_hiccup` and `hiccups_do_not_prolong_an_overload_that_is_over` of the scheduler, and `hiccups_of_some_hundred_milliseconds_cost_no_request_however_often_they_come` of the gateway.

## What it costs

A slight overload of a group is refused after one or two seconds, where it was half of one, and its searches are slow meanwhile.

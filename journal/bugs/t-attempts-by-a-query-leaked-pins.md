# T: Attempts at a request by a query leaked points in time

**How it showed.** Found by a tester of the promises. A client retried its keyed requests by a query after each timeout, and 40 of them left over 200 points in time open for almost eleven minutes. At 300, nobody could open another:
`testing/reproducers/paging/keyed_by_query_leaks_points_in_time.py`.

**The cause.** With a key, a pin was opened for as long as the key lasts, and an attempt that failed closed none, since a retry might need it. Only the coordinator knows which bookmark stands, and it did not know their pins.
Besides, a pin was closed with the time that the request had left, which after a timeout is none. And one whose opening had timed out was never closed.

**The fix.** A bookmark names its pin. The coordinator closes that as it turns the bookmark down, or replaces it by one with another pin or none. A pin is opened for a minute, and each batch prolongs it together with its bookmark.
The gateway closes the pins that no bookmark can name, and goes on with that after the request has ended. If the opening of a scroll's pin times out, it waits for the pin in the background, and closes it.

**The tests.** `attempts_at_a_request_by_a_query_that_time_out_leave_no_point_in_time` failed first. `only_the_pin_of_the_bookmark_that_stands_stays_open` and
`a_pin_lasts_as_long_as_its_bookmark_once_a_batch_has_followed` are for the coordinator's part.

**What it cost.** A field in a bookmark, in version 7. A keyed request takes one epoch less, and no read between its batches. A pin whose gateway dies or is cut off before the first batch still stays for a minute.

## Attacked

180 keyed requests, each sent as three copies with short timeouts under kills and pauses, wrote each document once and left no pin.

A tester of this fix found what the short pin cost (`stalled_keyed_by_query_is_stuck.py`). A gateway that stalled for over a minute before the first batch woke up without its pin. The request ended with a 404, or with a 504 after one batch,
and every retry was told the same for ten minutes.

The coordinator now refuses a first batch whose pin has gone, and a request that finds its pin gone before any batch starts over. To keep the pin for ten minutes again would have let abandoned keys use up the 300.
`a_first_batch_whose_pin_has_expired_is_refused_so_that_its_request_can_start_over` is for the coordinator's part, and the script for the whole. It costs one more rule in version 7.

The same tester found that a client's own point in time stayed open for its `keep_alive` if its opening got a 503 at its timeout (`refused_pit_stays_open.py`). The gateway now waits for that in the background too, and closes it
(`openings_of_a_point_in_time_that_time_out_leave_none`). One whose gateway dies or is cut off just then still stays until it expires.
So did one whose outage lasted over 5 s more, as a later tester saw. To wait for longer would keep a task for every refused opening, so only 32 at a time wait for as long as their `keep_alive`.
Sealing stops a few epochs into an outage, so the first are the ones that may have a pin. `a_point_in_time_that_is_refused_during_a_long_outage_does_not_stay_open`, which was expected to fail, passes.

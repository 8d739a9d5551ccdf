# R17: points in time whose opening got a 503 stayed open

An independent test of faults opened 300 during an outage, and restarted the gateway. They then stayed open for a day, though no client had their ids.

## The cause

A pin was proposed with its whole `keep_alive`, and only the gateway's memory knew that it was to be undone.

## The fix

From cluster version 9, a client's pin lasts at most 30 seconds until it is first renewed. The gateway renews it before it gives out the id.

The test is `a_pin_that_is_never_renewed_lapses_soon_whatever_its_keep_alive`. A long pin's opening waits for one renewal, which its first read shares.

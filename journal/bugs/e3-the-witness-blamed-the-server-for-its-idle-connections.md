# E3: The witness blamed the server for its own idle connections

**How it showed.** On separate machines the witness failed twice, on 12 and on 59 connections that were reset, each within 5 ms of a request to a machine that had lost power earlier.
Other runs had failed on late answers: with `--overload` on two cores, and with `--bulks`.

**The cause.** The witness keeps a connection to each gateway, and looks whether it has been closed before it uses it again. A kill closes it. A power cut does not, so the
connection looked sound until the restarted machine reset it. The record does not name connections, so it is not proven that this explains every one of those resets.

**The fix.** The check was wrong. With `--urls`, where machines may lose power, it no longer uses a connection whose last request is over a second old. A reset of any other connection
still counts against the server. On its own cluster, which has no power cuts, it does just what it did.

The late answers needed no change to the check, whose limit is still 250 ms. Both runs were made again on `a14b2f4`, with their old seeds, and no answer was late: none of 115,122 with
`--overload` on two cores, and none of 116,496 with `--bulks` on eight. The second had failed on separate machines, and was not repeated there.

**The test.** `a_connection_from_before_a_power_cut_is_not_held_against_the_server`. Its server forgets each connection, and the old behaviour, which it runs too, loses the request.

**What it cost.** Nothing in the server. With `--urls`, the witness no longer shows that a connection can be used after a long rest.

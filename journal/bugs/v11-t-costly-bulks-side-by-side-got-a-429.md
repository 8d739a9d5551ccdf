# Costly bulks that were sent side by side got a 429

**How it showed.** A check of the clients' bulk helpers with their defaults loaded 27 MB of long texts into a `search_as_you_type`. JavaScript's helper failed. It sends five bulks at once, and the manual told its users to send one.

**The cause.** Costly bulks take turns at their gateway, and have 25 s by default. But one that waited for its first turn still had the usual default, and was refused as a whole after half of that.

**The fix.** From cluster version 11, a bulk that has waited in vain behind costly ones gets their default too, and waits again. One that is `atomic`, or that waits behind ordinary large ones, is refused as before.

**The tests.** `testing/clients/run catalogue`, and `a_large_request_is_told_that_it_waits_behind_costly_ones_only_while_they_fill_their_line`.

**What it cost.** Such a bulk is refused later. Where the bulks under way are more than 25 s of work, their last items still get a 429. JavaScript's helper sent nearly half of its items again, on six crowded cores.

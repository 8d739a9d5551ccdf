# A client that hung up left its point in time

**Who found it.** An independent test of clients.

**How it showed.** Each client that gave up on a scroll's first page left one of the cluster's 300 points in time open for the whole `scroll`.

**The cause.** A request closed its pin after an error, but not when hyper dropped it.

**The fix.** Each wait between the opening of a pin and the answer goes through `Gateway::before_handing_out`, which closes the pin if it is dropped. That holds for plain points in time too. A request that is dropped during the opening itself leaves a pin that nobody has claimed, which lapses after 30 seconds.

**The test.** `a_client_that_hangs_up_before_its_first_page_leaves_no_point_in_time`.

**What it cost.** An allocation or two for each opening. An answer that crosses the closing of its connection still leaves its pin.

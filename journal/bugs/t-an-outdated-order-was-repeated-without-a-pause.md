# T: An outdated order was repeated without a pause

**How it showed.** Found by a reviewer of [the fix for late orders](t-a-late-order-removed-a-new-node.md), from the code. While its gateway answered 409, `epochal nodes` asked for the status and gave its order again every few milliseconds, for up to 30 s.

**The cause.** The loop had no pause, and a gateway that is behind names the same outdated roster each time.

**The fix.** It waits a quarter of a second, and then asks for the roster.

**The test.** `an_order_that_is_outdated_pauses_before_it_is_given_again` failed without the fix.

**What it cost.** An order that another change has overtaken takes that much longer.

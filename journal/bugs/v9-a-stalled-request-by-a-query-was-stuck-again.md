# A keyed write by a query was stuck again after its gateway had stalled

**Who found it.** The full pass of the reproducers.

**How it showed.** After a pause of 66 s, 8 of 40 requests got a 404 for their point in time, and so did every retry.

**The cause.** The fix of J1 added a read under the pin, before the first bookmark. If the pin had lapsed by then, that failure was kept as the key's answer.

**The fix.** Until there is a bookmark, a request whose pin has gone begins again. A first version did so for any failure of that kind. An independent reading showed that this included the refusal which guards against J1, so now only that one read is covered.

**The test.** `testing/reproducers/by-query/stalled_keyed_by_query_is_stuck.py`, and `a_request_by_a_query_whose_gateway_stalls_until_its_pin_has_ended_is_applied_by_a_retry`.

**What it cost.** Nothing.

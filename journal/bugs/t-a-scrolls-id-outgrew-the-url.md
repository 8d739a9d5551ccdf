# T: A scroll's id outgrew the URL

**How it showed.** Found by a tester of OpenSearch's clients. The JavaScript client puts a scroll's id in the path. With a search of over some 48 KB, such as 2,000 ids, the next page got a 414, and so did the clearing:
`testing/reproducers/paging/scroll_id_outgrows_the_url.py`.

**The cause.** The id held the whole search. The server's URLs end at 64 KB, and a proxy's often at 8 KB.

**The fix.** A search of over 2 KB is attached to the scroll's pin, in the coordinator's state, and goes when that does. The id holds only its length. For each page the gateway gets it from any one member, on the connection for large replies.
Compressing the id would only have moved the limit, and a gateway's own memory would not outlast that gateway.

**The tests.** `the_id_of_a_scroll_fits_in_a_url_however_large_its_search_is` failed first. `attachments_are_bounded_and_go_with_their_pins` and `a_large_search_is_in_its_scrolls_id_before_an_upgrade_is_finished` are for its limits.

**What it cost.** A proposal, a request and a field of the coordinator's state, in version 7. Such a scroll takes one more epoch to begin, which is paced like a change to a mapping of its size, and one more call for each page.
A member holds up to 16 MB more. Beyond that, and at version 6, the id holds the search as before, and works in a body.

## Attacked

Attached searches outlasted kills, pauses and restarts of every node, and a scroll from before an upgrade went on after it.

A tester of this fix found that 48 scrolls with searches of 1.9 MB queued at the coordinator, until some got a 503 and others had expired before their first page was sent (`large_scrolls_queue_and_expire.py`).
The pin is now kept open meanwhile, and a search that is not attached in half of the time that is left goes in the id. That is what it costs: such a scroll has a long id.
`scrolls_with_large_searches_do_not_expire_while_they_queue_at_the_coordinator` is the test.

## A refusal for the JavaScript clients

They got a first page, and then a 414 that no retry could cure (K57). Now, if a search of over 45 KB cannot be attached, a client whose `User-Agent` is theirs gets a 429 and its scroll is closed. Other clients get the long id as before.
The test is `a_client_that_sends_a_scrolls_id_in_the_url_gets_one_that_fits_or_is_told_to_retry`. It costs a JavaScript program that sends the id in a body by hand the same 429.

## What is still open

At version 6, and once the 16 MB are used up, another client that puts the id in a URL still gets its 414. That the manual says so is no fix. `scroll_id_of_version_6_outgrows_the_url.py` and
`scroll_id_outgrows_the_url_beside_large_ones.py` in `testing/reproducers` are expected to fail.

Three cures for all clients were weighed. To keep some room for each of the 300 pins would only move the limit, and treble what a member holds. A 429 at the opening would refuse the clients that send the id in a body, which work today.
And a longer URL would have to be kept before its key is checked, which a stranger could use.

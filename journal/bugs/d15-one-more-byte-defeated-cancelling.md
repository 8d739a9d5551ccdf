# D15: One byte after a request kept it from being cancelled

**How it showed.** Searches went on for up to an hour after their clients had left, if a line break or another request had followed them:
`testing/reproducers/bad-input/one_more_byte_defeats_cancelling.py`.

**The cause.** hyper looks for the end of a connection only while its buffer is empty.

**The fix.** While any request but a write of documents is under way, the gateway asks the kernel once a second whether the other end has hung up.

**The test.** `a_search_ends_with_its_connection_whatever_was_sent_after_it`, which timed out before.

**What it cost.** One timer for each request.

## Attacked

Counts, `_msearch`, `_mget`, gets, scrolls, listings and waiting health checks were each followed by a stray byte or by 500 requests, and then closed, half closed or reset. All ended within the 4 s that were allowed.

A search did not end if the client had sent more after it than the sockets hold. The close then waits in the client's kernel behind those bytes, so the gateway cannot tell it from a client that is still there. That gains
a client nothing over staying connected, and [the manual](../../docs/overload.md#expensive-requests) now says so.

Searches, counts and gets ended within seconds of a close behind large or tiny pipelined requests, and writes behind a refused read had true statuses.

## A close behind megabytes

**How it showed.** A reader who compared the documents with those of `de33e19` found that sentence: a weaker promise, and no fix.

**The fix.** An answer does find out, since the kernel of a client that has gone resets the connection. So a read gets a 429 once its socket has been backed up, with nothing arriving, for 6 s.
That is longer than the usual `timeout`. A client that has closed only its sending side sends no reset, so the reads that follow get the same at once, until the backlog has gone and the close is seen.

To read ahead would have taken memory without bound, and to throw the backlog away would have left requests unanswered.

**The tests.** `a_search_ends_with_its_connection_though_the_close_lies_behind_megabytes` timed out before. `megabytes_may_be_pipelined_behind_a_search_that_waits_for_all_of_the_usual_timeout` is the control.

**What it cost.** A client that is still there gets that 429 too, if it pipelines over some 32 KB behind a read that takes over 6 s. Writes are never refused for it.

**Other reads.** A second reader found that a `_mapping` or a `_cat` table that waited for a `min_epoch` still outlived such a close, and that the manual's "a read" had been narrowed to fit. Now every `GET` and `HEAD`
is refused in the same way, and the manual says "a read" again. `any_other_read_is_refused_too_once_it_has_jammed_its_connection` failed without that. Requests that change something, such as the opening of a point in time,
are not refused for it, since a 429 says that they had no effect.

## A socket that was full with little unread

`a_search_ends_with_its_connection_though_the_close_lies_behind_megabytes` failed once on a busy machine, and not in 24 further runs. A pair of plain sockets showed a likely cause six times out of six:
about 28,000 bytes lay unread, which is under a quarter of the room, but their packets still took 119,000 of its 131,072. So the window stayed shut, and the close never came.
A socket now also counts as backed up if its packets take over half of the room.

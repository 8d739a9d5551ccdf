# The status gave a watermark of 0

An independent test of recovery saw the status answer so, in a cluster that had taken many writes.

It gave the highest watermark that any member told it just then. None may answer, and one that has restarted has forgotten its own.

It now also goes by the highest that the gateway has confirmed. A gateway that has never had a majority still says 0, beside `"available": false`, since the status must answer when all else is down.

The test is `the_status_keeps_its_watermark_while_no_member_remembers_one`. The fix costs nothing.

# J12: Closing all points in time ended the running tasks

An independent test of tasks sent `DELETE /_search/point_in_time/_all` during a price rise, which stayed half done.

## The cause

A write by a query held an ordinary client's pin.

## The fix

Such a pin is marked in its token, and gateways close it for no client. It is still listed, since it takes up a place and keeps old versions.
To ask the coordinator whether a task holds the pin would have missed a request's first page, and would have had to wait for cluster version 9.

The test is `closing_points_in_time_leaves_that_of_a_task`. Such a token has 48 random bits, and the pin of an abandoned request can only expire.

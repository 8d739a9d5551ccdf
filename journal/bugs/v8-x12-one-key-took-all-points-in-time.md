# X12: one seller's key took all points in time

An independent test of keys had a seller's key open 300 points in time. Everybody's scrolls and writes by a query then got a 429.

## The cause

The limit was one count for all applications.

## The fix

From cluster version 9, a pin records its application, and the coordinator lets that have at most twice as many as stay free. The last 20 are for the default application, so that many careless sellers cannot lock out the operator. A fixed quota would have been too small for a cluster with one application, or too large for one with many.

The test is `one_application_cannot_take_all_the_points_in_time`. An application other than the default one can hold 200, and no longer 300.

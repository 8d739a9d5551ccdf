# M12: a search used a stored script of a later epoch

An independent test of epochs held the watermark and replaced a stored script. One count then gave 10 and 70 at the same epoch.
A later test that records clients' requests found lost data of the same cause. A running `_delete_by_query`, whose query named a stored script, followed a change of that script and deleted 920 documents where 100 had matched.

## The cause

The catalog had only the latest scripts, and a gateway's catalog is often ahead of the epoch that it reads.

## The fix

From cluster version 9, the catalog keeps what each id stood for, for as long as a recent or a pinned epoch had that. A read that is older than the last change undoes the later ones in a copy of the list.
Waiting for the change to be confirmed would have been simpler, but would not have helped points in time, scrolls or tasks.

The test is `a_point_in_time_keeps_the_stored_scripts_of_its_epoch`. Former scripts are limited to 2 MB, beyond which a change of a script gets a 429 until some are let go.

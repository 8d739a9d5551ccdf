# J11: A switch left a write by a query half done

An independent test of tasks raised all prices through an alias while that was switched. The task failed after some of them.

## The cause

A write by a query keeps to the index that it has read, and the switch blocked that.

## The fix

From cluster version 9, a task tells the coordinator which indexes it writes to, and their switches wait for it.

The test is `a_switch_waits_for_a_task_that_writes_to_its_source`. A slow task delays a switch, whose status names it.

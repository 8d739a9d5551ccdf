# A task came on record without its point in time

**How it showed.** Seed 3326 of [the simulation of upheavals](../testing/tasks-under-upheavals.md) froze a gateway for 70 s as it began an update by a query. Its client was given a task, which failed with a 404 and had written nothing.

**The cause.** The pin expired between its opening and the first bookmark. A request may then start over, but a task may not, since its client knows that its matches have been chosen.

**The fix.** From cluster version 9 the coordinator refuses to record a task whose new pin has gone, and the runner begins again. That goes for every kind of job. A look at the pin by the gateway would only have narrowed the gap.

**The test.** `a_task_whose_gateway_stalls_as_it_begins_does_its_work`.

**What it cost.** A rule of the coordinator.

# The definitions and the time of every epoch

## The problem

A continuous backup knew definitions and times only at the ends of its segments. A segment spans a second as a rule, and ten minutes after an outage. An independent test restored epochs that lacked a deleted index or had
later scripts, and a time that was 19 s too old. The catalog cannot help: it forgets what was replaced within seconds, and epochs have no time of day.

## The options

Only the last was built.

| Option | Why, or why not |
| --- | --- |
| List and restore only the ends of such segments | It is honest, but the epoch before a bad deletion is the very one that an operator wants. It remains as the fallback |
| Have the job watch the catalog while its store is away | What it has seen dies with its gateway, and nobody watches for the five seconds of a takeover |
| Hold the catalog's horizon back until the backup has saved an epoch | Deleted indexes would keep their disk space, and former mappings count against limits. An outage of the store would refuse clients' changes |
| **Keep what each epoch replaces in the coordinator's state** | It is bounded by 15 minutes and 8 MB, holds nothing else up, and goes only to the gateway that asks |

A mapping that only grows is not recorded, since it has its own history. A segment keeps the definitions of its end as before, and adds what to put back for each earlier epoch. So older builds still read it.

## Times

The coordinator notes the log time of the last epoch in each half second. The gateway adds the lead of its wall clock over the newest of those. Log time never runs fast, so no epoch seems earlier than it was.
But it stands still without a leader. So if the lead has changed by over two seconds since the last segment, the times are not used, and a restore to them is refused.

## Clones

A cluster that is started from images of its disks has the same id and the same cursor. A job that finds its next segment already written now compares a hash of those changes with its own, and begins
a new stream if they differ. A snapshot names the streams that were running, and serves no other. A moment that both have saved [needs the name of a snapshot](../bugs/v8-two-clones-covered-one-epoch.md).

# S19: An overload starved the backup

An independent test of backups flooded the gateway of the continuous backup with bulks. The backup fell 59 s behind, with no error.

## The cause

Each step of any job waited until its gateway admitted a write, and so stood behind every client that was being turned away.

## The fix

A kind of job says what it gives way to. The continuous backup gives way to nothing, and a snapshot only to an overload of reads. Under the same flood, the backup is at most 2.1 s behind.

The test is `the_backup_keeps_up_while_its_gateway_turns_writes_away`. An overloaded gateway now spends some of its time on the backup.

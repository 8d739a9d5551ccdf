# Running the fault table on one machine

> **In short.** Faults are injected into real processes on one machine without privileges: relays stand in for cuts, and a limit on file size for a full
> disk.

The table has to run with one command, in CI and on a laptop, so it must not need privileges. The options below were
reasoned about, not measured.

**Partitions: relays, not network namespaces.** Namespaces drop real packets, but need root and addresses off loopback.
Instead each node advertises a relay's address. Every connection comes from 127.0.0.1, so the relay finds the caller by
its socket's inode in `/proc`. A relay can also hold one direction for as long as it likes, whereas TCP under a one-way
packet filter soon stalls both; that makes it the harder test for a leader that sends heartbeats and hears nothing. It adds a
hop, so only the rows that need relays get them. True partitions and power cuts remain a job for separate machines.

**A full disk: a file size limit of zero, not a small tmpfs.** It can be set and lifted on a running process, needs no
mount, and leaves the data on the real disk. Writes fail with `EFBIG` rather than `ENOSPC`, and removing files makes no room.

**The referee as a library, not a child process.** Its summary counts a dead gateway's failures and has one gap for the
whole run. The table needs each request's gateway and times. Recovery also takes an unknown time, so the referee gained
`run::record`, whose traffic ends when a script does. Its checks are unchanged.

**Gaps alone are a weak measure**: if a third of the searches stall, the rest still leave no gap. So rows that hit one node
are also held to the benchmark's percentiles over the fault's own span.

**"Afterwards another replica may fail" kills a whole other zone.** That needs no knowledge of placement, and leaves no
majority without the rebuilt node.

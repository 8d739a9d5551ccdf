# The launcher: how it knows what is running

> **In short.** `epochal cluster` has no supervisor. It knows that a node runs by a lock which the node inherits, and stops one by killing it.

Scripts run `kill -9 PID` and `epochal cluster up` back to back, and keep cluster directories across reboots. So a recorded
pid may be a zombie, a stranger, or a node that is dead but has not yet let go of its ports. These options were reasoned
about, not measured:

- **A supervisor process.** Knows exactly, but is one more process to kill, and the nodes must outlive the command anyway.
- **Compare `/proc/PID/cmdline`.** Tells strangers apart, but goes blank when the process drops its memory, which is
  before it closes its sockets and its directory lock.
- **A lock that the node inherits** (chosen). The launcher locks the pid file and passes it as standard input. The node knows
  nothing of it, and the kernel drops it when the node's files close.

A process that has just been sent SIGKILL still holds that lock, so the launcher also looks for a pending SIGKILL in
`/proc`, and waits for such a process rather than calling it alive.

**No orderly shutdown.** `down` sends SIGKILL. Everything promised is synced, it also ends a frozen node, and every restart
then exercises the only recovery path. The price is the replay of a log's tail at each start.

**`--found` is a flag and never a setting**, and the launcher passes it only while the file `founding` exists. A setting
would outlive the first start, and let wiped coordinators found a second cluster. `serve` always passes it: it has no peers.

**Large clusters** get a number of term nodes that divides 240. With 143 a zone the busiest node would hold two shards,
just as with 120, so the other 23 become gateways.

# The Raft library, and how it is driven

> **In short.** The coordinator, which puts all writes in order, uses the `raft` crate, with its timeouts and its messages under our control.
>
> **Since then.** Elections have been timed on real processes, in [the fault table](../../results/fault-results.md#the-fault-table).

**Problem.** The coordinator needs Raft that replays from a seed, builds with no system package, replaces a leader
within about 600 ms, and holds no election merely because a sync took long.

**Options.**

- `raft` 0.7 is a state machine driven by ticks. The doubt was its build. With the `protobuf-codec` feature it built in
  8 s on x86-64 Linux with no `protoc` installed: its build dependency carries `protoc` binaries, and compiles no C++.
  From reading that build script, it has them for Linux (x86, x86-64, aarch64, ppc64), Intel macOS and Windows. On any
  other platform, Apple silicon included, `PROTOC` must name a version 3 `protoc`.
- `openraft` 0.10 was the fallback and was not tried. It runs its own tasks, which would have to be put under `Host`.

**Choice.** `raft` 0.7, with pre-vote and check-quorum, and these departures from its usual recipe:

- Its election timeout comes from the thread's generator. We overwrite it before every tick: 350 ms for the replica
  after the last leader, 425 ms for the next, plus 0 or 25 ms from `Host::random`. With only two voters left, a split
  vote would cost a whole second timeout, and taking turns avoids it.
- It holds *all* of a follower's messages until the disk has caught up. Then slow syncs delay heartbeat replies, and
  check-quorum deposes a healthy leader. We hold only append replies, vote requests and votes.
- It hands over a committed entry only once the local disk has it. We apply at the commit index, so a replica with a
  slow disk is not late.
- Its messages are not sent as protocol buffers: the `protobuf` 2 parser recurses without limit on crafted input
  (RUSTSEC-2024-0437). It is still a dependency, but never sees a peer's bytes.

**Measured, in simulated time** (`crates/consensus/tests/sim/elections.rs`, 100 seeds each), from the fault to the next
commit: a killed leader 304 to 380 ms, median 347; a frozen one 306 to 382 ms, median 346. With every sync taking 0.5
to 1 s, a loaded cluster keeps its leader, and can still elect a new one. A leader that is heard but hears nothing takes
longer, since it must first notice; the test allows 1.3 s.

# The simulated world

> **In short.** The production code runs on one thread with a simulated clock, disk and network, so that any failure can be replayed from its seed.
>
> **Since then.** [A lint](../../crates/clippy.toml) keeps real clocks, randomness and threads out of that code.

**Problem.** Protocol bugs need rare orderings of crashes and messages, and a failure is only useful if it can be replayed.

**Options**, reasoned about and not measured. Writing every component as a state machine without I/O gives replay but
rules out async code. `madsim` replaces tokio throughout the build. `turmoil` is close to what we need, but we wanted to
decide for ourselves how files tear and where inside a disk job a process dies.

**Choice.** Ordinary async code on one thread with tokio's paused clock, and a seam (`system.rs`) at the level of system
calls. Framing, failure detection, the log and atomic saves are all above the seam, so the simulator runs the real ones.

**Tokio has randomness of its own.** A watch channel wakes its waiters in a random order. Seeding that needs
`--cfg tokio_unstable`, which is why `.cargo/config.toml` exists. With the seeding removed, the replay test fails.

**Does it find bugs?** We removed three syncs in turn: the log's on append, the directory's on trim, and the one before a
loaded value is trusted. Each time a test in `tests/disk.rs` failed within a second.

**What it does not model.** Tasks never run in parallel and a disk job runs in one piece, so races between threads are out
of its reach. Computing takes no time, and timers have a grain of 1 ms. A failed sync leaves its pages dirty, whereas
Linux may drop them.

# Calls between nodes

> **In short.** Nodes talk in our own frames over TCP, and not gRPC, so that a caller knows whether a failed request may have run, and the simulator
> controls every timer.

**Problem.** By estimate a machine passes about 300,000 messages a second, so system calls and wake-ups matter more than
bytes. The same code must also run in the simulator.

**Options.** gRPC over HTTP/2, or our own frames over TCP. This was reasoned about, not measured: we need to know whether
a failed request may have run, and to keep every timer and task under the simulator's control.

**Choice.** Frames over TCP with postcard bodies. One task both reads and writes a connection, and polls each handler
once before giving it a task, so a batch of requests costs one read and one write. After 250 µs of handlers it flushes and
yields. The price is that a connection's handlers share one core until they first wait.

`examples/call_cost.rs` echoes 200 bytes over loopback and counts both ends' CPU. Five runs, on a shared machine:

| Callers | Calls/s | CPU a call |
|---|---|---|
| 1 | 56,000 to 63,000 | 15.9 to 17.9 µs |
| 16 | 125,000 to 142,000 | 12.2 to 15.8 µs |
| 256 | 230,000 to 388,000 | 5.9 to 7.1 µs |

**Telling death from slowness.** A peer that owes answers is pinged after 1 s of silence and dropped after 3 s. Silence
is counted in timer ticks, so our own freeze counts as one tick. A ping would queue behind a large request, so the
receiver reports progress on its own. Nothing is sent before the peer's hello, because a frozen process's kernel still
accepts connections, and calls that never left can safely be retried.

**Bad frames.** The header has its own checksum: with a single one, a corrupt length makes the reader wait for bytes that
never come. Postcard has no recursion limit, so the decoder's source of bytes watches the stack's depth.

**A wrong guess.** Waking the connection's task while holding the lock on its calls looked like a source of contention.
Moving the wake-up out gave 13.5 to 14.6 µs with 16 callers, against 12.3 to 15.8 µs. That is noise, so it was not kept.

**Left open.** An unreachable peer is tried every 400 ms for as long as the process lives.

# E7: Two known limits that break no promise

**A gateway that was just cut off waits at least 300 ms before it answers stale.** The contract says that the minority side *may* answer a read with `min_epoch`, and promise 5 that its reads
are at most 5 s stale *or refused*. A read with a shorter `timeout` gets its 503 within that timeout, and no wrong answer. Only the first reads after a cut wait, since the time is counted
for the gateway's round and not for each read (`gateway/watermark/mod.rs`). A shorter wait would give stale answers on the majority side whenever a round is slow.

**Pins keep whole segments.** No document says how much a pin keeps. The contract says that when old versions press on space, new pins are refused and live ones are kept, and
[that is what happens](../storage/version-pileup.md#pins).

Both were settled by reading the contract and the code. Nothing was changed.

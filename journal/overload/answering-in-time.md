# Answering in time on too few cores

> **In short.** A request's timeout runs from when the kernel had its bytes, and a gateway that is short of cores gives up early by as much as it is
> woken late.
>
> **Since then.** The hang that is not explained below led to [the end of idle scheduling](../repair/catching-up-gently.md#no-more-idle-scheduling).

**The problem.** `witness --seed 1 --overload`, with six nodes and 354 clients on two cores, saw 503s come 251 to 330 ms after
their timeout, where 250 are allowed. All were in the first surge.

**How it was measured.** A build logged, for each 503, when the kernel had its bytes, and when the gateway accepted it, read its
head and answered. That was joined with the witness's record. The runs had only the first fault (`--faults kill-leader`), which keeps
the first surge. They took turns on two cores of a machine with a load of 30 to 160, under `nice -n -10` to keep most of the rest off those
cores. So they are harsher and noisier than the test, and only the large differences mean anything.

There were three causes.

1. **The clock started when the gateway read the head.** A worker got about a tenth of a core, so a request lay in the accept queue and its
   socket for up to 850 ms first. The kernel's `TCP_INFO` gave that same time to within a tick. Now the clock starts there, for one system call a
   request, and a write whose time is already up is refused without being started.
2. **Clearing huge pages took a quarter of both cores during the first surge,** as six heaps grew: 31% and 29% of the samples in two runs
   that failed, and 16% in one that passed. That is why later surges were spared. A node of less than 2G now does without them.
3. **A timer's task waits its turn like any other.** Now a request that has used two thirds of its time wakes a few times, sees how late it
   was woken, and gives up earlier by that much.

| | Runs | Failed | The latest flooding write of each run, in ms past its timeout |
| --- | --: | --: | --- |
| Before | 9 | 3 | 63, 77, 84, 106, 147, 231, 286, 378, 413 |
| 1 | 11 | 2 | 6, 12, 86, 86, 106, 123, 129, 175, 215, 282, 823 |
| 1 and 3 | 13 | 5 | 0, 0, 4, 15, 60, 115, 146, 238, 252, 307, 455, 681, 910 |
| 1 and 2 | 8 | 1 | -16, 37, 41, 50, 95, 117, 222, 245 |
| All three | 8 | 1 | -10, -3, -3, 14, 17, 26, 71, 143 |

The one failure in each of the last two rows, of 1 and 5 answers, was not of a flooding write, and was not traced. The third cure shows nothing
without the second, and is the least certain. It was kept as it costs a request that is on time nothing.

**The whole test,** once for each of two builds, on that same crowded machine. **Neither passed.**

| | Late answers | Other violations | The witness's own stalls | Writes done in 10 s at a flooded gateway |
| --- | --: | --- | --: | --- |
| All three | 0 | One write, retried there for 90 s, was never decided | 1.7 s | Mostly under 30, and under 5 for a minute |
| And abandoned slices dropped | 1,065 of 215,658 | None | 10.6 s | Mostly 50 to 160 |

The first showed a collapse that the old build had too. A batch that timed out before it was proposed left its slices staged until their deadline, 30 s on.
Those took all the room, so the next batches timed out as well, and each attempt that was turned away was charged to the pace. Now the gateway has such slices
dropped, and a full replica charges nothing. In the second, most late answers came while the witness itself was stalling, but the cluster
also does far more work, and the two were not told apart. It needs a run on cores of its own.

**One hang is not explained by that.** Just after its zone's cut had healed, one gateway held 120 requests for up to 8 s, and answered them together. Its replicas
were catching up in idle time. The likely cause, not confirmed, is a worker that waited for a lock which such a thread held: requests are refused meanwhile, but staging and
maintenance take those locks too. `nice -n -10` starves that thread about ten times as much as usual.

**Wrong guesses.**

- **That the witness was starved itself.** From the gateway's answer to the witness's clock took at most 40 ms.
- **That a worker was blocked on a lock.** In samples of their state, they were runnable nearly throughout the surge.
- **That the first cure would do.** Its first run had nothing later than 11 ms, and its fourth failed.

**What is left.** A node of 2G or more still clears huge pages as its heap first grows, since they save it 3 to 5% afterwards. The kernel tells when
the *latest* bytes came, so the wait of a body that is still arriving counts short. A TLS handshake does not count, and outside Linux no wait does.

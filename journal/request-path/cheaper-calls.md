# Cheaper calls

> **In short.** A node's calls to itself are run by their caller, and a connection lets the handlers that are ready finish before it writes their replies.

**The problem.** Calls, sockets and wake-ups took about 170 µs of a search on three nodes, and 400 or more on twelve. The aim was 55. On three nodes every step and
fetch is local, and yet each was framed, checksummed and passed through two tasks and an in-memory pipe. One of those tasks began all of the node's steps.

**How it was measured.** A throwaway build, with [this patch](cheaper-calls.patch), read its switches from shared memory, and they took turns every second or two within one run.
No answers were compared with the oracle in these runs.

## A node's own calls

The caller polls the handler once, as a connection does, and a task is spawned only if it waits. The time is charged to the caller's budget in the runtime, so after a
millisecond further calls become tasks, and a request of a thousand steps does not keep its worker.

Three nodes on four crowded cores, with 60,000 listings and 1,500 searches a second, took 0.73, 0.86 and 0.84 cores before, and 0.67, 0.92 and 0.68 after. The medians differ by a
fifth, but the ranges overlap. The step scheduler's slow mode, in which each step yields and so becomes a task, was still easily set off then. It was not measured again.

| Not chosen | Why |
| --- | --- |
| Cloning the request | It was written first. But a condition has fields that only the planner may see, and that serialization drops. A clone would have shown them to local steps and not to remote ones. So a request is still encoded and decoded, and only the reply is moved. |
| Keeping the handler's future inside the call | A step would hold its slot while its caller was not polling it, and the passes of one large search could not use several cores. |

## Calls between nodes

Twelve nodes on 32 cores, 1 million listings, 25,000 searches a second and no edits, four slots each. The host took some CPU time during this run.

| Change | Cores, mean and median | p50, p99, ms | Kept |
| --- | --- | --- | --- |
| None | 17.4, 16.6 | 9.4, 21 | |
| The answering side yields once before it writes replies | 16.2, 15.3 | 7.9, 19 | Yes |
| The calling side yields without waking another worker | 16.8, 16.4 | 8.7, 19 | No |
| The calling side does not yield | 16.6, 16.3 | 8.1, 18 | No |
| The first two together | 16.1, 15.7 | 8.1, 29 | No |
| An idle worker naps for 0.1 ms before it parks | 17.2, 17.0 | 8.8, 18 | No |

The first row had the run's first slot, so the 7% may flatter the change. On four crowded cores it saved 0 to 3%, and under a threefold overload it left the edits' p99 as it was.

**Threads.** At 19,000 searches and 45,600 edits a second, two workers a node took 20.6 to 21.7 cores and four took 21.9 to 22.3, in runs that were not alternated. The launcher still gives three,
since two would keep a quarter of the machine from the workers, and leave a node with a hot group no way to borrow.

**Unix sockets** between the nodes of one machine were not built. Sending and receiving are a tenth of a search on twelve nodes, so they might save a twentieth. But they would pass by
the firewall rules with which fault tests and operators cut nodes off.

## What is left

The aim was missed on twelve nodes. At 2,500 searches a second, sending took 8% of the CPU, waiting and waking 7%, receiving 2%, our own code for calls 4%, and the runtime 8%.
Reading clocks is about 2%, spread over dozens of callers, of which the runtime is the largest. What remains to be gained lies in sending fewer steps to other nodes, and in fewer and larger nodes.

# Random faults that find a split brain

## The problem

Tens of thousands of seeds had passed on code that [could split a cluster](../repair/syncing-claims.md). The simulation's random faults never had two machines for one node, and never set a wall clock.

## What was added

Seeds from 6,000,000,000 on have the usual faults, and these besides (`testing/sim/src/faults/replacement.rs`). Earlier seeds draw no further numbers.

- A node, mostly a member, is replaced under its own address by a machine with an empty disk. The first machine goes on running. Mostly another member has been cut off until its seat is vacant.
- A few times, one zone is led to the first machine, and mostly cut off with it. Its member may restart on the way there and back, and its disk may be full or failing meanwhile.
- Every second or so, a quarter of the wall clocks jump, by a minute, two hours or decades. They then run on, stand still or run backwards. The checks excuse nothing for that.

The replaced node counts as the one that has lost its disk for as long as both machines run, so no other zone loses one meanwhile.

## Tries

| The faults | On the old code |
| --- | --- |
| Each restart and each full disk is a fresh toss of a coin, and two runs in three have other faults at the same time. | None of 400 seeds failed. |
| Each member keeps its frailty for the whole run, and two runs in three have no other faults until the replacement is over. | Seeds 13, 14 and 99 of the first 103 failed. |

The logs of 30 seeds showed why the first try failed. Beside other faults, the seat was vacant in only 12 of them. A member that lost power on a full disk often could not open its log, and so claimed nothing. And one later meeting with a sound disk undoes the trap.

Seeds 13 and 14 were traced. Both have the very history of the script on real processes, and end with two leaders that seal the same epoch.

`testing/sim/planted/claims-by-the-clock.patch` puts the old behaviour back.
It was found after 72 seeds.

## On the cured code

| Seeds | Failures |
| --- | --- |
| 6,000,001,000 to 6,000,002,999 | One: [a replaced machine led without reports](../bugs/v10-a-replaced-machine-led-without-reports.md) |
| 6,000,003,000 to 6,000,004,999, with that mended | One: [a paused handshake](../bugs/v10-a-paused-handshake-was-taken-for-a-slow-network.md) |
| 6,000,005,000 to 6,000,006,999, on `f86777b5` | One, 6000005020, [since cured](six-untraced-failures.md) |

In that seed the successor is turned off, and the replaced machine restarts in its place. As it recovers, a sound member loses its tenure, which is what a fork of the lists does.
That member pauses for a second before it recovers, so for 1.2 s there is no majority, and a read gets a marked stale answer. To recover at once after the loss of a tenure is what to try next.

None of the three lost a write or gave a wrong answer. A seed takes about 2.7 s of CPU with `--profile perf`.

# E5: Checks that were lenient

**How it showed.** By reading. Each of these let something pass that is promised not to happen.

| Check | What passed | Now |
| --- | --- | --- |
| The witness, with `--overload` | Any failure of any request, for the whole run | Only a 429. A 503 or 504 fails *available with one replica out*, as in any other run. |
| The scheduler's test | Any threshold from 20 to 60 ms for a costly step, and anything at all for steps below it | It holds the threshold to the documented 50 ms. A second test floods a worker with steps of just that length, and an epoch's chain of tasks may wait for one in each slot at each link. |
| The check of promises, `no-stall` | Any stall while disks were short | While writes are being refused for that reason, the watermark must rise within every 4 s. Before and after, writes must be acknowledged as ever. |
| The same, `available` | Any 429 | A 429 needs its cause: short disks, costly requests under way, or being a huge bulk. |
| The same, under `surge` | Any failure or stall, at every gateway | Only at the flooded one |
| Its `--self-test` | It had no spoiling for 43 of the checks | It has one for each, and fails if a check has none. |

**What that found.** The witness now fails with `--overload`: 659 writes were let in, and got a 503 or 504 at their timeout where a 429 was due. No fault is needed, as
`testing/reproducers/overload/overload_times_writes_out.py` shows. A gateway admits writes by their number, partitions stage them only at the rate that `--memory` allows, and the gateway takes
their refusals for silence. That [has been fixed](e5-a-flood-timed-writes-out.md).

**The tests.** `overload_excuses_no_other_failure_than_a_429`; `however_many_steps_are_just_short_of_costly_an_epoch_waits_for_few_of_them`, which fails with twice the slots;
`testing/promises/check.py --self-test`.

**What it cost.** Nothing in the server.

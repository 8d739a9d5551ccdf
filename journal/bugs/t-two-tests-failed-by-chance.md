# T: Two tests failed by chance

## The flood

`in_a_flood_some_of_each_kind_are_refused_some_are_done_and_no_refused_write_appears` failed once in CI, and its message was lost. It then passed some 180 times here, also on crowded cores.
It failed once more when we forced its stock up to 96,000 documents: one of the eight shoppers who measure the rate got a 429.

A replica took any line of steps that stood for half a second for an overload, however short it was. But clients who each wait for their last answer cannot make a line grow, so refusing them helps nobody.
A line of up to eight steps is now an overload only if it is a second's work. The test is unchanged, and the scheduler has a new one. **We have not proved that this was the failure in CI.**
So `.ci/run` now ends with the reasons for a failure.

## A frozen node that still answered

The control of `stale_answers_without_a_mark.py` stops two nodes, and expects the third to call its next answer stale. On a busy machine it once did not.
`SIGSTOP` takes effect only when a thread has had a core to take it on, so the peers could still confirm the watermark. The reproducers now wait until the process has stopped.

| On two cores, beside four busy loops | Tries | The peers had stopped | The answer was stale |
| --- | --: | --: | --: |
| Straight after the signal | 40 | 3 | 27 |
| After waiting | 40 | 40 | 40 |

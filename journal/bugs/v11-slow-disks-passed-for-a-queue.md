# Slow disks passed for a queue

An independent test of [the one rule of admission](../overload/one-rule-of-admission.md) found this. With syncs of 120 ms, an edit takes 0.7 s however few there are, and 38% of 200 a second were refused for good. So was half of a burst of 600.
The rule before it took them all. A story of full disks, with 128 deletes at once, also got a 429 where it allows none.

## The cause

Any transit over 240 ms counted as a queue, so writes were held to 500 ms, which they could not meet. And only 64 edits had a turn until some had finished.

## The fix

A gateway learns the transit while it has few writes in hand, and only one and a half times that begins to count as a queue. While epochs are prompt, the gateways of a small cluster have turns for a burst of up to 1,024 edits.

## The tests

`slow_writes::nor_do_those_on_slow_disks`, and `slow_epochs_get_edits_refused_for_good.py`.

## What is left

Disks that become slow under the load look just like a queue, and edits are refused until the load pauses for some seconds. The earlier trial mended that in most runs. `nor_on_disks_that_become_slow_under_the_load` is expected to fail.
Learning also while a gateway refuses, whenever its limit is down to its share, was tried. It still refused 10% in the model, and raised the latency of true overloads from under 600 ms to 985.

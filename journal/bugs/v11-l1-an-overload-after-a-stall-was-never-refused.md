# An overload that began in a stall was never refused

An independent test of overload found this. Two replicas of a set were frozen for 6 s, as 1.7 times the edits that the cluster could do began. From 12 to 20 s after the stall, 2 bulks a second were acknowledged,
and 801 without the stall. The others got a 500, and were applied.

## The cause

A backlog was judged only when a write was answered in time. So a gateway whose writes all timed out took that for a stall, and refused nothing. The leader sealed the oldest proposals first, which were those whose clients had just been given up.

## The fix

- A write that runs out of time has its backlog judged too, if there has been a new epoch since the last one did (`Backlog::lapse`). It does not count as done, so the limit goes by what is acknowledged in time.
  A timeout alone proves nothing, or one client with a tiny `timeout` could have everybody refused.
- [A proposal dies with its request](v11-w2-a-write-that-was-given-up-undid-a-later-one.md), and sooner by the time that the gateway's last batches took from their sealing to their answers (`gateway/write/margin.rs`). It then gets a 429.

In one run of the script on six cores, 880 to 990 bulks a second were acknowledged from 12 s after the stall on, and none had an unknown outcome.

## The tests

`goodput::an_overload_that_begins_in_a_stall_is_refused_once_epochs_come_again`, and `overload_after_a_stall_is_never_refused.py`.

## What it costs

A write that would only just have been acknowledged can be refused: one with less than 100 ms or a sixteenth of its `timeout` left, or less than 1.25 times what the slower epochs have lately taken.
What was let in during the stall still takes one `timeout` to clear, and some of it gets a 500. The margin needs cluster version 11, and the rest does not.

## What is left

Writes that pile up while no epoch at all gets through are taken for a stall, and are not refused. Reads that are refused take the same share of writes with them, but a load of writes alone has no such brake.

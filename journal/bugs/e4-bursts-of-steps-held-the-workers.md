# E4: Bursts of steps held a connection, or every worker

**How it showed.** In `testing/amplify/by_hand/run`, "buckets: every number, 60 clients" stood the watermark for 1.8 s and cost the bystander a 503. On `a14b2f4` with four cores it stood for 5.1 s, a gateway
lost its majority, and the nodes worked on for 5.9 s. In the same run "regexp: such walks from 60 clients" stood it for 2.7 s.

**The cause.** [Two earlier cures](../overload/an-attack-by-hand.md#what-was-left-and-its-cures) each wait for one long stretch. After one of 5 ms, steps leave the task that reads their connection. After one of 50 ms, a third of
the workers are kept free. Thousands of stretches that are just shorter set off neither. Nor was the first cure enough: a step that ends without a pause gives its slot back at once, so each found one free, and thousands
stood in the runtime's queue ahead of all else, where the scheduler could neither order nor refuse them.

**The fix.** Stretches of over a tenth of either length are added up, and count as one once they take a quarter of 200 ms: of one worker for the first cure, and of all for the second (`replica/group/scheduler.rs`).
That cured the buckets, but the walks still stood the watermark for up to 4 s. So while steps are slow, each now takes its slot first and yields with it, and the next ones wait in line.

**The tests.** `a_burst_of_stretches_that_are_nearly_slow_counts_as_slow_and_a_trickle_does_not`, `a_burst_of_stretches_that_are_nearly_costly_leaves_a_worker_to_other_tasks`, and `slow_steps_wait_in_line_though_none_of_them_pauses`, which all failed without the fix.
In four more bursts of each input, the watermark stood for 0.2 to 0.3 s.

**What it cost.** Under such a load each step takes a task and two system calls, and searches may have only two thirds of the workers. Their line is now seen, so a busy group refuses searches with a 429, and the bystander got up to 20 of those in a burst.

## The other findings

- **Case 282 of seed 1, work after the timeout.** Replayed, its one search that times out does so while six hot terms of its 15 MB of documents are being reissued, which took 25 s. The search leaves nothing that can be told from that.
  The check asked the status whether any shard was `emptying`, and three of the six had none, since their old shard was among the new pieces. The status now says `reissuing`, and the check goes by that.
- **Case 543, 21 bulks of tiny updates,** is [D9](d9-tiny-patches-stop-other-writes.md).
- **Three inputs after which the nodes were still busy** were not named in the record. [Their likely cause](#the-nodes-that-were-still-busy) is reissuing.
- **Two costly writes** had findings in one of three later runs, at a load of about 200 on 32 cores: "store: objects in 50 arrays" and "store: a script that gives each 10,000 objects". [See below](#attacked).

## Attacked

These ran in release builds on four cores of a busy machine.

- **The bystander got 429s,** which was new. [That is fixed](e4-costly-searches-got-others-refused.md).
- **Ordinary load gets no new 429.** Matches, sorts, buckets and edits from 8 and from 48 clients got none, as on `a14b2f4`. From 200 both refused most. But in five pairs of runs about a quarter fewer requests were answered than
  on `a14b2f4`. It is not the waiting in line, as a build without that was as slow. Which other change costs it was not found.
- **The two costly writes** did not recur at a load of 100, where all 37 inputs under "store" passed. "Objects in 50 arrays" is a few hundred bytes and was answered in under 0.1 s, so it cannot itself have stood the watermark.
  The script writes 10,000 objects into each document until its timeout, and stood it for 0.7 s. That is the open bug E6, where writes wait while a costly bulk is applied. That E6 or the machine's load caused the two findings is likely, and not shown.

## The nodes that were still busy

`de33e19` has the same server as `e7c31a6`, on which `by_hand/run` had those three findings. All 266 inputs were sent to it again, on four cores, with a note of what was being reissued whenever the nodes stayed busy for over 2 s.

That happened four times. Once it was the 60 clients' buckets, above. **The other three times it was reissuing,** of hot terms that earlier writes had left: for 5.8 s after "write: 900 fields against those templates", and for 2.9 and 2.3 s
after two "geo" inputs that were refused at once, and so had no work of their own. No read that timed out left any. None lasted the 10 s of a finding, so it is not proved that these are the same three.

Reissuing [now rests](e4-the-bystander-passed-for-work-after-a-timeout.md#as-it-was-before) every few seconds, and the script's check is unchanged.

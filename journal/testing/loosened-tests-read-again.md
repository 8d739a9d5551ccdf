# The loosened tests, read again

A review of `bb576157` listed the tests that had been changed after a failure, or that failed by chance, as K69 and K83 to K100. Somebody who had not made those changes went through them.
Each was to be as strict as it had been, unless it had been wrong.

## Made stricter

| Entry | What was loose | What was done |
| --- | --- | --- |
| K84 | An open bug's script that is marked `~` could do anything. | `run --open` gives each five tries, and fails unless one shows the defect. CI still gives one try that may pass, since it cannot count on the speed of its machine. |
| K85 | The only test of a deadlock of all searches did not run in CI. | `steps_wait_for_their_own_slots.py` runs there. The seven scripts that judge by a stopwatch stay out, and run with the release build. |
| K89 | A pin that outlived a story had two possible causes, which were not told apart. | `snapshots/pins.rs` kills the gateway at 24 moments of a snapshot's beginning, with and without a continuous backup that goes on. Pins are left behind in both, and all have lapsed within 120 s. |
| K91 | The storm of calls accepted `TooLarge`. | It fails on it. |
| K100 | A disk that had once been full excused refusals for the rest of a simulated run. | The excuse ends with the first 12 s in which no node is out of action. |
| K100 | Four placements of a term excused any later refusal, even if they had settled. | Only those count that the last fresh read showed as unsettled, and those that may have come since. |
| K100 | A removal that had been refused excused that node's leaving. | It does not. |
| K100 | CI said that everything had passed when it had skipped the upgrades or the tests of S3. | Its last lines name what was skipped. |

## Left as they are

| Entry | Why |
| --- | --- |
| K69 | The message of that one failure is lost. The test is unchanged, and CI now ends with the reasons for a failure. |
| K86 | The ceiling that was raised is the server's, and not the test's. |
| K87 | A second reader has checked it. The lateness itself is K55. |
| K88, K90 | Both are aims of speed, and guard no promise. The first was missed and is recorded as missed. The second's first form sent bulks, to which its subject does not apply. |
| K92 | OpenSearch goes on counting deleted documents in those scores, as it does in those of hits, which were never compared there. The texts and their order are compared. |
| K93, K94 | They avoid the documented differences. |
| K95 | They record costs, and not answers. |
| K96, the tight disk | With the old room of 8% it fails: merges free 1%, and by our estimate the next needs a little more than there then is. The test is of smaller merges that make room for a larger one, and with 12.5% the largest still does not fit at first. |
| K96, tallies | Every try is checked for its answer, so it checks more answers than before. Only its count of spared scans is looser. |
| K96, the set-ups and the planted bugs | The set-ups keep the tests' subjects in reach, and no assertion changed. Three patches went with the code that they changed, and the fourth had become harmless. |
| K97 | The contract demands the 429. The other two scripts got more data, in order to reach their triggers again. |
| K98, K99 | The first were given causes. The second follow changes of the contract. |

## The changes since that review

An independent tester read these, up to `974fdc86`. The scripts that were then changed were run on the release build. The tests in Rust were only read.

| Test | As strict as before? | Verdict |
| --- | --- | --- |
| `search_flood.py` | Yes | Its median is the same one, and one caller now judges the slowest search too. |
| `steps_wait_for_their_own_slots.py` | No. A `timeout` of 60 s let a stall of 59 s pass. | The old one was right, and is back at 15 s. A round takes some 0.1 s on two cores. |
| `paused_export_by_slices_meets_two_rules.py` | No. It takes the 400 that says to begin again. | The old one asked too much, since an ended slice leaves no trace, and the changelog has the step. But its control took that 400 too, and now fails on it. |
| `routing_is_obeyed_without_an_upgrade_step.py`, `point_in_time_misses_a_later_stored_script.py` | Yes, for the new behaviour | As found, they demanded the old one, though promise 214 allows a change with a step. They assert exact statuses, and fail on `bb576157`. |
| `new_fields.rs` | Yes | It has more cases, and one that was expected to fail must now pass. |
| `live.rs` | Yes | Its changed set-ups reach their races. That of a setting no longer uses a write block, which `switch_loses_settings_given_by_its_alias.py` does. |
| `retries.rs` | No. The task of a stalled gateway may get any status from 500, and its `updated` is not checked. | The old one was wrong to rule out an unknown outcome, and each document must still be written just once. But only that outcome and a 503 should pass, and only the first excuses the count. |
| `every_kind.rs` | Stricter than at `dd2593c4` | Its first form was wrong to rule out the 500 of a half-done `_update_by_query`. It takes just that, but should also ask for an `outcome_unknown_exception`. |
| `succession.rs` | Its properties and bounds are, and it has two more properties | The dead process now ousts a living one with stopped clocks. No test runs that very model with the safeguard, so one should, to show that the clocks are not the cause. |

`keep_alive_not_from_the_end.py` had lost its subject as searches got quicker. One use no longer always timed out, and the other took 2.3 s, which is less than the 3 s by which a pin outlives its keep-alive.
Both now get more work until they last 7 s. It holds, and both get a 404 if the pause is 7 s longer, which is what the defect came to. It was not run on a build with the defect.

## OpenSearch's YAML tests

They had not been run since the fixes began. Against `bb576157` and against `dd2593c4`, 114 of the 138 tests of documents pass. Of those of searches, two more pass on the newer build, and [one fewer](../bugs/v9-an-empty-index-of-doubles-rounded-keys.md).
Reading the failures that had a 200 found [one more wrong answer](../bugs/v8-exists-missed-a-field-that-was-only-stored.md).

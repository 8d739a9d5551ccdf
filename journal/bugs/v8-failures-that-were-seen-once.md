# Failures of availability that were seen once

An independent review listed earlier failures whose causes were never proved. These were run again on a release build of `3cedff68` without a profile, on four cores of a machine whose load was between 80 and 170.

| The failure | What was run | The outcome |
| --- | --- | --- |
| A bulk of nested documents got a 503 during a regrouping, with one zone out. | `nested_bulk_during_a_regrouping_without_a_zone.py` | It did not come back. Ten bulks of 4 MB took 1.1 to 1.8 s each. The original script is lost, so this one may differ. |
| A fuzzy `match` on n-grams got a 503 after 20 s. | `fuzzy_match_on_ngrams_gets_a_503.py` | The time is the search's own work, and the answer is now the 429 that says so. Over 20,000 titles, one word takes 2.6 s and two take over 20 s. Each has 13 grams, and each gram may become 50 terms. |
| `restored_old_template_loses_its_synonyms.py` had no verdict. | It, with `de33e19` | It held. |
| Nor had `reads_of_many_indexes_hold_the_workers.py`. | It | It held, in 58 s. |
| The check of promises failed `available` with seed 8112, under `cut-short` and `stale-name`. | `check.py --seed 8112 --speculate --part mishaps` | Nothing failed under those two. But 56 of 74,506 requests did, 54 of them around the evacuation. The samples were writes that timed out, and were not traced. All else held. |
| Nor had `many_indexes.py`. | It | It held after 498 s, and was still cleaning up six minutes later. |
| A story for [early reports](a17-a-rolled-back-coordinator-was-silent.md#early-reports-counted-and-proved-nothing) passed without its fix. | Nothing, since the story was not kept. | The reason is still unknown. The rule now has a test without a race, `reports_that_reach_a_member_before_its_roster_still_prove_how_far_the_log_had_got`. |
| A replica that is rebuilt at the peak may never catch up. | Stories in the simulation | They found [two causes](v8-moves-that-never-ended.md), which are fixed. One that is simply slower than the writes still never gains, since nothing slows those for it. That has no test. |

## A test that failed on some seeds

`a_frozen_group_holds_up_one_search_and_is_then_avoided` failed with `SEED_OFFSET=16`. A second replica had answered the search that was held up. Its first step went on, and ended 3 to 5 ms later, while the next two searches ran.
The test took that for two more searches that were held up. It now waits for such a step before it goes on.

## The rest

[The failures under load](v8-failures-under-load-that-were-run-again.md) were run again later.

# A second reading of the changed fault tests

A reader who wrote none of them compared the fault tests of `0753733f` with those of `b6cd905b`. The question was whether each is as strict as before, apart from what concerned only cluster versions 7 and 8.
Nothing was built or run, so every verdict comes from one reading of the source.

No existing time limit was loosened, and no seed of a passing test was exchanged. Two deleted tests had subjects that still exist, and three tests had their workload or their faults changed.
The new comparison of a catalogue excuses more than the documents do.

## What was read

The reading covered the changes to existing lines in these places:

- It covered `testing/sim`, `testing/spec`, `testing/promises`, `testing/witness`, `testing/amplify` and `testing/differential`, with all of the new `testing/differential/catalogue.py`. Nothing changed in `testing/checker` or `testing/faults`.
- It covered the edited scripts and lists of `testing/reproducers`, with `testing/reproducers/run` and `testing/runner/reproducers.py`.
- It covered `crates/consensus/tests`, `crates/jobs/tests`, `crates/edits/tests` and `crates/platform/tests`.
- It covered `crates/epochal/tests/releases`, `crates/epochal/tests/security.rs` and `crates/epochal/tests/api/bad_input.rs`.

## What is less strict

| Where | What changed | What would mend it |
| --- | --- | --- |
| `crates/replica/tests/panics.rs`, deleted | It showed that a panic fails one item, that the next item is applied, and that the digest is that of an ordinary failure. The unit tests that remain call the guards directly. None that was found would notice if `crates/edits/src/edit.rs` or `crates/script/src/heap.rs` stopped calling them. | Give tests a way to make a script panic, and restore both assertions through a whole epoch. |
| `crates/epochal/tests/releases/damage.rs`, deleted | The code that starts a cancelled continuous backup anew remains, and has no test. The entry on retiring the versions admits this. | End that task beneath the API in a story of `crates/jobs/tests/snapshots`, and require that another starts and catches up. |
| `columns_that_few_rows_have_are_paid_for_in_all` in `crates/edits/tests/budget.rs` | The workload was 60,000 documents, and is now 60,000 writes of one, so that they share a chunk and the wide write is still refused. That keeps the refusal under test, but the bound of 8 MB no longer covers many documents in several chunks. | Keep the old input as a second case, with a bound on its bytes whether or not the wide write is taken. |
| `testing/promises/speculation.py`, in `d47065f5` | Requests were late under `--speculate`, and the check was changed so that a restarted node keeps its cores. The reason is sound, since a real machine does not take its neighbours' cores, and no limit moved. But the load on the survivors is lighter, and a search of the journal and the results found no record of the failed run. | Record that run with its seed and its delays, and show that the same seed holds with the cores kept apart. |
| `damaged_replicas_keep_their_files_until_the_peers_have_a_log_for_them` in `crates/consensus/tests/sim/recovery.rs` | The flipped bit now spares the file of tenures, which has two copies. A new test flips one bit of that file on one running replica. None of the changed tests starts a replica with both copies damaged. | Add a case that damages both copies on every replica, and asserts what recovery then does. |
| `excuse` in `testing/differential/catalogue.py`, new | An excused search is checked only for those hits of OpenSearch that have its very words. Added hits and all scores go unchecked. A prefix that ends inside a word is seldom a whole word of any text, so such a search is mostly checked for nothing. In a search of all fields, only the title is looked at. | Match the last word as a prefix, and look at every field that was searched. Require each added hit to have the search's words or their synonyms, and fail if too many searches are excused. |
| The same function | It waives hits for "retinol a", though the listed difference about a word twice at one position concerns only counting. With indexed synonyms, it also excuses every sloppy phrase that repeats a word, even if the text has no synonym. No line of `docs/compatibility.md` was found for that. | Waive only the scores in the first case. List the second as a difference, or stop excusing it. |
| `repeats_a_word` in the same file, new | It looks at the title and the description, whichever was searched, and then accepts any score for that product. | Look only at the fields that were searched, and bound the score by OpenSearch's. |

## What changed and is as strict

- The simulator now counts the orders to remove a node. A node may still leave only by an order that was not refused.
- Seed 940285 was expected to fail. A directed story that must pass replaces it, and its journal entry says that the story fails on `b6cd905b`.
- A copy of a cluster is now expected to serve beside the original. That is a change of the promise, and their separation is checked from more members than before.
- The model of succession no longer rests on a clock, and the stories of jobs now run with wrong clocks throughout.
- In `crates/epochal/tests/security.rs` a limited key is still shown no secret by any of the six routes. The row of `DELETE /*` left `crates/epochal/tests/api/bad_input.rs` because that request is now supported.
- The other tests of `crates/epochal/tests/releases/damage.rs` have successors, or needed version 8. The odd backups do hold a reserved key and a lost similarity.
- `testing/reproducers/upgrades/restored_old_template_requires_a_routing.py` was rewritten as it left the list of open bugs. It now tries three kinds of restore in place of one.

Several scripts in `testing/reproducers/upgrades` now start from `b6cd905b`, which lacks the old rules that they were written to catch, so they prove less than their descriptions say.
One of them, `scripts_change_before_the_upgrade_is_finished.py`, also had its prices changed from `[10, 4.5]` to `[10.5, 4.5]`. Both changes concern only retired versions.
Promise 168 in `testing/promises/PROMISES.md` still names `chunks_change_no_result_and_begin_with_version_8`, which is now `chunks_change_no_result`.

## What was not read

- New files were not read, apart from those named above. Among them are `testing/sim/src/copies.rs`, `testing/sim/src/cluster/successor.rs`, `testing/sim/src/faults/replacement.rs`, `testing/spec/src/copying.rs`, `crates/jobs/tests/snapshots/clocks.rs` and the new reproducers.
- Of `crates/epochal/tests/releases/older_data.rs` only the names of the tests were read, and `crates/epochal/tests/releases/leftovers.rs` was not read.
- The four deleted reproducers were judged by the entry on retiring the versions alone. `testing/reproducers/README.md` and the rest of `testing/runner`, which now sets the reproducers' time limit, were not read.
- The other changes in `crates/epochal/tests`, and those to unit tests inside the crates, were not read.
- The digest that `crates/edits/tests/budget.rs` now has as a constant was not computed again with the older build.

# A second reading of the tests that version 8 changed

The contract changed for unknown outcomes, timeouts, items without room, keys and `now`, and version 6 is no longer served. A test that asserted the old contract must be replaced by one
as strict. Someone who wrote none of those changes read the difference of the integration tests, the simulator's stories, the reproducers and the checkers since version 8 was begun.
Unit tests inside `src/` were not read one by one.

## What had become weaker

| Test | What it had lost | The mend |
| --- | --- | --- |
| `fields_from_before_an_upgrade_get_the_present_rules_with_it`, `an_empty_number_of_version_6_is_restored_as_it_would_be_written_now` | They were deleted. The releases' recordings have no number with a `null_value`, so nothing read such data of version 6. | Both are in `operators/formats.rs`, on a directory that `de33e19` itself wrote |
| `a_request_of_a_restore_that_arrives_after_its_retry_undoes_nothing` | It still held up `/_aliases`, which a restore no longer sends | It holds up `/_epochal/fills` |
| `a_gateway_that_hears_of_the_upgrade_only_during_a_retry_finds_its_second_try` | It was deleted with version 6, but version 8 changes second tries too | It is back, from 7 to 8 |
| `patterns_that_choose_indexes_and_aliases_are_tried_only_until_the_timeout` | Any 429 passed, and shedding gives one too | It asks for the reason |
| `well-formed`, in the check of promises | A read could get a 500, if that said that its outcome was unknown | No read may |

One assertion had to change on the way. The deleted test expected no hit for a dotted key under a disabled template. It had run the *next* build at version 6.
The real `de33e19` maps that key and gives one hit on this directory, so the test now expects that. `api/definitions.rs` has the present rule.

## What is as strict as before

- **500 and 504.** The witness, the check of promises, the fault table and the reproducers' rig each refuse the wrong one of the two, and the first three refuse a 500 of another type.
- **429 for a timeout.** No checker excuses it as shedding. Where a timeout of a few milliseconds may give a 429 or a 503, both mean "not applied", which is what the test goes on to check.
- **429 for an item, and 413 for a bulk.** Each names one status, as before.
- **`now`** must be the very time of arrival in the simulator, and of the opening under a point in time. The deleted stories of ticks asserted bounds that follow from that.
- **Keys** must still last for ten minutes, and be gone after eleven and the outage.
- **Salvage, `import` and `flat_object`.** The old assertions were of the bugs, and the new ones name exact values.
- The other deleted tests and reproducers need a cluster that serves at version 6.

`testing/differential` no longer sends a highlight beside a random range of dates, since OpenSearch's answer depends on its shard. That is narrower, and one fixed case stands in for it.

## What was tried on real processes

| Trial | Outcome |
| --- | --- |
| Three nodes of `b2e1ba4`, then one new, all new, finished, and killed. At each stage 15 more keyed requests, and a retry of all earlier ones: documents, bulks without room, indexes, aliases and `_reindex`. A point in time and a random scroll go through all stages. | Each was applied once, and the point in time and the scroll kept their answers |
| `finish-upgrade` before each request of `b2e1ba4`'s `restore` and `import --from`, from the third on: 28 trials | Each exits with 1, and leaves no index or one that is marked as unfinished |
| Six nodes of `de33e19`, killed under writes, and then killed 14 times at random as the new build starts and raises them: 4 seeds | Version 7 each time, with every write and key |
| Bulks during a fill | [One bug](../bugs/t-an-item-passed-one-for-a-reserved-alias.md) |
| 26 files for `import` | [Three bugs](../bugs/t-import-misread-three-more-files.md) |
| A client leaves during a `_delete_by_query` | It stops, as in `b2e1ba4`. That is promise 156, which is not kept yet. |

## A retry that was not held up

`a_retry_that_is_held_up_until_its_key_has_expired_does_not_make_its_index_again` failed on two seeds of twelve once epochs were paced differently. A simulated packet may take no time, so the retry
was sealed in the millisecond before its gateway froze, and rightly got its first result. The test now cuts the gateway off for that millisecond, as its sibling does. Its assertions, seed and times are the same.

# Retiring cluster versions 7 and 8

Release 0.9 served at versions 7, 8 and 9, and raised a cluster of 6. Every rule that had changed existed two or three times, behind a
check of the version or a flag that stood for one, and CI built four old releases to test the mixtures. Release 0.10 serves at 9 and 10.

| Source, without tests | Lines |
| --- | --- |
| Gateways, API, jobs, raising, the conversion | −1,073 |
| Applying, scripts, analysis, the coordinator | −986 |
| Finding leftovers, and `epochal prepare-upgrade` | +429 |
| Net | −1,630 |

What may still know of an earlier version is listed in [changing-formats.md](../../docs/changing-formats.md#the-rules-for-stored-data).
The test `retired` of `epochal-compat` reads that table, and searches all other source. It knows a flag only by its name.

## The problem: a cluster at 9 still runs the rules of 8

Finishing an upgrade changes what is written next, and nothing else. A node that restarts replays its log from its last checkpoint or
snapshot, by the version that each entry was written at. A new replica may replay a peer's epochs, and a new member the leader's log. Pins,
tasks and the conversion outlast the finish too. A build without the old rules would apply all these by the new ones, and silently differ from its peers.

| Option | Verdict |
| --- | --- |
| Keep the rules for applying, and drop only those for serving | That keeps about half of the lines, and the riskier half, with nothing left to write the input that tests them. |
| Have the new build rewrite or compact the directory | It needs the old rules to do so, and ends the way back. |
| Refuse every cluster that was founded before 9 | It would have to be restored from a backup, although nearly all such clusters have nothing old left. |
| **Look for leftovers, read-only, and send the operator back to 0.9** | Chosen. |

## Who looks at what

- **A member of the coordinator is judged by its snapshot alone:** its version, and the pins, tasks and conversions in it. The log after it may
  well have ended those, but to know that one must apply it. The verdict is monotonic: once a directory passes, it always does.
  A cluster founded at 9 passes with or without a snapshot.
- **A replica is judged by the first record after its checkpoint,** since versions only rise.
- **What comes from a peer is checked where it arrives.** A member does not install an old snapshot, and a replica that is offered old epochs copies a checkpoint instead.
- **Only gateways check the catalog.** Making replicas wait for it too would deadlock, since a conversion needs them to end.
  A gateway cannot see old tasks, but no member of 0.10 runs while there are any.
- **Continuous backups are exempt.** They never end, and need no old rule.
- **A scroll that inherited the old rule of slices counts as old,** even if it was opened at 9. For the same reason 0.10 still marks an index as
  sliced by the id: a gateway of 0.9 beside it asks.

## The advice had to work for an idle cluster

"Run 0.9 for a while" is true of replicas, which checkpoint within two minutes even when idle. It is not true of the coordinator: 0.9
compacts only after 512 KB of log, or the snapshot's size if that is more, which takes an idle cluster two hours or more. And 0.9 cannot be given a new
command. So `epochal prepare-upgrade`, of the new binary, fills the log of the running 0.9 with large `POST /_aliases` requests that are logged and then refused,
until the directory passes. `releases/leftovers.rs` does this with the real programs, and compares the directory's bytes around each refusal.

## What looked removable and was not

- The first epoch bumps the catalog's version, as a side effect of a step for old clusters. Without it, members of 0.9 and 0.10 that found a cluster together would differ.
- A restore's cursor keeps `next_global`, which is no longer used. The test `schema` caught its removal.
- `may_discard` in a live reindex and `with_sources` in `Present` were taken for flags of a version. Both have a meaning at 9.
- `Indexers::plain` stays, because tests need something that writes the older format of segments.

One difference is accepted. A keyed write of version 8 that is sent again after *both* upgrades, within the ten minutes of its key, is
answered in today's form. It is still applied once.

## Tests

Those of upgrades as such now run from 9 to 10. Those of stored data moved to `releases/older_data.rs`, which takes formats 6, 7 and 8 through the
real 0.9. So CI builds only 0.4, for `epochal migrate`, and 0.9. These were deleted:

| Where | Test | Why |
| --- | --- | --- |
| Simulator | `a_conversion_waits_for_room_and_says_so`, `a_conversion_stops_short_of_the_reserve` | The conversion is gone. |
| `testing/promises` | The checks of the conversion and of old formats, and their four spoilt records | Likewise. |
| Coordinator | `a_refusal_is_logged_with_a_kind_that_the_version_has`, `an_intent_is_refused_before_its_version` | Their gate held back commands of 8 and 9. |
| | `a_cluster_of_version_6_logs_no_order_but_one_that_raises_it` | Raising is gone. |
| | `the_aliases_of_a_restore_are_counted_apart_from_version_7`, `the_alias_of_a_copy_into_an_index_in_use_lasts_only_while_it_writes` | Only version 7 marked a restore by an alias. |
| | `a_key_of_version_6_is_not_taken_for_that_of_a_second_try` | No such key can be left. |
| Gateway | `only_a_pin_that_was_given_its_time_tells_one` | Every pin has its time. |
| Source | `a_source_that_only_a_newer_version_takes…`, `before_version_9_a_template_gives_just_what_it_spells_out` | The older rules are gone. |
| Edits | `panics::a_script_that_panics…` | Its trigger was a bug that only version 8 kept. A unit test of `guarded` replaces it. |
| Jobs | `before_the_upgrade_a_request_outlasts_its_client_but_is_no_task`, `nothing_of_it_is_taken_before_the_upgrade`, `a_restore_of_version_7_goes_on_after_the_upgrade_is_finished` | They ran at version 7. |
| Program | `pages_of_addresses_keep_the_order…`, `what_version_8_does_not_obey…`, `a_slice_is_refused_if_the_earlier_ones…` | They compared a rule of 8 with that of 9. |
| | `a_restore_or_a_copy_changes_nothing_in_a_cluster_of_version_7`, `the_alias_of_an_unfinished_restore_is_found_only_by_who_asks_for_it`, `answers-of-version-7.ndjson` | They ran at version 7. |
| | Rolling upgrades from `b2e1ba4` and `bb576157` | Neither can run beside this build. One from `b6cd905b` replaces them. |
| `releases/damage.rs` | A cluster stopped by a script, a keyed refusal of a newer kind, a continuous backup that an old gateway cancelled | That damage is in logs and tasks of version 8, which 0.9 must get past. The code that restarts such a backup remains, and now has no test. |
| | A reserved key, a lost similarity | The recorded odd backups cover them. |
| | Two on the filters of templates | Joined in `what_bb576157_saved_takes_no_filter…`. |
| Reproducers | `backup_that_an_old_gateway_cancels_never_starts_again`, `export_that_ends_with_slice_0_meets_two_rules` | They need a node or a rule of version 8 beside this build. The second was an open bug, and goes with that version. |
| | `conversion_overruns_the_reserve`, `remove_while_raising_strands_both_builds` | The conversion and raising are gone. |

# The review of de33e19

A review of `de33e19` reproduced 70 bugs. The tables say what happened on that commit, and name the scripts that show it, which are now in the folders of
[`testing/reproducers`](../../testing/reproducers/README.md). A ~ marks a race. [The index](../bugs/README.md#the-review-of-de33e19) leads to the fix of each.

## A. Lost data, or a second history

| # | What happens | Scripts |
| --- | --- | --- |
| A1 | `_delete_by_query` and `_update_by_query` destroy documents that never matched, once the index's name means another index | `by_query_writes_into_another_index.py` |
| A2 | Nobody checks that a connection leads to the node that was meant. With a reused address, as on Kubernetes, one node counts as two: stale reads pass for fresh, a batch is sealed with one copy, and all three copies can go while health is green | `one_member_counts_twice.py`, `one_stager_counts_twice.py`, `dead_node_serves_at_reused_address.py`, `swapped_pod_address_is_green.py` |
| A3 | A member started with one seed forks the log, and epochs go back. A gateway with one seed takes it for a majority | ~ `member_with_one_seed_forks_the_log.py`, `one_seed_passes_for_a_majority.py` |
| A4 | `_reindex` into its own source, through an alias or a wildcard, undoes acknowledged edits | `reindex_into_its_own_source.py` |
| A5 | Numeric ids pass through `f64`: 1,000 acknowledged documents leave one. Also routings, `_mget` and a script's `params` | `bulk_numeric_ids_collide.py` |
| A6 | `_delete_by_query` deletes what it excludes, since a lenient query swallows "not supported" | `delete_by_query_ignores_exclusion.py` |
| A7 | `DELETE /index` and `_aliases` ignore `Idempotency-Key`, so a retry destroys the new index. A retried write makes its deleted index again | `retry_with_key_acts_again.py` |
| A8 | Sound backups cannot be restored, or made: n-grams, a cluster with more groups, a mapping or a document that grew, a deep template. Growth also makes a document uneditable | `backup_of_ngram_index_cannot_be_restored.py`, `growth_makes_documents_too_costly.py`, `accepted_writes_spoil_backups.py`, `accepted_contents_defeat_backup_or_restore.py`, `restore_refuses_grown_document.py` |
| A9 | A member with an empty disk trusts any cluster until it registers, so an old cluster's documents and watermark get into a new one | `old_clusters_disk_is_served_by_the_new.py`, `empty_member_believes_another_cluster.py` |
| A10 | Damaged members erase their files before they have heard from a peer, so the catalog is gone | `damaged_members_erase_catalog.py`, `damaged_logs_are_dropped_in_turn.py` |
| A11 | The scrub reads memory and never the disk, so all three copies can be spoilt in turn while health is green | `scrub_never_reads_the_disk.py` |
| A12 | A dry run of `salvage` deletes segments. One bad record in a log that is not needed saves nothing | `salvage_deletes_or_drops_what_is_left.py` |
| A13 | `cluster replace` deletes needed disks on another cluster's word, or when run twice at once. `backup --dir` saves the wrong cluster. By reading, `cluster remove` does likewise | `launcher_deletes_needed_data.py` |
| A14 | `import` exits 0 without all the documents: an open quote, one id under two routings. It resets versions, and one long routing ends it | `import_loses_documents.py` |
| A15 | An update says "updated" and keeps the old number, if both are one double | `update_keeps_the_old_number.py` |
| A16 | A bit that flips in a memtable is served, flushed under a good checksum, and copied to both peers. Flipped postings give wrong counts | `memtable_bit_flip_spreads.py` |
| A17 | With one member wiped and another rolled back, epochs go back in silence, though other nodes know better. It is beyond the assumptions, but must be noticed where it can be | `rolled_back_coordinator_is_silent.py` |
| A18 | With three replicas damaged in different files, `salvage` saves nothing, though every byte is somewhere | `three_damaged_replicas_lose_all.py` |

## B. Wrong answers

| # | What happens | Scripts |
| --- | --- | --- |
| B1 | A facet disagrees with its total, or panics, while a later write brings a field's first second value | ~ `facet_miscounts_while_a_field_turns_multivalued.py` |
| B2 | A 400 or 503, which means "not applied", after much was: by a query, `_reindex`, `_settings` of several indexes | `refused_but_half_applied.py` |
| B3 | A sound write gets another client's 400 | ~ `write_gets_another_clients_error.py` |
| B4 | `_aliases` with an `add` and then a `remove` by wildcard deletes the alias | `alias_switch_removes_the_new_alias.py` |
| B5 | A write beside a change from `strict` to `true` is acknowledged, and its new field is never found | ~ `write_beside_strict_to_dynamic_is_unsearchable.py`, `patch_leaves_an_ignored_field_unmapped.py` |
| B6 | Paging under a pit loses hits, or never ends, at an `unsigned_long` of 0 or an integer's maximum | `paging_loses_hits_at_the_end_of_a_range.py` |
| B7 | `now` moves under a pit and within one `_msearch`, so pages skip and repeat. A decay without an `origin` has it too | `now_moves_under_a_pit.py`, `stale_answer_has_an_old_now.py` |
| B8 | A scroll or a pit with an unseeded `random_score` misses a third of the documents | `random_scroll_skips_documents.py` |
| B9 | Paging by `_doc` without a pit misses a third of an index that nobody writes. Regrouping does it too, even with `"split_hot_terms": false` | `paging_by_doc_misses_after_reissue.py` |
| B10 | A reissue changes seeded random scores, and so what passes a `min_score` | `splitting_a_term_changes_random_scores.py` |
| B11 | Eight kinds of mapping, setting and template are acknowledged and dropped | `definitions_dropped_in_silence.py` |
| B12 | Dates are misread with formats and zones: 11 cases | `dates_misread_in_formats_and_zones.py` |
| B13 | 13 corners of queries, such as `must_not` alone with `minimum_should_match` | `corners_of_queries_answer_wrongly.py` |
| B14 | `top_hits` ignore `rescore` and named queries, and highlight the bucket's key | `top_hits_forget_their_search.py` |
| B15 | A search of several indexes says that mapped fields are not: nested, points, score functions | `several_indexes_refuse_mapped_fields.py` |
| B16 | `_meta` and settings have no history: reads and backups show half a change, or one that is not confirmed, and then go back | ~ `mapping_is_read_half_changed.py`, `mapping_shows_an_unconfirmed_epoch.py`, `guess_shows_an_older_mapping.py` |
| B17 | A stale answer leaves over 20 s after its snapshot was replaced, against promise 5 | `stale_answer_leaves_after_five_seconds.py` |
| B18 | A scroll of an alias gets a 404 during an atomic switch | ~ `scroll_sees_half_an_alias_switch.py` |
| B18 | A scroll of an alias gets a 503 while that is switched in every epoch | `scroll_chases_a_switched_alias.py` |
| B19 | While disks are short, the keyed retry of an applied write is told that it never will be applied | `keyed_retry_is_told_never_applied.py` |

Seen to differ from OpenSearch, without a script: `max_score` with `search_after` or with `from` past the end; highlights of normalized keywords and of `wildcard: *`;
`terms` with `min_doc_count: 0` inside empty histogram buckets.

## C. A fault stops the cluster, or is hidden

| # | What happens | Scripts |
| --- | --- | --- |
| C1 | Two stops during a start make a sound epoch pass for poison, and nothing is served again. Two Ctrl-Cs do it to `serve` | ~ `stopping_twice_makes_poison.py` |
| C2 | Members that were replaced or moved to new addresses never meet again after a power cut | ~ `replaced_members_never_meet_after_power_cut.py`, `members_at_new_addresses_lose_each_other.py` |
| C3 | Deletes fill every disk, and then searches and deleting the index fail too | `deletes_fill_disks_for_good.py`, `delete_by_query_fills_disks.py` |
| C4 | A repartitioning fills the disks by itself, with no client writing | `repartitioning_overruns_the_reserve.py`, `repartitioning_fills_disks.py` |
| C5 | A leader on a slow link, or one that drops large packets, stays in office, and writes through healthy zones fail | `slow_leader_stops_writes.py`, `leader_behind_a_black_hole.py` |
| C6 | Lookups at a silent name server take the threads that sync the disk, so the surviving zones stop. With a slow one, no connection is ever made | `silent_name_server_stops_surviving_zones.py`, `slow_lookup_keeps_nodes_apart.py` |
| C7 | Writes stall for 5 s after restarts: `Store::room` waits for the whole backlog of flushes. That is seed 3000000550. Seeds 3700000227, 3700000419 and 3700001055 fail the same check, for causes not looked into | `epochal-sim --seeds N --log` |
| C8 | Seed 1700000078 never recovers: a damaged node that was being removed stays `Failed`. | `epochal-sim --seeds 1700000078 --log` |
| C9 | Health is green while a node is stranded, and while no write is taken | `stranded_node_is_green.py` |
| C10 | A removed or replaced machine that comes back ousts its healthy successor | `removed_node_ousts_its_successor.py`, `old_machine_evicts_its_replacement.py`, `old_machine_takes_the_name_of_a_successor_that_is_down.py` |
| C11 | A segment that is cut short kills its node with SIGBUS | `truncated_segment_kills_node.py` |
| C12 | A repartitioning fails large writes on an idle cluster, and never ends under steady ones | `repartitioning_refuses_large_writes.py`, `repartitioning_never_ends_under_writes.py` |
| C13 | Large documents stall a regrouping, or a hot term's move, for good | ~ `large_document_stalls_regrouping_under_writes.py`, `large_documents_stall_a_hot_terms_move.py` |
| C14 | After a bulk load, a rolling restart of small nodes fails writes for 10 s | ~ `restarted_replicas_refuse_all_writes.py` |
| C15 | Searches under a pit fail during an election | `pit_search_waits_for_election.py` |
| C16 | `nodes remove a2,b2` exits 0 while a2 still holds replicas | `remove_with_commas_is_done_early.py` |
| C17 | Damage found at a start is not counted, so its alert cannot fire | `damage_at_start_is_not_counted.py` |
| C18 | A member that restarts while a zone is down stops everything until that zone is back. The contract allows it | `zone_down_restart.py` |

Seen once, or read, without a script: a false "two have lost their disks" for a group just retired (`keeper/gap.rs` takes `all` of no lenders). In troubleshooting.md, "put it back and
start its node" fails after a replacement at a new address, and nothing says to remove `/run/epochal.once`. In the chart, `--set found=false` leaves `--found` on running pods, and `--after-epoch`
and `--without-seed` cannot be passed, though the manual needs them. Keys expired after 11 min 15 s, and not 11 min.

## D. One client harms the others

| # | What happens | Scripts |
| --- | --- | --- |
| D1 | Mappings have no total bound, and travel whole and unmetered with epochs and watermarks. One bulk of 2 MB stops the cluster, and a restart does not help | `wide_mappings_stop_the_cluster_for_good.py`, `tiny_bulk_copies_every_mapping.py`, `large_mappings_overrun_the_nodes.py`, `deleted_mappings_travel_again.py` |
| D2 | One document of chosen keywords stops all writes for a minute or more, as the hash has no secret | `chosen_keywords_stall_every_write.py` |
| D3 | `dis_max` inside `nested` takes 2^28 steps, so a reader stops all writes | `nested_dis_max_hangs_nodes.py` |
| D4 | A `time_zone` that is a POSIX rule loops for ever | `time_zone_rule_loops_for_ever.py` |
| D5 | One `_aliases` request stops the coordinator for 40 s or more | `alias_patterns_stop_the_coordinator.py`, `aliases_travel_with_every_pit.py` |
| D6 | Gzip of empty blocks freezes nodes, past any timeout | `gzip_of_empty_blocks_freezes_nodes.py` |
| D7 | Any web page can take all 300 points in time of a server on loopback | `web_page_takes_all_points_in_time.py` |
| D8 | Sixteen costly bulks of 1.5 MB give most of a bystander's writes a 504 | `costly_bulks_stop_other_writes.py` |
| D9 | Tiny patches of a large document shut a partition for seconds. It is probably `amplify --seed 1`'s case 543 | `tiny_patches_stop_other_writes.py` |
| D10 | Searches that are slow to compile take every thread | ~ `small_slow_searches_take_every_thread.py` |
| D11 | Small reads of many indexes hold the workers, and stop writes for 20 s | `reads_of_many_indexes_hold_the_workers.py`, `listings_hold_workers_and_memory.py`, `patterns_of_names_hold_the_workers.py` |
| D12 | Unread answers of `/_epochal/status` are on no account, and pass `--memory` | `unread_status_answers_pass_memory.py` |
| D13 | With over 128 patterns in the cluster, 60 tiny documents stall all writes | `tiny_bulk_rebuilds_every_pattern.py` |
| D14 | An `_analyze` with a pattern ignores its timeout | `analyze_pattern_ignores_timeout.py` |
| D15 | One byte after a request keeps it from being cancelled | `one_more_byte_defeats_cancelling.py` |

## E. Admitted or suspected, and not reproduced

Each needs a reproducer and a fix, or evidence that it is no bug. Up to 34 they have been settled since, and each says how.
Some have left [open bugs](../../docs/open-bugs.md).

1. On 1,000 nodes the referee's verdict was `broken`, for 14 bulks found in part. Only one was looked up (`journal/scale/many-small-nodes.md`). **Settled:** [the referee was wrong](../../journal/bugs/e1-the-referee-read-a-bulk-at-two-epochs.md).
2. A replica that has derived a wrong document may answer with it until it hears a peer's digest. [Settled](../../journal/bugs/e2-a-replica-served-what-it-alone-had-derived.md), with 28.
3. The witness failed on 59 reset connections, probably its own idle ones. It has also failed on late answers: with `--overload` on two cores, and with `--bulks`. **Settled:** [the witness was mended, and no answer was late again](../../journal/bugs/e3-the-witness-blamed-the-server-for-its-idle-connections.md).
4. `amplify --seed 1` found work after the timeout in case 282, and `by_hand/run` had four findings. Tried again, 282 and the 60 clients' facets each held once. The check was left only "nearly as strict" (`8de148f`). **Settled:** [the findings](../../journal/bugs/e4-bursts-of-steps-held-the-workers.md), [the check](../../journal/bugs/e4-the-bystander-passed-for-work-after-a-timeout.md). So is `costly_searches_get_others_refused.py`, which [a fix brought](../../journal/bugs/e4-costly-searches-got-others-refused.md). `amplify` still meets 6. **Open:** a flood of ever new shapes [holds up the cheap searches](../../journal/bugs/e4-costly-searches-got-others-refused.md#attacked) of its own gateway and key (~ `new_shapes_hold_up_cheap_searches.py`).
5. Other checks that are lenient, by `journal/testing/bugs-found.md`: `--overload` drops availability for the whole run, and the scheduler's test follows a weaker promise. **Settled:** [both are mended](../../journal/bugs/e5-checks-that-were-lenient.md), and the first found [a bug](../../journal/bugs/e5-a-flood-timed-writes-out.md), since fixed: `overload_times_writes_out.py`.
6. A bulk of tens of megabytes stalls other writes for 3 to 4 s. A pause of 1.4 s, one of 748 ms, and acknowledgements only every 3 s have no known cause; C7 may be it.
   **The stall is reproduced, and [kept as an open bug](../../journal/bugs/e6-a-bulk-holds-up-other-writes.md):** `huge_bulk_holds_up_other_writes.py`.
7. If both followers miss a commit, searches may wait for the next leader. **Settled:** [reproduced and fixed](../../journal/bugs/e7-a-commit-that-both-followers-missed.md).
8. A feed, a snapshot or a catalog of over 1 GiB cannot be sent (`rpc/frame.rs`). With `--groups 1`, one epoch's feeds might reach that.
    **Settled:** [reproduced and fixed](../../journal/bugs/e8-large-feeds-never-arrived.md), with `feed_over_a_gibibyte.py`.
9. A panic in a flush or a merge would end the keeper in silence. A replaced member's old machine may pass the fence during C2. `node/tenancy.rs` closes old replicas one by one before it opens new ones.
    **Settled:** [the panic](../../journal/bugs/e9-a-panic-in-a-flush-was-silent.md) and [the fence](../../journal/bugs/a2-recovery-from-a-replaced-machine.md) are fixed, and [the closing](../../journal/bugs/e9-closing-before-opening.md) is no bug.
10. A body reserves its declared length: 2,300 uploads once took a node of 2G past its budget. Catching up, `terms` buckets and the queues of consensus are outside the budget. **Settled:** [the first is fixed, and the rest held](../../journal/bugs/e10-promised-bodies-took-memory.md).
11. One API key can take another's `Idempotency-Key` first, which then gets a 422. `epochal status` prints hot terms raw, terminal escapes included. **Settled:** [the escapes are fixed](../../journal/bugs/e11-status-printed-terminal-escapes.md). So is the first, since [each application has its own keys](../../journal/bugs/e11-one-api-key-took-anothers-idempotency-key.md#applications).
12. With `--secrets`, a clock that is a day behind would stop a node from starting, though "clocks need not agree". A pit ends after 2^30 epochs, though "each use renews" it. **Settled:** [both are fixed](../../journal/bugs/e12-a-slow-clock-and-an-old-pit.md).
13. A directory of version 5 as `61a03ac` wrote it no longer opens. The fixtures were recorded again since. **Settled:** [no promise is broken](../../journal/bugs/e13-a-directory-from-before-any-release.md).
14. `faults --seed 31`, run once on an otherwise idle machine, failed two rows on time. In `freeze-leader` the searches' p99 was 442 ms, of which the referee's wait for a free client
    may be most. In `rot-leader` searches stopped for 149 ms and edits for 262. The host may have been the cause of both. **Settled:** [no promise is broken](../../journal/bugs/e14-two-rows-of-the-fault-table-missed-on-time.md).

These came up while the fixes were attacked. They were first read from the code, or seen once.

15. A directory that has lost both copies of its `identity` passes for new (A9). A leader that hears no replica might seal lost epochs again (A17). [Settled](../../journal/bugs/e15-nameless-directories-and-epochs-sealed-again.md). See also 27.
16. `_reindex` takes a document that has grown for a new one, and may refuse it: [settled](../../journal/bugs/e16-reindex-refused-a-grown-document.md). A restore of the very costliest documents passes `--memory` (A8): [fixed for many groups](../../journal/bugs/a8-a-restore-into-many-groups-passed-memory.md), with `restore_passes_memory.py`. **Open** for millions of postings: ~ `outgrown_restore_passes_memory.py`.
17. A memtable's bounds and extents, and the caches of searches, have no checksums (A16): [settled](../../journal/bugs/a16-a-bit-in-a-memtable-spread.md#the-rest-and-the-first-half-of-e17). An unquoted `1.10` in a query of a keyword means `1.1` (A5): [settled](../../journal/bugs/e17-an-unquoted-fraction-in-a-keyword.md).
18. Long compilations and highlighting compete with hostile searches for their turns (D10). An admin key that says it is restoring can pass the catalog's limits (D1). **Settled:** [turns](../../journal/bugs/e18-one-key-took-every-turn.md), [restoring](../../journal/bugs/e18-a-restore-had-no-limit-on-mappings.md). So is `heavy_backup_needs_larger_nodes.py`, [as far as version 6 kept to its memory](../../journal/bugs/e18-a-restore-had-no-limit-on-mappings.md#what-version-6-could-hold).
19. Small differences from OpenSearch (B11 to B14): the sign of a sum that overflows both ways; scores in `top_hits` that are sorted by `[_score, field]`; no buckets of zero for
    an outer field inside `nested`; `{"a.b": []}` maps no `a`; and some definitions are taken that it refuses. [Settled](../../journal/bugs/e19-small-differences-from-opensearch.md).
20. Each hand-over of a replica has a batch send all of its slices again (`BatchTask::stage`). On a slow link, a large bulk may then wait for the last of the moves. One took 17.9 s of its 30. **Settled:** [reproduced and fixed](../../journal/bugs/e20-a-hand-over-sent-every-slice-again.md).

These were left over from the later fixes, each read from the code or seen by hand.

21. A by-query bookmark outlasts its ten minutes by only 15 s, so a copy that is held up for longer might repeat a batch. A write's retry that is held up might make its deleted index again, empty ([A7](../../journal/bugs/a7-a-retry-that-was-held-up-was-applied-again.md)). **Settled:** [both are fixed](../../journal/bugs/e21-held-up-copies-outlived-their-keys.md). `retry_lies_in_a_socket.py` takes 12 minutes.
22. Recovery knows that a machine was replaced only if a surveyed log has that registration (A2). **Settled:** [it lost a write, and is fixed](../../journal/bugs/e22-a-successor-decided-before-its-peers-knew-of-it.md).
23. About 15 explicit changes of a mapping's rules a second keep a large bulk out for as long as they go on ([B5](../../journal/bugs/b5-a-write-missed-what-its-mapping-had-just-got.md)). **Settled:** [they take turns](../../journal/bugs/e23-changes-of-rules-kept-a-bulk-out.md), `changing_rules_starve_a_bulk.py`.
24. A restore's steps for the mapping and the aliases check the index's `uuid`, and then act by name ([A1](../../journal/bugs/a1-a-restore-took-a-clients-index-for-its-own.md)). **Settled:** [it goes by an alias of its own](../../journal/bugs/e24-a-restore-acted-by-name.md).
25. A patch whose newly mapped fields would be too costly is applied without them ([B5](../../journal/bugs/b5-a-patch-left-an-ignored-field-unmapped.md)). **Settled:** [fixed](../../journal/bugs/e25-a-patch-was-applied-without-its-costly-fields.md).
26. A gateway of `de33e19` lets a restore replace a client's write ([A1](../../journal/bugs/a1-a-restore-took-a-clients-index-for-its-own.md)). **Settled:** [fixed](../../journal/bugs/e26-an-old-gateway-let-a-restore-replace-a-write.md).
27. Up to six lost epochs can be sealed again, if a member or a gateway slept through the loss of two disks (E15). **Settled:** [reproduced, and the cluster now stops](../../journal/bugs/e27-lost-epochs-were-sealed-again.md).
28. A replica that hears no peer can repeat its own wrong derivation, and answer with it. **Settled:** [two ways are fixed, and the rest breaks no promise](../../journal/bugs/e28-a-replica-alone-repeated-its-mistake.md).
29. A flood still gives a 503 if one of a partition's replicas is silent, one is full and one has room ([E5](../../journal/bugs/e5-a-flood-timed-writes-out.md)). **Settled:** fixed, and the witness passes with `--overload`.
30. One handshake with a forged chain can still cost 0.8 s (E12). **Settled:** [reproduced and fixed](../../journal/bugs/e30-a-forged-chain-kept-a-thread-busy.md).
31. A fetch once took 108 ms while a peer caught up, with a debug build on a busy machine, where 100 ms are promised. **Settled:** [a release build takes a third of that](../../journal/bugs/e31-a-fetch-while-a-peer-catches-up.md).
32. Of 48 writers of one document of 60 KB, many get a 429 ([the cost of D9](../../journal/bugs/d9-tiny-patches-stop-other-writes.md)). **Settled:** [fixed](../../journal/bugs/e32-writers-of-one-document-were-refused.md): `writers_of_one_document_are_refused.py`.
33. Three small differences from OpenSearch: [an empty fuzzy `match` of a text that is not indexed](../../journal/bugs/a6-a-delete-ignored-its-exclusion.md), [a keyword named `regexp`](../../journal/bugs/e17-an-unquoted-fraction-in-a-keyword.md), and [dotted names under a legacy template](../../journal/bugs/e19-small-differences-from-opensearch.md). **Settled:** [all three are fixed](../../journal/bugs/e33-three-small-differences.md).
34. Groups' feeds and a regrouping's scans still share a connection with the answers to small slices, as [a repartitioning's rows did](../../results/promises.md). On a slow link they might hold up a node's writes too. **Settled:** [reproduced and fixed](../../journal/bugs/e34-small-writes-queued-behind-feeds.md).

These are leads that testers had no time for.

35. A pattern that matches only a filtered alias may pass the check of `import --from`, which would then copy more than the alias shows. That is only read from the code.
    **Settled:** [it copied a part as the whole, and is fixed](../../journal/bugs/e35-a-pattern-passed-for-a-whole-index.md).
36. A second import of a CSV file cuts off the fraction that the first had refused, and exits with 0. A row with only `update.version` filled is taken for a bulk's action.
    **Settled:** [both are fixed](../../journal/bugs/e36-a-second-import-cut-a-fraction-off.md).
37. `cluster restart` on several machines at once has no second look at the other zones, as `cluster replace` has. `cluster add` may reuse what an interrupted `cluster remove` left.
    **Settled:** [the first breaks no promise, and the second is fixed](../../journal/bugs/e37-add-reused-what-a-removal-had-left.md).
38. A `terms` query of 200 terms with a `sum`, on one document of 350,000 keywords and a million numbers, got a 503 after 20 s. With one term it took 0.05 s.
    **Settled:** [reproduced and fixed](../../journal/bugs/e38-a-long-row-was-spelt-out-for-each-term.md).
39. A salvage with gaps gave a later document a lower `_version` than it had, and a restore gave version 6's empty strings their `null_value`. Each was seen once.
    **Settled:** [no promise is broken](../../journal/bugs/e39-versions-in-a-salvage-and-empty-numbers-in-a-restore.md).
40. A gateway's refusal for a limit, such as too many fields, is not checked again at the write's epoch.
    **Settled:** [reproduced and fixed](../../journal/bugs/e40-a-refusal-for-a-limit-was-older-than-its-epoch.md).

These later leads have no script, and were seen once or only read from the code.

41. A default search pipeline at the source may filter what `import --from` copies. **Settled:** the copy searches such an index with `search_pipeline=_none`.
42. `_reindex` into a new index mapped a field with fractions as a `long`, by the order of its documents: [fixed](../../journal/bugs/e42-reindex-cut-fractions-off.md). In CSV, an `integer` from a dynamic template cut fractions off: [fixed](../../journal/operations/types-from-the-whole-file.md).
43. During an upgrade, a scroll by an unseeded `random_score` repeated and skipped hits where gateways of `de33e19` served some of its pages.
    **Settled:** [those gateways no longer serve beside this build](../../journal/bugs/e43-a-shuffle-through-an-old-gateway.md).
44. A salvage from one zone, with gaps, gave a document a `_version` that did not match its content. That may be 39 again.
    **Settled:** [it was, and lost writes are now counted](../../journal/bugs/e44-a-salvage-gave-a-source-another-version.md).
45. A killed restore into an index with `"dynamic": false` leaves its alias, so that index keeps each deletion for a week. Removed aliases count towards the limit while a pin keeps them. **Settled:** [a fill has a lease](../../journal/operations/fills.md), and removed aliases are counted apart.
46. With one zone out during a regrouping, a large bulk of nested documents got a 503. With many indexes and slow syncs, one group held the watermark for 6 s.
47. One request of `_aliases` that removed an index and an alias of it got a 404, where OpenSearch gave a 200. The retry of a keyed change of settings can lack the `index` in its 404.
    **Settled:** [both are fixed](../../journal/bugs/e47-actions-on-aliases.md).
48. A fuzzy `match` on a field of n-grams got a 503 after 20 s, on busy cores.

## F. These hold, and must go on holding

| Scripts | Take |
| --- | --- |
| `power_cuts.py` | 2 min. True power cuts on one machine, with a loop-mounted disk for each node; needs root |
| `poison_feed.py`, `poison_memory.py`, `rot_outvotes.py`, `silent_rot.py`, `copy_loop.py`, `full_disks.py` | 1 to 2 min each |
| `promised_bodies_take_memory.py`, `catching_up_keeps_to_memory.py` | 5 s and 1 min |
| `key_reuse_overwrites.py`, `many_indexes.py` | 12 and 8 min |
| `odd_backups.py`, `removed_nodes_slow_writes.py`, `restarts_on_several_machines.py`, `two_disks_lost.py`, `input-*.py` | Under 1 min each |

## G. Found by testers

| What happened | Scripts |
| --- | --- |
| OpenSearch's clients [sent a write again after a 504](../../journal/bugs/t-clients-resend-a-write-after-a-504.md), and it was applied twice | `clients_resend_writes.py` |
| The keyed retry of a `PUT /index` [got another answer](../../journal/bugs/t-a-keyed-create-was-told-never-applied.md) once a template had come or gone | `keyed_create_is_told_never_applied.py` |
| `_source`, `_mapping` and others [did not say that they were stale](../../journal/bugs/t-stale-answers-had-no-mark.md) | `stale_answers_without_a_mark.py` |
| `nodes remove` [said "done" too early](../../journal/bugs/t-remove-was-done-early.md) when a gateway woke from a pause | `remove_is_done_early.py` |
| An order that was held up [removed a new node](../../journal/bugs/t-a-late-order-removed-a-new-node.md) of the same name | `late_order_removes_a_new_node.py`, `late_order_finishes_an_upgrade.py` |
| A request of `restore` that arrived after its retry [left an index at `"dynamic": false`](../../journal/bugs/t-a-restore-lost-the-rules-of-a-mapping.md) | `restore_loses_the_rules.py` |
| A `cluster restart` [erased the nodes that were added beside it](../../journal/bugs/t-a-restart-forgot-added-nodes.md) from `cluster.json` | `restart_forgets_added_nodes.py` |
| `cluster add` on two machines [gave two nodes one name](../../journal/bugs/t-two-machines-gave-one-name.md), and the empty one took over | `add_on_two_machines_gives_one_name.py` |
| After an interrupted first `cluster up`, [a later one that failed killed every node](../../journal/bugs/t-up-killed-a-serving-cluster.md) | `up_kills_a_serving_cluster.py` |
| Searches with `now` [stopped whenever writes did](../../journal/bugs/b7-now-moved-under-a-pit.md#searches-that-wait) | `searches_with_now_stop_with_writes.py` |
| While a node was silent, the status and the tables [came after their `timeout`](../../journal/bugs/t-the-status-ignored-its-timeout.md) | `status_ignores_its_timeout.py` |
| A new field of `[10, 9.99]` [was mapped as a `long`](../../journal/bugs/t-a-first-document-lost-its-own-fractions.md) | `mixed_array_is_cut_to_longs.py` |
| An update's unused `upsert` [chose the type of a new field](../../journal/bugs/t-an-unused-upsert-chose-a-type.md) | `unused_upsert_chooses_the_type.py` |
| `HEAD /_alias/present,missing` [was a 200](../../journal/bugs/t-a-missing-alias-was-said-to-exist.md) | `missing_alias_is_said_to_exist.py` |
| `cluster replace` [kept a node's data](../../journal/bugs/t-replace-did-not-replace.md) if its settings had a `dir` | `replace_keeps_a_configured_directory.py` |
| The row `clocks` of the fault table [did not move a node's `now`](../../journal/bugs/t-the-false-clock-missed-the-nodes.md) | `false_clock_misses_the_node.py` |
| A copy [overwrites a client's `noop`](../../journal/bugs/t-a-long-copy-undid-deletes.md) | `copy_overwrites_a_noop_update.py` |
| `--documents-only` [overwrote an index that took its name](../../journal/bugs/t-documents-only-followed-a-name.md) | `documents_only_follows_a_name.py` |
| CSV [still lost fractions](../../journal/bugs/e36-a-second-import-cut-a-fraction-off.md#attacked) that were sent as strings | `csv_still_cuts_fractions.py`, `csv_cuts_fractions_after_a_bad_cell.py` |
| A patch during a restore [missed a field if it followed a conflict](../../journal/bugs/t-a-patch-during-a-restore-missed-a-later-field.md#attacked) | `patch_behind_a_conflict_misses_a_field.py` |
| A client's delete [failed a copy](../../journal/bugs/t-a-delete-failed-a-copy.md) | `delete_during_a_copy_fails_it.py` |
| A fraction overruled a template, and [one bad document starved a bulk](../../journal/bugs/t-a-refusal-was-older-than-its-epoch.md#attacked) | `float_overrides_a_template.py`, `one_bad_document_starves_a_bulk.py` |
| After an interrupted `cluster up`, one without its disks founded an empty cluster | `interrupted_up_founds_a_second_cluster.py` |
| In a bulk, a first document still lost its fractions | `bulk_cuts_a_first_documents_fractions.py` |
| An interrupted `cluster up` left a node that could not be stopped, and `cluster replace` failed on `lost+found` | `interrupted_up_leaves_a_node_without_a_pid.py`, `replace_fails_on_lost_and_found.py` |
| Those fixes of types left a template for `integer` out, and refused sound updates | `template_for_integers_cuts_fractions.py`, `unused_upsert_refuses_a_sound_update.py` |
| Overlapping polls of the status [cancelled each other](../../journal/bugs/t-the-status-ignored-its-timeout.md#attacked) | `polls_cancel_each_others_status.py` |
| A gateway that had just started [told a client that there were none](../../journal/bugs/t-a-client-that-sniffs-kept-one-gateway.md#attacked) | `restarted_gateway_empties_a_sniffing_client.py` |
| JavaScript [could not page past a hit that lacks a `long`](../../journal/bugs/t-javascript-could-not-page-past-a-missing-long.md) | `javascript_cannot_page_past_a_missing_long.py` |
| A client that sniffs [kept only one gateway](../../journal/bugs/t-a-client-that-sniffs-kept-one-gateway.md) | `sniffing_client_forgets_the_other_gateways.py` |
| `import --from` [read a replica that lagged](../../journal/bugs/t-a-copy-read-a-lagging-replica.md) | `copy_reads_a_lagging_replica.py` |
| A partial update with a `routing` [hid a document that had none](../../journal/bugs/t-a-routed-update-hid-a-document.md) | `update_with_a_routing_hides_a_document.py` |
| A refusal for too many nested objects [outlived a raised limit](../../journal/bugs/t-a-refusal-outlived-a-raised-limit.md) | `lasting_refusal_outlives_a_raised_limit.py` |
| A document with too many fields [starved its bulk](../../journal/bugs/e40-a-refusal-for-a-limit-was-older-than-its-epoch.md#attacked) | `too_many_fields_starve_a_bulk.py` |
| A client that sniffed [passed over a gateway that coordinates](../../journal/bugs/t-sniffing-dropped-a-gateway.md) | `sniffing_drops_a_gateway_that_coordinates.py` |
| Health [was red beside one bad link](../../journal/bugs/t-health-is-red-beside-one-bad-link.md). It needs what the check of promises does | `health_is_red_beside_one_bad_link.py` |
| A refusal for too many fields [outlived a new flat object](../../journal/bugs/e40-a-refusal-for-a-limit-was-older-than-its-epoch.md#attacked) | `limit_refusal_outlives_a_flat_object.py` |
| A restored template [gave other analyzers](../../journal/bugs/t-default-search-was-passed-over.md#attacked) | `restored_template_searches_otherwise.py` |
| New flat objects [starved a bulk](../../journal/bugs/e40-a-refusal-for-a-limit-was-older-than-its-epoch.md#flat-objects) that had a document of too many fields | ~ `flat_objects_starve_a_bulk.py` |
| An old template [lost its synonyms in a restore](../../journal/bugs/t-a-list-in-one-string-was-one-word.md#attacked). It needs `VERSION_6` | `restored_old_template_loses_its_synonyms.py` |
| A patch behind a conflict [was taken without its document's fields](../../journal/bugs/b5-a-patch-left-an-ignored-field-unmapped.md#behind-a-failed-write) | `patch_behind_a_conflict_passes_the_limit.py` |
| [Four corners](../../journal/bugs/t-four-corners.md) of `exists`, `copy_to`, `must_exist` and CSV | `four_corners_are_wrong.py`, `three_corners_remain.py` |
| A fix for that `exists` [gave two answers during an upgrade](../../journal/bugs/t-four-corners.md#what-is-still-open). It needs `PREVIOUS` | `upgrade_changes_exists_in_a_flat_object.py` |
| A clause that is ruled out [is highlighted](../../journal/bugs/t-a-ruled-out-clause-is-highlighted.md) | `ruled_out_clause_is_highlighted.py` |
| An index's `default_search` [was passed over](../../journal/bugs/t-default-search-was-passed-over.md) | `default_search_is_passed_over.py` |
| That fix [changed the answers of older indexes](../../journal/bugs/t-default-search-was-passed-over.md#attacked), and `default_search_quoted` was ignored | `default_search_quoted_is_ignored.py` |
| An analyzer's list in one string [was one word](../../journal/bugs/t-a-list-in-one-string-was-one-word.md) | `list_in_one_string_is_one_word.py` |
| `import --from` [left out writes](../../journal/bugs/t-a-copy-missed-unrefreshed-writes.md) that the source had acknowledged and not refreshed | `copy_misses_unrefreshed_writes.py` |
| `import --from` [ignored the filter](../../journal/bugs/t-a-copy-ignored-the-filter-of-an-alias.md) of the alias that it was given | `copy_ignores_the_filter_of_an_alias.py` |
| An import of CSV [turned the keyword 7 into 7.0](../../journal/bugs/t-csv-changed-the-values-of-keywords.md) | `csv_changes_values_of_keywords.py` |
| An import [mapped a price as a `float` or a `long` by chance](../../journal/bugs/t-import-guessed-types-by-a-race.md) | ~ `import_guesses_types_by_a_race.py` |
| `import --from` [lost the fields](../../journal/bugs/t-a-copy-lost-fields-left-out-of-the-source.md) that the source leaves out of `_source`, and did not say so | `copy_loses_fields_excluded_from_source.py` |
| A column of CSV with a dot [made no object](../../journal/bugs/t-csv-with-dots-made-no-objects.md), so an update left its old value searchable | `csv_dots_make_no_objects.py` |
| `import` [stored the actions](../../journal/bugs/t-import-stored-the-actions-of-a-bulk.md) of a `_bulk` file as documents | `import_stores_bulk_actions.py` |
| A write during `import --from` or `restore` [was never found](../../journal/bugs/t-a-write-during-a-copy-was-never-found.md) by its new fields | `write_during_a_copy_is_never_found.py` |
| `--documents-only` filled up an interrupted copy, which then [ignored new fields for good](../../journal/bugs/t-a-resumed-copy-ignored-new-fields.md) | `resumed_copy_ignores_new_fields_for_good.py` |
| `--documents-only` [undid what clients wrote meanwhile](../../journal/bugs/t-documents-only-undid-newer-writes.md) | `documents_only_undoes_newer_writes.py` |
| A scroll [got a 400 for a `min_epoch` that had yet to come](../../journal/bugs/t-a-scroll-refused-its-min-epoch.md) | `scroll_refuses_min_epoch.py` |
| `now` [was up to 150 ms before the search was sent](../../journal/bugs/t-now-was-not-the-gateways-clock.md) | `now_is_not_the_gateways_clock.py` |
| The retry of a refused request by a query [missed what was written in between](../../journal/bugs/t-a-refused-request-by-a-query-kept-its-snapshot.md) | `refused_by_query_keeps_its_snapshot.py` |
| Java's high-level client [took a failed search of an `_msearch` for a success](../../journal/bugs/t-java-took-a-failed-search-for-a-success.md) | `java_takes_a_failed_search_for_a_success.py` |
| Eleven plain calls of that client [got a 400](../../journal/bugs/t-javas-plain-calls-were-refused.md) | `javas_plain_calls_are_refused.py` |
| A text with half a surrogate pair [got a 400](../../journal/bugs/t-half-an-emoji-is-refused.md) | `half_an_emoji_is_refused.py` |
| A scroll of several indexes [had short pages](../../journal/bugs/t-a-scroll-of-several-indexes-had-short-pages.md), which a client may take for the last | `scroll_of_several_has_short_pages.py` |
| A `_reindex` [lost its own point in time](../../journal/bugs/t-a-request-by-a-query-lost-its-own-pin.md) if one page took over a minute to write | `by_query_loses_its_own_pin.py` |
| Keyed requests by a query that timed out [left their points in time open](../../journal/bugs/t-attempts-by-a-query-leaked-pins.md), until nobody could open one | `keyed_by_query_leaks_points_in_time.py` |
| A scroll with a large search [had an id that was too long for a URL](../../journal/bugs/t-a-scrolls-id-outgrew-the-url.md) | `scroll_id_outgrows_the_url.py` |
| A point in time [expired while it was searched](../../journal/bugs/t-a-point-in-time-expired-while-it-was-searched.md) | `pit_expires_while_it_is_searched.py` |
| The retry of a request by a query missed writes, [if a costly document's second try was refused](../../journal/bugs/t-a-refused-request-by-a-query-kept-its-snapshot.md#attacked) | `second_try_keeps_the_snapshot.py` |
| A `_reindex` made [batches of 400 MB](../../journal/bugs/t-batches-by-a-query-outgrew-a-bulk.md) | `by_query_makes_huge_batches.py` |
| `_open` and `_close` [did not say that they were stale](../../journal/bugs/t-stale-answers-had-no-mark.md#attacked) | `open_and_close_are_stale_without_a_mark.py` |
| A point in time whose opening got a 503 [stayed open](../../journal/bugs/t-attempts-by-a-query-leaked-pins.md#attacked) | `refused_pit_stays_open.py` |
| A scroll's id [is still too long for a URL](../../journal/bugs/t-a-scrolls-id-outgrew-the-url.md#what-is-still-open) beside 16 MB of other scrolls' searches (open) | `scroll_id_outgrows_the_url_beside_large_ones.py` |
| A scroll of a pattern [gets a 503 while its aliases move in every epoch](../../journal/bugs/b18-a-scroll-chased-a-switched-alias.md) | `moving_aliases_starve_scrolls_and_queries.py` |
| A copy or a restore [undid a plain `DELETE`](../../journal/bugs/t-documents-only-undid-newer-writes.md#attacked) | `copy_brings_back_a_plain_delete.py` |
| A write during a restore [missed a multi-field](../../journal/bugs/t-a-write-during-a-copy-was-never-found.md#attacked) | `write_during_a_restore_misses_a_multi_field.py` |
| A patch or a `null` during a restore [missed a field that was mapped later](../../journal/bugs/t-a-patch-during-a-restore-missed-a-later-field.md) | `patch_during_a_restore_misses_a_later_field.py` |
| A backup during a copy [passed the index for finished](../../journal/bugs/t-a-resumed-copy-ignored-new-fields.md#attacked) | `backup_launders_an_unfinished_index.py` |
| An order that was held up before its gateway [undid a later one](../../journal/bugs/t-a-late-order-removed-a-new-node.md#attacked) | `order_held_on_its_way_is_carried_out.py` |
| A status that was sent in batches [was cut short](../../journal/bugs/d12-unread-descriptions-passed-the-memory.md#attacked) | `streamed_status_is_cut_short.py` |
| A removed gateway [told a client that sniffs of no address](../../journal/bugs/t-a-client-that-sniffs-kept-one-gateway.md#attacked) | `removed_gateway_empties_a_sniffing_client.py` |
| Documents just too cheap to be wide rows [took a node past its memory](../../journal/bugs/a8-a-restore-into-many-groups-passed-memory.md#attacked) | `nearly_wide_rows_pass_memory.py` |
| A small write [queued behind another client's large document](../../journal/bugs/e34-small-writes-queued-behind-feeds.md#attacked) | `small_writes_queue_behind_results.py` |
| A restore [all but stopped while clients rewrote its documents](../../journal/bugs/t-a-restore-crawled-beside-writers.md) | `restore_crawls_beside_writers.py` |
| A write by an alias during a restore [makes an index of that name](../../journal/bugs/t-a-write-by-an-alias-failed-a-restore.md) | `write_by_an_alias_fails_a_restore.py` |
| The manual's way to restore one index [put the copy behind the live alias](../../journal/bugs/t-a-write-by-an-alias-failed-a-restore.md) | `restoring_one_index_joins_the_live_alias.py` |
| A retried `_reindex` [was refused for the index that it had made](../../journal/bugs/t-a-retried-reindex-met-its-own-destination.md) | `retried_reindex_meets_its_own_destination.py` |
| A range of a `scaled_float` [did not round its bounds](../../journal/bugs/t-a-range-of-a-scaled-float-was-not-rounded.md) | `range_of_a_scaled_float_is_not_rounded.py` |
| That fix [did not help a `nested` or a geo query](../../journal/bugs/t-a-retried-reindex-met-its-own-destination.md) | `retried_reindex_queries_its_own_destination.py` |
| Scrolls with large searches [queued until they failed or expired](../../journal/bugs/t-a-scrolls-id-outgrew-the-url.md#attacked) | `large_scrolls_queue_and_expire.py` |
| A scroll of several indexes [took a sort by a field](../../journal/bugs/t-a-scroll-of-several-indexes-had-short-pages.md#attacked) | `scroll_of_several_sorted_by_a_field.py` |
| A keep-alive [did not count from the end of every use](../../journal/bugs/t-a-point-in-time-expired-while-it-was-searched.md#attacked) | `keep_alive_not_from_the_end.py` |
| A keyed request by a query [was stuck after its gateway had stalled](../../journal/bugs/t-attempts-by-a-query-leaked-pins.md#attacked) | `stalled_keyed_by_query_is_stuck.py` |
| A script that falls as `_score` rises [gave wrong hits among rare words](../../journal/bugs/t-a-script-met-the-plan-for-rare-words.md) | `script_that_inverts_scores_misses_rare_words.py` |
| A few phrases with a slop [stopped every search on their nodes](../../journal/bugs/t-steps-waited-for-their-own-slots.md) | `steps_wait_for_their_own_slots.py` |

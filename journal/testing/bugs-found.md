# Bugs found, and what found them

> **In short.** This is a list and not a decision: each bug, by what found it, with its cause and its test. [Its last part](#checks-that-were-changed) has every check
> that was changed, and why. An item describes the code of its day.

## By a hostile review: keys, backups and words

**A reused `Idempotency-Key` destroyed acknowledged documents, with no fault at all.** Made-up ids were a hash of the key and the position,
so a request under an expired key [replaced what the first had written](../writes/made-up-ids.md). No test of real processes waits 11 minutes, the simulation
never used a key twice but to see it refused, and the model of keys has no ids. Test:
`a_key_that_is_used_again_after_it_has_expired_replaces_no_document`, and one random run in 16.

**Backups that passed `--check` could not be restored,** for [five reasons](../operations/backups.md#whatever-was-accepted-must-restore). The tests tried many
faults on a few ordinary indexes, and no odd contents. Tests: `whatever_was_accepted_is_restored`, and those beside it.

**The tokenizer dropped ★, ♪ and 3,235 other code points that Lucene indexes,** kept 27,479 that it drops, and folded 600 letters differently.
The comparison with OpenSearch used English prose and common Latin letters. [Now](../features/every-code-point.md) it uses all of Unicode. Test:
`every_code_point_is_analyzed_as_opensearch_does`.

## By a hostile review: damaged bytes

**A bit that flipped in a running node's segment was served as a fresh 200,** and went into a backup that checked as whole. Segments were
verified only when opened or merged, and digests cover what is applied, not what is read. The fault table damaged only stopped nodes. The
simulation did damage running ones, but its maps kept the old bytes, unlike real ones, so the process never saw it.
[Now](../repair/verifying-reads.md) every read is verified. Tests: `a_read_is_right_or_refused_even_if_the_bytes_were_sound_a_moment_ago`,
`segments_that_go_bad_in_use_cost_no_request_and_are_replaced`, the simulation's `RotInUse`, and the rows `rot` and `rot-leader`.

It had two siblings. A merge checked its sources only before it began, so later damage got a fresh checksum. And damage to logs, staged slices or
the coordinator's files lay unseen until the next start.

## By a hostile review: requests that multiply

**One small request could take a gateway far past its `--memory`, or its timeout,** in seven ways, most of them with a read key. Limits bounded what a request
is, and nothing counted what it makes. [Now](../overload/metering-requests.md) each has an account and a deadline. Tests: `tests/api/multiplying.rs`.

**Documents that add a field were analyzed on the gateway outside any budget.** Thirty at once took 3.5 GB. It was found by comparing the new accounts with
the process's real size. Test: `a_request_whose_parts_could_never_fit_together_is_refused_whole`.

**A large bulk was copied several times on its gateway's workers,** once with a connection's queue locked, which held other requests up for as much as 250 ms.
It is the likely cause of the late answers that the witness saw with `--bulks`. Tests: `a_large_request_leaves_the_only_worker_to_others`, and
`large_and_small_frames_leave_in_the_order_in_which_they_were_queued`.

## By a hostile review: votes and copies

**One flipped bit and one restart made all three replicas of a group wrong for good.** Two groups had their postings from the same damaged partition,
and [outvoted the right one](../repair/mending.md). The vote's only test gave it three lists of hashes, and nothing in the simulation could make replicas differ:
it is deterministic, and a running process never saw the bits that were flipped in its files. Tests:
`what_one_partition_gets_wrong_while_another_is_away_reaches_no_group`, `a_copy_and_its_original_do_not_outvote_the_third_replica`, and the fault `FlipInMemory`.

**A sound node deleted its store and copied a damaged peer for ever.** For the same reason a simulated lender always lent good bytes, and it was
killed within 15 s of being damaged. No check asked whether a node still had a store. Tests: `a_damaged_lender_is_told_and_the_other_peer_is_copied`,
`with_both_peers_damaged_nobody_deletes_anything`, and the fault `RotWhileLending`.

## By a hostile review: small writes that make much

**A bulk of 139 KB stopped a cluster for good,** and it could not even be backed up. Its 3,000 patches of one document made a feed larger than a
frame. Others like it ran all replicas out of memory at every start, as did updates that changed nothing but asked for `_source`. Every limit was on
what a request is, and no test had both large documents and many edits. [Now](../overload/bounding-an-epoch.md) what a request makes is metered. Tests: `replica/tests/budget.rs`.

**A `_source` pattern of a million stars held up every write,** because an update's filter ran while its epoch was applied, and cost keys times stars.
A long key cost its length again for each member inside it. Test: `filtering_takes_time_in_proportion_to_the_source_whatever_its_keys_and_the_patterns_are`.

**A panic while applying ended the replica's task in silence,** and after a restart nothing answered, since every node waited to hold all that was sealed.
[Now](../repair/poison-epochs.md) it says why, and reads go on. Tests: `sim/tests/poison.rs`.

## By a hostile review: keys and browsers

**One `read` key could take all of a gateway's connections, or all its memory for bodies, and could close a backup's pin by guessing its id.
Any web page could read and delete everything on loopback.** The tests of security had only asked what somebody without a key can do.
[The fixes](../operations/sharing-a-gateway.md) are tested by `one_key_cannot_take_all_the_connections`, `one_key_cannot_take_all_the_memory_for_bodies`,
`tests/api/pins.rs` and `tests/api/browsers.rs`. **A search with an escaped path was never refused in an overload.** Test: `work_cannot_be_disguised_by_escapes`.

## By an attack by hand

[124 new inputs](../overload/an-attack-by-hand.md) were sent after requests had been given accounts. Earlier tests had few documents, and none watched a replica's memory during a search.

**One search took a replica of 1G to 4 GB,** with aggregations or sort keys, since only gateways had accounts. Test: `a_search_without_memory_for_its_buckets_or_hits_fails_and_gives_all_of_it_back`.

**One search cut a gateway off from the coordinator for minutes.** Its steps counted as short, and even a long one began in the task that reads its connection.
**A burst of large requests left hundreds of threads behind,** each with megabytes. **A medium bulk kept small writes at its gateway waiting.** Only the inputs themselves guard these.

**A long phrase ignored its timeout.** Test: `checking_a_long_phrase_stops_at_the_timeout`.

**Small bulks with many rare fields took 2 GB,** as every column had a place for every row. Test: `a_column_that_turns_sparse_keeps_its_values_and_stays_small`. The cure had a bug of
its own, which the simulation found: a column can now shrink, and a subtraction overflowed.

**Costly requests could starve another's patch, distinct keywords were priced too low, and signatures took time in the square of the fields.** Tests: `replica/tests/budget.rs`.

**Long terms that were placed made every epoch megabytes larger.** The fuzzer found it, and `amplify --seed 1 --first 83 --cases 1` guards it.

## By fuzzing

**Valid requests that multiply** found [five more ways](../overload/requests-that-multiply.md#what-it-found) to take a node past its memory, after the
reported ones had been closed.

**The draft of an interrupted save of the identity was never removed.** It did no harm, but a simulation flipped a bit in it and waited in vain for
that to be mended. The scrub now removes it. Seed 372 showed it, on a commit that was never published, so it has no test of its own.

**A segment's footer was followed before the manifest had vouched for the file** (after 6,338 inputs). A file with a bad
footer and a checksum to match made opening the store panic, where it should report damage and be copied from a peer.
Chance damage cannot do that; a faulty writer or a forger could. Now the manifest's checksums are compared first. Test:
`a_file_that_matches_only_its_own_checksum_is_never_believed`.

## By comparing with OpenSearch

**An empty fuzzy word found every short keyword,** and two smaller differences in parsing a query.
[All three](../features/listings-search.md#again-after-the-rewrite-for-speed) are tested in `tests/api/listings.rs`.

**The words of a `bool` that requires `match_none` were highlighted.** OpenSearch drops such a `bool`, also for a `term` on an unmapped field, but not
for a `match` on one. Both now agree on 27 such clauses. Test: `a_bool_loses_its_words_only_to_what_opensearch_takes_for_match_none`.

## By reading how replicas catch up

**Catching up could stay in idle time for far longer than its 30 s.** A piece that waited 5 s for a core looked like a pause, so the count began again.
And a piece always took its first record, though that of a huge bulk is seconds of work, which nothing can hurry once it has begun. Neither was reproduced on a cluster. Tests:
`pieces_that_wait_long_for_a_core_do_not_prolong_the_spell`, `a_huge_record_is_never_left_to_idle_time`.

## By reading the backup

**A backup could not be restored** if a document held a field that had been ignored and was later mapped with a type that its
value did not suit. If it did suit, searches of the restored index found documents that the original's did not.
[Now](../operations/backups.md) each is loaded under the mapping of its time. Test:
`a_field_that_was_ignored_when_a_document_was_written_is_ignored_in_the_restored_one`.

## By trying it as a new user

**A cluster's directory could not be moved or copied.** The launcher wrote each node's absolute path into its settings. After
`mv`, the nodes made empty directories at the old place and `cluster up` waited in vain. A copy would have started, and
written to the original's data. Now the launcher says where the data is at each start. Also, `serve` took a cluster's directory
for an empty one of its own, and `cluster up` did the same to that of `serve`, so all data seemed lost. Both now refuse. Test:
`a_cluster_that_is_moved_takes_its_data_along`.

**Rust 1.90 could not build it,** though the README said so. One line relied on a newer compiler's inference, which neither
`rust-version` nor clippy notices. CI still has only one compiler; `cargo +1.90 check --workspace --all-targets` is the check.

## By the simulation

The first four were in its first 1,000 seeds. A seed names a run of one commit only, so few are given here.

**One cut link left a gateway without a majority** (4 seeds in 1,000). A member of the coordinator gave its watermark
only together with a catalog that covered it. Cut the link between the leader and one follower, and that follower falls
behind with the log for good, since the third member keeps the leader in office. A gateway beside it could reach two
members and get an answer from only one: its writes timed out and its reads went stale, with a single node at fault.
Found by the availability check. Now a member answers at once and says how far its catalog reaches, and the gateway
takes the catalog from whichever is ahead. Test: `a_member_that_cannot_hear_the_leader_still_makes_a_majority`.

**A pin expired right after it had been used** (16 in 1,000). The renewal was sent in the background and the search was
answered regardless, so one that arrived late or never left the client with a promise that nobody had recorded. Found by
the check that a pin lives for its keep-alive after each answered use. Now the search is answered only once its renewal
is granted. A renewal makes no epoch, so pins can be read while writes are stalled, and a pin in steady use is renewed
ahead of need. The price: the first search under an idle pin waits for the coordinator to have a leader.

**A stale view said that an index did not exist** (1 in 1,000). A cut-off gateway answered a read with `min_epoch` from
a snapshot before the index was created. A stale answer is marked, but an error cannot be, so the client saw a plain 404
after an acknowledged creation. Found by the check that every error has a reason. It is now a 503.

**Staged slices stayed on disk for ever** (2 in 1,000). A partition trimmed its staging log only after an append, so
when writes to it ceased, the last ones were never removed. Found by the check for leftovers after healing. It now also
trims while idle.

**A leader that heard only its followers stopped all writes** (seed 363 at `c9d0316`). It got no reports from the
replicas, so its own watermark stood still, and it sealed no more than six epochs beyond that. Its followers kept it in
office. Found by the availability check. Now a follower that passes a proposal on adds its watermark. Test:
`trap_8_a_leader_that_hears_only_its_followers_goes_on_sealing`.

**A batch that had to be aimed again held up its gateway's other writes** (seeds 5626 and 5955 of 10,000, at `d55756e`).
It kept the one turn for small batches through several proposals. Behind a leader with a slow network that took so long
that an unrelated write timed out. Found by the availability check. Since `1980a67` it gives the turn up first. No test aims at it.

**A gateway refused a write after the disks had room again** (seed 8050 of 12,000, at `d8076d0`). The coordinator had lifted the block
over 100 ms before, but the gateway judged by its own copy of the roster, which it had yet to renew. Found by the availability check. Now a
gateway whose roster blocks writes asks the members for a newer one before it refuses, and writes that arrive together share the question.
The price: a refusal takes a round trip, or up to 0.5 s while a member is silent. Test: `a_gateway_that_has_yet_to_hear_of_room_refuses_no_write`.

**The check for leftovers counted the files of living indexes** (seed 2000000759 of 12,000, at `d8076d0`). The first guess was that merges
had stopped. But the store had ten tables of at most five segments each, as the policy wants, and no table of a deleted index. Eight were side indexes
that the workload had abandoned after failed calls, while the limit of 79 files is reckoned for three indexes. Healing deleted the abandoned
indexes of migrations but not these. It now deletes all but one of them too, so their files must be collected as well. The limit and the time allowed are
unchanged. The seed replays line for line up to those deletions, and then passes. A second reader [found it as strict](#since-2cfd397).

**A late report of a full disk stopped writes again** (seed 2705, at `47a823c`). Nodes told a member that could not hear them that they
were short of space, and then told another. When the cut healed 11 s later, the first copies arrived and overwrote the news that there was room,
so writes were refused for a second. Found by the availability check. Now a node numbers its reports, and the roster keeps the highest.
Demanding the roster's current version would also have done it, but disks fill together, and their reports would have turned each other away.
Test: `a_late_report_of_a_full_disk_is_ignored`.

**A mistake in the checker** (2 in 1,000). It counted a gateway as on the minority side if at every moment of a call
*some* two members were out of its reach. When cuts take turns, the gateway hears from one member and later from
another, which is a majority, and its fresh answer was right. The check was [changed](#checks-that-were-changed).

## By reading the store

**A pin that was renewed for months would have lost rows.** A delete keeps the low 32 bits of its epoch, and a pin shares
its segments with the present, so after 2^31 epochs a new delete would have looked older than the pin. It was never seen.
A pin was made to end after 2^30 epochs, [until deletes kept their whole epochs](../bugs/e12-a-slow-clock-and-an-old-pit.md#the-pit).

## By the models

**A partition could stall for good.** A replica that had been left behind closed its store in order to copy a peer, and
stopped lending its staged slices. If it held the last copy of a sealed slice, its donor waited for it, and it for its
donor. [The steps](model-checking.md) were found by `a_laggard_holds_the_slice_that_its_only_donor_needs_to_catch_up`.

**Staged slices could be dropped within one incarnation**, while the coordinator still counted on that incarnation to hold them. This
was found by reading the code. Both were fixed in "Keep a partition's staged slices for its whole incarnation, and lend them
during a copy".

**The way out of a poison epoch trusted old reports.** A member that no longer heard from a set could let a replica with an old disk count before it had caught up.
It was found by reading, and then [shown by a model](../repair/poison-epochs.md#the-proof). No story cut a member off while a standstill ended.

## By playing the stories on other seeds

The stories of `testing/sim/tests` name four seeds each. `testing/sim/stories` adds to those numbers. The 21 stories of full disks, mending, damage, poison and probes were
played on over 80 further seeds each, at `86cba73`. Six of them failed on some. No failure was a wrong answer or a lost write.

| Story | Failed | Cause |
| --- | --: | --- |
| `one_disk_that_fills_…` | 1 | **The system. A node stayed down for good.** Its disk had filled between a log's last records and their seal. Opening that log writes the seal, and so failed. But the copy that makes room first opened the log, and gave up. It now goes on, and seed 58 passes. A copy also keeps room for the small file that puts it in place. No committed seed meets either case. |
| The two of `probes.rs` | 7 | The story. They counted a hedge against a *sound* replica, whose packet the simulation had delayed by 20 ms. They were replaced, as below. |
| `a_damaged_log_costs_no_copy_…` | 5 | The story. The replica's checkpoint was older than its peer's log, so it had to copy. The story now waits for a checkpoint, and those seeds pass. |
| `with_no_room_for_two_stores_…` | 11 | The story, in the one seed that was read: it raises the room by half at a time, and stepped over the range where one store fits and two do not. It is unchanged. |
| `with_both_peers_damaged_…` | 1 | The story. A merge replaced three of the files that it expects to stay. It is unchanged. |

## By the witness

**A cut-off gateway refused reads that it could have answered.** It always waited 1 s before falling back on a stale
view, so a read with `min_epoch` and a timeout of 700 ms got a 503. Found by *minority answers while it can*. Since "Let
a read with a short timeout fall back on a stale view in time", it waits for half of the read's time, but at least 300 ms.

**A stale read said that an index did not exist** (seed 2). The gateway fell back on epoch 0, from before the index was
made. The simulation had found the same, but its fix looked only at a read's own error, and the HTTP layer turns this
one into an answer first. Now a stale reader refuses at the lookup.

**A member that came back from a cut answered up to 0.9 s past the timeout.** Found by *answers within its timeout*, in
every run with a cut, about a second after the healing. Partitions ask all three members for each epoch and take the
first answer, so a member that is behind collects thousands of requests that nobody waits for. On catching up it answered
each with 64 epochs, and each epoch carries its indexes, which split terms have made large. A profile had 92% of the
node's time in encoding those replies, on the two threads that also run its gateway. Now a request asks for hardly more
epochs than its sender knows of. Test: `a_member_that_was_behind_does_not_answer_each_old_request_with_all_that_it_missed`.

**A partition that lacked its slices fetched each epoch dozens of times.** This was the first guess at the above, and
mending it did not help. It was real all the same: the replica asked for 64 epochs, used one, and asked again. In
simulation, catching up on 5 s took 8.8 MB from the members; it takes 0.3 MB now that the rest are kept. Test:
`a_replica_that_missed_its_slices_is_not_sent_the_same_epochs_again_and_again`.

**With far too few cores, answers missed their timeout.** Found by the new runs with `--overload` on two
cores, and with `--moves` on a machine with a load of 200. [The figures](../../results/fault-results.md#failures). No answer was wrong.
The first had [three causes](../overload/answering-in-time.md), chiefly that a request's clock started only once it was read. Tests:
`the_time_that_a_request_lies_unread_counts_towards_its_timeout`, `a_request_that_is_woken_late_gives_up_that_much_earlier`. The second was not run
again under that load. What `b4e0a2e` did about it and about the status is tested by
`a_replica_refuses_even_what_it_holds_while_it_works_in_idle_time` and `a_status_that_is_asked_on_a_dead_connection_finds_the_node_that_has_returned`.

**Under a flood, a small cluster's writes nearly stopped,** as [the slices of abandoned batches](../overload/answering-in-time.md) took all the room. Found by *retry learns
the outcome*. The simulation's random runs must now come across their being dropped.

### A run that the witness itself broke

On a machine with a load of about 250, a killed leader reached no member for 85 s, and 3,824 checks of exactness failed.

**The connections died in the witness's proxy.** A node sends its hello at once, and hangs up after 3 s without one. Yet
both ends logged that no hello came, and the called end waited its full 10 s, so it was not even passed the hanging up.
Between connecting and passing bytes, the proxy did one thing: read `/proc/net/tcp`, every socket of the machine, to
learn who called. Once that takes 3 s the caller is gone, the proxy reads it four more times, and the node's next attempts
add readers. That is reasoned from the logs; the load was not made again. The proxy now asks the kernel for the one socket.
The relay of `testing/faults` still reads the table.

**No answer was wrong.** After a failed recovery the witness skipped its read-back, so it never learned the fate of 52
unanswered bulks, and took those that had been applied for writes from nowhere. Reads in the same history show 49 of
them, 39 with their epoch. Given those, and an epoch fitted for each of the other ten, one violation of exactness is left: a
gap of one version, in the document of the one delete that was never decided. The witness now reads its receipts even
then. That run's 19 late answers remain: at least the first came just after a cut, like those above.

**Simulated connections that stay silent for 3 s between healthy nodes are no bug.** After a power cut, the simulated
network lets a peer write into its old connection for up to 10 s, where a machine that has restarted would reset it at once.
The 3 s watchdog ends that, and a snapshot that was on it is sent again. Of 484 such silences in seeds 0 to 19, 462 fell
into a fault of one end, and the other 22 came within 10 s of the peer's going down. Power cuts during the founding were
not logged, which made theirs look causeless. They are now.

## By the fault table

**A point in time slowed all searches seven seconds later.** On `cee0492`, `freeze` had a search p99 of 74 ms and
`empty-disk` of 57, against a limit of 50; the other 24 rows passed. The first row after each load had a spike at 6 or
7 s, whatever its fault. That is when the horizon passes the referee's pin, which had frozen every replica's memtable in
the same epoch, so all twelve flushed at once on 8 cores. It had gone unnoticed until batch scheduling stopped requests
from preempting flushes. Now each replica puts its flushes off by its own delay, of up to 4 s.

**A node that catches up slows the searches on its machine. At first this was only eased.** On `d55756e`,
`older-disk-leader` had a search p99 of 67 ms, against a limit of 50. The restarted node took two to three of the 8 cores, of
which three quarters were busy already. Since `1980a67` its replicas catch up one at a time. That lowered the p99 in 14 of 16
pairs of runs, but not to the limit, and catching up takes up to about twice as long. It was taken out in `115f92d`, on the strength of the first
few pairs, and put back in `9b2eaa2`. [The figures](../../results/fault-results.md#earlier-rounds).

It was [fixed later](../repair/catching-up-gently.md#the-second-attempt-a-timeline), with three other causes.

**A leader that stopped at the wrong moment stopped all searches.** In `slow-leader`, none was answered for 89 and 98 ms in two
runs of eight, which is one of its pauses. The leader can tell the replicas of an epoch before its followers learn that it is
committed. These then add up a watermark beyond their logs, and every read waits for a catalog that only the leader has. Now a
member's own count of the reports holds only as far as its log. Test: `a_quorum_raises_the_watermark_only_as_far_as_the_log`. In 30 pairs of runs of that
row, a log line showed such a wait in 6 without the fix, with gaps of up to 87 ms. With it the longest gap was 27 ms.

## On separate machines

The runs are in [results/separate-machines.md](../../results/separate-machines.md).

**A zone that was cut off gave no stale answers** (one or both gateways, in 2 of 11 cuts). The watermark needs two
replicas of three, so a gateway often knows an epoch that its own zone does not hold yet. Cut off at that moment, it
waited for that epoch until the request timed out. No answer was wrong, so the referee passed the run; it was found by
counting each gateway's stale answers. Now a gateway keeps its views of the last five seconds, and once cut off asks the
nodes in reach what they hold. Test: `a_zone_that_was_behind_when_it_was_cut_off_answers_from_what_it_holds`.

**Searches stopped for 401 ms when the leader's zone went mute.** By the code, this is the first bug above in another
form: a follower that had missed the last commit gave no watermark until there was a new leader. That build predates the
fix, and the five later cuts of the leader's zone did not show it.

**A node that had returned from a power cut was shown as `unreachable`, once by each gateway.** Found by counting the nodes
that served after each row. The first guess was that it still caught up, but another gateway had already called the cluster green.
Asking four times a second hid it; asking once before the cut and twice after it showed it on every gateway that was tried.
Since `b4e0a2e` a gateway asks again if its connection was dead, and after two more cuts every first status was right. That commit adds no test.

**Two requests had one number, so no hot term was split.** No answer was wrong. Found because a cluster of 1,000 nodes
placed no term while it loaded 40 million listings. Serving two types under one number now panics, in every test.

## Found while hot terms were being built

None gave a wrong answer in any run.

- **A member of the coordinator with an empty log was shown as serving.** It had the watermark, which can be learnt without
  the log, and was still waiting for a snapshot. An operator could have taken another member down. Trap 8's test found it
  once new background tasks had changed what its seed draws. Serving now needs the log up to the member's own registration.
- **A deaf leader could take two leases to step down**, which left almost nothing of the second that is allowed. That was
  the first guess at the failure above, and the wrong one; the fault table had shown 872 ms. It now takes one lease.
- **A gateway held up for seconds could pair an old epoch with a catalog that had forgotten it**, and so miss an index that
  had been deleted since. Found by reading. A catalog now says from which epoch it is complete.
- **Reissues escaped every limit on bytes.** A gateway counted each as 128 bytes, so a sweep over large documents could put
  250 of 16 MB each into one epoch. Found by reading. A partition now stops reissuing for the epoch once it has passed 1 MB
  in an index, and the sweep comes back for the rest. Test: `an_epoch_reissues_only_so_many_bytes_and_still_takes_its_writes`.

## Found while overload was being measured

**One search could stop the cluster.** A `terms` of 20,000 tags ran on the connections' own tasks, and other searches and
writes got 503s until it ended. Such steps now [run aside](../overload/overload.md).

## By losing and filling disks

**With two disks wiped and the third behind, the cluster turned green without 100 acknowledged writes,** and handed their epochs out
again. Empty members adopted the best log without counting how many were empty. The tests missed it because each keeps within the
assumptions: the simulation even asserts that no two disks of a set are lost together, so nothing asked what happens just beyond.
[Now it stops and says so.](../repair/two-lost-disks.md) Tests: `two_empty_disks_never_adopt_the_log_of_a_third_that_may_be_behind`,
`two_lost_disks_stop_the_cluster_until_the_loss_is_accepted_and_epochs_still_grow`. Its sibling was a set of replicas in the same plight, which
stopped, but passed for catching up: `a_set_that_has_lost_an_epoch_says_so_though_the_coordinator_is_whole`.

**Equal disks filled together, and then not even an index could be deleted,** since a delete takes an epoch and an epoch takes a write.
Nothing refused writes first. The tests missed it because a simulated disk was full by a switch, in one zone, and the test itself
switched it off again: no disk ever filled from the cluster's own writes. [Now there is a reserve,](../repair/full-disks.md) and simulated disks have a size. Test:
`disks_that_fill_together_refuse_writes_in_time_and_resume_once_an_index_is_deleted`.

**A single disk that was full of the node's own files stayed full,** even after the cluster had deleted them, because no incarnation lasted long enough to
copy a peer. It was missed for the same reason. Test: `one_disk_that_fills_refuses_no_write_and_comes_back_once_an_index_is_deleted`.

**A member that was restarted while a zone was down logged that it waited for a majority,** when it waited for one absent peer. The test of that
case asserted that it waits, and never read what it said. Test: `a_member_that_restarts_while_a_zone_is_down_says_what_it_waits_for`.

## Checks that were changed

A test that is wrong may be replaced only by one as strict. Each of these was changed after a failing run, and then
compared with the contract by a reviewer who had not written the change.

| Change | Was the old one wrong? | Is the new one as strict as the contract? |
| --- | --- | --- |
| Simulation: which gateways are on the minority side (`acadf07`) | Yes. A gateway that reaches one member now and another later does exchange messages with a majority. | **Not quite, so it was tightened.** It excused a link cut first outwards and then inwards, which lets no exchange through. Now a member is in reach only if a request could pass, and its reply afterwards. |
| Witness: `term` on a keyword scores 1 | Yes. OpenSearch 3.9's recorded answers score 1, times the boost. | Yes, for keywords: scores are still compared. **But it also expects 1 on a `boolean`**, as Epochal gives, where OpenSearch gives BM25. Epochal has since been corrected, and the witness now expects BM25 there. |
| Witness: a pinned search on the minority side may get a 400 as well as a 503 | Yes. With too high a `min_epoch`, the contract promises both. | Yes. *pin below min_epoch is a 400* rejects a 400 without that cause, and a 200 or a 404 still fails. |
| Witness: a fourth writer at each gateway (`4643790`) | Yes, too weak. All writers could end up waiting for a frozen gateway, so that nothing was written during the fault. | Yes. The three roaming writers remain, and no check or limit changed. A seed now draws other requests. |

The other commits to the simulation, the witness and the fault table up to `c9d0316` loosen nothing: they add faults,
seeds, or tests, or draw one timeout of 20 s from 5 to 60 s instead. The referee has the checks, limits and workloads that it came
with; it gained a record of requests, and a way for a script to end the traffic.

The tightening (`07a1d31`) was in turn read by another reviewer, who found it right and at least as strict as before. One
leniency remains: a cut that begins at the very instant a call is sent is ignored, even for the reply.

### Since `7d5c581`

Every change to a fault test or a checker was read by a reviewer who had written none of them.

| Change | Was the old one wrong? | Is the new one as strict? |
| --- | --- | --- |
| Simulation: trap 6 waits for the peers' logs to be trimmed (`c92acd7`) | Yes. It took 60 s to be enough, where an idle store may keep a log for 107 s. One seed of four needs 79 s. | **Tightened.** It still demands a copied pin and exact answers, but allowed 180 s. It now has the 130 s of the check for leftovers. |
| Simulation: healing deletes the indexes of abandoned migrations (`a677ed1`) | Yes. The bound on files is for three indexes, and the new workload left up to 35. | Yes: the same bound on the same indexes. It is only a bound, so a few files of a deleted index would pass. |
| Simulation: `expect_overload` permits 429s in one story (`1a8b06b`) | The story is new. Every other run still fails on a 429. | **Tightened.** It excused a 429 to anything, and now only to a read or a write. Refused writes must still never appear. |
| Simulation: a node that says it was removed is switched off, and counts as well (`65340ca`) | No, but it knew of no removals. | **No, so it was tightened.** A node that was turned away wrongly would have been excused, in any run. Now the operator must have asked for it. |
| Simulation: no disk is lost on a machine that is switched off (`65340ca`) | No. | Yes. Such a disk is empty, and wiped again before use. Runs without spares have no such machine. |
| Simulation: the usual seeds need not see the landmarks of moves (`65340ca`) | No. | Yes. Those six are new, and `every_promise_holds_while_faults_interrupt_moves` demands them. |
| Simulation: the reference learns of reissues from the partitions' logs (`a2a9ea5`) | Yes, once a reissue changes the order of ties. | Yes. It trusts them for that order alone, and still compares `_seq_no`, version, epoch and source. |
| Simulation: placing a term may be refused (`a2a9ea5`) | The call is new. | **Tightened.** Any refusal passed. Now four placements of that term must have been sent before the refusal. A first draft counted those before the *request*, and failed seed 360, where a gateway sat on one for 38 s. |
| Simulation: migrations and placements join the random workload | No. | Yes, but a seed now draws other faults, so the seeds named on this page replay only at their commits. |
| Witness: BM25 for a `term` on a boolean (`d2847ae`) | Yes, by the review above. | Yes: every score is compared, to 1e-4. No recorded answer of OpenSearch's scores a boolean, though. |
| Witness: `wildcard` for `fuzzy`, and `"dynamic": "strict"` (`891dc87`) | Yes. Both requests have become valid. | Yes. The same seven kinds of bad input must get a 400. |
| Witness: the proxy's way to find a caller, and receipts after a failed recovery | Yes, [as above](#a-run-that-the-witness-itself-broke). | No check, limit, fault or workload changed. This one is the reviewer's own, and was read by another: see below. |
| Fault table: its judge became a library (`771351a`) | No. | Yes. Only paths and visibility changed. |
| Referee: sales, surges, an allocator, and fields made only when sent | No. | Yes. Its checker was not touched, and is still given whole listings. The default workload draws the same numbers. |
| `tests/cluster.rs`: the ledger moved to the harness; two comments in the models | No. | Yes. The tests of consensus did not change. |

A second reader, who had written none of them, then read the four tightenings and the change to the witness. **All are
sound, and at least as strict as what they replace.**

| Change | What the second reader found |
| --- | --- |
| Witness: the proxy | The request and the inode's offset match the kernel's structures. A connection whose caller is unknown is still dropped, so no byte can bypass a cut. |
| Witness: receipts | After a recovery the same receipts and keys are read as before. The new read happens only in a run that *recovers by itself* has already failed. |
| Trap 6 | Only the deadline changed, from 180 s to 130. |
| 429s | The excuse covers fewer calls, and no new one. |
| Removals | It only adds an assertion. One leniency remains: a removal that was asked for and refused still excuses that node's leaving. |
| Placements | Counting up to the refusal is looser than the first draft, and right: the coordinator decides at any time until then. One leniency remains: placements that have settled count too, so a wrong refusal passes once a term has been placed four times. |

### Since `9504961`

Up to `b4e0a2e`, no line of code changed in the fault table, the referee, the benchmark's scenarios, the simulation or the models.

The witness gained four flags, from the reviewer. Without them its clients, faults, limits and seeds are as they were. Only
`--overload` excuses anything, as [its page](../../testing/witness/PROMISES.md) says. *one tie order* now tells indexes apart: on the first run
with two that are searched, it compared one's ranking with the other's.

A second reader, who wrote none of it, then read that change (`063b127`). **Without the new flags, every check is as strict as before.**

| Change | What the second reader found |
| --- | --- |
| *one tie order* tells indexes apart | The old key was wrong once two are searched. Without `--catalogue` only one is, so the same pages are compared. |
| *exact search* runs on several threads | Every case is still judged, by the same function. An answer that could not be parsed again would fail. |
| Clients, faults and recovery | Without a flag no further random number is drawn, and the bodies have the same bytes. Zones, cuts and the six nodes that must serve are the same. So are the pins that are read back. |
| `--overload` | **More lenient than it need be.** It drops *available with one replica out* for the whole run, at every gateway. So a needless 503 or 504 passes too, where overload explains only a 429. Runs without the flag still judge it. |
| `--tls` | A wrong key may get a 429, 503 or 504 in place of its 401, like any write. It must still leave no trace. |
| The counts of aims met "during faults" | They include the recovery, and with `--urls` the whole run. They can turn a pass into exit code 2, and never hide a violation. |

Two more tests changed before that check, and each was read by someone who did not write the change:

- **The comparison with OpenSearch** no longer sends two kinds of request that OpenSearch itself gets wrong, so it covers slightly
  less. It recounts past 10,000 hits, which is stricter.
- **`room_waits_for_flushes_but_not_for_the_horizon`** now adds a write before it expects to wait, since a backlog of flushes alone
  no longer holds a store up. It still fails if writes are never held.

**The simulator's reference never expired a deleted document's version,** so a run of over 11 simulated minutes could report a wrong answer that
was none. Since "Have the simulator's reference forget a deleted document's version when the log's time says", it learns each epoch's log time from the
coordinator, and forgets at exactly 11 minutes of that. It also fails if members differ about a time, or if a version goes before 10 minutes of true time.

### Since `07f9b1e`

A second reader, who wrote none of them, read the changes to the simulation, the referee and the benchmark. No line of code changed in the
fault table or the models. **Every fault test is as strict as before.** The comparison with other systems checks less in its short trials.

| Change | What the second reader found |
| --- | --- |
| The reference forgets a deleted version | The old one was wrong past 11 minutes, and the new one is exact on both sides of that. It takes the coordinator's word for the time, but fails if that runs fast, or if members differ. Shorter runs are judged as before. |
| Half of the simulated processes have cores of their own | It adds a case and removes none. It draws a random number at each start, so a seed no longer plays the run that it played before. |
| Planted bugs | Twelve follow the code that moved, and remove the same safeguards. All apply. One is new. |
| The referee's waits after the traffic | It waits for the same nodes with the same patience, but for all at once. Only requests that are retried give up connecting sooner. The traffic and the checks are untouched. |
| `compare` finds capacity with `turn` | A confirming run has the same checks as before, and one more limit, on the searches' p99.9. **The short trials no longer have the oracle or the reading back,** and all rounds share one load and one seed. The sides are not treated alike: this version rests for 90 s after its load and the others for 20, which favours it; it is confirmed for 60 s and they for 30, which favours them. |

The witness gained `--bulks` and three faults of single links, from that same reader. Unless they are named, no further random number is
drawn, and the 17 faults come in the same order. Somebody else has read that change too, and found that it only adds clients and faults.

**The last check's own script put the faults 0.24 s late in the witness's record,** as it read the clock before a slow command and not after. So six answers
from just after a cut had healed [passed for the minority side's](../../results/fault-results.md#failures). The same record was judged again with both ends of
every fault moved alike, and nothing was run again. Somebody else has read the script's correction, which only takes the slow command first, but did not see
the record. Up to `fbeebcf`, the only further change to a check is one more landmark in the simulation.

### Tests that depended on the machine

`cargo test` failed on a fast machine with 32 cores, where the test of a flood waited in vain for a refusal. The harness meant to give
its server two workers, through a variable that the server does not read. So it had 32, and 200 clients could not build a backlog of 75 ms.

| Change | Why it is as strict |
| --- | --- |
| `serve` takes `--threads`, and the harness's single server has two | It is what these tests already met on two cores. |
| `in_a_flood_some_of_each_kind_are_refused...` doubles its stock until the server does at most 400 searches a second, and its search has two facets, so that its cost grows with the stock | The clients, the waits and every assertion are unchanged. The rate only chooses the load, and is no limit to pass. |
| The harness raises the limit on open files | With many cores, tests that hold 400 and 600 connections run at once, in one process. |
| `readers_see_exact_snapshots_while_everything_moves` waits for a check every ten epochs | A fast writer could finish before any reader ran. It now needs 40 checks, where one was enough. |
| `garbage_closes_only_its_own_connection` takes the greeting from the server | It had version 3 written in, so with any other its garbage never reached the frames. |

### With the confirming of feeds

Two stories passed or failed by the luck of their draws, and failed when other changes drew them anew.

- **`groups_that_cannot_reach_each_other_soon_hand_their_candidates_back`** wanted no late journey in its fifth round. But an idle connection is found dead only by using it, and
  one was first used then. It now goes on until a round has none, and each round with a late journey must cost one of the six connections. It fails if groups ignore what they know of a connection.
- **`staged_slices_and_the_identity_are_written_anew_from_memory`** damaged any file of slices, and one was trimmed before it was scrubbed. It now damages the last, which stays.

### Since `2cfd397`

Somebody who wrote none of them read the changes to existing checks up to `a99bb6d`. Three had become weaker than they needed to be, and were tightened.

| Change | Was the old one wrong? | Is the new one as strict? |
| --- | --- | --- |
| The flood, `--threads` and the limit on files | Yes. The server had 32 workers, and not the two that were meant. | Yes. Only the load changed, and it grew. |
| `readers_see_exact_snapshots_…` | Yes, it could pass having checked next to nothing, or fail for that. | Stricter. |
| `garbage_closes_only_its_own_connection` | Yes, for any version but 3. | Yes. |
| `bodies_and_answers_keep_to_the_memory_budget` | Yes. A request may now take 74 MB there, so a page of 10 MB is rightly answered. | **Not quite:** only `_mget` was left to be refused. Searches that are over the budget are now refused in it again. |
| `probes.rs`: a late round for each dropped connection, and then a new landmark | Yes. Nobody can say when a link is first used. | **No.** A round could have any number of late steps, and the landmark also counted sound replicas. Now each broken link may hold up one search, and never a second, from the first search on. That held on 92 seeds. In one set of four, too few searches probed for the test to count. |
| `a_placement_is_not_settled_…` repeats a write until its outcome is unknown | Yes. A write that is refused is never sealed, and the story needs two that are. | Yes. A write that succeeds still fails it. |
| `staged_slices_…` damages the last file | Yes. A file that is trimmed needs no mending. | Yes. `RotInUse` still damages any file. |
| The simulation allows `DisksFull`, and a pin's 429 | They are new answers. | **No.** They were excused if disks were short at any time of the run, even later, and `DisksFull` for any call. Now the disks must have filled before, only a write may get `DisksFull`, and a pin's 429 needs a fault in the last 12 s. With one zone out, every write must still succeed, as before. |
| The test of a link that carries only notices is gone | Notices are gone. | Nothing is left for it to check. |
| The test of reissues moved to `budget.rs` | Its limit was in bytes, and is now in cost. | Yes, it has the same outcomes. |
| `thrift.rs`: a first search of three words takes 6 steps and not 4, and any of 42 words up to 126 and not 60 | They described the earlier plan. | **These are looser, since the new search does take more steps there.** They count cost and are no fault tests. The limits on postings moved are unchanged, and every answer is still compared. |

A second reader, who wrote none of them, then read those tightenings and the later changes, up to `47a823c`. **One fault test had lost a case, which is back.
One benchmark allows more time than it did.** The others are as strict as they were.

| Change | What the second reader found |
| --- | --- |
| `probes.rs`, by link | Stricter for broken links, which are now judged from the first search on. A late step on a sound link no longer fails it, and rightly, since the simulation delays any packet. |
| `DisksFull`, and a pin's 429 | Both only gained conditions. One leniency remains: a disk that was full once counts for the rest of the run, though it has long had room. |
| The memory budget | It only adds an assertion. That looks for `--memory` in the answer to a `_msearch`, and not for the status or the type, as the old one for a single search did. |
| `a_damaged_log_costs_no_copy_…` | The premise is the one in its name. The damage and the assertions are unchanged. |
| The lagging replicas' unit test | As strict. The new one also fails if the wait for a core is taken for a pause between spells, and the limit of 30 s has its own test. |
| The witness's `rot` | It only adds a fault. Unless it is named, the 17 are drawn as before. A bit that stays fails *recovers by itself*. |
| `an_overloaded_group_refuses_…`: each step takes twice as long | **Its load was changed after it failed,** with 95 refusals where it wants 100. That floor was only its premise, and fewer refusals are no fault of the system's. The doubled load is harder on the writes and on the ceiling of 1,500. But nothing played a slight overload any more. `groups_that_can_hardly_keep_up_refuse_few_searches` now plays the old load, and wants some refusals and under 500. The reader added that, and nobody else has read it. |
| Seeds that regroup skip `rot_while_lending` | No older seed regroups, so none loses it. Its assertion would be wrong where groups are deleted. A lender that goes bad during a regrouping is left to chance. |
| `seeds.rs` does not ask for the landmarks of regrouping | All seven are new, and `every_promise_holds_while_faults_interrupt_regrouping` demands each. |
| `changes.rs` expects 3 replicas on a node, and not 2 | As exact: 8 partitions and 4 groups on 4 nodes a zone. |
| Healing deletes all side indexes but one (`3304111`) | The old one was wrong: its limit is for three indexes, and faults leave any number. The limit and the time are unchanged, and the deleted indexes' files must go too. |
| `in_a_flood_…` failed, and the gateway was changed (`90c1293`, `4a1ef8b`) | No existing test changed. **The promise did:** writes are now refused too once groups refuse over three quarters of a gateway's reads, and the manual says so. |
| The benchmark `resize` | **Looser on time:** 200 s and not 120, of which 25 more go on waiting, and a change now includes its regrouping. The limits on failures and latency are unchanged, and even shares are new. The default is 120 s again, and has not been run since changes came to include regrouping. |

The same reader found no wrong answer in the search's changes `0110aa6`, `faadb6d` and `5979987`. Every way to the collectors still drops
deleted versions, rows are found wherever a clause, a score or an aggregation reads one, and a smaller `of_repeated` only loosens a bound. Ranges begin at 170,000 postings or more, so
the witness and the differential test never meet them. The random tests of `crates/search` do, with smaller limits.

### Since `1433a08`

Somebody who wrote none of them read the changes to existing checks up to `7216208`. **Two had become weaker, and were restored. The system passes both.**

| Change | What the reader found |
| --- | --- |
| The model in `admission/tests.rs` offers a step's write before its read | **It was changed after it failed, to the order that suits the code.** The old model was wrong too, as the table below shows: its steps were so long that a flood put a read in four of five. Reads go first again, and a step is 5 µs and not 50. The limits, loads and seed are the old ones. The reader made that change, and nobody else has read it. |
| `a_busy_replicas_…` bounds the 90th percentile | **The bound is new, but steps took 10 ms and not 20,** so nothing played the slower replica any more. The old test is back as it was, and the new one is `steps_do_not_wait_at_a_busy_replica_…`. |
| The test of a tenth of the reads refused | Stricter: the old case, in its harder form, and a flood at one group. |
| `both_kinds_keep_their_share_…` | Stricter: 80% and not 70, at five surges and not one. |
| The lagging replica's story has a new name | Its body is unchanged, and slow steps now slow its records. It fails when the schedule is taken out. |
| Three tests of idle time are gone, and one of `call_by` | So is the code. That resting ends at a stall and after a limit is still tested, and the limit is 15 s and not 30. |
| The tests of marks run without copies of lists | As strict. A copy would spare the same steps, and so hide a mark that did nothing. |
| `with_no_room_for_two_stores_…` waits for the rows to go, and not the manifest | As strict. The assertion is unchanged, and the rows are what takes the room. |
| Random runs change the common words | It only adds a step, whose errors are judged like any other's. But it draws from the dice, so every seed now tells another story, and nothing demands that a change succeeds. |
| Recovery's clock starts anew when a build is installed | Only upgrades install one, so no older run gains time. |
| Seeds that repartition skip `rot_while_lending`, and `seeds.rs` their landmarks | No older seed repartitions. Their own test demands six of the seven landmarks, and a story the other. |
| `groups_that_can_hardly_keep_up_…`, from the round before | It plays the old load, with the same demands on writes and on recovery, and a ceiling of 500 and not 1,500. Only its floor is lower, and refusals are no promise. Sound. |
| The ledger is read in pages; the test of regrouping also repartitions; the poison stories take a backup; the store's model has outliers; the fixtures are upgraded | Each only adds. |
| `thrift.rs` allows 7 steps and not 6; merging may write 22 times a table and not 20; busy pauses are longer; blobs are no longer compared with FSST's | **Looser, or different, since the design is.** They count cost and are no fault tests. |

The writes that were done in a surge of eight times the capacity, where 80% of their capacity is promised:

| Step | Read first | Write first | By the toss of a coin |
| --- | --: | --: | --: |
| 50 µs | **78%** | 101% | **79%** |
| 5 µs | 97% | 102% | 101% |

So the promise holds for arrivals at random. Reads that come as evenly as a clock's ticks can leave writes a little less.

### Since `285e648`

Somebody who wrote none of them read the changes to the witness, the fault table, the referee and the simulation up to `e7c31a6`, and the two named below. **No limit, seed or workload of a fault test has changed.**

| Change | What the reader found |
| --- | --- |
| The tools share `testing/harness` | As strict. The witness still tells "never sent" from "never answered", and still demands a `Content-Length`. The table's cuts block the same pairs. Its proxy now has a thread for each direction, and closes both when one ends. |
| The witness's impossible request is a `span_term`, and not a `regexp` | As strict. `regexp` is now supported, `span_term` is documented as missing, and a 400 is still demanded. |
| Renames, split bindings, and the recording of runs | They change no verdict, no exit code, and no order of drawing from the dice. |
| The referee's shop workload | The main job sends the same bytes as before. The shop's own searches are not compared with the oracle. |
| The simulation hears typed events | As strict. It has the same 68 landmarks and demands the same ones. Seals, reissues and versions are checked as before, and the log is still formatted. |
| The stories of `speculation.rs` | They only add. The third does not assert that any guess was made, so it would pass if speculation were off. |
| In `6e5027c`, the scheduler's test takes 20 ms for cheap and 60 for costly, and not 1 and 20 | As strict, **of a weaker promise.** The threshold went from 5 ms to 50, and the test brackets it more closely than it did. Steps of 5 to 50 ms no longer leave a third of the workers free. |
| In `a403079`, `testing/amplify` sends a read again if reissuing kept the nodes busy | **Weaker.** The old check blamed a read for the reissuing. But the second attempt was judged only if it timed out too. |
| `8de148f` mends that | As strict as a check of CPU time can be: the nodes must rest once reissuing ends, and a read that cannot be made to time out again is a finding. It misses work that overruns only during reissuing and ends first. It was read, and not run. |

### Since `bf56941`

A second reader, who wrote none of them, read every line that was changed or removed in a test or a check. **No limit, seed or workload of a fault test has changed.** Three checks were more lenient than they
had to be, and were tightened. The reader made those changes, and nobody else has read them.

| Change | What the reader found |
| --- | --- |
| A reused `Idempotency-Key` under another API key gets a 422 again (`4ef54cc8`) | The old tests demanded that it be applied, which the contract rules out. The new ones are as exact, and cover changes to indexes too. What was given up is an expected failure, and a known issue. |
| `now` has lost its slack, and three unit tests of that slack are gone (`a4b9deba`) | Stricter: by 150 ms in the simulation and 200 on a real process, and with a second lead of the leader's clock. The unit tests' code is gone, and the stories hold the new rule. |
| The bound of 100 epochs on an idle cluster that is searched is gone (the same) | It demanded the saving that was the bug, and reads that come together must still share their ticks. **But nothing would have noticed ticks that never end.** `ticks_end_with_the_reads_that_need_them` now does. |
| The expected failure for a token's 64 random bits is replaced (`eb8edf11`) | **It asks for less, and rightly.** The old one asked what no token with a time can do. The promise is that an id cannot be guessed, and the new one fails unless all the other 23 bits depend on the cluster's number. That this number reaches no client rests on reading alone. |
| An unfinished copy is deleted and made again, and not filled up (`f046d68c`) | The old test demanded the bug. The count of 251 stays, and three refusals are new. The test of `--partial-source` has a new index for each round, and the same assertions. |
| A CSV's `3` stays `3`, and is not `3.0` (`2544fccd`) | Both tests demanded the bug. They still compare every byte, and 2.5 must still be found in that column. |
| The store's model has wide rows (`3fb9cda8`) | As strict. Without them no further random number is drawn, and the columns are written in the same order, so the old seeds tell the old stories. |
| `open.txt` names another script for A8, and none for E32 (`3fb9cda8`, `33f7d962`) | Neither script's limits or load changed. Both now count as fixed, so they must hold. |
| `second_try_keeps_the_snapshot.py` accepts a 504 (`f0c86910`) | Rightly: after a 504 a copy may keep its matches, and after a 429 it still may not. **But after a 504 it judged nothing, not even its control.** Now the old match must be updated, the total must agree with what was, and a new key must find the new match. |
| `every_stale_answer_says_so_in_a_header` (`fcab3b72`) | It is new, and **passed if every reply was a 503.** Now it asks again until all of its paths but one have been answered, with the header. That one, a table of a missing index, turned out to get a 503 every time, so no test sees a stale 404 of a table. |
| A first document with a fraction makes a `float`, and is no longer refused (`33e54307`) | The old test held the first fix, which the second replaces. Every type is compared, and the fraction must be found. |
| Overlapping polls are counted by their share (`1db5f1fe`) | Stricter: a third of at least 100, where any 20 would do. |
| The test of a removal's status lets one more status pass (`c431ec9a`) | As strict. The command now reads one before its order, and the complaint that is demanded is the same. |
| The witness takes an answer in chunks | As strict for this server. An answer in chunks that is cut short still fails, since the harness waits for the last one. |
| Waiting for the launcher's lock moved to a function; one more kind of call must not reach the wrong node; `now` on a real process | The same or more. |

### From `08f5cdd` to `bf56941`

These had had no second reading. Somebody who wrote none of them read them, and the simulation's client, faults and history as changed since `de33e19`. **Three checks had become weaker, and were tightened.
The system passes all three.** The reader made those changes.

| Change | What the reader found |
| --- | --- |
| CI gives `amplify --short` four cores (`355fa05c`) | As strict on time and on rest. **Weaker on memory:** a node then has two workers, where 32 cores give it eleven, and so fewer steps at once. To subtract the bystander [was tried, and was never as strict](../bugs/e4-the-bystander-passed-for-work-after-a-timeout.md#as-it-was-before). So CI now runs it again on all cores, with every finding but that of rest. With eleven workers a node, on four cores, it took up to 394 MB of 1,024. |
| A power cut may take the newest segment of a disputed replica (`82f4341c`) | **Weaker.** It was meant for an unfinished flush, but also excused a segment that the manifest names. Now copies of the disk from before and after the cut must both open, with the same files. With the newest committed segment taken away, the story fails. |
| The floods of `full_disks.rs` share a function (`cdd3edc1`) | The old ones send the same bulks, and their mapping only gains a field that they do not use. **But a gateway that died during a bulk no longer failed them.** It does again. |
| The simulation's client and history | As strict. They only follow new parameters, with the values that mean what they did before. No check in `src/check` differs from that of `de33e19`. |
| The simulation mixes addresses and seeds up | It only adds, and its time is added to the run. It draws from the dice, so the seeds tell other stories. With `planted/any-peer-believed.patch`, seeds 2, 17, 21 and 22 of the first 23 fail in a debug build, and without it none. |
| The planted bugs | `old-alias-accepted` and `stage-before-sync` no longer applied, and were made anew. All 27 apply and compile. No other was hunted again. |

The same reader took the fixes of `93312df8`, `c3a804e3`, `78a07fd3`, `48bc27d1`, `54844f91` and `c3f0555a` out, all in one build, since their entries did not say that their tests had failed. **Each of their eleven tests failed,** and
passed with the fixes back. That of a scroll's sort fails only by the type of its 400, since one of its indexes lacks the field.

A tester of the fixes read the test of damaged text, which had been changed for [half an emoji](../bugs/t-half-an-emoji-is-refused.md). It was **weaker** at version 7: it passed a half in a key, and did not require one in a value to be taken.
It now requires both, and passed 300,000 cases.

### From `8964f84` to `5cb3f23`

Somebody who wrote none of these changes read them. **Two checks had become weaker, and were tightened. The system passes both.** The reader made those changes, and nobody else has read them.

| Change | What the reader found |
| --- | --- |
| `a_copy_fails_if_the_index_then_has_fewer_documents` was replaced | The old test was wrong to call [a client's delete](../bugs/t-a-delete-failed-a-copy.md) a loss. **But the new one was weaker:** nothing required any more that an incomplete copy fails and gives no aliases. `a_copy_or_a_restore_that_lacks_a_document_fails_and_gives_no_aliases` does, of a restore too, and fails with either check taken out. A write that is acknowledged and then lost now gets only a note, which is that fix's cost. |
| `a_copy_brings_back_no_document_that_a_client_has_deleted` lost its `should_panic`, and writes by a command's alias | As strict for the commands, which always have that alias. It keeps 9 and 12 minutes, and adds 15 and lost disks. |
| A restore succeeds in `a_restore_or_a_copy_brings_back_nothing_that_a_client_deletes_meanwhile` | As strict. The documents must still be gone and the deletion reported. It adds version 6, and each command's exit code. |
| A write during a restore must be refused under any earlier mapping | As strict on what is found. It now requires a refusal where it required a success, which is [that fix's cost](../bugs/t-a-patch-during-a-restore-missed-a-later-field.md). |
| The test of what deleted mappings weigh pins another index (`1edffaf9`) | As strict. The old pin ended with its index, so the test raced with the horizon. The same 429 is required. |
| A range of a `scaled_float` | The one old answer was not OpenSearch's. There are now twelve, of all four kinds of bound. |
| Half a surrogate pair in a value left the list of bad documents | As strict. A half in a key and a broken escape took its place, and another test requires the refusal at version 6. |
| The stories of a mapping that keeps growing declare each field before they write it | **Another workload:** the mapping grew more slowly, and no longer by writes. Only the new story of flat objects does that now. |
| The test that a restored document gets its version at version 6 became a `should_panic` | Its fix [was undone](../bugs/t-a-long-copy-undid-deletes.md#what-is-still-open), and the bug is a known issue. The test's cases of a copy, a routing and a delete went with that code. |
| The document that can never fit has a mapping with a nested field; `jam` takes a path; the parser of lines takes a flag | The same or more. |
| `amplify --allow-busy`, the planted bugs, `full_disks.rs`, `mending.rs` and the test of damaged text | They are the tightenings above, and only add. CI's run on four cores keeps every finding. |
| Five scripts left `open.txt` | Their checks are unchanged, and none is in the known issues any more. What is left of the `noop` has a script of its own there. |
| The script of a late order can give the members an old build | Without one it does what it did. |

Every known issue has a script in `open.txt` or a `should_panic` test, and each of those has its known issue. Four of the scripts need a build of `de33e19`, so they show nothing in CI.

The reader also took out the fixes whose tests their authors had not seen fail, one at a time. **Each test failed, and passed with its fix.**

| Taken out | What failed |
| --- | --- |
| Taking half an emoji | Both `half_an_emoji_*` tests, with a 400 |
| Refusing it at version 6 | `half_an_emoji_is_refused_at_cluster_version_6`, with a 200 |
| The gateway's own refusal of it | `a_source_that_only_a_newer_version_takes_is_refused_and_not_passed_on_without_its_fields` |
| The lower threshold for wide rows | `the_values_of_a_document_of_half_the_limit_are_made_once_for_all_groups` |
| The old order of analyzers for older fields | `an_older_field_keeps_its_analyzer_for_searches_and_a_new_one_names_the_default` |
| The refusal of `default_search_quoted` | `a_default_for_phrases_is_refused_except_in_a_restore` |
| Keeping deletions while an index is filled | `a_copy_brings_back_no_document_that_a_client_has_deleted`, at 12 minutes |

The new tests of the API and the commands that looked open to a race or a slow machine were run ten times or more, six processes at once on four busy cores, and that of a retried `_reindex` 141 times. None failed.

Another tester read that change, and those that the second reader had made (`c0f7f7d3`, `5664ac91`). They are as strict or stricter, but for two things. The new test of an incomplete copy lacks one document of one, where the old one lacked one of 251;
on the real programs that case fails too, as it should. And nothing takes the place of its case of a document that was acknowledged and then lost, [which is now only reported](../bugs/t-a-delete-failed-a-copy.md).

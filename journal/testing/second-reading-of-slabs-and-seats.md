# A second reading of the tests of sweeps, vacated seats and the shop's oracle

These changes had landed without a second reader. One who wrote none of them read each against the test that it replaced, and asked whether it is as strict.

| Change | Verdict |
| --- | --- |
| `a_process_that_once_took_its_place_back…` in `testing/sim/tests/addresses.rs` (`1e93c456`, `3edc16bf`) | Stricter. The old story is played as it was, and a second with a power cut. The restart of all members, which `1e93c456` had allowed, is gone again. |
| `a_member_that_is_cut_off_just_as_a_successor_registers…`, in the same | **Less strict for the old timing.** With 5 s, the story had to take a write, and now may answer 503, after which nothing is asserted. That is the open outage of `member_that_missed_a_successor_answers_stale.py`. The variant with 2 s keeps both assertions. Whoever cures the outage should make that write an `unwrap` again. |
| `a_member_that_restarts_while_a_zone_is_down…` in `crates/epochal/tests/operators/lost_disks.rs` | As strict. No assertion changed, and the freeze only keeps the seat from being vacated. The refusal is no longer tried against a member that runs. |
| The referee's oracle (`e6d45ab8`) | As strict for the main job: each old condition has its twin, and a facet's sum is held to the same total. A shop's search whose typo depends on a delete at an unknown epoch is passed over, and is not counted among the checked. A keystroke's hit is checked by its title alone. |
| The seventh flush in the test of starved merges (`f1da0054`) | As strict. It still needs more than one starved run, and fewer than six parts of what are now seven. |
| The smaller reserve for one segment's lists (`8b5845c4`) | It changes no test, and adds none. |
| `damage_to_any_file_in_the_middle_of_a_sweep…` in `crates/store/tests/store/sweeps.rs` | **It passed if both the scrub and the start missed the damage,** since it took a scrub without an error for a repair. It now requires the file's old bytes, and passes. |
| `a_sweep_that_finds_the_disk_full…`, in the same | It took "no merge was made" on a full disk for the end of the sweep. It now requires that nothing is left to do once there is room, and passes. |

## Later that day

| Change | Verdict |
| --- | --- |
| The story of the member that is cut off, after the courier (`831016be`) | As strict as it first was, for both timings. |
| `member_that_missed_a_successor_answers_stale.py`, unchanged | **Its trigger has moved,** since the log's `Following` now comes only with the vote. With the old moment, which is now `Returning`, nothing was served for 70 s on `1541d6b0`. The contract counts a member as out until it votes, so that is two members out. The courier has made the window short, and has not closed it. |
| `await_serving_as_advised` in `testing/sim/src/cluster.rs` | Less strict in one case, in which the old test asked for more than the manual promises: a member that is both wiped and moved beside a vacant seat. It waits the old 30 s first, acts only on the status's own advice for that member, and then requires recovery. |
| Two stories of `testing/sim/tests/relays.rs`, which regroup to 32 | As strict. The first sends the same bytes, and the random story still has relays, since its limits shrink. |
| `an_operators_word_also_reaches…` in `crates/consensus/tests/sim/seats.rs` | As strict. It reaches the suspended seat by a hung disk, and asserts the same. |
| `a_write_that_leaves_between_epochs…` in `testing/sim/tests/pace.rs` (`e3205f44`) | **Less strict.** Half of the pairs may be parted, where a third might. It is a test of pacing, and has no fault. |
| The twin in `crates/jobs/tests/vectors` (`c0b6ed79`) | Still exact, but less independent: it takes each vector's cell from the product's own events, so it would follow a vector that was filed in a far cell. `vectors_are_lost_in_a_retraining.py` covers that from outside. The new story requires a dropped region only after its faults. |
| `crates/store/tests/store/attachments.rs` | Stricter. A row has several terms, each with its own attachment. |

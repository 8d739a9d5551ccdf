//! The live postings that searches leave for each other, while they scan one list at different epochs.

use super::OPTIONS;
use epochal_model::{Epoch, EpochHead, IndexId, LogTime, Seq};
use epochal_platform::sim::World;
use epochal_store::{BLOCK, ByHand, ChangeWriter, Liveness, Masks, Options, SUPERBLOCK, Sieve, Snapshot, Store};
use std::ops::Range;

/// Each with the number of which its rows' seqs are multiples.
const TERMS: [(&[u8], usize); 3] = [(b"oak", 1), (b"elm", 3), (b"a term that is too long for its head", 11)];

struct Table {
    jobs: ByHand,
    /// The share of the epochs whose changes name the terms of the dead.
    named_share: f64,
    /// By seq, the epochs at which each row is alive.
    lives: Vec<Range<u64>>,
    rng: fastrand::Rng,
}

impl Table {
    async fn new(world: &World, named_share: f64) -> Table {
        let host = world.machine("a").boot();
        let store = Store::open(&host, host.dir(), Options { memtable_bytes: 64 << 20, ..OPTIONS }).await.unwrap();
        Table { jobs: ByHand::new(store, 0), named_share, lives: Vec::new(), rng: fastrand::Rng::with_seed(1) }
    }

    /// Some of the rows that it kills are dead already.
    fn write(&mut self, births: usize, kills: usize, head: EpochHead) -> Epoch {
        let (last, time) = self.jobs.store().applied();
        let epoch = last.next();
        let mut changes = ChangeWriter::default();
        if self.rng.f64() < self.named_share {
            changes.name_dead_terms();
        }
        let terms_of = |seq: usize| TERMS.iter().filter(move |it| seq.is_multiple_of(it.1)).map(|it| it.0);
        for _ in 0..births {
            changes.row(self.lives.len() as Seq);
            terms_of(self.lives.len()).for_each(|term| changes.term(term, 1));
            self.lives.push(epoch.0..u64::MAX);
        }
        for _ in 0..kills {
            let seq = self.rng.usize(..self.lives.len());
            terms_of(seq).for_each(|term| changes.dead_term(term.into()));
            changes.kill(seq as Seq);
            self.lives[seq].end = self.lives[seq].end.min(epoch.0);
        }
        let head = EpochHead { epoch, time: time.max(head.time), ..head };
        self.jobs.store().apply(&head, &[(IndexId(0), changes.finish())]).unwrap();
        epoch
    }

    /// Ends the generation, which can then be flushed.
    fn freeze(&mut self) {
        let (last, time) = self.jobs.store().applied();
        self.write(0, 0, EpochHead { horizon: last.next(), time: LogTime(time.0 + 1000), ..EpochHead::default() });
    }

    fn at(&self, epoch: Epoch) -> Snapshot {
        self.jobs.store().snapshot(IndexId(0), epoch).unwrap()
    }

    /// Scans a list, and does something else after each superblock.
    fn check(&mut self, snapshot: &Snapshot, mut meanwhile: impl FnMut(&mut Table)) {
        self.check_some(snapshot, TERMS[0], 1.0, &mut meanwhile);
    }

    /// The same for some share of a term's postings.
    fn check_some(
        &mut self,
        snapshot: &Snapshot,
        (term, period): (&[u8], usize),
        share: f64,
        mut meanwhile: impl FnMut(&mut Table),
    ) {
        let (mut asked, mut found, is_exhaustive) = (Vec::new(), Vec::new(), share == 1.0 || self.rng.bool());
        for (part, postings) in snapshot.postings(term).filter_map(|(part, postings)| Some((part, postings?))) {
            let sieve = Sieve::new(part, postings, None);
            let mut liveness = Liveness::new(snapshot, term);
            let width = if share == 1.0 { SUPERBLOCK } else { self.rng.usize(1..3 * SUPERBLOCK) } * BLOCK;
            for first in (0..postings.len()).step_by(width) {
                let all = Masks::at(first..postings.len().min(first + width));
                let wanted = all.filter(std::iter::repeat_with(|| self.rng.f64() < share));
                sieve.append_seqs(&wanted, &mut asked);
                sieve.append_seqs(&liveness.alive(&sieve, &wanted, is_exhaustive), &mut found);
                meanwhile(self);
            }
        }
        let expected = (0..).zip(&self.lives).step_by(period).filter(|(_, life)| life.contains(&snapshot.epoch().0));
        let expected = expected.map(|(seq, _)| seq).filter(|seq| share == 1.0 || asked.binary_search(seq).is_ok());
        assert!(expected.eq(found), "at epoch {}", snapshot.epoch());
    }
}

/// Runs a story with feeds that never name the terms of the dead, that always do, and that do now and then.
fn with_each_naming(story: impl Fn(&mut Table) + Copy + 'static) {
    for named_share in [0.0, 1.0, 0.7] {
        World::run(1, async move |world| story(&mut Table::new(&world, named_share).await));
    }
}

#[test]
fn a_scan_is_right_while_later_ones_overtake_it() {
    with_each_naming(|table| {
        table.write(20_000, 0, EpochHead::default());
        table.freeze();
        assert!(table.jobs.flush().unwrap());
        // The most are more than the log holds.
        for kills in [20, 200, 20, 2000, 20] {
            let epoch = table.write(0, kills, EpochHead::default());
            table.check(&table.at(epoch), |table| {
                let later = table.write(0, kills, EpochHead::default());
                table.check(&table.at(later), |_| {});
            });
        }
    });
}

#[test]
fn what_an_earlier_scan_finds_first_is_right_for_a_later_one() {
    with_each_naming(|table| {
        table.write(20_000, 0, EpochHead::default());
        table.freeze();
        assert!(table.jobs.flush().unwrap());
        let [earlier, later] = [100, 100].map(|kills| table.write(0, kills, EpochHead::default()));
        table.check(&table.at(later), |table| table.check(&table.at(earlier), |_| {}));
    });
}

#[test]
fn death_survives_flush_and_merge() {
    with_each_naming(|table| {
        let mut merges = 0;
        for _ in 0..9 {
            table.write(5000, 50, EpochHead::default());
            table.freeze();
            let epochs = [50; 3].map(|kills| table.write(10, kills, EpochHead::default()));
            let check = |table: &mut Table| epochs.iter().rev().for_each(|&it| table.check(&table.at(it), |_| {}));
            check(table);
            assert!(table.jobs.flush().unwrap());
            check(table);
            while table.jobs.merge().unwrap() {
                merges += 1;
                check(table);
            }
        }
        assert!(merges > 0);
    });
}

#[test]
fn pin_masks_later_births() {
    with_each_naming(|table| {
        let pinned = table.write(6000, 50, EpochHead { pinned: true, ..EpochHead::default() });
        table.write(6000, 50, EpochHead::default());
        table.freeze();
        assert!(table.jobs.flush().unwrap());
        let fresh = table.write(0, 50, EpochHead::default());
        [pinned, fresh, pinned].into_iter().for_each(|epoch| table.check(&table.at(epoch), |_| {}));
    });
}

#[test]
fn any_postings_are_right_at_any_epoch_while_rows_die_and_lists_are_merged() {
    for seed in 0..6 {
        with_each_naming(move |table| {
            let mut rng = fastrand::Rng::with_seed(seed);
            let mut snapshots = Vec::new();
            let first = table.write(30_000, 0, EpochHead { pinned: true, ..EpochHead::default() });
            for _ in 0..120 {
                match rng.u8(..24) {
                    0 | 1 => table.freeze(),
                    2..5 => _ = table.jobs.flush().unwrap(),
                    5..8 => _ = table.jobs.merge().unwrap(),
                    8 => _ = table.write(8000, 0, EpochHead::default()),
                    9 => snapshots.push(table.at(first)),
                    _ => {}
                }
                let epoch = table.write(rng.usize(..20), rng.usize(..1500) >> rng.u8(..10), EpochHead::default());
                snapshots.push(table.at(epoch));
                for _ in 0..2 {
                    let snapshot = &snapshots[snapshots.len() - 1 - (rng.usize(..snapshots.len()) >> rng.u8(..8))];
                    let (term, share) = (TERMS[rng.usize(..3)], [1.0, 0.5, 0.2, 0.01][rng.usize(..4)]);
                    table.check_some(snapshot, term, share, |table| {
                        if rng.u8(..16) == 0 {
                            let later = table.write(0, rng.usize(..50), EpochHead::default());
                            table.check_some(&table.at(later), term, 0.3, |_| {});
                        }
                    });
                }
            }
        });
    }
}

/// A death that the changes keep from a list shows what its masks go by.
#[test]
fn masks_outlast_any_number_of_deaths_under_other_terms() {
    World::run(1, async |world| {
        let mut table = Table::new(&world, 1.0).await;
        table.write(30_000, 0, EpochHead::default());
        table.freeze();
        assert!(table.jobs.flush().unwrap());
        let (term, period) = TERMS[2];
        let store = table.jobs.store();
        let living = || {
            let snapshot = table.at(store.applied().0);
            let (part, postings) = snapshot.postings(term).next().unwrap();
            let sieve = Sieve::new(part, postings.unwrap(), None);
            Liveness::new(&snapshot, term).alive(&sieve, &Masks::at(0..sieve.postings.len()), true).len()
        };
        let before = living();
        for seqs in Vec::from_iter((0..30_000).filter(|seq| seq % period != 0 || *seq < 2 * period)).chunks(100) {
            let mut changes = ChangeWriter::default();
            changes.name_dead_terms();
            for &seq in seqs {
                (seq == period).then(|| changes.dead_term(term.into()));
                changes.kill(seq as Seq);
            }
            let (last, time) = store.applied();
            let head = EpochHead { epoch: last.next(), time, ..EpochHead::default() };
            store.apply(&head, &[(IndexId(0), changes.finish())]).unwrap();
        }
        assert_eq!(living(), before - 1);
    });
}

//! The live postings that searches leave for each other, while they scan one list at different epochs.

use super::OPTIONS;
use epochal_model::{Epoch, EpochHead, IndexId, LogTime, Seq};
use epochal_platform::sim::World;
use epochal_store::{BLOCK, ByHand, ChangeWriter, Liveness, Masks, Options, SUPERBLOCK, Sieve, Snapshot, Store};
use std::ops::Range;

/// A table whose rows all have one term.
struct Table {
    jobs: ByHand,
    /// By seq, the epochs at which each row is alive.
    lives: Vec<Range<u64>>,
    rng: fastrand::Rng,
}

impl Table {
    async fn new(world: &World) -> Table {
        let host = world.machine("a").boot();
        let store = Store::open(&host, host.dir(), Options { memtable_bytes: 64 << 20, ..OPTIONS }).await.unwrap();
        Table { jobs: ByHand::new(store, 0), lives: Vec::new(), rng: fastrand::Rng::with_seed(1) }
    }

    /// Some of the rows that it kills are dead already.
    fn write(&mut self, births: usize, kills: usize, head: EpochHead) -> Epoch {
        let (last, time) = self.jobs.store().applied();
        let epoch = last.next();
        let mut changes = ChangeWriter::default();
        for _ in 0..births {
            changes.row(self.lives.len() as Seq);
            changes.term(b"oak", 1);
            self.lives.push(epoch.0..u64::MAX);
        }
        for _ in 0..kills {
            let seq = self.rng.usize(..self.lives.len());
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

    /// Scans the list, and does something else after each superblock.
    fn check(&mut self, snapshot: &Snapshot, mut meanwhile: impl FnMut(&mut Table)) {
        let mut found = Vec::new();
        for (part, postings) in snapshot.postings(b"oak").filter_map(|(part, postings)| Some((part, postings?))) {
            let sieve = Sieve::new(part, postings, None);
            let mut liveness = Liveness::new(snapshot);
            for first in (0..postings.len()).step_by(SUPERBLOCK * BLOCK) {
                let all = Masks::at(first..postings.len().min(first + SUPERBLOCK * BLOCK));
                sieve.append_seqs(&liveness.alive(&sieve, &all), &mut found);
                meanwhile(self);
            }
        }
        let expected = (0..).zip(&self.lives).filter(|(_, life)| life.contains(&snapshot.epoch().0));
        assert!(expected.map(|(seq, _)| seq).eq(found), "at epoch {}", snapshot.epoch());
    }
}

#[test]
fn a_scan_is_right_while_later_ones_overtake_it() {
    World::run(1, async |world| {
        let mut table = Table::new(&world).await;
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
    World::run(1, async |world| {
        let mut table = Table::new(&world).await;
        table.write(20_000, 0, EpochHead::default());
        table.freeze();
        assert!(table.jobs.flush().unwrap());
        let [earlier, later] = [100, 100].map(|kills| table.write(0, kills, EpochHead::default()));
        table.check(&table.at(later), |table| table.check(&table.at(earlier), |_| {}));
    });
}

#[test]
fn death_survives_flush_and_merge() {
    World::run(1, async |world| {
        let mut table = Table::new(&world).await;
        let mut merges = 0;
        for _ in 0..9 {
            table.write(5000, 50, EpochHead::default());
            table.freeze();
            let epochs = [50; 3].map(|kills| table.write(10, kills, EpochHead::default()));
            let check = |table: &mut Table| epochs.iter().rev().for_each(|&it| table.check(&table.at(it), |_| {}));
            check(&mut table);
            assert!(table.jobs.flush().unwrap());
            check(&mut table);
            while table.jobs.merge().unwrap() {
                merges += 1;
                check(&mut table);
            }
        }
        assert!(merges > 0);
    });
}

#[test]
fn pin_masks_later_births() {
    World::run(1, async |world| {
        let mut table = Table::new(&world).await;
        let pinned = table.write(6000, 50, EpochHead { pinned: true, ..EpochHead::default() });
        table.write(6000, 50, EpochHead::default());
        table.freeze();
        assert!(table.jobs.flush().unwrap());
        let fresh = table.write(0, 50, EpochHead::default());
        [pinned, fresh, pinned].into_iter().for_each(|epoch| table.check(&table.at(epoch), |_| {}));
    });
}

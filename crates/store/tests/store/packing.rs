//! Lean segments have records that begin at any bit, codes that share their bytes, and coded extremes.

use super::merging::{INDEX, OPTIONS, apply, merge_all};
use epochal_model::{ColumnId, FieldId, Seq, Term};
use epochal_platform::sim::World;
use epochal_store::{ByHand, ChangeWriter, Footprint, Interval, Masks, Sieve, Store};
use fastrand::Rng;

const ROWS: Seq = 12_800;
const TAG: FieldId = FieldId(0);
const CATEGORY: ColumnId = ColumnId(20);
/// A price with a few outliers, a length, a rating that some rows lack, and a date.
const NUMBERS: [ColumnId; 4] = [ColumnId(5), ColumnId(6), ColumnId(7), ColumnId(8)];

#[derive(Clone, Copy, Debug)]
struct Shape {
    categories: u64,
    lengths: i64,
    date_bits: u32,
}

impl Shape {
    fn numbers(self, seq: Seq) -> [Option<i64>; 4] {
        let mut rng = Rng::with_seed(seq);
        let highest = if rng.u8(..200) == 0 { 1 << 20 } else { 1000 };
        let [price, length, date] = [highest, self.lengths, 1 << self.date_bits].map(|end| Some(rng.i64(0..end) - 3));
        [price, length, rng.bool().then(|| rng.i64(0..250)), date]
    }

    fn rows(self) -> ChangeWriter {
        let mut changes = ChangeWriter::default();
        for seq in 0..ROWS {
            changes.row(seq);
            changes.term(Term::every_document().as_bytes(), 1);
            changes.term(Term::new(TAG, &[seq as u8 % 2]).as_bytes(), 1);
            for (column, value) in NUMBERS.into_iter().zip(self.numbers(seq)) {
                value.into_iter().for_each(|value| changes.number(column, value));
            }
            changes.keyword(CATEGORY, format!("{:05}", seq % self.categories).as_bytes());
        }
        changes
    }

    fn check(self, sieve: Sieve<'_>, period: usize) {
        let len = sieve.postings.len();
        let (wanted, mut seqs) = (Masks::at(0..len).filter((0..len).map(|at| at % period == 0)), Vec::new());
        sieve.append_seqs(&wanted, &mut seqs);
        let numbers = (0..NUMBERS.len()).map(|at| {
            (sieve.part.numbers(NUMBERS[at]).unwrap(), Vec::from_iter(seqs.iter().map(|&it| self.numbers(it)[at])))
        });
        let categories = sieve.part.keywords(CATEGORY).unwrap().ordinals();
        let ordinals = Vec::from_iter(seqs.iter().map(|seq| Some((seq % self.categories) as i64)));
        for (column, expected) in numbers.chain([(categories, ordinals)]) {
            let mut values = Vec::new();
            sieve.append_values(column, &wanted, &mut values);
            assert_eq!(values, expected, "{self:?}");
            let mut sorted = Vec::from_iter(expected.iter().flatten().copied());
            sorted.sort_unstable();
            for some in [0, 3, 6, 7, 50, 93, 94, 97, 100].map(|percent| sorted[(sorted.len() - 1) * percent / 100]) {
                for values in [some..=some, i64::MIN..=some, some..=i64::MAX] {
                    let passing = wanted.filter(expected.iter().map(|it| it.is_some_and(|it| values.contains(&it))));
                    let interval = Interval { values, or_missing: false };
                    assert_eq!(sieve.exactly_within(column, &interval, wanted.clone()), passing, "{self:?}");
                }
            }
        }
        if sieve.has_codes_of(categories) {
            let [mut counts, mut expected] = [(); 2].map(|()| vec![0; self.categories as usize + 1]);
            sieve.count_codes(categories, &wanted, &mut counts);
            seqs.iter().for_each(|seq| expected[(seq % self.categories) as usize + 1] += 1);
            assert_eq!(counts, expected, "{self:?}");
        }
    }
}

#[test]
fn a_lean_segment_gives_every_value_back_however_its_bits_fall() {
    // Each with the bytes that a posting's codes take. That is one fewer if the length's fits beside the category's.
    let sizes = [(2047, 31, 5), (2048, 31, 6), (2047, 32, 6), (256, 127, 5), (4000, 2, 5), (255, 9, 5)];
    for ((categories, lengths, code_bytes), date_bits) in sizes.into_iter().cycle().zip((20..28).chain([57, 58, 62])) {
        World::run(1, async move |world| {
            let (host, shape) = (world.machine("a").boot(), Shape { categories, lengths, date_bits });
            world.shrink_limits(10_000);
            let store = Store::open(&host, host.dir(), OPTIONS).await.unwrap();
            let jobs = ByHand::new(store.clone(), 0);
            jobs.spare_bytes();
            apply(&store, 1, false, shape.rows());
            assert!(jobs.flush().unwrap() && merge_all(&jobs));

            let mut footprint = Footprint::default();
            store.measure(&mut footprint).unwrap();
            assert_eq!(footprint.0[&(None, "codes")], code_bytes * ROWS, "{shape:?}");
            let snapshot = store.snapshot(INDEX, store.checkpoint()).unwrap();
            for term in [Term::every_document(), Term::new(TAG, &[1])] {
                let (part, postings) = snapshot.postings(term.as_bytes()).next().unwrap();
                for period in [1, 3, 200] {
                    shape.check(Sieve::new(part, postings.unwrap(), None), period);
                }
            }
        });
    }
}

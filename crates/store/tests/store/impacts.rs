//! Impacts against a scan of what was written.

use super::merging::{INDEX, OPTIONS, apply, merge_all};
use epochal_model::{ColumnId, FieldId, Seq, Term};
use epochal_platform::sim::World;
use epochal_store::{
    BLOCK, ByHand, ChangeWriter, Impact, ListImpacts, Masks, Options, SUPERBLOCK, Sieve, Sifted, Store,
};
use fastrand::Rng;

const ROWS: usize = 13_000;
const TITLE: FieldId = FieldId(0);
const CATEGORY: ColumnId = ColumnId(20);

/// Each row's frequency and length.
fn texts(rng: &mut Rng) -> Vec<(u32, u8)> {
    let (odds, longest) = (rng.choice([3, 40, 400]).unwrap(), rng.choice([20, 20, u8::MAX]).unwrap());
    let text = |_| {
        let repeats = if rng.u32(..odds) == 0 { rng.choice([1, 1, 1, 1, 1, 2, 2, 3, 4, 5, 6, 7, 300]) } else { None };
        (1 + repeats.unwrap_or(0), rng.u8(3..=longest))
    };
    (0..ROWS).map(text).collect()
}

#[test]
fn impacts_drop_no_posting_that_is_short_enough_and_most_that_are_not() {
    let (mut dropped, mut kept) = (0, 0);
    for seed in 0..16 {
        World::run(seed, async |world| {
            let (host, mut rng) = (world.machine("a").boot(), Rng::with_seed(seed));
            world.shrink_limits(10_000);
            // Impacts may take as many bytes as a memtable.
            let options = Options { memtable_bytes: 10_000, ..OPTIONS };
            let store = Store::open(&host, host.dir(), options).await.unwrap();
            let jobs = ByHand::new(store.clone(), 0);
            if seed % 2 == 1 {
                // The codes of the lengths then share their bytes with those of the categories.
                jobs.spare_bytes();
            }
            let (texts, term, mut changes) = (texts(&mut rng), Term::every_document(), ChangeWriter::default());
            for (seq, &(times, length)) in texts.iter().enumerate() {
                changes.row(seq as Seq);
                changes.term(term.as_bytes(), times);
                changes.number(TITLE.column(), length.into());
                changes.keyword(CATEGORY, format!("{:05}", seq % 300).as_bytes());
            }
            apply(&store, 1, false, changes);
            assert!(jobs.flush().unwrap());
            merge_all(&jobs);

            let snapshot = store.snapshot(INDEX, store.checkpoint()).unwrap();
            let (part, postings) = snapshot.postings(term.as_bytes()).next().unwrap();
            let sieve = Sieve::new(part, postings.unwrap(), Some(TITLE));
            for _ in 0..40 {
                let mut too_long = [(); _].map(|()| rng.choice([0, 0, 0, 4, 5, 6, 12, 21, 254, 255]).unwrap());
                too_long.sort_unstable();
                let (first, odds) = (rng.usize(..ROWS), rng.choice([1, 1, 5]).unwrap());
                let wanted = Masks::at(first..rng.usize(first..=ROWS));
                let wanted = wanted.filter(std::iter::repeat_with(|| rng.u8(..odds) == 0));
                let is_short_enough = |&(times, length): &(u32, u8)| {
                    length.min(Impact::NO_POSTING - 1) < too_long[Impact::FREQUENCIES.min(times as usize) - 1]
                };
                let expected = Masks::at(0..ROWS).filter(texts.iter().map(is_short_enough)) & &wanted;

                let impacts = ListImpacts::new(&snapshot, sieve).unwrap();
                let Sifted { champions, untold } = impacts.sift(Impact(too_long), &wanted);
                assert_eq!(&untold & &wanted, untold);
                assert_eq!(champions, expected - &untold, "seed {seed}, {too_long:?}");
                (dropped, kept) = (dropped + wanted.len() - untold.len() - champions.len(), kept + champions.len());
            }
            for (superblock, texts) in texts.chunks(SUPERBLOCK * BLOCK).enumerate() {
                let shortest = |place: usize| {
                    let lengths = texts.iter().filter(|it| it.0 as usize > place).map(|it| it.1);
                    lengths.min().map_or(Impact::NO_POSTING, |it| it.min(Impact::NO_POSTING - 1))
                };
                let known = ListImpacts::known(&sieve)(superblock);
                assert!(known.is_none_or(|it| it == Impact(std::array::from_fn(shortest))), "seed {seed}: {known:?}");
            }
        });
    }
    assert!(dropped > 20 * ROWS && kept > 300, "{dropped} were dropped, and {kept} kept");
}

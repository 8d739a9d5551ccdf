//! Which columns of numbers the long lists have codes for, in a table with more than they have room for.

use super::merging::{INDEX, OPTIONS, apply, merge_all};
use epochal_model::{ColumnId, Term};
use epochal_platform::sim::World;
use epochal_store::{ByHand, ChangeWriter, Sieve, Store};
use std::ops::Range;

const ROWS: u64 = 2000;

/// The first so many columns are small, as the lengths of texts are, and the rest are wide.
fn add_segment(jobs: &ByHand, number: u64, small: u16, wide: u16) {
    let (mut changes, mut rng) = (ChangeWriter::default(), fastrand::Rng::with_seed(number));
    for seq in number * ROWS..(number + 1) * ROWS {
        changes.row(seq);
        changes.term(Term::every_document().as_bytes(), 1);
        for column in 1..=small + wide {
            changes.number(ColumnId(column), rng.i64(0..if column <= small { 40 } else { 1 << 20 }));
        }
    }
    apply(jobs.store(), 1, false, changes);
    while jobs.flush().unwrap() {}
}

/// Those of some columns that the longest list has codes for. To ask counts as a search of them in every segment.
fn coded(store: &Store, columns: Range<u16>) -> Vec<u16> {
    let (snapshot, term) = (store.snapshot(INDEX, store.checkpoint()).unwrap(), Term::every_document());
    let lists = snapshot.postings(term.as_bytes()).filter_map(|(part, it)| Some(Sieve::new(part, it?, None)));
    let of_list = |list: Sieve| {
        let has_codes = |&column: &u16| list.has_codes_of(list.part.numbers(ColumnId(column)).unwrap());
        (list.postings.len(), Vec::from_iter(columns.clone().filter(has_codes)))
    };
    lists.map(of_list).max().unwrap().1
}

#[test]
fn the_lengths_of_many_texts_leave_prices_their_codes() {
    // How many columns of each kind there are, and how many of those get codes.
    for (small, wide, coded_small, coded_wide) in [(10, 6, 6, 6), (12, 2, 8, 2), (3, 9, 3, 6), (12, 0, 10, 0)] {
        World::run(1, async move |world| {
            let host = world.machine("a").boot();
            let jobs = ByHand::new(Store::open(&host, host.dir(), OPTIONS).await.unwrap(), 0);
            add_segment(&jobs, 0, small, wide);
            let expected = Vec::from_iter((1..=coded_small).chain(small + 1..=small + coded_wide));
            assert_eq!(coded(jobs.store(), 1..small + wide + 1), expected);
        });
    }
}

#[test]
fn merges_give_codes_to_the_numbers_that_searches_read() {
    World::run(1, async move |world| {
        let host = world.machine("a").boot();
        let jobs = ByHand::new(Store::open(&host, host.dir(), OPTIONS).await.unwrap(), 0);
        // The last column is beyond those that would even have bounds.
        (0..12).for_each(|number| add_segment(&jobs, number, 10, 10));
        assert_eq!(coded(jobs.store(), 20..21), [0; 0]);
        assert!(merge_all(&jobs));
        assert_eq!(coded(jobs.store(), 20..21), [20]);
    });
}

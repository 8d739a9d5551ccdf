//! Searches copy the columns of wide records into memory, whole or by their highest bits.

use super::merging::{INDEX, OPTIONS, apply, merge_all};
use epochal_model::{ColumnId, FieldId, Seq, Term};
use epochal_platform::sim::World;
use epochal_store::{ByHand, ChangeWriter, Interval, Masks, Options, Sieve, Store, rows_read};
use fastrand::Rng;

const ROWS: Seq = 9000;
const COLUMNS: u32 = 14;

/// Columns differ in their width, their sign, their divisor, and in whether some rows have no value.
fn value(seq: Seq, column: u32) -> Option<i64> {
    let mut rng = Rng::with_seed(seq * 100 + u64::from(column));
    let divisor = [1, 1, 1000][column as usize % 3];
    (column.is_multiple_of(2) || rng.u8(..10) > 0).then(|| (rng.i64(..) >> (3 * column)) / divisor * divisor)
}

#[test]
fn a_narrow_range_gives_the_same_postings_before_and_after_its_column_is_copied() {
    check_narrow_ranges(1);
}

#[test]
fn so_it_does_in_a_run_of_several_segments() {
    check_narrow_ranges(24);
}

fn check_narrow_ranges(flushes: Seq) {
    World::run(1, async move |world| {
        world.shrink_limits(if flushes > 1 { 1024 } else { 1 });
        let host = world.machine("a").boot();
        let store = Store::open(&host, host.dir(), Options { memtable_bytes: 64 << 20, ..OPTIONS }).await.unwrap();
        let (term, id) = (Term::new(FieldId(0), b"most"), |column| ColumnId((5 + column) as _));
        let jobs = ByHand::new(store.clone(), 0);
        for flush in 0..flushes {
            let mut changes = ChangeWriter::default();
            for seq in flush * ROWS / flushes..(flush + 1) * ROWS / flushes {
                changes.row(seq);
                changes.term(if seq % 7 == 0 { b"other" } else { term.as_bytes() }, 1);
                (0..COLUMNS).for_each(|at| value(seq, at).into_iter().for_each(|it| changes.number(id(at), it)));
            }
            apply(&store, 1, false, changes);
            (0..2).for_each(|_| apply(&store, 100, false, ChangeWriter::default()));
            assert!(jobs.flush().unwrap());
            merge_all(&jobs);
        }

        let snapshot = store.snapshot(INDEX, store.checkpoint()).unwrap();
        let lists = snapshot.postings(term.as_bytes()).filter_map(|(part, postings)| Some((part, postings?)));
        let lists = lists.filter(|(part, _)| (part.bounds_by_segment(id(0)).count() > 1) == (flushes > 1));
        let (part, postings) = lists.max_by_key(|(_, postings)| postings.len()).unwrap();
        let sieve = Sieve::new(part, postings, None);
        let (all, mut rng) = (Masks::at(0..sieve.postings.len()), Rng::with_seed(1));
        let mut spared = 0;
        for column in (0..COLUMNS).cycle().take(500) {
            let share = [1.0, 0.5, 0.01][rng.usize(..3)];
            let (wanted, mut seqs) = (all.filter(std::iter::repeat_with(|| rng.f64() < share)), Vec::new());
            sieve.append_seqs(&wanted, &mut seqs);
            let numbers = part.numbers(id(column)).unwrap();
            let ends = [numbers.bounds().min, numbers.bounds().max];
            let some = value(seqs[0], column).filter(|_| rng.u8(..5) > 0).unwrap_or(ends[rng.usize(..2)]);
            let [below, above] = [(); 2].map(|()| i64::from(rng.bool()) << (rng.u32(52..60) - 3 * column));
            let (values, or_missing) = (some.saturating_sub(below)..=some.saturating_add(above), rng.u8(..5) == 0);
            let passes = |&seq: &Seq| value(seq, column).map_or(or_missing, |it| values.contains(&it));
            let (passing, before) = (wanted.filter(seqs.iter().map(passes)), rows_read());
            assert_eq!(sieve.exactly_within(numbers, &Interval { values, or_missing }, wanted), passing);
            spared += u32::from(rows_read() - before < seqs.len() as u64 / 8);
        }
        // A hundredth of a short segment is too few rows for a copy.
        assert!(spared > if flushes > 1 { 150 } else { 250 }, "only {spared} were spared most of their rows");
    });
}

//! The records of short covering lists: how they are written, and how they are tested in a row.

use super::merging::{INDEX, OPTIONS, apply};
use epochal_model::{ColumnId, FieldId, Seq, Term};
use epochal_platform::sim::World;
use epochal_store::{ByHand, ChangeWriter, Interval, Masks, Options, Sieve, Store};
use fastrand::Rng;

const ROWS: Seq = 4000;
const COLUMNS: u32 = 4;
/// Their lists end at, before and after the middle or the end of a block.
const LENGTHS: [Seq; 9] = [2, 63, 64, 65, 127, 128, 129, 192, 255];

/// Columns differ in their width, their sign, their divisor, and in whether some rows have no value.
fn value(seed: u64, seq: Seq, column: u32) -> Option<i64> {
    let mut rng = Rng::with_seed(seed * 100 + u64::from(column));
    let (bits, divisor, has_gaps) = (rng.u32(1..[8, 24, 50][seed as usize % 3]), [1, 7][rng.usize(..2)], rng.bool());
    let mut rng = Rng::with_seed(seq * 100 + u64::from(column));
    (!has_gaps || rng.u8(..10) > 0).then(|| (rng.i64(..) >> (i64::BITS - bits)) * divisor)
}

#[test]
fn a_range_gives_the_postings_whose_values_are_in_it() {
    for seed in 0..12 {
        World::run(seed, async move |world| {
            let host = world.machine("a").boot();
            let store = Store::open(&host, host.dir(), Options { memtable_bytes: 64 << 20, ..OPTIONS }).await.unwrap();
            let (term, id) = (|len: Seq| Term::new(FieldId(0), &len.to_be_bytes()), |at| ColumnId((5 + at) as _));
            let mut changes = ChangeWriter::default();
            for seq in 0..ROWS {
                changes.row(seq);
                let own = term(LENGTHS.get(seq as usize % 10).copied().filter(|&len| seq / 10 < len).unwrap_or(0));
                changes.term(own.as_bytes(), 1);
                changes.attach(own.as_bytes(), b"odd");
                (0..COLUMNS).for_each(|at| value(seed, seq, at).into_iter().for_each(|it| changes.number(id(at), it)));
            }
            apply(&store, 1, false, changes);
            (0..2).for_each(|_| apply(&store, 100, false, ChangeWriter::default()));
            assert!(ByHand::new(store.clone(), 0).flush().unwrap());

            let (snapshot, mut rng) = (store.snapshot(INDEX, store.checkpoint()).unwrap(), Rng::with_seed(seed));
            let mut covered = 0;
            for _ in 0..600 {
                let (len, column) = (LENGTHS[rng.usize(..LENGTHS.len())], rng.u32(..COLUMNS));
                let (part, postings) = snapshot.postings(term(len).as_bytes()).next().unwrap();
                let (sieve, numbers) = (Sieve::new(part, postings.unwrap(), None), part.numbers(id(column)).unwrap());
                let (share, mut seqs) = ([1.0, 0.5, 0.05][rng.usize(..3)], Vec::new());
                let wanted = Masks::at(0..len as usize).filter(std::iter::repeat_with(|| rng.f64() < share));
                sieve.append_seqs(&wanted, &mut seqs);
                let mut end = |far| value(seed, rng.u64(..ROWS), column).map_or(far, |it| it + rng.i64(-1..=1));
                let (values, or_missing) = (end(i64::MIN)..=end(i64::MAX), rng.bool());
                let passes = |&seq: &Seq| value(seed, seq, column).map_or(or_missing, |it| values.contains(&it));
                let passing = wanted.filter(seqs.iter().map(passes));
                assert_eq!(sieve.exactly_within(numbers, &Interval { values, or_missing }, wanted), passing);
                covered += u32::from(sieve.postings.covers(numbers) && !sieve.has_codes());
            }
            assert!(covered > 100, "only {covered} were of records");
        });
    }
}

/// Their rows are read together, whatever their lists, and in a sweep segment by segment. Shrunken limits would make every list long.
#[test]
fn short_lists_have_their_rows_values_after_flushes_and_after_a_sweep() {
    const SEGMENTS: Seq = 5;
    const TERMS: Seq = 900;
    let (term, id) = (|number: Seq| Term::new(FieldId(0), &number.to_be_bytes()), |at| ColumnId((5 + at) as _));
    let number_of = |seq: Seq| Rng::with_seed(seq).u64(..TERMS).pow(2) / TERMS;
    let is_dead = |seq: Seq| seq % 7 == 3 && seq < (SEGMENTS - 1) * ROWS;
    // Each segment has bounds and divisors of its own, and the second lacks a column.
    let value_of =
        |seed: u64, seq: Seq, at| value(seed + seq / ROWS * 3, seq, at).filter(|_| (seq / ROWS, at) != (1, 2));
    let check = move |store: &Store, seed, parts: usize| {
        let (snapshot, mut covered) = (store.snapshot(INDEX, store.checkpoint()).unwrap(), 0);
        let mut living = Vec::new();
        for number in 0..TERMS {
            let term = term(number);
            let lists = snapshot.postings(term.as_bytes()).filter_map(|(part, postings)| Some((part, postings?)));
            assert!(lists.enumerate().all(|(place, (part, postings))| {
                let (wanted, sieve, mut seqs) =
                    (Masks::at(0..postings.len()), Sieve::new(part, postings, None), Vec::new());
                sieve.append_seqs(&wanted, &mut seqs);
                for (at, numbers) in (0..COLUMNS).filter_map(|at| Some((at, part.numbers(id(at))?))) {
                    let mut values = Vec::new();
                    sieve.append_values(numbers, &wanted, &mut values);
                    assert_eq!(values, Vec::from_iter(seqs.iter().map(|&seq| value_of(seed, seq, at))));
                    covered += u32::from(sieve.postings.covers(numbers) && !sieve.has_codes());
                }
                assert!(seqs.iter().all(|&seq| number_of(seq) == number && !(parts == 1 && is_dead(seq))));
                living.extend(seqs.into_iter().filter(|&seq| !is_dead(seq)));
                place < parts
            }));
        }
        living.sort_unstable();
        assert!(living.into_iter().eq((0..SEGMENTS * ROWS).filter(|&seq| !is_dead(seq))));
        assert!(covered > 500, "only {covered} were of records");
    };
    for seed in 0..6 {
        World::run(seed, async move |world| {
            let host = world.machine("a").boot();
            let store = Store::open(&host, host.dir(), Options { memtable_bytes: 64 << 20, ..OPTIONS }).await.unwrap();
            let jobs = ByHand::new(store.clone(), 0);
            for first in (0..SEGMENTS).map(|segment| segment * ROWS) {
                let mut changes = ChangeWriter::default();
                for seq in first..first + ROWS {
                    changes.row(seq);
                    changes.term(term(number_of(seq)).as_bytes(), 1);
                    changes.attach(term(number_of(seq)).as_bytes(), b"odd");
                    (0..COLUMNS)
                        .for_each(|at| value_of(seed, seq, at).into_iter().for_each(|it| changes.number(id(at), it)));
                }
                (first.saturating_sub(ROWS)..first).filter(|&seq| is_dead(seq)).for_each(|seq| changes.kill(seq));
                apply(&store, 1, false, changes);
                (0..2).for_each(|_| apply(&store, 100, false, ChangeWriter::default()));
                while jobs.flush().unwrap() {}
            }
            check(&store, seed, SEGMENTS as usize);
            jobs.sweeps(1).into_iter().for_each(|sweep| sweep().unwrap());
            check(&store, seed, 1);
        });
    }
}

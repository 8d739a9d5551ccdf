//! Attachments stay with their postings, and a table of vectors with its index.

use super::merging::{INDEX, OPTIONS};
use epochal_model::{ColumnId, Epoch, EpochHead, FieldId, IndexId, LogTime, Seq, Term};
use epochal_platform::sim::World;
use epochal_store::{ByHand, ChangeWriter, Options, Snapshot, Store};
use fastrand::Rng;
use std::collections::BTreeSet;

const FIELDS: [(FieldId, usize); 2] = [(FieldId(1), 56), (FieldId(4), 2008)];
const PRICE: ColumnId = ColumnId(9);
/// Their lists have from one posting to several superblocks.
const CELLS: [u64; 5] = [1, 7, 100, 3000, 20_000];

fn attachment(seq: Seq, bytes: usize) -> Vec<u8> {
    let mut rng = Rng::with_seed(seq);
    (0..bytes).map(|_| rng.u8(..)).collect()
}

/// Some rows have none, and some have several.
fn cells_of(seq: Seq, field: FieldId) -> impl Iterator<Item = u64> {
    let cells = CELLS.into_iter().rev().filter(move |cell| seq.is_multiple_of(*cell) && seq % 5 != field.0.into());
    cells.take(1 + 2 * usize::from(field.0))
}

fn head(epoch: u64) -> EpochHead {
    let cluster_version = epochal_compat::Since(epochal_compat::ClusterVersion::NEWEST);
    let (time, epoch) = (LogTime(epoch * 3_600_000), Epoch(epoch));
    EpochHead { epoch, time, horizon: epoch, cluster_version, ..EpochHead::default() }
}

fn check(snapshot: &Snapshot, living: &BTreeSet<Seq>, rng: &mut Rng) {
    for ((field, bytes), cell) in FIELDS.into_iter().flat_map(|field| CELLS.map(|cell| (field, cell))) {
        let mut listed = BTreeSet::new();
        let term = Term::new(field, &cell.to_be_bytes());
        for (part, postings) in snapshot.postings(term.as_bytes()).filter_map(|(part, it)| Some((part, it?))) {
            for period in [1, 2, 40] {
                let places = Vec::from_iter((0..postings.len() as u32).filter(|_| rng.u8(..period) == 0));
                let (mut seqs, mut found, mut prices) = (Vec::new(), Vec::new(), Vec::new());
                postings.append_seqs(&places, &mut seqs);
                postings.attachments(term.as_bytes(), &places, |run| found.extend_from_slice(run));
                assert!(
                    found == Vec::from_iter(seqs.iter().flat_map(|&seq| attachment(seq + cell, bytes))),
                    "{term:?}"
                );
                let alive = Vec::from_iter(places.iter().zip(&seqs).filter(|it| living.contains(it.1)));
                let places = Vec::from_iter(alive.iter().map(|it| *it.0));
                part.append_values(&postings, part.numbers(PRICE).unwrap(), &places, &mut prices);
                assert!(prices.into_iter().eq(alive.iter().map(|it| Some(*it.1 as i64 % 977))), "{term:?}");
                listed.extend(alive.into_iter().map(|it| *it.1));
            }
        }
        assert!(
            listed.iter().eq(living.iter().filter(|&&seq| cells_of(seq, field).any(|own| own == cell))),
            "{term:?}"
        );
    }
}

#[test]
fn attachments_follow_their_postings_through_flushes_and_merges() {
    for is_lean in [false, true] {
        World::run(1, async |world| {
            let host = world.machine("a").boot();
            let by_hand = ByHand::new(Store::open(&host, host.dir(), OPTIONS).await.unwrap(), 0);
            if is_lean {
                by_hand.spare_bytes();
            }
            let (mut rng, mut living, mut next) = (Rng::with_seed(1), BTreeSet::new(), 0);
            for (epoch, rows) in (1..).zip([1, 200, 9000, 30, 12_000]) {
                let mut changes = ChangeWriter::default();
                for seq in next..next + rows {
                    changes.row(seq);
                    changes.number(PRICE, seq as i64 % 977);
                    changes.term(Term::new(FieldId(2), &[seq as u8]).as_bytes(), 1);
                    for (field, bytes) in FIELDS {
                        for cell in cells_of(seq, field) {
                            let term = Term::new(field, &cell.to_be_bytes());
                            changes.term(term.as_bytes(), 1);
                            changes.attach(term.as_bytes(), &attachment(seq + cell, bytes));
                        }
                    }
                    living.insert(seq);
                }
                next += rows;
                living.extract_if(.., |_| rng.u8(..4) == 0).for_each(|seq| changes.kill(seq));
                let changes = changes.finish_as_feed(if epoch % 2 == 0 { 0 } else { usize::MAX });
                by_hand.store().apply(&head(epoch), &[(INDEX, changes)]).unwrap();
                let snapshot = || by_hand.store().snapshot(INDEX, Epoch(epoch)).unwrap();
                check(&snapshot(), &living, &mut rng);
                assert!(by_hand.flush().unwrap());
                check(&snapshot(), &living, &mut rng);
            }
            let merges = by_hand.shortcuts(true);
            assert!(!merges.is_empty());
            merges.into_iter().for_each(|merge| merge().unwrap());
            check(&by_hand.store().snapshot(INDEX, Epoch(5)).unwrap(), &living, &mut rng);
        });
    }
}

#[test]
fn a_table_of_vectors_is_read_and_pinned_and_dropped_with_its_index() {
    World::run(1, async |world| {
        let (host, index) = (world.machine("a").boot(), IndexId(3));
        let store = Store::open(&host, host.dir(), Options { searched: false, ..OPTIONS }).await.unwrap();
        let by_hand = ByHand::new(store.clone(), 0);
        let row = |seq: Seq| {
            let mut changes = ChangeWriter::default();
            changes.row(seq);
            changes.kill(seq - 1);
            changes.finish()
        };
        let vectors_at = |epoch| {
            let snapshot = store.snapshot(index, Epoch(epoch)).unwrap();
            snapshot.vectors().map(|it| Vec::from_iter(it.rows_from(0).map(|row| row.seq())))
        };
        for epoch in 1..=3 {
            let head = EpochHead { pinned: epoch == 1, ..head(epoch) };
            store.apply(&head, &[(index, row(epoch)), (index.vectors(), row(epoch))]).unwrap();
            assert!(by_hand.flush().unwrap());
        }
        assert_eq!([vectors_at(1), vectors_at(3)], [Some(vec![1]), Some(vec![3])]);
        assert!(store.usage().tables.iter().map(|table| table.index).eq([index; 2]));
        store.apply(&EpochHead { dropped: vec![index], unpinned: vec![Epoch(1)], ..head(4) }, &[]).unwrap();
        assert!(by_hand.flush().unwrap());
        assert_eq!((vectors_at(4), store.usage().tables.len()), (None, 0));
    });
}

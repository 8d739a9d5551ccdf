//! A vector is stored once, and for just as long as its document has it.

use crate::partition::{Partition, item, patch, put};
use epochal_compat::{ClusterVersion, Since};
use epochal_edits::codebook::revisions;
use epochal_events::{Event, observe};
use epochal_model::{Action, Cell, Epoch, Extras, FieldId, Filing, Filings, NewRevision, VectorExtras, codebook_id};
use epochal_routes::messages::Item;
use serde_json::{Value as Json, json};
use std::rc::Rc;

async fn gallery() -> Partition {
    let vector = |dimension: u16| json!({"type": "knn_vector", "dimension": dimension});
    let parts = json!({"properties": {"sketch": vector(3), "colours": vector(40)}});
    let mut partition =
        Partition::new(json!({"picture": vector(384), "parts": parts, "price": {"type": "long"}})).await;
    partition.head.cluster_version = Since(ClusterVersion::V10);
    partition
}

fn vector(seed: usize, dimension: usize) -> Json {
    (0..dimension).map(|place| ((seed + 1) * (place + 7) * 7919 % 2003) as f64 / 1000.0 - 1.0).collect()
}

fn listing(seed: usize) -> Json {
    json!({"price": 1, "picture": vector(seed, 384), "parts": {"sketch": vector(seed, 3), "colours": vector(seed, 40)}})
}

/// The seqs of the rows of vectors.
fn rows(partition: &Partition) -> Vec<u64> {
    let snapshot = partition.store.snapshot(partition.index.id, partition.head.epoch).unwrap();
    snapshot.vectors().map_or(Vec::new(), |table| table.rows_from(0).map(|row| row.seq()).collect())
}

#[tokio::test]
async fn only_a_change_of_a_vector_writes_one() {
    let mut partition = gallery().await;
    let first = partition.apply(&[vec![put("1", &listing(1))]]).bytes;
    let stored = rows(&partition);
    let mut cheaper = listing(1);
    cheaper["price"] = 0.into();
    for edit in [patch("1", json!({"price": 123_456})), put("1", &cheaper), item("1", Action::Reissue)] {
        let applied = partition.apply(&[vec![edit]]);
        assert!(applied.outcomes[0][0].is_ok() && applied.bytes + 1000 < first, "{} of {first}", applied.bytes);
        assert_eq!(rows(&partition), stored);
    }
    partition.apply(&[vec![patch("1", json!({"parts": {"sketch": [1, 2, 3]}}))]]);
    assert!(matches!(rows(&partition)[..], [only] if only != stored[0]));
}

#[tokio::test]
async fn no_row_outlives_its_document_whatever_meets_in_one_epoch() {
    let edit = |number: usize| match number {
        0 => item("1", Action::Delete),
        1 => patch("1", json!({"price": 5})),
        2 => patch("1", json!({"picture": [1]})),
        3 => put("1", &json!({"price": 2})),
        _ => put("1", &listing(number)),
    };
    let (mut partition, mut has_vectors) = (gallery().await, false);
    for numbers in (0..6 * 6 * 6).map(|all| [all % 6, all / 6 % 6, all / 36]) {
        partition.apply(&[numbers.map(edit).into()]);
        has_vectors = numbers.iter().fold(has_vectors, |had, number| had && matches!(number, 1 | 2) || *number > 3);
        assert_eq!(rows(&partition).len(), usize::from(has_vectors), "after {numbers:?}");
    }
}

/// If this fails, a build would make other bytes of an epoch than its neighbours do. See `docs/changing-formats.md`.
#[tokio::test]
async fn rows_and_feeds_are_the_same_on_every_processor() {
    let mut partition = gallery().await;
    partition.apply(&[Vec::from_iter((0..50).map(|id| put(&id.to_string(), &listing(id))))]);
    let edits = vec![patch("1", json!({"price": 5})), put("2", &listing(99)), item("3", Action::Delete)];
    assert_eq!(partition.apply(&[edits]).digest, 1_659_912_074_371_338_454);
}

pub fn with(extras: VectorExtras, item: Item) -> Item {
    Item { extras: Some(Extras { vectors: Since(Some(extras.into())), ..Extras::default() }.into()), ..item }
}

/// They put the sketch `[1, 2, 3]` in a cell, and are valid for the next epoch.
pub fn filings(partition: &Partition, cell: u32) -> Filings {
    let code = Vec::from_iter([1.0_f32, 2.0, 3.0].into_iter().flat_map(f32::to_le_bytes));
    let (field, hash) = (partition.index.schema.find("parts.sketch").unwrap().0, Filing::hash_of(&code));
    let each = vec![Filing { field, hash, cell: Cell(cell), code: code.into() }];
    Filings { index: partition.index.id, valid_until: partition.head.epoch.next(), each }
}

/// The cell that the one vector of a new version is in.
fn cell_after(partition: &mut Partition, item: Item) -> u32 {
    let filed = Rc::new(std::cell::Cell::new(None));
    let seen = filed.clone();
    let _observing = observe(move |event| {
        if let Event::Filed { cell, .. } = event {
            seen.set(Some(cell))
        }
    });
    partition.apply(&[vec![item]]);
    filed.get().unwrap()
}

#[tokio::test]
async fn a_filing_counts_only_for_its_own_vector_and_index_and_while_its_lease_lasts() {
    let mut partition = gallery().await;
    let sketch = |last: u8| put("1", &json!({"parts": {"sketch": [1, 2, last]}}));
    let spoilers: [fn(&mut Filings); 5] = [
        |it| it.valid_until.0 -= 1,
        |it| it.index.0 += 1,
        |it| it.each[0].hash += 1,
        |it| it.each[0].field.0 ^= 1,
        |it| it.each[0].code.truncate(8),
    ];
    for spoil in spoilers {
        for (before, write) in [(4, sketch(3)), (3, item("1", Action::Reissue))] {
            assert_eq!(cell_after(&mut partition, sketch(before)), Cell::FIRST.0);
            let mut spoilt = filings(&partition, 7);
            spoil(&mut spoilt);
            assert_eq!(cell_after(&mut partition, with(VectorExtras::Filings(spoilt), write)), Cell::FIRST.0);
        }
    }
    partition.apply(&[vec![sketch(4)]]);
    for (cell, write) in [(7, sketch(3)), (8, item("1", Action::Reissue))] {
        let filings = VectorExtras::Filings(filings(&partition, cell));
        assert_eq!(cell_after(&mut partition, with(filings, write)), cell);
        for keeps_it in [patch("1", json!({"price": cell})), sketch(3), item("1", Action::Reissue)] {
            assert_eq!(cell_after(&mut partition, keeps_it), cell);
        }
    }
}

#[tokio::test]
async fn of_two_revisions_that_follow_the_same_only_one_is_taken_and_an_earlier_epoch_keeps_its_own() {
    let mut partition = gallery().await;
    let revise = |after: Option<u64>, kept: &[u64], text: &'static str| {
        let revision = NewRevision { after, kept: kept.into(), encoded: text.into() };
        with(VectorExtras::Revision(revision), item(&codebook_id(FieldId(0)), Action::Reissue))
    };
    let stored = |partition: &Partition, epoch| {
        let snapshot = partition.store.snapshot(partition.index.id, Epoch(epoch)).unwrap();
        let found = revisions(&snapshot, FieldId(0), 0, usize::MAX).some;
        Vec::from_iter(found.into_iter().map(|it| String::from_utf8_lossy(&it.encoded).into_owned()))
    };
    partition.apply(&[vec![revise(None, &[], "first")], vec![revise(None, &[], "rival")]]);
    let first = rows(&partition)[0];
    partition.apply(&[vec![revise(None, &[], "late"), revise(Some(first), &[first], "second")]]);
    let second = rows(&partition)[1];
    partition.apply(&[vec![revise(Some(first), &[], "late"), revise(Some(second), &[first], "third")]]);
    assert_eq!([1, 2, 3].map(|epoch| stored(&partition, epoch).join(" ")), ["first", "first second", "first third"]);
}

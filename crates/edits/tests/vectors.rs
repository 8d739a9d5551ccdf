//! A vector is stored once, and for just as long as its document has it.

use crate::partition::{Partition, item, patch, put};
use epochal_compat::{ClusterVersion, Since};
use epochal_model::Action;
use serde_json::{Value as Json, json};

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
    assert_eq!(partition.apply(&[edits]).digest, 11_405_896_969_207_151_706);
}

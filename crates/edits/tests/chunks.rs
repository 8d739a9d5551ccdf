//! A large epoch comes to the same bytes on any number of threads.

use crate::partition::{Applied, Partition, item, patch, put};
use epochal_model::{Action, ErrorKind, cost::Grant};
use epochal_routes::messages::Item;
use serde_json::json;
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// Writes of every kind. Many come to the same documents, and some fail.
fn requests(seed: u64) -> Vec<Vec<Item>> {
    let write = |number: u64| {
        let random = xxh3_64_with_seed(&number.to_le_bytes(), seed);
        let id = (random % 6000).to_string();
        match (random >> 32) % 1000 {
            0 if seed.is_multiple_of(2) => item(&id, Action::Reissue),
            1 => put(&id, &json!({"title": Vec::from_iter((0..3000).map(|word| format!("w{word}"))).join(" ")})),
            2..20 => put(&id, &json!({"price": "dear"})),
            20..100 => item(&id, Action::Delete),
            100..500 => patch(&id, json!({"price": random % 3})),
            _ => {
                put(&id, &json!({"title": format!("oak table {}", random % 97), "tags": [random.to_string(), "sale"]}))
            }
        }
    };
    let small = (2000..2500).map(|request| 3 * request..3 * request + 3);
    let all = [0..10, 10..6000].into_iter().chain(small).chain([7500..7501, 7501..9000]);
    all.map(|numbers| numbers.map(write).collect()).collect()
}

fn apply<T>(threads: usize, grant: Option<Grant>, epoch: impl Fn(&mut Partition, Vec<Vec<Item>>) -> T) -> Vec<T> {
    let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(threads).build().unwrap();
    runtime.block_on(async {
        let fields = json!({"title": {"type": "text"}, "tags": {"type": "keyword"}, "price": {"type": "integer"}});
        let mut partition = Partition::new(fields).await;
        partition.grant = grant;
        (0..3).map(|seed| epoch(&mut partition, requests(seed))).collect()
    })
}

fn at_once(partition: &mut Partition, requests: Vec<Vec<Item>>) -> Applied {
    partition.apply(&requests)
}

#[test]
fn threads_change_no_byte_wherever_the_budget_runs_out() {
    let mut refusals = Vec::new();
    for millions in [0, 1, 5, 10, 15, 20, 25, 30, 1000] {
        let grant = Grant { allowance: millions * 1_000_000, max_draw: 100_000, ..Grant::default() };
        let [alone, together] = [1, 4].map(|threads| apply(threads, Some(grant), at_once));
        for (alone, together) in alone.iter().zip(&together) {
            assert_eq!((alone.chunks, together.chunks), (8, 8));
            assert!(alone.outcomes == together.outcomes && alone.digest == together.digest, "{millions} million");
        }
        refusals.push(alone[2].outcomes.iter().flatten().filter(|&&it| it == Err(ErrorKind::NoRoom)).count());
    }
    refusals.dedup();
    assert!(refusals.len() > 5 && refusals.last() == Some(&0), "{refusals:?}");
}

#[test]
fn chunks_change_no_result() {
    let in_small_epochs = |partition: &mut Partition, requests: Vec<Vec<Item>>| {
        let mut items = requests.into_iter().flatten();
        let parts = std::iter::from_fn(|| Some(Vec::from_iter(items.by_ref().take(50))).filter(|it| !it.is_empty()));
        let epochs = parts.map(|items| partition.apply(&[items]));
        Vec::from_iter(epochs.inspect(|it| assert_eq!(it.chunks, 1)).flat_map(|it| it.outcomes.concat()))
    };
    for (whole, cut) in apply(4, None, in_small_epochs).iter().zip(apply(4, None, at_once)) {
        assert_eq!(cut.chunks, 8);
        assert!(*whole == cut.outcomes.concat());
    }
}

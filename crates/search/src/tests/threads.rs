//! Searches on real threads, while later epochs change the shape of the memtables that they read.

use super::cluster::Cluster;
use super::naive::Fields;
use super::random::field;
use crate::{Answer, Estimates, FilterCache, Groups, Limits, Peers, Step, answer, search};
use bytes::Bytes;
use epochal_model::{
    Account, Aggregation, Arithmetic, Bool, BucketOrder, Epoch, Error, FieldId, FieldKind, Found, GroupId, Hit, Index,
    IndexId, Query, Schema, Search, SortBy, SortKey, SortMode, TermsAggregation, Value,
};
use epochal_platform::sim::World;
use epochal_store::Snapshot;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use std::ops::Bound;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};

const READERS: usize = 3;
const GROUPS: u16 = 2;
const TAG: FieldId = FieldId(0);
/// Each round has a keyword and a number of its own.
const ROUNDS: usize = 24;

fn fields_of(round: usize) -> [FieldId; 2] {
    [1, 2].map(|place| FieldId((2 * round + place).try_into().unwrap()))
}

fn document(tag: &str, round: usize, keywords: &[&str], numbers: &[i64]) -> Fields {
    let mut fields = vec![Vec::new(); 1 + 2 * ROUNDS];
    fields[0].push(Value::Keyword(tag.into()));
    fields[2 * round + 1].extend(keywords.iter().map(|&keyword| Value::Keyword(keyword.into())));
    fields[2 * round + 2].extend(numbers.iter().map(|&number| Value::Number(number)));
    fields
}

/// Those that take a shortcut if a column has no arrays, no gaps, few keywords or narrow bounds.
fn searches(round: usize) -> Vec<Search> {
    let [keyword, number] = fields_of(round);
    let facet = TermsAggregation { field: keyword, size: 5, min_count: 1, order: BucketOrder::CountDescending };
    let ranges = Arithmetic::Ranges(vec![(-1e9, 3.0), (3.0, 1e9)]);
    let aggregations = [Aggregation::Terms(facet), Aggregation::Numbers(number, ranges)];
    let filters = [
        Query::Terms(TAG, ["a".into(), "b".into()].into()),
        Query::Term(TAG, "a".into()),
        Query::NumberRange(number, 2, 5),
        Query::TermRange(keyword, Bound::Included("u".into()), Bound::Unbounded),
    ];
    let mut searches = Vec::new();
    for filter in filters {
        let filter = vec![filter, Query::Term(keyword, "v".into())];
        for (size, aggregations) in [(0, &aggregations[..1]), (0, &aggregations), (3, &[])] {
            searches.push(Search {
                query: Query::Bool(Bool { filter: filter.clone(), ..Bool::default() }),
                sort: vec![SortKey {
                    by: SortBy::Field(number, SortMode::Min),
                    descending: false,
                    missing_first: true,
                    stand_in: Default::default(),
                }],
                after: None,
                from: 0,
                size,
                count_up_to: u64::MAX,
                aggregations: aggregations.to_vec(),
            });
        }
    }
    searches
}

#[test]
#[expect(clippy::disallowed_methods, reason = "it tests real threads")]
fn searches_on_threads_are_exact_while_later_epochs_change_the_shape_of_the_data() {
    let current = Mutex::new(None::<Arc<AtEpoch>>);
    let reader = || {
        let runtime = tokio::runtime::Builder::new_current_thread().build().unwrap();
        while let Some(at_epoch) = { current.lock().clone() } {
            runtime.block_on(at_epoch.check_next());
        }
    };
    std::thread::scope(|scope| {
        let _ends_readers = Clears(&current);
        World::run(1, async |world| {
            let kinds = [FieldKind::Keyword].into_iter().chain([FieldKind::Keyword, FieldKind::Long].repeat(ROUNDS));
            let fields = kinds.enumerate().map(|(number, kind)| field(number, kind, true, true)).collect();
            let mut cluster = Cluster::start(&world, Schema { fields, ..Schema::default() }, GROUPS, 16, 200_000).await;
            let mut readers = Vec::new();
            for round in 0..ROUNDS {
                let plain = |id: i64| document(["a", "z", "z"][id as usize % 3], round, &["v"], &[id % 7]);
                let new_fields = Vec::from_iter((0..1500).map(|id| (id.to_string(), Some(plain(id)))));
                let shapes = [
                    document("a", round, &["v", "x", "y"], &[1, 9]),
                    document("a", round, &["v"], &[]),
                    document("b", round, &["v"], &[-1_000_000, 1_000_000]),
                ];
                let odd_ones = shapes.map(|shape| vec![("odd".to_owned(), Some(shape))]);
                for writes in [new_fields].into_iter().chain(odd_ones) {
                    cluster.write(writes, false).await;
                    let at_epoch = Arc::new(AtEpoch::new(&cluster, searches(round)));
                    *current.lock() = Some(at_epoch.clone());
                    readers.resize_with(READERS, || scope.spawn(reader));
                    // The next epoch is to come while they are at work on this one.
                    while at_epoch.begun.load(SeqCst) < 2 * at_epoch.answers.len() + round {
                        assert!(!readers.iter().any(|reader| reader.is_finished()), "a reader has failed");
                        std::thread::sleep(std::time::Duration::from_micros(100));
                    }
                }
            }
        });
    });
}

/// Ends the readers however the writer ends.
struct Clears<'a>(&'a Mutex<Option<Arc<AtEpoch>>>);

impl Drop for Clears<'_> {
    fn drop(&mut self) {
        *self.0.lock() = None;
    }
}

/// The groups at one epoch, and some searches with the answers that they must get.
struct AtEpoch {
    index: Index,
    snapshots: Vec<Snapshot>,
    answers: Vec<(Search, Found)>,
    begun: AtomicUsize,
    estimates: Estimates,
    filters: FilterCache,
    account: Account,
}

impl AtEpoch {
    fn new(cluster: &Cluster, searches: Vec<Search>) -> AtEpoch {
        let epoch = cluster.latest();
        let answers = searches.into_iter().map(|search| (search.clone(), cluster.expected(epoch, &search)));
        AtEpoch {
            index: cluster.index.clone(),
            snapshots: (0..GROUPS).map(|group| cluster.snapshot(GroupId(group), epoch)).collect(),
            answers: answers.collect(),
            begun: AtomicUsize::new(0),
            estimates: Estimates::default(),
            filters: FilterCache::new(1 << 20),
            account: Account::unlimited(),
        }
    }

    async fn check_next(&self) {
        let (wanted, expected) = &self.answers[self.begun.fetch_add(1, SeqCst) % self.answers.len()];
        let found = search(self, &self.estimates, &self.index, wanted).await;
        assert_eq!(found.as_ref(), Ok(expected), "at epoch {}, {wanted:?}", self.snapshots[0].epoch());
    }

    fn call(&self, group: GroupId, step: Step) -> BoxFuture<'_, Result<Answer, Error>> {
        Box::pin(async move { answer(&self.snapshots[usize::from(group.0)], group, &step, self).await })
    }
}

impl Peers for AtEpoch {
    fn ask(&self, group: GroupId, step: Step) -> impl Future<Output = Result<Answer, Error>> + Send {
        self.call(group, step)
    }

    fn account(&self) -> &Account {
        &self.account
    }

    fn index(&self) -> IndexId {
        self.index.id
    }

    fn filters(&self) -> &FilterCache {
        &self.filters
    }

    async fn pause(&self) {}
}

impl Groups for AtEpoch {
    async fn ask(&self, group: GroupId, step: Step) -> Result<Answer, Error> {
        self.call(group, step).await
    }

    fn account(&self) -> &Account {
        &self.account
    }

    fn limits(&self) -> Limits {
        Limits::NORMAL
    }

    async fn sources(&self, _: &[Hit], _: &[String], _: usize) -> Result<Vec<(Epoch, Bytes)>, Error> {
        unreachable!("there are no phrases")
    }
}

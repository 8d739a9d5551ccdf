//! Documents of very uneven size that come and go on small disks, while nodes crash.
//!
//! The disks stay small when the crashes end. The cluster must then serve, have every document as it was last written, and take
//! writes again once those are deleted. They are in an index of their own, which the history's checks leave alone.

use crate::workload::is_failure;
use crate::{Condition, Simulation};
use bytes::Bytes;
use epochal_gateway::{Gateway, ReadOptions, Reader};
use epochal_model::{
    Action, ErrorKind, Expect, Field, FieldKind, NodeState, Schema, SourceFilter, UnknownFields, Write,
};
use futures::future::join;
use std::collections::BTreeMap;
use std::time::Duration;
use tokio::time::{Instant, sleep};

const INDEX: &str = "uneven";
const IDS: usize = 400;
const TIMEOUT: Duration = Duration::from_secs(5);
/// Long enough for logs to be trimmed, and for their room to be taken again.
const LENGTH: Duration = Duration::from_secs(120);
/// Deletes wait for room, which comes as logs are trimmed and segments merged.
const DELETING: Duration = Duration::from_secs(600);

struct Shelf<'a> {
    simulation: &'a Simulation,
    /// What each document may be. That is more than one thing after a write whose outcome is unknown.
    sources: BTreeMap<usize, Vec<Option<Bytes>>>,
}

pub(crate) async fn play(simulation @ Simulation { cluster, dice, .. }: &Simulation) {
    let mut shelf = Shelf { simulation, sources: BTreeMap::from_iter((0..IDS).map(|id| (id, vec![None]))) };
    let gateway = cluster.shape.gateways()[0];
    let fields = vec![Field::new("text", FieldKind::Text)];
    let schema = Schema { fields, unknown_fields: UnknownFields::Ignore, ..Schema::default() };
    let create = |it: Gateway| async move { it.create_index(INDEX, 2, schema, TIMEOUT).await };
    shelf.call(create).await.expect("it serves").expect("it makes an index");
    let room = dice.within(3 << 20..6 << 20);
    let _tight = cluster.impose(&cluster.shape.except(&[]), &[Condition::DiskRoom(room as u64)]);
    // Until the nodes have looked at their disks again, it is as if another program had taken the room.
    sleep(TIMEOUT).await;

    let end = Instant::now() + LENGTH;
    join(shelf.churn(room, end), crash(simulation, end)).await;

    tracing::info!("the crashes are over, and the disks stay small");
    cluster.await_status(gateway, |status| status.available).await;
    shelf.check().await;
    if cluster.shape.changes_sets() || dice.one_in(3) {
        let delete = |it: Gateway| async move { it.delete_index(INDEX, None, TIMEOUT).await };
        shelf.call(delete).await.expect("it serves").expect("there is always room to delete an index");
    } else {
        shelf.delete_all().await;
        shelf.check().await;
    }
    let serves = |node: &epochal_model::NodeStatus| node.state == NodeState::Serving && !node.short_of_space;
    // Logs are trimmed only after a checkpoint, which a store that nothing is written to makes late.
    sleep(LENGTH).await;
    cluster.await_status(gateway, |status| status.write_block.is_none() && status.nodes.iter().all(serves)).await;
    simulation.client().write(gateway).await.expect("writes resume once there is room");
}

async fn crash(Simulation { cluster, dice, .. }: &Simulation, end: Instant) {
    while Instant::now() < end {
        dice.pause(0..20_000).await;
        let (node, gateway) = (dice.within(cluster.shape.nodes()), *dice.pick(&cluster.shape.gateways()));
        match dice.within(0..if cluster.shape.changes_sets() { 6 } else { 4 }) {
            0 => cluster.strike(node).kill(),
            1 => cluster.shape.nodes().for_each(|node| cluster.strike(node).power_cut()),
            2 => cluster.hold(&[node], &[Condition::Frozen], dice.millis(0..10_000)).await,
            3 => cluster.hold(&[node], &[Condition::Down], dice.millis(0..60_000)).await,
            4 => drop(cluster.regroup(gateway, dice.within(1..4) as u16).await),
            _ => drop(cluster.repartition(gateway, dice.within(1..4) as u16).await),
        }
    }
}

impl Shelf<'_> {
    async fn call<F: Future<Output: Send> + Send + 'static>(
        &self,
        call: impl FnOnce(Gateway) -> F,
    ) -> Option<F::Output> {
        let cluster = &self.simulation.cluster;
        cluster.run_on(cluster.shape.gateways()[0], call)?.await.ok()
    }

    async fn churn(&mut self, room: usize, end: Instant) {
        let dice = &self.simulation.dice;
        let odds_of_a_large_one = *dice.pick(&[3, 20, 100]);
        while Instant::now() < end {
            dice.pause(0..1000).await;
            let first = dice.within(0..IDS);
            let ids = first..IDS.min(first + *dice.pick(&[1, 10, 50]));
            let changes = if dice.one_in(4) {
                // Either most of the rows die and few of the bytes, or the other way round.
                let deletes_large = dice.one_in(2);
                let is_large = |id: &usize| self.sources[id].iter().flatten().any(|source| source.len() > 1000);
                ids.filter(|id| is_large(id) == deletes_large).map(|id| (id, None)).collect()
            } else {
                let bytes = || dice.within(if dice.one_in(odds_of_a_large_one) { 1000..room / 50 } else { 1..40 });
                ids.map(|id| (id, Some(self.document(bytes())))).collect()
            };
            self.write(changes).await;
        }
    }

    /// Random letters, of which some are indexed.
    fn document(&self, bytes: usize) -> Bytes {
        let dice = &self.simulation.dice;
        let mut random = fastrand::Rng::with_seed(dice.within(0..usize::MAX) as u64);
        let letters = String::from_iter((1..=bytes).map(|at| if at % 8 == 0 { ' ' } else { random.lowercase() }));
        let (text, pad) = letters.split_at(bytes / *dice.pick(&[8, 100, 100]));
        format!(r#"{{"text":"{text}","pad":"{pad}"}}"#).into()
    }

    async fn write(&mut self, changes: Vec<(usize, Option<Bytes>)>) {
        let write = |(id, source): &(usize, Option<Bytes>)| {
            let action = source.clone().map_or(Action::Delete, Action::Index);
            Write { action, expect: Expect::Index, ..Write::reissue(INDEX, id.to_string()) }
        };
        let writes = Vec::from_iter(changes.iter().map(write));
        if writes.is_empty() {
            return;
        }
        let answer = self.call(|gateway| async move { gateway.write(writes, None, TIMEOUT).await }).await;
        let is_known = match &answer {
            Some(Err(error)) => {
                assert!(is_failure(error) || error.kind == ErrorKind::Overloaded, "{error:?}");
                !matches!(error.kind, ErrorKind::TimedOut | ErrorKind::OutcomeUnknown)
            }
            answer => answer.is_some(),
        };
        for (item, (id, source)) in changes.into_iter().enumerate() {
            match &answer {
                Some(Ok(outcomes)) if outcomes[item].result.is_ok() => drop(self.sources.insert(id, vec![source])),
                _ if is_known => {}
                _ => self.sources.entry(id).or_default().push(source),
            }
        }
        if !is_known {
            // It must not be sealed after the next write of its documents.
            sleep(TIMEOUT).await;
        }
    }

    async fn delete_all(&mut self) {
        let deadline = Instant::now() + DELETING;
        loop {
            let left = self.sources.iter().filter(|(_, sources)| **sources != [None]);
            let deletes = Vec::from_iter(left.take(50).map(|(&id, _)| (id, None)));
            if deletes.is_empty() {
                return;
            }
            assert!(Instant::now() < deadline, "documents still cannot be deleted after {DELETING:?}");
            self.write(deletes).await;
            sleep(Duration::from_secs(1)).await;
        }
    }

    async fn check(&self) {
        let get = |reader: Reader| async move {
            let ids = Vec::from_iter((0..IDS).map(|id| id.to_string()));
            reader.get(&*reader.index(INDEX)?, &ids, &SourceFilter::All).await
        };
        let options = ReadOptions { min_epoch: None, pin: None, timeout: TIMEOUT };
        let read = self.call(|gateway| async move { gateway.read(options, get).await }).await;
        let documents = read.expect("it serves").expect("it reads on tight disks").value;
        for ((id, sources), document) in self.sources.iter().zip(documents) {
            assert!(sources.contains(&document.and_then(|it| it.source)), "document {id} is not as it was written");
        }
    }
}

//! Samples the newest writes and the gateways' searches, and proposes the placements that `epochal-heat` advises.

use super::work::TakeWork;
use super::{CALL_TIMEOUT, WriteRates};
use crate::{Gateway, Shared};
use epochal_coordinator::Intent;
use epochal_heat::Heat;
use epochal_model::{ErrorKind, Index, IndexId, ReplicaSet, Seq};
use epochal_routes::{Hedge, messages::SampleWrites};
use futures::future::{join, join_all};
use std::collections::BTreeMap;
use std::{sync::Arc, time::Duration};
use tokio::time::{Instant, sleep, timeout};

/// While little is known of an index, every posting that goes to the wrong shard may have to be written again.
const EAGER: Duration = Duration::from_millis(100);
const CALM: Duration = Duration::from_secs(1);
/// Once placements have taken all their room, the same ones would only be refused again.
const WHILE_FULL: Duration = Duration::from_secs(30);
/// How long a new index is watched eagerly, even if nothing is written to it.
const NEW_FOR: Duration = Duration::from_secs(10);
const MAX_GATEWAYS_ASKED: usize = 16;

struct Watched {
    heat: Heat,
    /// Versions from this one on have not been sampled.
    unsampled: Seq,
    sampled_at: Instant,
    /// Versions a second, between the last two samples.
    write_rate: f64,
    since: Instant,
    due: Instant,
}

pub(super) async fn run(gateway: &Gateway, rates: &WriteRates) {
    let mut watched = BTreeMap::<IndexId, Watched>::new();
    let mut searches_due = Instant::now();
    loop {
        sleep(EAGER).await;
        let Ok(view) = gateway.0.watermarks.good_enough().await else { continue };
        let indexes: Vec<_> = view.catalog.current().filter(|index| is_watched(index)).collect();
        watched.retain(|id, _| indexes.iter().any(|index| index.id == *id));
        let now = Instant::now();
        if now >= searches_due && !indexes.is_empty() {
            searches_due = now + CALM;
            gateway.0.sample_searches(&mut watched).await;
        }
        for index in indexes {
            let new = || Watched {
                heat: Heat::default(),
                unsampled: 0,
                sampled_at: now,
                write_rate: 0.0,
                since: now,
                due: now,
            };
            let watched = watched.entry(index.id).or_insert_with(new);
            if now >= watched.due {
                watched.look(gateway, index).await;
            }
        }
        *rates.lock() = watched.iter().map(|(&id, watched)| (id, watched.write_rate)).collect();
    }
}

/// Within one group there is nothing to even out.
fn is_watched(index: &Index) -> bool {
    index.splits_hot_terms && index.groups.count > 1 && index.shards > 1
}

impl Watched {
    async fn look(&mut self, gateway: &Gateway, index: &Arc<Index>) {
        let versions = self.sample_writes(&gateway.0, index).await.unwrap_or(0);
        self.heat.reach_age(self.since.elapsed());
        let is_eager = !self.heat.is_sure() && (versions > 0 || self.since.elapsed() < NEW_FOR);
        self.due = Instant::now() + if is_eager { Duration::ZERO } else { CALM };

        // Marks go first, or else whichever keywords were placed first would take them.
        let markings = self.heat.unmarked_filters(index).into_iter().map(|term| async move {
            tracing::info!("marking {term:?} of [{}]", index.name);
            if let Err(error) = gateway.mark_filter(index.id, term).await {
                tracing::info!("a term stays unmarked for now: {error}");
            }
        });
        let placements = self.heat.advise(index).into_iter().map(|(term, pieces)| async move {
            tracing::info!("placing {term:?} of [{}] on shards {pieces:?}", index.name);
            let intent = if index.is_word(term.as_bytes()) { Intent::PlaceUnmarked } else { Intent::PlaceTerm };
            let placed = gateway.0.decide(intent(index.id, term, pieces), crate::deadline(super::TIMEOUT)).await;
            placed.inspect_err(|error| tracing::info!("a term stays where it is for now: {error}")).err()
        });
        let (marked, mut refusals) =
            join(join_all(Vec::from_iter(markings)), join_all(Vec::from_iter(placements))).await;
        if let Some(words) = self.heat.common_words(index).filter(|_| versions > 0) {
            tracing::info!("[{}] has {} common words", index.name, words.len());
            let set = gateway.set_common_words(index.id, words).await;
            refusals.push(set.inspect_err(|error| tracing::info!("the common words stay as they are: {error}")).err());
        }
        if refusals.iter().flatten().any(|refusal| refusal.kind == ErrorKind::OverBudget) {
            self.due = Instant::now() + WHILE_FULL;
        }
        if !marked.is_empty() || !refusals.is_empty() {
            // The next look must start from the placements just made.
            let _ = gateway.0.watermarks.fresh().await;
        }
    }

    /// Documents are spread by a hash, so any one partition has a fair sample. Gives its size.
    async fn sample_writes(&mut self, gateway: &Shared, index: &Arc<Index>) -> Option<u64> {
        let partitions = gateway.coordinator.roster().layout.as_ref()?.partitions();
        let partition = partitions.deal(gateway.host.random() as usize);
        let request = SampleWrites { partition, index: index.clone(), since: self.unsampled };
        let sample = gateway.routes.ask(ReplicaSet::Partition(partition), &request, Hedge::Late);
        let (sample, end) = timeout(CALL_TIMEOUT, sample).await.ok()??;
        let versions = sample.events;
        let written = if self.unsampled == 0 { 0 } else { end.saturating_sub(self.unsampled) };
        self.write_rate = written as f64 / self.sampled_at.elapsed().max(EAGER).as_secs_f64();
        self.sampled_at = Instant::now();
        self.unsampled = self.unsampled.max(end);
        self.heat.add_writes(sample, end);
        Some(versions)
    }
}

impl Shared {
    async fn sample_searches(&self, watched: &mut BTreeMap<IndexId, Watched>) {
        let roster = self.coordinator.roster();
        let mut gateways: Vec<_> = roster.members().filter(|(_, member)| member.roles.gateway).collect();
        let first = self.host.random() as usize % gateways.len().max(1);
        gateways.rotate_left(first);
        let peers = gateways.iter().map(|&(node, _)| roster.peer(node));
        let asked = peers.filter(|peer| self.rpc.is_responsive(peer)).take(MAX_GATEWAYS_ASKED);
        let replies = join_all(asked.map(|at| timeout(EAGER, self.rpc.call_bulk(at, &TakeWork))).collect::<Vec<_>>());
        for (index, sample) in replies.await.into_iter().flatten().flatten().flatten() {
            watched.entry(index).and_modify(|watched| watched.heat.add_searches(sample));
        }
    }
}

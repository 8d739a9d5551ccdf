//! Applies a large epoch's writes on several threads, with the same outcome as on one.
//!
//! Many writes to one index are cut into *chunks*. Each has its own seqs, rows and feeds, as if it
//! were a partition of its own, and has all the writes to its documents. The cut depends on the record alone. By the rule,
//! chunks are applied one after another, and share nothing but the epoch's [`Budget`].
//!
//! A node with several threads first *speculates*: it applies all chunks at once, each on a budget that only notes what is
//! spent. Then it goes through them in order, and has the true budget pay. A chunk of which that would have refused any
//! item is applied again by the rule.

use crate::budget::{Budget, Payer};
use crate::edit::{Edited, Editor};
use epochal_compat::ClusterVersion;
use epochal_model::cost::Portion;
use epochal_model::{Action, EpochHead, Index, Seq};
use epochal_platform::Host;
use epochal_routes::messages::ItemRef;
use epochal_store::Snapshot;
use hashbrown::HashMap;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

/// The least [`weight`] of a chunk, on average: some 500 listings. Smaller ones share too few terms in their feeds.
const CHUNK_WEIGHT: usize = 22_000_000;
/// From cluster version 10, the first few chunks may be as light as this. Every edit waits for its epoch's slowest partition, and
/// on one thread that was the longest of its steps.
const LIGHT_CHUNK_WEIGHT: usize = 9_000_000;
const MAX_LIGHT_CHUNKS: u64 = 3;
/// With the default of four partitions, this is work for 32 cores.
pub(crate) const MAX_CHUNKS: usize = 8;
/// A request with up to so many writes here is never cut, and so numbers its versions consecutively. Larger ones would
/// mostly have some document in common, and end up in one chunk.
const MAX_UNCUT: usize = 32;

#[derive(Default)]
struct Chunk<'a> {
    first_seq: Seq,
    items: Vec<(&'a ItemRef<'a>, Payer)>,
    /// Of each of those among all the writes.
    places: Vec<usize>,
}

impl Editor<'_> {
    /// Applies one epoch's writes to an index that was as `before`. The new versions are numbered from `first_seq`.
    pub fn edit(
        &mut self,
        host: &Host,
        (index, head): (&Index, &EpochHead),
        before: &Snapshot,
        first_seq: Seq,
        items: &[(&ItemRef, Payer)],
        budget: &mut Budget,
    ) -> Edited {
        let Some(chunks) = cut(host, head, first_seq, items) else {
            return self.edit_chunk(host, (index, head), before, first_seq, items, budget);
        };
        if let Some(oversight) = &mut self.oversight {
            oversight.reorder(index.id, &Vec::from_iter(chunks.iter().flat_map(|chunk| &chunk.places).copied()));
        }
        let apply = |editor: &mut Editor, chunk: &Chunk, budget: &mut Budget| {
            editor.edit_chunk(host, (index, head), before, chunk.first_seq, &chunk.items, budget)
        };

        // Together they spend no more than the epoch could, and none begins once one has found its part too small.
        let max_cost = budget.left() / chunks.len() as u64;
        let is_overseen = self.oversight.as_ref().is_some_and(|it| it.has_a_say_in(index.id));
        let is_hopeless = AtomicBool::new(host.parallelism() == 1 || is_overseen);
        let speculated = host.in_parallel(&chunks, |chunk| {
            if is_hopeless.load(Relaxed) || chunk.items.iter().any(|(item, _)| item.action == Action::Reissue) {
                return None;
            }
            let mut notes = budget.speculative(max_cost);
            let edited = apply(&mut Editor::default(), chunk, &mut notes);
            is_hopeless.fetch_or(notes.has_given_up(), Relaxed);
            (!notes.has_given_up()).then_some((edited, notes))
        });

        let mut whole = Edited::default();
        let mut outcomes = vec![None; items.len()];
        for (number, (chunk, speculated)) in chunks.iter().zip(speculated).enumerate() {
            if number > 0 {
                budget.begin_another_chunk();
            }
            let paid = speculated.filter(|(_, notes)| budget.pay_for(notes));
            let edited = paid.map_or_else(|| apply(self, chunk, budget), |(edited, _)| edited);
            chunk.places.iter().zip(edited.outcomes).for_each(|(&place, outcome)| outcomes[place] = Some(outcome));
            whole.documents.extend(edited.documents);
            whole.vectors.extend(edited.vectors);
            whole.change_log.extend(edited.change_log);
            whole.feeds.extend(edited.feeds);
        }
        Edited { outcomes: outcomes.into_iter().map(|it| it.expect("each write is in a chunk")).collect(), ..whole }
    }
}

/// About what a write is expected to cost.
fn weight(item: &ItemRef) -> u64 {
    Portion { items: 1, bytes: item.action.bytes() }.usual_cost()
}

/// `None` if the writes are one chunk. Otherwise each is a stretch of them, but for those that follow a [leader](leaders)
/// to an earlier one. So new documents get their seqs in the order in which they were sent.
fn cut<'a>(
    host: &Host,
    head: &EpochHead,
    mut next_seq: Seq,
    items: &[(&'a ItemRef<'a>, Payer)],
) -> Option<Vec<Chunk<'a>>> {
    let total: u64 = items.iter().map(|(item, _)| weight(item)).sum();
    // A simulation shrinks the limit for all of its nodes alike.
    let of_weight = |weight| total / host.limit(weight) as u64;
    let max_light = if head.cluster_version.0 >= ClusterVersion::V10 { MAX_LIGHT_CHUNKS } else { 0 };
    let count = of_weight(CHUNK_WEIGHT)
        .max(of_weight(LIGHT_CHUNK_WEIGHT).min(max_light))
        .min(MAX_CHUNKS.min(items.len()) as u64);
    if count < 2 {
        return None;
    }
    let mut chunks = Vec::from_iter((0..count).map(|_| Chunk::default()));
    let mut homes = Vec::with_capacity(items.len());
    let mut passed = 0;
    for (place, (&(item, payer), leader)) in items.iter().zip(leaders(items)).enumerate() {
        let home = if leader < place { homes[leader] } else { (passed * count / total) as usize };
        homes.push(home);
        chunks[home].items.push((item, payer));
        chunks[home].places.push(place);
        passed += weight(item);
    }
    chunks.retain(|chunk| !chunk.items.is_empty());
    for chunk in &mut chunks {
        chunk.first_seq = next_seq;
        next_seq += chunk.items.len() as Seq;
    }
    (chunks.len() > 1).then_some(chunks)
}

/// For each write, an earlier one that must be in the same chunk, or else itself. This is a union-find forest, which joins
/// the writes of each document, and those of each small request.
fn leaders(items: &[(&ItemRef, Payer)]) -> Vec<usize> {
    let mut leaders = Vec::with_capacity(items.len());
    for request in items.chunk_by(|a, b| a.1 == b.1) {
        let first = leaders.len();
        leaders.extend((first..first + request.len()).map(|own| if request.len() > MAX_UNCUT { own } else { first }));
    }
    let mut firsts = HashMap::with_capacity(items.len());
    for (place, (item, _)) in items.iter().enumerate() {
        let [a, b] = [*firsts.entry(item.id).or_insert(place), place].map(|mut root| {
            while leaders[root] < root {
                leaders[root] = leaders[leaders[root]];
                root = leaders[root];
            }
            root
        });
        leaders[a.max(b)] = a.min(b);
    }
    leaders
}

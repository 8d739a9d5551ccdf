//! Lets many small requests that each [bring a field](super::growth) share one turn at the coordinator.
//!
//! Those that rely on the same document get in only one after another, and each change of a mapping is followed by a pause. So
//! while one is under way, later ones wait in a *lane*, and then go as a *team*: one batch, which is rehearsed as if it were one
//! bulk. Each member's targets then rest on the earlier members, so the coordinator takes a team only whole. Whoever leaves one
//! is resolved again, and so are those who stay.
//!
//! While a document has a lane, that also takes its other writes that may bring a field: patches, and scripts that would fail just now.

use crate::Shared;
use crate::write::Request;
use crate::write::batch::BatchTask;
use crate::write::growth::{BYTES_TO_RESTAGE, too_many_conflicts};
use crate::write::no_room::Try;
use crate::write::rehearsal::Terms;
use crate::write::retries::Stop;
use crate::write::targets::Targets;
use epochal_coordinator::{DocumentHash, Growth};
use epochal_model::{Action, IndexId, KeyLife};
use futures::future::join_all;
use parking_lot::Mutex;
use std::collections::{BTreeMap, BTreeSet};
use std::{ops::Range, sync::Arc, time::Duration};
use tokio::sync::oneshot;
use tokio::time::{Instant, timeout};

const MAX_BYTES_OF_A_MEMBER: usize = BYTES_TO_RESTAGE / 4;
/// A batch that is held up keeps its lane waiting for no longer.
const LONGEST_WAIT: Duration = Duration::from_millis(500);

/// Those that have a batch under way, each with the requests that wait for it.
#[derive(Default)]
pub(super) struct Lanes(Mutex<BTreeMap<LaneId, Vec<Request>>>);

/// With the digest of a limited API key, since a proposal names only one.
type LaneId = (Shares, Option<[u8; 32]>);

/// What the members of a team have in common.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Shares {
    /// Any other write to it would conflict with them.
    Document(DocumentHash),
    Index(IndexId),
}

impl Request {
    /// `None` unless it may join a team.
    pub(super) fn lane(&self, lanes: &Lanes) -> Option<LaneId> {
        let growth = self.targets.growth.as_ref();
        let may_bring_field = growth.map_or(!self.targets.may_grow.is_empty(), |growth| growth.changes.len() == 1);
        let is_step = self.keyed.as_ref().is_some_and(|it| matches!(it.key.life.0, KeyLife::OfStep { .. }));
        let is_first = matches!(self.which_try, Try::First | Try::FirstAgain { .. });
        if !may_bring_field || is_step || !is_first || self.size.bytes > MAX_BYTES_OF_A_MEMBER {
            return None;
        }
        let key = self.limits.as_ref().map(|key| key.digest);
        // In any other way it would defeat the teams of its document's lane, and they it.
        let of_document = self.sole_document().map(|document| (Shares::Document(document), key));
        of_document.filter(|id| lanes.0.lock().contains_key(id)).or_else(|| {
            let Growth { changes, read_set, .. } = &**growth?;
            // Creates conflict only until the first is stored, and each document's would otherwise take a turn of its own.
            let only_creates = self.writes.iter().all(|write| matches!(write.action, Action::Create(_)));
            let document = read_set.first_upset_by_any_write().filter(|_| !only_creates);
            Some((document.map_or(Shares::Index(changes[0].0.index), Shares::Document), key))
        })
    }

    fn sole_document(&self) -> Option<DocumentHash> {
        let [write] = &self.writes[..] else { return None };
        Some(DocumentHash::of(self.targets.by_name.get(&write.index)?.0.index, write.id.as_ref()?))
    }
}

/// Sends a request on its way, or has it wait for the next team of its lane.
pub(super) fn join(gateway: &Arc<Shared>, id: LaneId, request: Request) {
    let Some(request) = gateway.queue.lanes.enter(id, request) else { return };
    let shared = gateway.clone();
    let drive = async move {
        let mut next = Some(BatchTask::new(shared.clone(), vec![request]));
        while let Some(batch) = next {
            let (end, ended) = oneshot::channel::<()>();
            let run = async move {
                batch.see_through(None).await;
                drop(end);
            };
            shared.host.spawn(run).detach();
            let _ = timeout(LONGEST_WAIT, ended).await;
            next = shared.queue.lanes.next_team(id).map(|members| BatchTask::of_team(shared.clone(), members, id.0));
        }
    };
    gateway.host.spawn(drive).detach();
}

impl Lanes {
    /// Gives the request back if it need not wait.
    fn enter(&self, id: LaneId, request: Request) -> Option<Request> {
        let mut lanes = self.0.lock();
        let Some(waiting) = lanes.get_mut(&id) else {
            lanes.insert(id, Vec::new());
            return Some(request);
        };
        waiting.push(request);
        None
    }

    /// Those who take the place of a batch that has ended. Of two with one idempotency key only the first would be applied, so
    /// the second waits on.
    fn next_team(&self, id: LaneId) -> Option<Vec<Request>> {
        let mut lanes = self.0.lock();
        let waiting = lanes.get_mut(&id)?;
        let (mut bytes, mut keys) = (0, BTreeSet::new());
        let members = Vec::from_iter(waiting.extract_if(.., |request| {
            bytes += request.size.bytes;
            bytes <= BYTES_TO_RESTAGE && request.keyed.as_ref().is_none_or(|keyed| keys.insert(keyed.key.key))
        }));
        if members.is_empty() {
            lanes.remove(&id);
        }
        (!members.is_empty()).then_some(members)
    }
}

impl Shared {
    /// Takes out and gives the members whose idempotency keys are not known to be free. One such turns a whole team away.
    pub(super) async fn take_retries(&self, members: &mut Vec<Request>, by: Instant) -> Vec<Request> {
        let probes =
            members.iter().map(|member| self.refuse_unless_applied(too_many_conflicts(), member.keyed.as_ref(), by));
        let mut stops = join_all(probes.collect::<Vec<_>>()).await.into_iter();
        members
            .extract_if(.., |_| !matches!(stops.next(), Some(Stop::Refused(it)) if it == too_many_conflicts()))
            .collect()
    }

    /// Resolves a team of which no proposal can be sealed. Takes out and gives those who are to go alone, since nobody is to be
    /// refused for what the others need. If there are any, the rest are not resolved yet.
    pub(super) async fn resolve_team(&self, members: &mut Vec<Request>) -> Vec<Request> {
        members.retain(|member| member.claim.reopen());
        let Some(deadline) = members.iter().map(|member| member.deadline).max() else { return Vec::new() };
        let writes = Vec::from_iter(members.iter().flat_map(|member| &member.writes).cloned());
        let first = &members[0];
        // One that is tried again is refused if it cannot be foreseen. Any other that this meets only goes alone.
        let which_try =
            members.iter().map(|member| member.which_try).find(|&it| it != Try::First).unwrap_or(Try::First);
        let terms = Terms { is_team: true, which_try, ..first.terms_to_resolve_again() };
        let Ok(mut all) =
            self.resolve_conceding(&writes, None, first.limits.as_ref(), &first.account, terms, deadline).await
        else {
            return std::mem::take(members);
        };
        let mut end = 0;
        let is_refused = |member: &mut Request| {
            let positions = end..end + member.writes.len() as u32;
            end = positions.end;
            member.targets = all.take_part(member, positions.clone());
            positions.into_iter().any(|it| all.refusals.contains_key(&it) || all.unmappable.contains_key(&it))
        };
        members.extract_if(.., is_refused).collect()
    }
}

impl Targets {
    /// The part of a member whose writes have these positions, unless any is refused. The first to ask carries the new fields.
    fn take_part(&mut self, member: &Request, positions: Range<u32>) -> Targets {
        let own = |all: &BTreeSet<u32>| all.range(positions.clone()).map(|it| it - positions.start).collect();
        let by_name = member.writes.iter().filter_map(|write| self.by_name.get_key_value(&write.index));
        let prepaid = self.prepaid.range(positions.clone());
        let mut part = Targets::default();
        part.by_name = by_name.map(|(name, target)| (name.clone(), target.clone())).collect();
        part.prepaid = prepaid.map(|(position, paid)| (position - positions.start, paid.clone())).collect();
        (part.guarded, part.never_noop) = (own(&self.guarded), own(&self.never_noop));
        (part.growth, part.met) = (self.growth.take(), std::mem::take(&mut self.met));
        part.estimate = member.targets.estimate;
        part
    }
}

//! Has new fields mapped only together with the writes that store them.
//!
//! The request goes alone or in a [team](super::teams), and its proposal has the fields that its [rehearsal](super::rehearsal) has found. The coordinator
//! turns it away unless it is sure that no write has upset a document that brings one, and has such writes wait. If the documents
//! turn out to be as they were, the same batch is proposed again. Otherwise the request is rehearsed again.

use crate::Shared;
use crate::write::Request;
use crate::write::present::Present;
use crate::write::rehearsal::Terms;
use crate::write::retries::Stop;
use crate::write::retry_window::Keyed;
use crate::write::targets::Targets;
use epochal_coordinator::{DocumentHash, Footprint, Impact, MAX_LISTED_DOCUMENTS, Target};
use epochal_model::{Account, Action, ApiKey, Epoch, Error, ErrorKind, Field, IndexId, Write};
use epochal_script::compile;
use std::collections::{BTreeMap, BTreeSet};
use std::{sync::Arc, time::Duration};
use tokio::time::{Instant, timeout_at};

/// After so many conflicts a request brings no field by the documents that others have changed. Its writes to them fail for now,
/// unless another brings what they need. Each try is staged anew, and counts against the partitions' throttles, so only a request
/// that comes to no more than `BYTES_TO_RESTAGE` has more than the fewest.
const FEWEST_CONFLICTS: usize = 3;
const MOST_CONFLICTS: usize = 16;
pub(super) const BYTES_TO_RESTAGE: usize = 64 << 10;
/// The leader may have a request wait 2 seconds for earlier ones, and then for the pauses that their fields make.
pub(super) const TIME_FOR_A_TURN: Duration = Duration::from_secs(3);
/// A larger write may leave no room in its document for another.
const MAX_SMALL_EDIT: usize = 16 << 10;
/// So may many small ones together.
const MAX_ADDED_BY_A_BATCH: usize = 16 * MAX_SMALL_EDIT;

impl Request {
    fn bearable_conflicts(&self) -> usize {
        (BYTES_TO_RESTAGE / self.size.bytes.max(1)).clamp(FEWEST_CONFLICTS, MOST_CONFLICTS)
    }

    pub(super) fn terms_to_resolve_again(&self) -> Terms<'_> {
        let conceded = if self.conflicts >= self.bearable_conflicts() { &self.contested[..] } else { &[] };
        Terms { is_fresh: true, which_try: self.which_try, id_seed: self.id_seed, conceded, is_team: false }
    }

    /// Whether it would now concede a document, or give up.
    pub(super) fn is_losing(&self) -> bool {
        self.conflicts >= self.bearable_conflicts() || self.gives_up()
    }

    /// Whether it is to be refused as a whole after its last conflict.
    pub(super) fn gives_up(&self) -> bool {
        self.conflicts >= 3 * self.bearable_conflicts() || Instant::now() > self.contest_ends
    }

    /// See [`Batch::contestant`](epochal_coordinator::Batch::contestant).
    pub(super) fn contestant(&self) -> Option<u128> {
        (self.targets.growth.is_some() || self.conflicts > 0).then_some(self.id_seed)
    }

    /// For one that was overtaken in an epoch. Tells whether it now has a later read set, since its documents have not changed.
    pub(super) async fn renew_read_set(&mut self, gateway: &Shared, overtaken: Epoch) -> bool {
        let mut changed = Vec::new();
        let read_again = async {
            self.claim.reopen().then_some(())?;
            gateway.watermarks.confirm(overtaken).await;
            let view = gateway.watermarks.fresh().await.ok()?;
            let keys = self.targets.met.iter().map(|(index, id, _)| (*index, id.as_str())).collect();
            let mut present = Present::new(gateway, &view, keys, BTreeSet::new(), self.account.part()).await;
            let epoch = present.epoch();
            for (index, id, seq) in &self.targets.met {
                if present.get((*index, id)).await.ok()?.map(|document| document.seq) != *seq {
                    changed.push(DocumentHash::of(*index, id));
                }
            }
            changed.is_empty().then_some(epoch)
        };
        let unchanged_at = timeout_at(self.deadline, read_again).await.ok().flatten();
        self.contested.append(&mut changed);
        self.contested.sort();
        self.conflicts += usize::from(unchanged_at.is_none());
        unchanged_at.zip(self.targets.growth.as_mut()).map(|(epoch, growth)| growth.read_set.epoch = epoch).is_some()
    }
}

impl Shared {
    /// Like [`Shared::resolve`], but no write gives a field another type than an earlier one to a conceded document would have.
    /// Rather than that, all documents are conceded.
    pub(super) async fn resolve_conceding(
        &self,
        writes: &[Write],
        keyed: Option<&Keyed>,
        limits: Option<&Arc<ApiKey>>,
        account: &Account,
        terms: Terms<'_>,
        deadline: Instant,
    ) -> Result<Targets, Stop> {
        let resolve =
            |conceded| Box::pin(self.resolve(writes, keyed, limits, account, Terms { conceded, ..terms }, deadline));
        let in_order = resolve(&[]).await?;
        if terms.conceded.is_empty() || in_order.growth.is_none() {
            return Ok(in_order);
        }
        let hash =
            |write: &Write| Some(DocumentHash::of(in_order.by_name.get(&write.index)?.0.index, write.id.as_ref()?));
        let all = Vec::from_iter(BTreeSet::from_iter(writes.iter().filter_map(hash)));
        let wanted = new_paths(&in_order);
        for conceded in [terms.conceded, &all] {
            let targets = resolve(conceded).await?;
            if new_paths(&targets).iter().all(|(path, field)| wanted.get(path).is_none_or(|it| it == field)) {
                return Ok(targets);
            }
        }
        Err(too_many_conflicts().into())
    }
}

/// Each with its field, unless it is an object.
fn new_paths(targets: &Targets) -> BTreeMap<(IndexId, &str), Option<&Field>> {
    let mut paths = BTreeMap::new();
    for (target, change) in targets.growth.iter().flat_map(|growth| &growth.changes) {
        paths.extend(change.objects.iter().map(|name| ((target.index, name.as_str()), None)));
        paths.extend(change.fields.iter().map(|field| ((target.index, field.name.as_str()), Some(field))));
    }
    paths
}

pub(super) fn too_many_conflicts() -> Error {
    ErrorKind::Overloaded.because("not applied: other clients keep changing a document to which it brings a new field")
}

/// Nobody else knows an id that is made up.
pub(super) fn footprint_of(requests: &[Request]) -> Footprint {
    let writes: usize = requests.iter().map(|request| request.writes.len()).sum();
    let (mut documents, mut impact) = (Vec::with_capacity(writes.min(MAX_LISTED_DOCUMENTS + 1)), Impact::Edit);
    let mut added = BTreeMap::<_, usize>::new();
    for Request { writes, targets, .. } in requests {
        for write in writes.iter().filter(|write| write.action != Action::Reissue) {
            let Some((id, (target, _))) = write.id.as_ref().zip(targets.by_name.get(&write.index)) else { continue };
            if impact < Impact::Any {
                impact = impact.max(impact_of(write, target));
            }
            if impact < Impact::Any && write.action.is_update() {
                let added = added.entry((target.index, id)).or_default();
                *added += write.action.bytes();
                impact = if *added > MAX_ADDED_BY_A_BATCH { Impact::Any } else { impact };
            }
            if documents.len() <= MAX_LISTED_DOCUMENTS {
                documents.push(DocumentHash::of(target.index, id));
            }
        }
    }
    if documents.len() <= MAX_LISTED_DOCUMENTS {
        return Footprint { documents, indexes: Vec::new(), impact };
    }
    let targets = requests.iter().flat_map(|request| request.targets.by_name.values());
    let indexes = BTreeSet::from_iter(targets.map(|(target, _)| target.index));
    Footprint { documents: Vec::new(), indexes: indexes.into_iter().collect(), impact }
}

fn impact_of(write: &Write, target: &Target) -> Impact {
    let has_routing = target.routing.0.is_some() || write.extras.as_ref().is_some_and(|it| it.routing.is_some());
    let may_enlarge = |script| compile(&String::from_utf8_lossy(script)).is_ok_and(|program| program.may_enlarge());
    match &write.action {
        Action::Delete => Impact::Removal,
        _ if has_routing || write.action.bytes() > MAX_SMALL_EDIT => Impact::Any,
        Action::Script(update) if may_enlarge(&update.script) => Impact::Any,
        Action::Script(_) => Impact::Removal,
        _ => Impact::Edit,
    }
}

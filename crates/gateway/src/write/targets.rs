//! Finds the index of each write, and first creates the indexes and fields that the writes need.
//!
//! Those are proposals of their own, in earlier epochs, so that the writes still share one and their partitions
//! decide nothing about a mapping. Only a fresh catalog is grounds for changing or refusing anything. An older one
//! will do to send writes on their way, as the coordinator checks each [`Target`].

use crate::write::dry_run::{estimate, may_amplify};
use crate::write::patched::Patched;
use crate::write::patience::Keyed;
use crate::write::retries::Stop;
use crate::write::scripted;
use crate::{Shared, no_majority};
use epochal_compat::ClusterVersion;
use epochal_coordinator::{Catalog, Grounds, Intent, MappingRoom, Target};
use epochal_model::cost::Estimate;
use epochal_model::{
    Account, Action, ApiKey, Epoch, Error, ErrorKind, Expect, Index, IndexId, IndexTemplate, Schema, Sharding,
    Unmappable, Update, Write, check_index_name,
};
use epochal_platform::{Deadline, in_proportion_to};
use epochal_source::{Discovery, Leave};
use futures::future::join_all;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use tokio::time::{Instant, timeout_at};

/// A large request lets other tasks run, and looks at its deadline, after so much work, in bytes scanned.
const WORK_AT_A_STRETCH: usize = 512 << 10;
const WORK_FOR_EACH_WRITE: usize = 256;
/// Each key of a source is compared with every field, and so many of them double the time that it takes.
pub(super) const FIELDS_FOR_A_SCAN: usize = 16;
/// Each may have to be created or remapped, and has its mapping in the epoch and a memtable in every store.
const MAX_INDEXES: usize = 256;
/// Of those that one request proposes at once. Each has all of its template, which every member of the coordinator
/// must log, and whose aliases it must check while no epoch is sealed.
const MAX_BYTES_OF_NEW_INDEXES: usize = 32 << 10;
/// Of all that it proposes at once, beside the last. More would only wait at the leader, and be sent again meanwhile.
const MAX_BYTES_IN_A_WAVE: usize = 128 << 10;

/// Where one request's writes go.
#[derive(Default)]
pub(crate) struct Targets {
    /// By the name that the writes give. For an alias, with the name of its index.
    pub by_name: BTreeMap<String, (Target, Option<String>)>,
    /// The names that are reserved for aliases, with the indexes that will get them.
    pub reserved: BTreeMap<String, Vec<IndexId>>,
    /// The writes that go nowhere, by position.
    pub refusals: BTreeMap<u32, Error>,
    /// The patches that fail if they meet the version that was read, by position.
    pub unmappable: BTreeMap<u32, Unmappable>,
    /// What their mappings [make them cost](super::dry_run).
    pub estimate: Estimate,
    /// What the coordinator must check of the refusals.
    pub grounds: Option<Grounds>,
    /// The refusals that hold however a mapping grows, and so need no grounds.
    lasting: BTreeSet<u32>,
}

impl Targets {
    /// Notes what its refusals rest on, in a catalog that covers the epochs up to `sealed`.
    fn with_grounds(mut self, writes: &[Write], sealed: Epoch) -> Targets {
        let mut names = BTreeSet::new();
        let (mut mappings, mut limits) = (BTreeSet::new(), BTreeSet::new());
        let conditional = self.unmappable.iter().map(|(position, unmappable)| (position, &unmappable.error));
        for (&position, error) in self.refusals.iter().chain(conditional) {
            let write = &writes[position as usize];
            match (self.by_name.get(&write.index), error.kind) {
                _ if matches!(write.action, Action::Refuse(_)) || self.lasting.contains(&position) => {}
                (Some((target, _)), _) if is_for_a_limit(error) => _ = limits.insert(target.index),
                (Some((target, _)), ErrorKind::UnmappedField | ErrorKind::UnmappedForNow | ErrorKind::BadDocument) => {
                    _ = mappings.insert(target.index)
                }
                // The second is for a name beyond those that a request may have, which was not looked up.
                (Some(_), _) | (None, ErrorKind::NoRoom) => {}
                (None, _) => _ = names.insert(write.index.as_str()),
            }
        }
        self.grounds = Grounds::new(sealed, names.into_iter(), mappings, limits);
        self
    }
}

/// Whether a document that reached its index was refused for too many fields or nested objects, or the like.
fn is_for_a_limit(error: &Error) -> bool {
    matches!(error.kind, ErrorKind::IllegalArgument | ErrorKind::Blocked | ErrorKind::WriteBlocked)
        || (error.kind == ErrorKind::BadDocument && error.reason.contains(Schema::NESTED_OBJECTS_LIMIT))
}

impl Shared {
    /// Finds the targets of some writes, having created the indexes and fields that they need. Unless `fresh` is set, it
    /// first tries the catalog that it already has.
    pub(crate) async fn aim(
        &self,
        writes: &[Write],
        keyed: Option<&Keyed>,
        limits: Option<&Arc<ApiKey>>,
        account: &Account,
        mut fresh: bool,
        deadline: Instant,
    ) -> Result<Targets, Stop> {
        let mut uncreatable = BTreeMap::new();
        loop {
            let view =
                async { if fresh { self.watermarks.fresh().await } else { self.watermarks.good_enough().await } };
            let view = timeout_at(deadline, view).await.map_err(|_| no_majority())??;
            // By the very catalog that gives the targets, so the coordinator's check of those covers the key as well.
            match limits.map_or(Ok(()), |key| check_limits(key, writes, &view.catalog)) {
                Ok(()) => {}
                Err(refusal) if fresh => {
                    return Err(Box::pin(self.refuse_unless_applied(refusal, keyed, deadline)).await);
                }
                Err(_) => {
                    fresh = true;
                    continue;
                }
            }
            let version = self.coordinator.roster().cluster_version;
            let survey = async |patching: &BTreeMap<u32, bool>| {
                let (scratch, deadline) = (account.part(), Deadline::at(deadline));
                survey(&view.catalog, version, writes, patching, &uncreatable, &scratch, deadline).await
            };
            let (mut targets, mut needs) = survey(&BTreeMap::new()).await?;
            let is_remapping = needs.iter().any(|need| matches!(need, Intent::Remap(..)));
            if fresh && (is_remapping || targets.refusals.values().any(|error| error.kind == ErrorKind::BadDocument)) {
                let patching = Box::pin(self.which_upserts_will_patch(writes, &targets, &view));
                let patching = timeout_at(deadline, patching).await.map_err(|_| out_of_time())??;
                if !patching.is_empty() {
                    (targets, needs) = survey(&patching).await?;
                }
            }
            let patched = if needs.is_empty() { Patched::among(writes, &targets, &view) } else { Patched::default() };
            let scripts = if needs.is_empty() { scripted::suspects(writes, &targets, &view) } else { Vec::new() };
            let is_settled = fresh || targets.refusals.is_empty() && patched.is_empty() && scripts.is_empty();
            if fresh && !patched.is_empty() {
                let read = self.survey_patched(patched, &view, &mut targets, account, Deadline::at(deadline));
                needs = timeout_at(deadline, Box::pin(read)).await.map_err(|_| out_of_time())??;
            }
            if fresh && needs.is_empty() && !scripts.is_empty() {
                let tried = self.try_scripts(writes, &scripts, &view, account, Deadline::at(deadline));
                needs = timeout_at(deadline, Box::pin(tried)).await.map_err(|_| out_of_time())??;
            }
            if needs.is_empty() && is_settled {
                let mut targets = targets.with_grounds(writes, view.sealed);
                targets.keep_order(writes);
                return Ok(targets);
            }
            while fresh && !needs.is_empty() {
                let mut has_room = until_full(MAX_BYTES_IN_A_WAVE);
                let wave = needs.iter().take_while(|need| has_room(need)).count();
                let provisions = needs.drain(..wave).map(|need| self.provide(need, keyed, deadline));
                for refusal in join_all(provisions.collect::<Vec<_>>()).await {
                    uncreatable.extend(refusal?);
                }
            }
            fresh = true;
        }
    }

    /// Proposes a missing index or field. Losing a race with another gateway is no error: the next [`survey`] goes by
    /// what the winner made. An index that cannot be created fails only the writes to it, so its name and the reason
    /// are given.
    async fn provide(
        &self,
        need: Intent,
        keyed: Option<&Keyed>,
        deadline: Instant,
    ) -> Result<Option<(String, Error)>, Stop> {
        let new_index = if let Intent::CreateIndex(name, ..) = &need { Some(name.clone()) } else { None };
        let error = match self.prepare(need, keyed, deadline).await {
            Err(Stop::Refused(error)) => error,
            outcome => return outcome.map(|()| None),
        };
        match error.kind {
            ErrorKind::OutcomeUnknown => Err(ErrorKind::Unavailable
                .because("not applied: its index or fields could not be created in time")
                .into()),
            ErrorKind::IndexExists | ErrorKind::BadIndexName => Ok(None),
            ErrorKind::IllegalArgument | ErrorKind::BadAliasName => Ok(new_index.map(|name| (name, error))),
            _ => Err(error.into()),
        }
    }
}

/// Refuses all of a request if one of its writes leads to an index that its key does not cover.
fn check_limits(key: &ApiKey, writes: &[Write], catalog: &Catalog) -> Result<(), Error> {
    let mut names = BTreeSet::new();
    for name in writes.iter().map(|write| write.index.as_str()) {
        if !names.insert(name) {
            continue;
        } else if names.len() > MAX_INDEXES {
            return Err(
                ErrorKind::IllegalArgument.because(format!("a request writes to at most {MAX_INDEXES} indexes"))
            );
        } else if !(key.may_write && key.covers(catalog.target(name).map_or(name, |(_, index)| &index.name))) {
            return Err(ErrorKind::Forbidden.because(format!("this API key may not write to [{name}]")));
        }
    }
    Ok(())
}

/// Looks the writes up in a catalog. Gives their targets, and the proposals for the indexes and fields that are missing.
/// The targets are complete only if there are none of those.
async fn survey(
    catalog: &Catalog,
    version: ClusterVersion,
    writes: &[Write],
    patching: &BTreeMap<u32, bool>,
    uncreatable: &BTreeMap<String, Error>,
    scratch: &Account,
    deadline: Deadline,
) -> Result<(Targets, Vec<Intent>), Error> {
    let mut found = BTreeMap::new();
    let mut missing = BTreeSet::new();
    let mut refusals = BTreeMap::new();
    let mut lasting = BTreeSet::new();
    let mut blocks = BTreeMap::new();
    let mirrors = BTreeSet::from_iter(catalog.mirrors().map(|(_, destination)| destination));
    let mut room = catalog.room();
    let mut work_done = 0;
    let is_refused = AtomicBool::new(false);
    // Gives leave to go on reading documents with so much memory in all. Its refusal fails the request, not one write.
    let leave = |bytes: usize| {
        let outcome = if deadline.has_passed() {
            Err(out_of_time())
        } else {
            scratch.charge(bytes.saturating_sub(scratch.charged()))
        };
        outcome.inspect_err(|_| is_refused.store(true, Relaxed))
    };
    for (write, position) in writes.iter().zip(0..) {
        work_done += WORK_FOR_EACH_WRITE;
        let name = write.index.as_str();
        if found.len() >= MAX_INDEXES && !found.contains_key(name) {
            let reason = format!("not applied: a request writes to at most {MAX_INDEXES} indexes; send smaller bulks");
            refusals.insert(position, ErrorKind::NoRoom.because(reason));
            continue;
        }
        let lookup = found.entry(name).or_insert_with(|| {
            let (target, index) = catalog.target(name)?;
            let has_precedents = catalog.may_add_what_it_ignored(&target);
            let discovery = Discovery::at(version, &index.schema).with_precedents(has_precedents);
            let discovery = discovery.copying(original_mapping(catalog, write));
            let lacks_rules = catalog.lacks_its_rules(&target);
            let discovery =
                discovery.without_rules(lacks_rules).barred(lacks_rules && catalog.bars_documents(index.id));
            blocks.extend(index.schema.write_block().map(|setting| (index.id, setting)));
            Ok::<_, Error>((target, &**index, discovery))
        });
        let outcome = match (&write.action, lookup) {
            (Action::Refuse(error), _) => Err(error.clone()),
            (Action::Script(_), _) if version < ClusterVersion::V8 => Err(crate::stored_scripts::too_early()),
            (action, Ok((target, index, _))) if *action != Action::Reissue && catalog.bars_writes(target) => {
                Err(crate::read::backup::being_restored(index))
            }
            (_, Ok((_, index, _))) if mirrors.contains(&index.id) && !may_go_to_a_mirror(write) => {
                Err(ErrorKind::WriteBlocked.because(format!(
                    "[{}] takes no writes while a reindex with a switch fills it; write to its source, see GET /_tasks",
                    index.name
                )))
            }
            (action, Ok((_, index, _))) if blocks.contains_key(&index.id) && !matches!(action, Action::Reissue) => {
                let reason = format!("index [{}] blocked by: [FORBIDDEN/8/index.{}];", index.name, blocks[&index.id]);
                Err(ErrorKind::WriteBlocked.because(reason))
            }
            (_, Ok((_, index, discovery))) => {
                let work = write.action.bytes() * (1 + index.schema.fields.len() / FIELDS_FOR_A_SCAN);
                work_done += work;
                in_proportion_to(work, || {
                    admit(write, patching.get(&position).copied(), index, discovery, &mut room, &leave).inspect_err(
                        |error| {
                            let is_lasting = error.kind == ErrorKind::BadDocument
                                && !is_for_a_limit(error)
                                && only_source(&write.action)
                                    .is_some_and(|source| discovery.can_never_fit(source, &leave));
                            lasting.extend(is_lasting.then_some(position));
                        },
                    )
                })
            }
            (_, Err(error)) => match (error.kind, write.expect) {
                (ErrorKind::IndexNotFound, Expect::Nothing) if missing.contains(name) => Ok(()),
                (ErrorKind::IndexNotFound, Expect::Nothing) if uncreatable.contains_key(name) => {
                    Err(why_uncreatable(catalog, version, name, uncreatable[name].clone()))
                }
                // The coordinator's refusal would come only after an epoch.
                (ErrorKind::IndexNotFound, Expect::Nothing) => check_index_name(name)
                    .and_then(|()| catalog.check_room_for_index(version, missing.len()).map_err(blocked))
                    .map(|()| _ = missing.insert(name)),
                (ErrorKind::IndexNotFound, Expect::Alias) => Err(not_an_alias(name)),
                (_, Expect::Same { .. }) => Err(deleted(name)),
                _ => Err(error.clone()),
            },
        };
        match outcome {
            Ok(()) => {}
            Err(error) if is_refused.load(Relaxed) => return Err(error),
            Err(error) => drop(refusals.insert(position, error)),
        }
        if work_done > WORK_AT_A_STRETCH {
            work_done = 0;
            tokio::task::yield_now().await;
            leave(0)?;
        }
    }

    let create = |name: &str| match IndexTemplate::choose(&catalog.templates, name) {
        Some(IndexTemplate { sharding, schema, aliases, .. }) => {
            Intent::CreateIndex(name.into(), *sharding, schema.clone(), aliases.clone())
        }
        None => Intent::CreateIndex(name.into(), Sharding::default(), Schema::default(), Vec::new()),
    };
    // The next survey finds the rest still missing.
    let mut needs = Vec::from_iter(missing.into_iter().map(create).take_while(until_full(MAX_BYTES_OF_NEW_INDEXES)));
    let mut by_name = BTreeMap::new();
    let mut amplifying = BTreeMap::new();
    let mut reserved = BTreeMap::new();
    for (name, lookup) in found {
        if lookup.as_ref().is_err_and(|error| error.kind == ErrorKind::Blocked) {
            reserved.insert(name.into(), catalog.reserving(name).map(|index| index.id).collect());
        }
        let Ok((target, index, discovery)) = lookup else { continue };
        amplifying.extend(may_amplify(&index.schema).then_some((name, &index.schema)));
        needs.extend(discovery.finish().map(|change| Intent::Remap(target.clone(), change)));
        let aliased = (index.name != target.name).then(|| index.name.clone());
        by_name.insert(target.name.clone(), (target, aliased));
    }
    let estimate = if needs.is_empty() { estimate(writes, &amplifying, scratch) } else { Estimate::Usual };
    Ok((Targets { by_name, reserved, refusals, estimate, lasting, ..Targets::default() }, needs))
}

/// Whether it is one of a live reindex, or changes nothing that a client can see.
fn may_go_to_a_mirror(write: &Write) -> bool {
    let mirrors = write.extras.as_ref().is_some_and(|extras| extras.mirrors.0);
    write.action == Action::Reissue || mirrors && matches!(write.expect, Expect::Same { .. })
}

/// The mapping of the index that a write copies its document from, if it does.
fn original_mapping<'a>(catalog: &'a Catalog, write: &Write) -> Option<&'a Schema> {
    let Expect::Same { origin, .. } = write.expect else { return None };
    catalog.current().find(|index| index.id == origin).map(|index| &index.schema)
}

/// The coordinator has refused to create an index. If the catalog has no room for it, that is no fault of the write.
fn why_uncreatable(catalog: &Catalog, version: ClusterVersion, name: &str, refusal: Error) -> Error {
    let fits = |template: &IndexTemplate| {
        catalog.room().take(0, template.schema.weight()).is_ok() && catalog.has_room_for_aliases(template.aliases.len())
    };
    let has_room = catalog.check_room_for_index(version, 0).is_ok()
        && IndexTemplate::choose(&catalog.templates, name).is_none_or(fits);
    if has_room { refusal } else { blocked(refusal) }
}

/// For a limit that all indexes share. The write will fit once others have been deleted.
pub(super) fn blocked(limit: Error) -> Error {
    ErrorKind::Blocked.because(limit.reason)
}

/// Says yes to proposals until they have filled so many bytes, and so always to the first.
fn until_full(max_bytes: usize) -> impl FnMut(&Intent) -> bool {
    let mut bytes = 0;
    move |need| {
        let had_room = bytes < max_bytes;
        bytes += epochal_compat::encode(need).len();
        had_room
    }
}

/// Shows a write's documents to `discovery`, which collects the fields that the mapping lacks.
fn admit(
    write: &Write,
    will_patch: Option<bool>,
    index: &Index,
    discovery: &mut Discovery,
    room: &mut MappingRoom,
    leave: Leave,
) -> Result<(), Error> {
    let mut take_room = |before, after| room.take(before, after).map_err(blocked);
    let mut read = |source: &[u8]| discovery.read_with_leave(source, leave, &mut take_room);
    match &write.action {
        _ if write.expect == Expect::Alias && index.name == write.index => Err(not_an_alias(&write.index)),
        _ if matches!(write.expect, Expect::Same { index: id, .. } if id != index.id) => Err(deleted(&write.index)),
        Action::Index(source) | Action::Create(source) => read(source),
        // Only its partition knows for sure which of the two will be stored, so both are mapped.
        Action::Update(Update { patch, upsert: Some(upsert), .. }) if will_patch.is_some() => {
            let (stored, spare) = if will_patch == Some(true) { (patch, upsert) } else { (upsert, patch) };
            read(stored)?;
            discovery.read_spare(spare, leave, take_room)
        }
        Action::Update(update) => update.upsert.iter().chain([&update.patch]).try_for_each(|it| read(it)),
        Action::Script(update) => {
            update.upsert.as_ref().map_or(Ok(()), |it| discovery.read_spare(it, leave, take_room))
        }
        Action::Delete | Action::Refuse(_) | Action::Reissue => Ok(()),
    }
}

/// What a write stores or merges, unless that depends on whether there is a document.
fn only_source(action: &Action) -> Option<&[u8]> {
    match action {
        Action::Index(source) | Action::Create(source) => Some(source),
        Action::Update(Update { patch, upsert, .. }) if upsert.as_ref().is_none_or(|it| it == patch) => Some(patch),
        _ => None,
    }
}

pub(super) fn out_of_time() -> Error {
    ErrorKind::Unavailable.because("not applied: its [timeout] ran out while its documents were being read")
}

fn deleted(name: &str) -> Error {
    ErrorKind::IndexNotFound.because(format!("the index [{name}] was deleted after the request began"))
}

fn not_an_alias(name: &str) -> Error {
    ErrorKind::IndexNotFound.because(format!(
        "no such index [{name}] and [require_alias] request flag is [true] and [{name}] is not an alias"
    ))
}

//! Finds the index of each write, and first creates the indexes and fields that the writes need.
//!
//! Those are proposals of their own, in earlier epochs, unless the fields can [travel with the writes](super::growth). So
//! the writes still share one epoch, and their partitions decide nothing about a mapping.
//! Only a fresh catalog is grounds for changing or refusing anything. An older one
//! will do to send writes on their way, as the coordinator checks each [`Target`].

use crate::write::dry_run::{estimate, may_amplify};
use crate::write::rehearsal::{self, Terms};
use crate::write::retries::Stop;
use crate::write::retry_window::Keyed;
use crate::write::sight;
use crate::{Shared, no_majority};
use epochal_coordinator::{Catalog, Grounds, Growth, Intent, Target, UnknownPath};
use epochal_model::cost::Estimate;
use epochal_model::{
    Account, Action, AnalysisRules, Analyzers, ApiKey, Epoch, Error, ErrorKind, Expect, Index, IndexId, IndexTemplate,
    Prepaid, Schema, Seq, Sharding, Unmappable, Update, Write, check_index_name,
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
const FIELDS_FOR_A_SCAN: usize = 16;
/// Each may have to be created or remapped, and has its mapping in the epoch and a memtable in every store.
pub(super) const MAX_INDEXES: usize = 256;
/// Of those that one request proposes at once. Each has all of its template, which every member of the coordinator
/// must log, and whose aliases it must check while no epoch is sealed.
const MAX_BYTES_OF_NEW_INDEXES: usize = 32 << 10;
/// Of all that it proposes at once, beside the last. More would only wait at the leader, and be sent again meanwhile.
const MAX_BYTES_IN_A_WAVE: usize = 128 << 10;
/// Of the paths that a request's refusals rest on. Beyond them, a refusal rests on all of its mapping.
const MAX_PATHS_AS_GROUNDS: usize = 4096;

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
    pub(super) lasting: BTreeSet<u32>,
    /// Those that hold until one of `unknown_paths` is mapped.
    of_new_fields: BTreeSet<u32>,
    unknown_paths: BTreeSet<UnknownPath>,
    /// The indexes to which a write may bring a new field.
    pub(super) may_grow: BTreeSet<IndexId>,
    /// The fields that are to be mapped as the writes are sealed.
    pub(super) growth: Option<Box<Growth>>,
    /// The documents that bring them, each with the seq of the version that was read.
    pub(super) met: Vec<(IndexId, String, Option<Seq>)>,
    /// The writes that they depend on, by position.
    pub(super) prepaid: BTreeMap<u32, Prepaid>,
    /// The positions of the writes that are [guarded](rehearsal).
    pub guarded: BTreeSet<u32>,
    /// Those of the patches that must not tell whether they have [changed anything](sight::may_be_a_guess).
    pub(super) never_noop: BTreeSet<u32>,
}

impl Targets {
    /// Notes that a write's refusal holds for as long as its index lacks these paths.
    pub(super) fn rest_on(&mut self, position: u32, index: IndexId, paths: Option<BTreeSet<String>>) {
        if let Some(paths) = paths.filter(|_| self.unknown_paths.len() < MAX_PATHS_AS_GROUNDS) {
            self.of_new_fields.insert(position);
            self.unknown_paths.extend(paths.iter().map(|path| UnknownPath::new(index, path)));
        }
    }

    /// Notes what its refusals rest on, in a catalog that covers the epochs up to `sealed`.
    fn with_grounds(mut self, writes: &[Write], sealed: Epoch) -> Targets {
        let mut names = BTreeSet::new();
        let (mut mappings, mut limits) = (BTreeSet::new(), BTreeSet::new());
        let conditional = self.unmappable.iter().map(|(position, unmappable)| (position, &unmappable.error));
        for (&position, error) in self.refusals.iter().chain(conditional) {
            let write = &writes[position as usize];
            match (self.by_name.get(&write.index), error.kind) {
                _ if matches!(write.action, Action::Refuse(_)) || self.lasting.contains(&position) => {}
                (Some((target, _)), _) if is_for_a_limit(error) || self.of_new_fields.contains(&position) => {
                    _ = limits.insert(target.index)
                }
                (Some((target, _)), ErrorKind::UnmappedField | ErrorKind::UnmappedForNow | ErrorKind::BadDocument) => {
                    _ = mappings.insert(target.index)
                }
                // The second is for a name beyond those that a request may have, which was not looked up.
                (Some(_), _) | (None, ErrorKind::NoRoom) => {}
                (None, _) => _ = names.insert(write.index.as_str()),
            }
        }
        let paths = std::mem::take(&mut self.unknown_paths);
        self.grounds = Grounds::new(sealed, names.into_iter(), mappings, limits).map(|it| it.lacking(paths));
        self
    }
}

/// Whether a document that reached its index was refused for too many fields or nested objects, or the like.
pub(super) fn is_for_a_limit(error: &Error) -> bool {
    matches!(error.kind, ErrorKind::IllegalArgument | ErrorKind::Blocked | ErrorKind::WriteBlocked)
        || error.kind == ErrorKind::BadDocument
            && [Schema::NESTED_OBJECTS_LIMIT, Schema::DOCUMENT_COST_LIMIT].iter().any(|it| error.reason.contains(it))
}

impl Shared {
    /// Finds the targets of some writes, having created the indexes and fields that they need.
    pub(crate) async fn resolve(
        &self,
        writes: &[Write],
        keyed: Option<&Keyed>,
        limits: Option<&Arc<ApiKey>>,
        account: &Account,
        terms: Terms<'_>,
        deadline: Instant,
    ) -> Result<Targets, Stop> {
        let (mut uncreatable, mut fresh) = (BTreeMap::new(), terms.is_fresh);
        loop {
            let view =
                async { if fresh { self.watermarks.fresh().await } else { self.watermarks.good_enough().await } };
            let view = timeout_at(deadline, view).await.map_err(|_| no_majority())??;
            // By the very catalog that gives the targets, so the coordinator's check of those covers the key as well.
            let allowed = limits.map_or(Ok(()), |key| check_limits(key, writes, &view.catalog));
            let allowed = allowed.and_then(|()| check_aims(writes, &view.catalog));
            match allowed.and_then(|()| check_replication(writes, &view.catalog)) {
                Ok(()) => {}
                Err(refusal) if fresh => {
                    return Err(Box::pin(self.refuse_unless_applied(refusal, keyed, deadline)).await);
                }
                Err(_) => {
                    fresh = true;
                    continue;
                }
            }
            let as_applied = || super::by_name::as_applied(writes, &view.catalog, limits.is_some());
            let writes = &*in_proportion_to(size_of_val(writes), as_applied);
            let by = Deadline::at(deadline);
            let rules = AnalysisRules::at(self.coordinator.roster().cluster_version);
            let (mut targets, mut needs) =
                survey(&view.catalog, rules, (writes, limits.is_some()), &uncreatable, &account.part(), by).await?;
            let is_settled = fresh || targets.refusals.is_empty() && targets.may_grow.is_empty();
            if fresh && needs.is_empty() && !targets.may_grow.is_empty() {
                let rehearsed =
                    self.rehearse((writes, terms), &view, &mut targets, limits.map(Arc::as_ref), account, by);
                timeout_at(deadline, Box::pin(rehearsed)).await.map_err(|_| out_of_time())??;
            }
            if needs.is_empty() && is_settled {
                let mut targets = targets.with_grounds(writes, view.sealed);
                targets.keep_order(writes);
                return Ok(targets);
            } else if terms.is_team {
                return Err(crate::admin::not_sealed().into());
            }
            while fresh && !needs.is_empty() {
                let mut has_room = until_full(MAX_BYTES_IN_A_WAVE);
                let wave = needs.iter().take_while(|need| has_room(need)).count();
                let provisions = needs.drain(..wave).map(|need| self.provide(need, keyed, limits, deadline));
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
        limits: Option<&Arc<ApiKey>>,
        deadline: Instant,
    ) -> Result<Option<(String, Error)>, Stop> {
        let new_index = if let Intent::CreateIndex(name, ..) = &need { Some(name.clone()) } else { None };
        let error = match self.prepare(need, keyed, limits, deadline).await {
            Err(Stop::Refused(error)) => error,
            outcome => return outcome.map(|()| None),
        };
        match error.kind {
            ErrorKind::OutcomeUnknown => Err(ErrorKind::Unavailable
                .because("not applied: its index or fields could not be created in time")
                .into()),
            ErrorKind::IndexExists | ErrorKind::BadIndexName => Ok(None),
            ErrorKind::IllegalArgument | ErrorKind::BadAliasName | ErrorKind::Blocked => {
                Ok(new_index.map(|name| (name, error)))
            }
            _ => Err(error.into()),
        }
    }
}

/// Refuses all of a request if one of its writes leads to an index that its key does not cover.
pub(super) fn check_limits(key: &ApiKey, writes: &[Write], catalog: &Catalog) -> Result<(), Error> {
    let mut names = BTreeSet::new();
    for name in writes.iter().map(|write| write.index.as_str()) {
        if !names.insert(name) {
            continue;
        } else if names.len() > MAX_INDEXES {
            // The survey refuses every write to a further name.
            break;
        } else if !(key.may_write && key.covers(catalog.target(name).map_or(name, |(_, index)| &index.name))) {
            return Err(ErrorKind::Forbidden.because(format!("this API key may not write to [{name}]")));
        }
    }
    Ok(())
}

/// Refuses all of a request if one of its names no longer leads where its writes were [aimed](Expect::Aimed).
fn check_aims(writes: &[Write], catalog: &Catalog) -> Result<(), Error> {
    let mut names = BTreeSet::new();
    for Write { index: name, expect, .. } in writes {
        if let Expect::Aimed(id) | Expect::PastAlias(id) = *expect
            && names.insert(name)
            && !catalog.target(name).is_ok_and(|(target, _)| target.index == id)
        {
            let reason = format!("not applied: [{name}] has just come to stand for another index, or for none");
            return Err(ErrorKind::Unavailable.because(reason));
        }
    }
    Ok(())
}

/// A follower takes only its source's versions, and a fenced source none at all.
fn check_replication(writes: &[Write], catalog: &Catalog) -> Result<(), Error> {
    let is_taken = |write: &Write| write.action == Action::Reissue || is_replayed(write, catalog);
    catalog.replication.0.check_takes_writes().or_else(|it| writes.iter().all(is_taken).then_some(()).ok_or(it))
}

/// Whether it is a follower's, whose source has accepted it and has mapped its fields.
fn is_replayed(write: &Write, catalog: &Catalog) -> bool {
    catalog.replication.0.follower().is_some() && super::mirrors(write)
}

/// Looks the writes up in a catalog. Gives their targets, and the proposals for the indexes that are missing.
/// The targets are complete only if there are none of those, and no mapping may grow.
async fn survey(
    catalog: &Catalog,
    rules: AnalysisRules,
    (writes, is_limited): (&[Write], bool),
    uncreatable: &BTreeMap<String, Error>,
    scratch: &Account,
    deadline: Deadline,
) -> Result<(Targets, Vec<Intent>), Error> {
    let mut found = BTreeMap::new();
    let mut missing = BTreeSet::new();
    let mut refusals = BTreeMap::new();
    let mut may_grow = BTreeSet::new();
    let mut never_noop = BTreeSet::new();
    let mut blocks = BTreeMap::new();
    let mirrors = BTreeSet::from_iter(catalog.mirrors().map(|(_, destination)| destination));
    let mut stretch = Stretch::default();
    let is_refused = AtomicBool::new(false);
    // Gives leave to go on reading documents with so much memory in all. Its refusal fails the request, not one write.
    let leave = |bytes| rehearsal::leave(scratch, deadline, bytes).inspect_err(|_| is_refused.store(true, Relaxed));
    for (write, position) in writes.iter().zip(0..) {
        let mut work = 0;
        let name = write.index.as_str();
        if found.len() >= MAX_INDEXES && !found.contains_key(name) {
            let reason = format!("not applied: a request writes to at most {MAX_INDEXES} indexes; send smaller bulks");
            refusals.insert(position, ErrorKind::NoRoom.because(reason));
            continue;
        }
        let lookup = found.entry(name).or_insert_with(|| {
            let (target, index) = catalog.target(name)?;
            let discovery = rehearsal::discovery(catalog, &target, index);
            blocks.extend(index.schema.write_block().map(|setting| (index.id, setting)));
            Ok::<_, Error>((target, &**index, discovery))
        });
        let outcome = match (&write.action, lookup) {
            (Action::Refuse(error), _) => Err(error.clone()),
            (_, Ok((_, index, _))) if write.expect == Expect::Same(index.id) && is_replayed(write, catalog) => Ok(()),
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
            (_, Ok((target, index, discovery))) => {
                work = work_to_read(write.action.bytes(), index);
                let is_rehearsed = may_grow.contains(&index.id);
                let admit = || {
                    if is_limited {
                        sight::check_script(write, index)?;
                        let is_never_noop = matches!(write.action, Action::Update(Update { detect_noop: false, .. }));
                        never_noop.extend(is_never_noop.then_some(position));
                    }
                    admit(write, index, discovery, is_rehearsed, &leave)
                };
                in_proportion_to(work, admit).map(|is_in_doubt| {
                    if is_in_doubt || !is_rehearsed && rehearsal::depends_on_source(write, catalog, target, index) {
                        may_grow.insert(index.id);
                    }
                })
            }
            (_, Err(error)) => match (error.kind, write.expect) {
                (ErrorKind::IndexNotFound, Expect::Nothing) if missing.contains(name) => Ok(()),
                (ErrorKind::IndexNotFound, Expect::Nothing) if uncreatable.contains_key(name) => {
                    Err(why_uncreatable(catalog, name, uncreatable[name].clone()))
                }
                // The coordinator's refusal would come only after an epoch.
                (ErrorKind::IndexNotFound, Expect::Nothing) => check_index_name(name)
                    .and_then(|()| {
                        catalog.check_room_for_index(crate::Limits::Enforced, missing.len()).map_err(blocked)
                    })
                    .map(|()| _ = missing.insert(name)),
                (ErrorKind::IndexNotFound, Expect::Alias) => Err(not_an_alias(name)),
                (_, Expect::Same(_)) => Err(deleted(name)),
                _ => Err(error.clone()),
            },
        };
        match outcome {
            Ok(()) => {}
            Err(error) if is_refused.load(Relaxed) => return Err(error),
            Err(error) => drop(refusals.insert(position, error)),
        }
        if stretch.add(work).await {
            leave(0)?;
        }
    }

    let create = |name: &str| match IndexTemplate::choose(&catalog.templates, name) {
        Some(IndexTemplate { sharding, schema, aliases, .. }) => {
            Intent::CreateIndex(name.into(), *sharding, schema.clone(), aliases.clone())
        }
        None => {
            let schema = Schema { analyzers: Analyzers::under(rules), ..Schema::default() };
            Intent::CreateIndex(name.into(), Sharding::default(), schema, Vec::new())
        }
    };
    // The next survey finds the rest still missing.
    let needs = Vec::from_iter(missing.into_iter().map(create).take_while(until_full(MAX_BYTES_OF_NEW_INDEXES)));
    let mut by_name = BTreeMap::new();
    let mut amplifying = BTreeMap::new();
    let mut reserved = BTreeMap::new();
    for (name, lookup) in found {
        if lookup.as_ref().is_err_and(|error| error.kind == ErrorKind::Blocked) {
            reserved.insert(name.into(), catalog.reserving(name).map(|index| index.id).collect());
        }
        let Ok((target, index, _)) = lookup else { continue };
        amplifying.extend(may_amplify(&index.schema).then_some((name, &index.schema)));
        let aliased = (index.name != target.name).then(|| index.name.clone());
        by_name.insert(target.name.clone(), (target, aliased));
    }
    let estimate = if needs.is_empty() { estimate(writes, &amplifying, scratch) } else { Estimate::Usual };
    Ok((Targets { by_name, reserved, refusals, estimate, may_grow, never_noop, ..Targets::default() }, needs))
}

/// Whether it is one of a live reindex, or changes nothing that a client can see.
fn may_go_to_a_mirror(write: &Write) -> bool {
    let mirrors = write.extras.as_ref().is_some_and(|extras| extras.mirrors.0);
    write.action == Action::Reissue || mirrors && matches!(write.expect, Expect::Same(_))
}

/// The work that a request has done since it last let other tasks run.
#[derive(Default)]
pub(crate) struct Stretch(usize);

impl Stretch {
    /// Counts a write's work, and tells whether others have had a turn.
    pub async fn add(&mut self, work: usize) -> bool {
        self.0 += WORK_FOR_EACH_WRITE + work;
        let is_over = self.0 > WORK_AT_A_STRETCH;
        if is_over {
            self.0 = 0;
            tokio::task::yield_now().await;
        }
        is_over
    }
}

/// What it takes to look for new fields in so many bytes of a source.
pub(super) fn work_to_read(bytes: usize, index: &Index) -> usize {
    bytes * (1 + index.schema.fields.len() / FIELDS_FOR_A_SCAN)
}

/// The coordinator has refused to create an index. If the catalog has no room for it, that is no fault of the write.
fn why_uncreatable(catalog: &Catalog, name: &str, refusal: Error) -> Error {
    let fits = |template: &IndexTemplate| {
        catalog.room().take(0, template.schema.weight()).is_ok() && catalog.has_room_for_aliases(template.aliases.len())
    };
    let has_room = catalog.check_room_for_index(crate::Limits::Enforced, 0).is_ok()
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

/// Checks that a write may go to an index. Tells whether it gives a reason to rehearse the writes to that, unless an earlier
/// one has. A fault in its new fields is one, since that counts only if they are stored.
fn admit(
    write: &Write,
    index: &Index,
    discovery: &mut Discovery,
    is_rehearsed: bool,
    leave: Leave,
) -> Result<bool, Error> {
    let copied_from = write.extras.as_ref().and_then(|extras| extras.copied_from.as_deref());
    match write.expect {
        _ if copied_from.is_some_and(|sources| sources.contains(&index.id)) => Err(ErrorKind::IllegalArgument
            .because(format!("a script cannot have a reindex write into [{}], which it is reading from", index.name))),
        Expect::Alias if index.name == write.index => Err(not_an_alias(&write.index)),
        Expect::Same(id) if id != index.id => Err(deleted(&write.index)),
        _ => write.action.sources().try_fold(false, |is_in_doubt, source| {
            discovery.check_unbarred()?;
            Ok(is_in_doubt || !is_rehearsed && discovery.would_grow_by(source, leave).unwrap_or(true))
        }),
    }
}

pub(super) fn out_of_time() -> Error {
    ErrorKind::Unavailable.because("not applied: its [timeout] ran out while its documents were being read")
}

pub(super) fn deleted(name: &str) -> Error {
    ErrorKind::IndexNotFound.because(format!("the index [{name}] was deleted after the request began"))
}

fn not_an_alias(name: &str) -> Error {
    ErrorKind::IndexNotFound.because(format!(
        "no such index [{name}] and [require_alias] request flag is [true] and [{name}] is not an alias"
    ))
}

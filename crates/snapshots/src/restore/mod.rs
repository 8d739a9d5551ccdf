//! Restores indexes: makes them hidden, loads a snapshot, replays the log if a later epoch is wanted, and reveals them all
//! in one epoch. If it fails or is cancelled, it deletes them.
//!
//! It reaches each index by the token of its [fill](epochal_model::Fill), so it can touch no other. Every write takes the
//! place of whatever has its id, so a step bears repeating.

mod global_state;
mod moment;
mod renaming;
mod replay;

pub use global_state::is_saved_template;

use crate::endpoints::{call, segment};
use crate::format::*;
use crate::load::{self, Next};
use crate::mappings::{
    has_late_options, has_only_grown, in_terms_of, last_settings, only_reserves, restore_rules, suspend_limits,
    suspend_rules, with_first_options, withheld_aliases,
};
use crate::repository::{Repository, names_in};
use crate::store::{Store, fault};
use crate::{Settings, alarm, continuous};
use epochal_api::reply::Reply;
use epochal_api::request::Request;
use epochal_compat::ClusterVersion;
use epochal_dsl::failure::{Failure, Result};
use epochal_dsl::json;
use epochal_gateway::applier::Destination;
use epochal_gateway::{Gateway, JobEffect, JobInfo, Reader};
use epochal_jobs::{Job, Stage, Step};
use epochal_model::{Epoch, Error, ErrorKind, FillChange, FillPhase, FillToken, IndexId, Pattern, check_index_name};
use epochal_platform::Task;
use moment::{Moment, Origin};
use renaming::Renaming;
use serde::{Deserialize, Serialize};
use serde_json::{Value as Json, json};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

/// With this, a restore is refused if it would replace a template or a stored script by another. `epochal restore` sends it.
pub const ONLY_ADDS_HEADER: &str = "epochal-only-adds";
const RENEW_EVERY: Duration = Duration::from_secs(60);

pub struct Restore {
    settings: Arc<Settings>,
    repository: String,
    snapshot: Option<String>,
    moment: Option<Moment>,
    indexes: Vec<String>,
    ignores_missing: bool,
    renaming: Renaming,
    /// `None` if they are left out.
    aliases: Option<Renaming>,
    has_global_state: bool,
    /// See [`ONLY_ADDS_HEADER`].
    only_adds: bool,
    plan: Option<Plan>,
}

/// What a run has read of the repository, and done to the indexes.
struct Plan {
    store: Store,
    manifest: Manifest,
    /// As of the epoch that is restored.
    definitions: Definitions,
    /// Each with its new name.
    chosen: Vec<(String, Definition)>,
    /// The places of those whose fills outlast the restore, with the aliases that they reserve.
    reserving: BTreeSet<usize>,
    /// Of the snapshot or the segment that is being loaded.
    passing: Option<(Object, Arc<Definitions>)>,
    window: load::Window,
    /// The last that each index has been given.
    mappings: BTreeMap<usize, Json>,
    job: u64,
    /// Keeps the lease of the fills, also while a step waits for its turn.
    renewal: Option<Task>,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Progress {
    repository: Repository,
    origin: Origin,
    /// Of the fills.
    job: u64,
    /// How many indexes are to be made, and those that have been.
    count: usize,
    made: Vec<IndexId>,
    phase: Phase,
    total: u64,
    documents: u64,
    changes: u64,
    /// Where the replay goes on in its segment.
    #[serde(default)]
    offset: replay::Offset,
    /// No longer used.
    #[serde(default)]
    next_global: Option<global_state::NextGlobal>,
}

#[derive(Clone, Serialize, Deserialize)]
enum Phase {
    Creating,
    Loading(load::Position),
    /// The segment that follows this epoch.
    Replaying(Epoch),
    /// Giving this index its own rules.
    Closing(usize),
    Revealing,
    /// Why it has failed.
    Discarding(u16, String),
    /// It has asked for [`JobEffect::Reveal`].
    Revealed,
}

impl Job for Restore {
    const KIND: &'static str = "cluster:admin/snapshot/restore";

    type Context = Arc<Settings>;
    type Cursor = Progress;

    fn parse(settings: &Arc<Settings>, request: &mut Request<'_>) -> Result<Restore> {
        let (repository, snapshot) = names_in(settings, request)?;
        let mut body = request.object("restore snapshot")?;
        body.read("partial", json::flag)?;
        // Java's high-level client spells these out.
        body.read("ignore_throttled", json::flag)?;
        body.drop_default("allow_no_indices", true.into());
        body.drop_default("expand_wildcards", ["open"].into());
        body.drop_default("index_settings", serde_json::json!({}));
        body.drop_default("ignore_index_settings", serde_json::json!([]));
        body.drop_default("storage_type", "local".into());
        let lists = body.read("indices", json::strings)?.unwrap_or_default();
        let aliases = Renaming::take(&mut body, "rename_alias_pattern", "rename_alias_replacement")?;
        let job = Restore {
            moment: Moment::take(&mut body)?,
            indexes: lists.iter().flat_map(|it| it.split(',')).filter(|it| !it.is_empty()).map(String::from).collect(),
            ignores_missing: body.read("ignore_unavailable", json::flag)?.unwrap_or(false),
            renaming: Renaming::take(&mut body, "rename_pattern", "rename_replacement")?,
            aliases: body.read("include_aliases", json::flag)?.unwrap_or(true).then_some(aliases),
            has_global_state: body.read("include_global_state", json::flag)?.unwrap_or(false),
            only_adds: request.headers.contains_key(ONLY_ADDS_HEADER),
            settings: settings.clone(),
            repository,
            snapshot,
            plan: None,
        };
        body.finish().map(|()| job)
    }

    fn description(&self) -> String {
        format!("restore from [{}:{}]", self.repository, self.snapshot.as_deref().unwrap_or("continuous"))
    }

    async fn begin(&mut self, step: &mut Step) -> Result<Stage<Progress>> {
        let repository = Repository::find(&step.request(), &self.repository).await?;
        let store = repository.open_for_task(&self.settings, step.gateway()).await?;
        let cluster = step.gateway().cluster().ok_or_else(Failure::panic)?;
        let origin = moment::find(&store, cluster, self.snapshot.as_deref(), self.moment).await?;
        let job = step.gateway().host().random();
        if let Some((earlier, reason)) = &origin.doubt {
            let (earlier, later) =
                (Definitions::load(&store, earlier).await?, Definitions::load(&store, &origin.definitions).await?);
            let are_all_known =
                !self.indexes.is_empty() && self.indexes.iter().all(|it| later.indexes.contains_key(it));
            if origin.may_lack_an_index && !are_all_known
                || self.choose(&later, true)?.iter().any(|(_, it)| origin.realiased.contains(&it.id))
                || !have_only_grown(&self.choose(&earlier, true)?, &self.choose(&later, true)?)?
                || self.has_global_state && (earlier.templates, earlier.scripts) != (later.templates, later.scripts)
            {
                return Err(self.refusal(reason));
            }
        }
        let plan = self.plan(store, &origin, job).await?;
        let chosen = &plan.chosen;
        self.aliases.iter().try_for_each(|it| it.check_aliases(chosen))?;
        let taken = |reader: Reader| async move {
            let aliases = BTreeSet::from_iter(reader.aliases().map(|(alias, _)| &alias.name));
            Ok(chosen.iter().map(|it| it.0.clone()).find(|name| aliases.contains(name) || reader.index(name).is_ok()))
        };
        if let Some(name) = step.request().read(step.fresh(), taken).await?.value {
            return Err(self.refusal(&format!(
                "cannot restore index [{name}] because an index or an alias of that name exists; delete it, or give a \
                 [rename_pattern] and a [rename_replacement]"
            )));
        }
        if self.has_global_state {
            global_state::read(step, &plan.definitions).await?;
            if self.only_adds
                && let Some(name) = global_state::first_replaced(step, &plan.definitions).await?
            {
                return Err(self.refusal(&format!(
                    "the cluster has another template or stored script called [{name}]; delete it, or give --index '*' to \
                     restore only the indexes"
                )));
            }
        }
        let total = chosen.iter().filter_map(|(_, it)| plan.manifest.indexes.get(&it.id)).map(|it| it.documents).sum();
        let (count, made, phase) = (chosen.len(), Vec::new(), Phase::Creating);
        self.plan = Some(plan);
        Ok(Stage::Running(Progress {
            repository,
            origin,
            job,
            count,
            made,
            phase,
            total,
            documents: 0,
            changes: 0,
            offset: Default::default(),
            next_global: None,
        }))
    }

    async fn advance(&mut self, step: &mut Step, progress: &mut Progress) -> Result<Option<Stage<Progress>>> {
        if let Phase::Discarding(status, reason) = &progress.phase {
            discard(step, progress).await?;
            return Ok(Some(self.failed(*status, &format!("{reason}; no index was restored"))));
        }
        if self.plan.as_ref().is_none_or(|plan| plan.job != progress.job) {
            let store = progress.repository.reopen(&self.settings, step.gateway()).await?;
            let plan = self.plan(store, &progress.origin, progress.job).await?;
            check_names(step, &plan, &progress.made).await?;
            self.plan = Some(plan);
        }
        // After a failure it is read anew, since it may no longer know what the indexes have been given.
        let mut plan = self.plan.take().expect("it has just been made");
        plan.renewal.get_or_insert_with(|| step.gateway().host().spawn(renew(step.gateway().clone(), progress.job)));
        progress.phase = match progress.phase.clone() {
            Phase::Creating if progress.made.len() < progress.count => {
                progress.made.push(self.create(step, &plan, progress.made.len()).await?);
                Phase::Creating
            }
            Phase::Creating => Phase::Loading(Default::default()),
            Phase::Loading(position) => match plan.load(step, position, &mut progress.documents).await? {
                Some(position) => Phase::Loading(position),
                None if progress.documents != progress.total => {
                    let reason = format!("has {} documents, where it states {}", progress.documents, progress.total);
                    return Err(plan.store.damaged(&progress.origin.snapshot, reason));
                }
                None => progress.origin.log.as_ref().map_or(Phase::Closing(0), |(_, after)| Phase::Replaying(*after)),
            },
            Phase::Replaying(after) => {
                let next =
                    replay::log(step, &mut plan, &progress.origin, (after, progress.offset), &mut progress.changes)
                        .await?;
                progress.offset = next.unwrap_or_default().1;
                next.map_or(Phase::Closing(0), |(after, _)| Phase::Replaying(after))
            }
            Phase::Closing(place) if place < progress.count => {
                close(step, &plan, place).await.map(|()| Phase::Closing(place + 1))?
            }
            Phase::Closing(_) if !self.has_global_state => Phase::Revealing,
            Phase::Closing(_) => {
                let saved = global_state::read(step, &plan.definitions).await?;
                step.ask_for(JobEffect::Reveal(plan.finish(), saved.into()));
                Phase::Revealed
            }
            Phase::Revealed => match step.effect().map_err(Failure::from) {
                Ok(_) => return Ok(Some(succeed(step, &plan, progress).await)),
                Err(failure) => return Ok(Some(self.give_up(step, progress, failure))),
            },
            Phase::Revealing | Phase::Discarding(..) => return reveal(step, &plan, progress).await.map(Some),
        };
        self.plan = Some(plan);
        Ok(None)
    }

    fn cancel(&self, step: &Step, progress: &Progress) -> Option<Stage<Progress>> {
        let cancelled = Failure::bad_request("task_cancelled_exception", "it was cancelled");
        (!matches!(progress.phase, Phase::Revealing | Phase::Revealed | Phase::Discarding(..)))
            .then(|| self.fail(step, progress, cancelled))
    }

    fn fail(&self, step: &Step, progress: &Progress, failure: Failure) -> Stage<Progress> {
        match &progress.phase {
            Phase::Discarding(status, reason) => {
                self.failed(*status, &format!("{reason}; delete the hidden indexes that GET /_epochal/fills lists"))
            }
            Phase::Revealing if failure.is_outcome_unknown() || [429, 503].contains(&failure.status) => {
                Stage::Running(progress.clone())
            }
            // Only its answer needs the store.
            Phase::Revealed if step.effect().is_ok() => {
                let reason = format!("all is restored, but the indexes cannot be listed: {}", failure.reason);
                Stage::ended(fault(&self.repository, reason).into())
            }
            _ => self.give_up(step, progress, failure),
        }
    }

    fn progress(&self, progress: &Progress) -> Json {
        let phase = match progress.phase {
            Phase::Creating | Phase::Loading(_) => "loading",
            Phase::Replaying(_) => "replaying",
            Phase::Closing(_) | Phase::Revealing | Phase::Revealed => "revealing",
            Phase::Discarding(..) => "discarding",
        };
        json!({
            "phase": phase,
            "total": progress.total,
            "created": progress.documents,
            "changes": progress.changes,
            "snapshot_uuid": progress.origin.uuid,
        })
    }
}

/// Whether a task is a restore that needs the snapshot of some UUID.
pub fn reads_snapshot(task: &JobInfo, uuid: &str) -> bool {
    task.kind == Restore::KIND && continuous::status(task, "snapshot_uuid") == uuid
}

/// Whether the task of some description is a restore from a repository.
pub fn reads_from(description: &str, repository: &str) -> bool {
    description.starts_with(&format!("restore from [{repository}:"))
}

impl Restore {
    async fn plan(&self, store: Store, origin: &Origin, job: u64) -> Result<Plan> {
        let manifest = store.manifest(&origin.snapshot).await?;
        let deleted = || fault(&store.name, format!("the snapshot [{}] has been deleted meanwhile", origin.snapshot));
        let manifest = manifest.filter(|it| it.head.uuid == origin.uuid).ok_or_else(deleted)?;
        let definitions = Definitions::at(&store, origin.epoch, &origin.definitions, &origin.replaced).await?;
        let chosen = self.choose(&definitions, self.ignores_missing)?;
        let reserves = |it: &Definition| it.is_unfinished && it.json().is_ok_and(|it| only_reserves(&it));
        let reserving = (0..chosen.len()).filter(|&place| reserves(&chosen[place].1)).collect();
        Ok(Plan {
            store,
            manifest,
            definitions,
            chosen,
            reserving,
            passing: None,
            window: Default::default(),
            mappings: BTreeMap::new(),
            job,
            renewal: None,
        })
    }

    fn choose(&self, definitions: &Definitions, ignores_missing: bool) -> Result<Vec<(String, Definition)>> {
        let begins_with_all = self.indexes.first().is_none_or(|first| first.starts_with('-'));
        let mut names = BTreeSet::from_iter(definitions.visible().map(|(name, _)| name).filter(|_| begins_with_all));
        for part in &self.indexes {
            epochal_model::refuse_date_math(part)?;
            let excluded = part.strip_prefix('-');
            let name = if part == "_all" { "*" } else { excluded.unwrap_or(part) };
            let pattern = Pattern::new(name);
            let fitting = BTreeSet::from_iter(definitions.visible().map(|it| it.0).filter(|it| pattern.fits(it)));
            if fitting.is_empty() && !name.contains('*') && !ignores_missing {
                return Err(Failure::from(Error::no_such_index(name)).about(name));
            }
            names = if excluded.is_some() { &names - &fitting } else { &names | &fitting };
        }
        let mut chosen = BTreeMap::new();
        for name in names {
            let new = self.renaming.apply(name)?;
            check_index_name(&new)?;
            if chosen.insert(new.clone(), definitions.indexes[name].clone()).is_some() {
                return Err(self.refusal(&format!("several indexes would be renamed to [{new}]")));
            }
        }
        Ok(chosen.into_iter().collect())
    }

    fn aliases_of(&self, definition: &Json) -> Result<serde_json::Map<String, Json>> {
        self.aliases.as_ref().map_or(Ok(Default::default()), |it| it.aliases(definition))
    }

    async fn create(&self, step: &Step, plan: &Plan, place: usize) -> Result<IndexId> {
        let ((name, definition), token) = (&plan.chosen[place], plan.token(place).to_string());
        if let Some(id) = look_up(step, &token).await? {
            return Ok(id);
        }
        let definition = definition.json()?;
        let (settings, _) = suspend_limits(&definition);
        let aliases = self.aliases_of(&definition)?;
        let mut fill = json!({"token": token, "phase": FillPhase::Hidden.name(), "aliases": aliases});
        if let Some(renaming) = &self.aliases
            && step.gateway().is_at(ClusterVersion::V10, step.time_left()).await?
        {
            fill["withheld"] =
                withheld_aliases(&definition).iter().map(|it| renaming.apply(it)).collect::<Result<_>>()?;
        }
        let blank = json!({"settings": settings, "mappings": {"dynamic": false}, "fill": fill});
        let created = send(step, &format!("/{}?ignore_templates", segment(name)), &blank).await;
        // An earlier try may have come first after all.
        look_up(step, &token).await?.ok_or_else(|| created.err().unwrap_or(Error::no_such_index(name).into()))
    }

    fn give_up(&self, step: &Step, progress: &Progress, failure: Failure) -> Stage<Progress> {
        alarm::raise_once_kept(step, format!("the {} has failed: {}", self.description(), failure.reason));
        Stage::Running(Progress { phase: Phase::Discarding(failure.status, failure.reason), ..progress.clone() })
    }

    fn refusal(&self, reason: &str) -> Failure {
        Failure::bad_request("snapshot_restore_exception", format!("[{}] {reason}", self.repository))
    }

    fn failed(&self, status: u16, reason: &str) -> Stage<Progress> {
        let reason = format!("the {} has failed: {reason}", self.description());
        Stage::ended(Failure::new(if status < 429 { 400 } else { 500 }, "snapshot_restore_exception", reason).into())
    }
}

impl Plan {
    /// The one under which an index is loaded.
    fn token(&self, place: usize) -> FillToken {
        FillToken { job: self.job, number: 2 * place as u32 }
    }

    /// The change that reveals its indexes.
    fn finish(&self) -> FillChange {
        let places = (0..self.chosen.len()).filter(|place| !self.reserving.contains(place));
        let token = |place| last(self.token(place));
        let tokens = places.clone().map(token).collect();
        let unfinished = places.filter(|&place| self.chosen[place].1.is_unfinished).map(token).collect();
        FillChange::Finish { tokens, gives_aliases: true, unfinished }
    }

    /// Loads some documents, and counts them. Gives where to go on, unless all are loaded.
    async fn load(&mut self, step: &mut Step, at: load::Position, count: &mut u64) -> Result<Option<load::Position>> {
        let earlier = match load::next(&self.manifest, self.chosen.get(at.index).map(|it| it.1.id), at) {
            Next::End => return Ok(None),
            Next::Skip(next) => return Ok(Some(next)),
            Next::List(object, Some(number)) => self.store.json::<List>(object).await?.mappings.remove(&number),
            Next::List(_, None) => None,
        };
        match &earlier {
            Some(mapping) => self.map(step, at.index, mapping).await?,
            None => self.map_as_in(step, at.index, &self.manifest.definitions.clone()).await?,
        }
        let destination = Destination::Fill(self.token(at.index));
        let saved = (&self.manifest, self.chosen[at.index].1.id);
        let (next, loaded) = load::some(step, (&self.store, &self.window), saved, at, destination).await?;
        *count += loaded;
        Ok(Some(next))
    }

    /// Gives an index a mapping, without its rules for unknown fields.
    async fn map(&mut self, step: &Step, place: usize, mapping: &Json) -> Result<()> {
        if self.mappings.get(&place) != Some(mapping) {
            let path = format!("/{}/_mapping", self.token(place));
            let definition = self.chosen[place].1.json()?;
            let given = with_first_options(in_terms_of(&definition["mappings"], mapping), &definition);
            send(step, &path, &suspend_rules(&given).0).await?;
            self.mappings.insert(place, mapping.clone());
        }
        Ok(())
    }

    /// The same, with the one that it has in some definitions.
    async fn map_as_in(&mut self, step: &Step, place: usize, object: &Object) -> Result<()> {
        if self.passing.as_ref().is_none_or(|(known, _)| known != object) {
            self.passing = Some((object.clone(), Arc::new(Definitions::load(&self.store, object).await?)));
        }
        let definition = self.passing.as_ref().and_then(|(_, all)| all.of(self.chosen[place].1.id));
        let definition = definition.ok_or_else(|| self.store.damaged(object, "lacks an index"))?.json()?;
        self.map(step, place, &definition["mappings"]).await
    }
}

/// The token that turns away whatever was sent while an index was loaded.
fn last(token: FillToken) -> FillToken {
    FillToken { number: token.number + 1, ..token }
}

/// Whether two choices are of the same indexes, which have changed in nothing but that they have more fields.
fn have_only_grown(earlier: &[(String, Definition)], later: &[(String, Definition)]) -> Result<bool> {
    let mut have = earlier.len() == later.len();
    for ((_, earlier), (_, later)) in earlier.iter().zip(later) {
        let (old, new) = (earlier.json()?, later.json()?);
        have &= (earlier.id, &old["aliases"], &old["settings"]) == (later.id, &new["aliases"], &new["settings"])
            && earlier.write_blocks == later.write_blocks
            && has_only_grown(&old["mappings"], &new["mappings"]);
    }
    Ok(have)
}

/// All changes to the catalog go through this, so that a run which was paused can make none once another has gone on.
fn fenced(step: &Step) -> Gateway {
    step.gateway().fenced_by(step.fresh_key())
}

async fn send(step: &Step, url: &str, body: &Json) -> Result<()> {
    call(Request { gateway: &fenced(step), ..step.request() }, &(), "PUT", url, body).await.map(drop)
}

async fn look_up(step: &Step, name: &str) -> Result<Option<IndexId>> {
    let look = |reader: Reader| async move { Ok(reader.index(name).ok().map(|index| index.id)) };
    Ok(step.request().read(step.fresh(), look).await?.value)
}

/// An index is known by its place among the new names. A run of another build may have read the renaming otherwise.
async fn check_names(step: &Step, plan: &Plan, made: &[IndexId]) -> Result<()> {
    let look = |reader: Reader| async move {
        let planned = BTreeMap::from_iter(made.iter().zip(&plan.chosen).map(|(id, (name, _))| (id, name)));
        Ok(reader.indexes().iter().all(|index| planned.get(&index.id).is_none_or(|name| **name == index.name)))
    };
    match step.request().read(step.fresh(), look).await?.value {
        true => Ok(()),
        false => Err(Failure::illegal("a gateway of another release has begun it under other names, so send it again")),
    }
}

async fn change_fills(step: &Step, change: FillChange) -> Result<()> {
    Ok(fenced(step).change_fills(change, None, step.time_left()).await?)
}

async fn renew(gateway: Gateway, job: u64) {
    loop {
        // The lease outlasts many failures.
        let _ = gateway.for_request(Duration::ZERO).change_fills(FillChange::Renew(job), None, RENEW_EVERY).await;
        tokio::time::sleep(RENEW_EVERY).await;
    }
}

async fn close(step: &Step, plan: &Plan, place: usize) -> Result<()> {
    let (token, saved) = (last(plan.token(place)), &plan.chosen[place].1);
    let look = |reader: Reader| async move {
        Ok(reader.index(&token.to_string()).is_ok_and(|index| index.schema.write_block().is_some()))
    };
    // Then an earlier try has done all of it, and a block may refuse the same again.
    if !saved.write_blocks.is_empty() && step.request().read(step.fresh(), look).await?.value {
        return Ok(());
    }
    // One that was unfinished stays so, and must not stay hidden.
    let phase = if saved.is_unfinished { FillPhase::RulesSuspended } else { FillPhase::Hidden };
    change_fills(step, FillChange::Advance(plan.token(place), token, phase)).await?;
    let definition = saved.json()?;
    let mappings = &definition["mappings"];
    if has_late_options(&definition) {
        let all_fields = with_first_options(suspend_rules(mappings).0, &definition);
        send(step, &format!("/{token}/_mapping"), &all_fields).await?;
    }
    let mappings = if saved.is_unfinished { suspend_rules(mappings).0 } else { restore_rules(mappings) };
    send(step, &format!("/{token}/_mapping"), &mappings).await?;
    for settings in last_settings(&definition, &saved.write_blocks) {
        send(step, &format!("/{token}/_settings"), &settings).await?;
    }
    Ok(())
}

async fn reveal(step: &Step, plan: &Plan, progress: &Progress) -> Result<Stage<Progress>> {
    if let Err(failure) = change_fills(step, plan.finish()).await {
        // An earlier try may have done it.
        let look = |reader: Reader| async move {
            let revealed = reader.indexes().into_iter().filter(|it| !reader.is_hidden(it));
            Ok(revealed.filter(|it| progress.made.contains(&it.id)).count())
        };
        if !failure.is_final() || step.request().read(step.fresh(), look).await?.value < progress.count {
            return Err(failure);
        }
    }
    Ok(succeed(step, plan, progress).await)
}

async fn succeed(step: &Step, plan: &Plan, progress: &Progress) -> Stage<Progress> {
    if !plan.reserving.is_empty() {
        // If this fails, the lease runs out to the same effect.
        let _ = change_fills(step, FillChange::Abandon(plan.job)).await;
    }
    let names = Vec::from_iter(plan.chosen.iter().map(|(name, _)| name));
    let shards = json!({"total": names.len(), "failed": 0, "successful": names.len()});
    let Origin { snapshot, epoch, .. } = &progress.origin;
    Stage::ended(Reply::ok(
        &json!({"snapshot": {"snapshot": snapshot, "epoch": epoch, "indices": names, "shards": shards}}),
    ))
}

async fn discard(step: &Step, progress: &Progress) -> Result<()> {
    let look = |reader: Reader| async move {
        let own = reader.fills().filter_map(|(fill, index)| match fill.token {
            Some(token) => (token.job == progress.job).then(|| token.to_string()),
            // Its lease has run out.
            None => (progress.made.contains(&index.id) && reader.is_hidden(index)).then(|| index.name.clone()),
        });
        Ok(Vec::from_iter(own))
    };
    for name in step.request().read(step.fresh(), look).await?.value {
        let look =
            |reader: Reader| std::future::ready(Ok(reader.index(&name).is_ok_and(|it| it.schema.is_read_only())));
        if step.request().read(step.fresh(), look).await?.value {
            send(step, &format!("/{}/_settings", segment(&name)), &json!({"blocks.read_only": null})).await?;
        }
        match fenced(step).delete_index(&name, None, step.time_left()).await {
            Err(error) if error.kind != ErrorKind::IndexNotFound => return Err(error.into()),
            _ => {}
        }
    }
    Ok(())
}

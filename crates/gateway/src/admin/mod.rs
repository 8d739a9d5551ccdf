//! Changes of the catalog: one proposal each, answered once it is visible. [`pins`] are opened in the same way.

mod memory;
mod orders;
mod pins;

pub(crate) use pins::MAX_REFUSED_OPENINGS;
pub use pins::{PinPurpose, UntoldPin};

use crate::write::retry_window::{RetryWindow, too_late};
use crate::{Gateway, Shared, deadline, no_majority, proposal_deadline};
use epochal_compat::{ClusterVersion, Since};
use epochal_coordinator::{
    Bookmark, Catalog, Decision, Intent, KeyUse, Limits, Outcome, Proposal, Target, Unanswered, Verdict,
};
use epochal_model::{
    Alias, AliasChange, Analyzers, ApiKey, Epoch, Error, ErrorKind, Fill, FillChange, IdempotencyKey, IndexId,
    IndexTemplate, LogTime, MappingChange, Schema, SettingsChange, Sharding, TemplateKind,
};
use futures::future::BoxFuture;
use memory::{check_growth, check_memory};
use std::{collections::BTreeSet, sync::Arc, time::Duration};
use tokio::time::{Instant, timeout_at};

/// How a change to the catalog is to be judged.
#[derive(Clone, Copy, Default)]
pub struct Terms {
    /// Whether it is held to the limits on all indexes together.
    pub limits: Limits,
    /// With one, it is applied only once, however often it is sent.
    pub key: Option<IdempotencyKey>,
}

/// Until when a change may be proposed, and under which key.
pub(crate) struct Due {
    by: Instant,
    window: Option<Arc<RetryWindow>>,
    /// See [`Gateway::fenced_by`].
    fence: Option<Arc<IdempotencyKey>>,
}

/// Of the changes that one proposal makes to several mappings. A catalog has no room for more.
const MAX_WEIGHT_OF_CHANGES: usize = 18 << 20;

/// The indexes whose mappings are to change.
pub enum Remapped<'a> {
    /// The one that takes the writes to a name.
    WrittenAs(&'a str),
    /// All that a name stands for.
    Named(&'a str),
    /// Those of these that still exist, or the copies that have taken their places after an epoch.
    Among(BTreeSet<IndexId>, Epoch),
}

impl Remapped<'_> {
    async fn changes(
        &self,
        catalog: &Catalog,
        change: &impl Fn(&Schema) -> Result<MappingChange, Error>,
    ) -> Result<Vec<(Target, MappingChange)>, Error> {
        let targets = match self {
            Remapped::WrittenAs(name) => vec![catalog.target(name)?],
            Remapped::Named(name) => catalog.targets(name)?,
            Remapped::Among(ids, epoch) => {
                catalog.targets_among(&ids.iter().map(|&id| catalog.successor(id, *epoch)).collect())?
            }
        };
        let mut changes = Vec::new();
        let mut weight = 0;
        for (target, index) in targets {
            if weight > MAX_WEIGHT_OF_CHANGES {
                let reason = "for so many indexes, this is more than the mappings of all indexes may weigh together";
                return Err(ErrorKind::IllegalArgument.because(reason));
            } else if !changes.is_empty() {
                tokio::task::yield_now().await;
            }
            let change = change(&index.schema)?;
            if change.replaces_something() && catalog.lacks_its_rules(&target) {
                return Err(ErrorKind::IllegalArgument.because(format!(
                    "the index [{}] is still being restored or copied, which would undo this; until then, only fields can be added",
                    index.name
                )));
            }
            let is_idle = || index.schema.changed(change.clone(), epochal_model::Epoch(0)).map(|it| it == index.schema);
            if catalog.mirrors().any(|(source, mirror)| [source, mirror].contains(&index.id)) && !is_idle()? {
                return Err(ErrorKind::IllegalArgument.because(format!(
                    "a reindex with a switch is using [{}], whose mapping must stay as it is; wait for it or cancel it, see GET /_tasks",
                    index.name
                )));
            }
            weight += change.weight();
            changes.push((target, change));
        }
        Ok(changes)
    }
}

impl Gateway {
    /// Makes an index.
    pub async fn create_index(&self, name: &str, shards: u32, schema: Schema, timeout: Duration) -> Result<(), Error> {
        let sharding = Sharding { shards, ..Sharding::default() };
        self.create_aliased_index(name, sharding, schema, Vec::new(), Terms::default(), timeout).await
    }

    /// Makes an index and its aliases, in one epoch.
    pub async fn create_aliased_index(
        &self,
        name: &str,
        sharding: Sharding,
        schema: Schema,
        aliases: Vec<Alias>,
        terms: Terms,
        timeout: Duration,
    ) -> Result<(), Error> {
        let intent = Intent::CreateIndex(name.into(), sharding, schema, aliases);
        self.0.define(intent, terms, &self.due(terms.key, timeout)).await.map(drop)
    }

    /// Makes an index for a restore or a copy, and reserves the names of its aliases.
    pub async fn create_to_fill(
        &self,
        name: &str,
        sharding: Sharding,
        schema: Schema,
        fill: Fill,
        terms: Terms,
        timeout: Duration,
    ) -> Result<(), Error> {
        let due = self.due(terms.key, timeout);
        self.0.define(Intent::CreateToFill(name.into(), sharding, schema, fill.into()), terms, &due).await.map(drop)
    }

    /// Begins, advances or ends fills.
    pub async fn change_fills(
        &self,
        change: FillChange,
        key: Option<IdempotencyKey>,
        timeout: Duration,
    ) -> Result<(), Error> {
        let due = self.due(key, timeout);
        self.0.decide_once(Intent::ChangeFills(change), Limits::Enforced, &due).await.map(drop)
    }

    /// Adds to the mapping of the index that takes the writes to a name. `change` is given the present mapping.
    pub async fn remap(
        &self,
        name: &str,
        change: impl Fn(&Schema) -> Result<MappingChange, Error>,
        terms: Terms,
        timeout: Duration,
    ) -> Result<(), Error> {
        self.remap_all(Remapped::WrittenAs(name), change, terms, timeout).await
    }

    /// The same for several indexes, in one epoch or not at all.
    pub async fn remap_all(
        &self,
        indexes: Remapped<'_>,
        change: impl Fn(&Schema) -> Result<MappingChange, Error>,
        terms: Terms,
        timeout: Duration,
    ) -> Result<(), Error> {
        let due = self.due(terms.key, timeout);
        while !matches!(self.0.try_to_remap(&indexes, &change, terms, &due).await?, Outcome::Done) {}
        Ok(())
    }

    /// Changes the settings of some indexes in one epoch, or of none of them. It passes over those that are gone.
    /// If a key has closed or blocked them at cluster version 11 or later, this gives their names, the same for every copy.
    pub async fn change_settings(
        &self,
        indexes: Vec<IndexId>,
        change: SettingsChange,
        terms: Terms,
        timeout: Duration,
    ) -> Result<Option<Vec<String>>, Error> {
        let due = self.due(terms.key, timeout);
        match self.0.define(Intent::ChangeSettings(indexes, change), terms, &due).await? {
            Outcome::Changed(names) => Ok(Some(names)),
            _ => Ok(None),
        }
    }

    /// Makes all the changes in one epoch, or none of them.
    pub async fn change_aliases(
        &self,
        changes: Vec<AliasChange>,
        key: Option<IdempotencyKey>,
        timeout: Duration,
    ) -> Result<(), Error> {
        let due = self.due(key, timeout);
        self.0.decide_once(Intent::ChangeAliases(changes), Limits::Enforced, &due).await.map(drop)
    }

    /// Deletes an index, and closes its points in time.
    pub async fn delete_index(&self, name: &str, key: Option<IdempotencyKey>, timeout: Duration) -> Result<(), Error> {
        self.change(Intent::DeleteIndex(name.into()), key, timeout).await
    }

    /// Keeps an index template, in place of any of its kind and name unless it must be new.
    pub async fn put_template(
        &self,
        template: IndexTemplate,
        must_be_new: bool,
        terms: Terms,
        timeout: Duration,
    ) -> Result<(), Error> {
        let intent = Intent::PutTemplate { template: template.into(), must_be_new };
        self.0.define(intent, terms, &self.due(terms.key, timeout)).await.map(drop)
    }

    /// Refuses the templates and the scripts of a backup, unless all of them could be restored now.
    pub async fn check_global_state(&self, saved: &crate::GlobalState, timeout: Duration) -> Result<(), Error> {
        let view = timeout_at(deadline(timeout), self.0.watermarks.fresh()).await.map_err(|_| no_majority())??;
        let restored = view.catalog.global_state_with(saved)?;
        let [old, new] =
            [&view.catalog.templates, &restored.templates].map(|all| all.iter().map(|it| it.weight()).sum());
        check_growth(&view.catalog, (0, usize::saturating_sub(new, old)), self.memory())
    }

    /// Forgets index templates.
    pub async fn delete_templates(
        &self,
        kind: TemplateKind,
        names: Vec<String>,
        key: Option<IdempotencyKey>,
        timeout: Duration,
    ) -> Result<(), Error> {
        self.change(Intent::DeleteTemplates(kind, names), key, timeout).await
    }

    /// For a change that chooses by a read what it is to change. Waits until every earlier change is visible, or never will be.
    /// One that was answered with an unknown outcome may be sealed, and would otherwise take effect as if it had come later.
    pub async fn await_earlier_changes(&self, timeout: Duration) -> Result<(), Error> {
        match self.0.decide(Intent::Nothing, deadline(timeout)).await {
            Err(error) if error.kind == ErrorKind::OutcomeUnknown => Err(not_sealed()),
            outcome => outcome.map(drop),
        }
    }

    /// Fails a change for what the catalog now holds, unless an earlier copy of it has had another outcome.
    pub async fn refuse(&self, error: Error, key: Option<IdempotencyKey>, timeout: Duration) -> Result<(), Error> {
        let outcome = self.change(Intent::Refuse(error.clone()), key, timeout).await;
        // During an upgrade, the log keeps the refusal under a kind that the older build knows.
        outcome.map_err(|kept| if kept.reason == error.reason { error } else { kept })
    }

    /// Keeps a bookmark under a key, unless a copy of the request has come as far. Gives the one that holds.
    pub async fn bookmark(
        &self,
        bookmark: Bookmark,
        key: IdempotencyKey,
        timeout: Duration,
    ) -> Result<Bookmark, Error> {
        let due = self.due_of_step(bookmark.step, key, timeout);
        match self.0.decide_once(Intent::Bookmark(bookmark), Limits::Enforced, &due).await? {
            Outcome::Bookmarked(bookmark) => Ok(bookmark),
            _ => Err(outcome_unknown()),
        }
    }

    pub(crate) async fn change(
        &self,
        intent: Intent,
        key: Option<IdempotencyKey>,
        timeout: Duration,
    ) -> Result<(), Error> {
        self.0.decide_once(intent, Limits::Enforced, &self.due(key, timeout)).await.map(drop)
    }

    pub(crate) fn due_of_step(&self, step: u64, key: IdempotencyKey, timeout: Duration) -> Due {
        let window = if step == 0 { RetryWindow::begin(self, key, timeout) } else { RetryWindow::endless(key) };
        Due { by: deadline(timeout), window: Some(window), fence: None }
    }

    fn due(&self, key: Option<IdempotencyKey>, timeout: Duration) -> Due {
        Due {
            by: deadline(timeout),
            window: key.map(|key| RetryWindow::begin(self, key, timeout)),
            fence: self.3.clone(),
        }
    }

    /// One whose changes to the catalog are refused once a job's step has ended, given an unused key of that step. This
    /// does not hold for a change that has a key of its own.
    pub fn fenced_by(&self, key: Option<IdempotencyKey>) -> Gateway {
        let mut fenced = self.clone();
        fenced.3 = key.map(Arc::new);
        fenced
    }

    /// The index templates, with every change that has been acknowledged, and none that is not confirmed.
    pub async fn templates(&self, timeout: Duration) -> Result<Vec<Arc<IndexTemplate>>, Error> {
        let deadline = deadline(timeout);
        let view = timeout_at(deadline, self.0.watermarks.fresh()).await.map_err(|_| no_majority())??;
        let unconfirmed = |_| ErrorKind::Unavailable.because("a change of the templates has yet to be confirmed");
        timeout_at(deadline, self.0.watermarks.confirm(view.catalog.templates_changed.0)).await.map_err(unconfirmed)?;
        Ok(view.catalog.templates.clone())
    }
}

impl Shared {
    /// Whether the cluster has reached a version. A fresh watermark brings any newer roster.
    pub(crate) async fn is_at(&self, version: ClusterVersion, deadline: Instant) -> Result<bool, Error> {
        if self.coordinator.roster().cluster_version < version {
            timeout_at(deadline, self.watermarks.fresh()).await.map_err(|_| no_majority())??;
        }
        Ok(self.coordinator.roster().cluster_version >= version)
    }

    /// Proposes an index, a change to its mapping or its settings, or a template.
    async fn define(&self, intent: Intent, terms: Terms, due: &Due) -> Result<Outcome, Error> {
        let deadline = due.by;
        // The leader may be of an older build, which could not even read it.
        let needed = epochal_compat::version_of(&intent);
        if !self.is_at(needed, deadline).await? {
            let reason = format!("this request takes cluster version {needed}; finish the upgrade first");
            return Err(ErrorKind::IllegalArgument.because(reason));
        }
        if terms.limits == Limits::Waived {
            // One at a time, so that each is weighed with all those before it.
            let busy = |_| ErrorKind::Overloaded.because("not applied: other definitions are being restored");
            let _alone = timeout_at(deadline, self.restoring.lock()).await.map_err(busy)?;
            let view = timeout_at(deadline, self.watermarks.fresh()).await.map_err(|_| no_majority())??;
            if let Err(error) = check_memory(&view.catalog, &intent, self.host.memory()) {
                return self.decide_once(Intent::Refuse(error), Limits::Enforced, due).await;
            }
            return self.decide_once(intent, terms.limits, due).await;
        }
        let mut of_all = Analyzers::default();
        let analyzers = match &intent {
            Intent::RemapAll(changes) => {
                // Only their patterns matter here, so names need only be distinct.
                let all = changes.iter().flat_map(|(_, change)| &change.analyzers).flat_map(|it| it.by_name.values());
                of_all.by_name.extend(all.enumerate().map(|(place, named)| (place.to_string(), named.clone())));
                Some(&of_all)
            }
            Intent::CreateIndex(_, _, schema, _) | Intent::CreateToFill(_, _, schema, _) => Some(&schema.analyzers),
            Intent::Remap(_, change) => change.analyzers.as_ref(),
            Intent::PutTemplate { template, .. } => Some(&template.schema.analyzers),
            _ => None,
        };
        let _reserved = match self.reserve_patterns(analyzers.unwrap_or(&Analyzers::default()), deadline).await {
            Err(error) if error.kind == ErrorKind::IllegalArgument => {
                return self.decide_once(Intent::Refuse(error), terms.limits, due).await;
            }
            reserved => reserved?,
        };
        self.decide_once(intent, terms.limits, due).await
    }

    async fn try_to_remap(
        &self,
        indexes: &Remapped<'_>,
        change: &impl Fn(&Schema) -> Result<MappingChange, Error>,
        terms: Terms,
        due: &Due,
    ) -> Result<Outcome, Error> {
        let by = due.by;
        let view = timeout_at(by, self.watermarks.fresh()).await.map_err(|_| no_majority())??;
        let changes = timeout_at(by, indexes.changes(&view.catalog, change)).await;
        let changes =
            changes.map_err(|_| ErrorKind::Unavailable.because("not applied: too many indexes for the time"))?;
        let mut changes = match changes {
            Ok(changes) => changes,
            Err(error) => return self.define(Intent::Refuse(error), terms, due).await,
        };
        // Only this intent tells the coordinator that an object was asked for, and not brought by a document.
        let opens = |(target, change): &(Target, MappingChange)| {
            view.catalog.target(&target.name).is_ok_and(|(_, index)| index.schema.is_opened_by(change))
        };
        let is_plain = matches!(&changes[..], [only] if !opens(only));
        let intent = match changes.pop_if(|_| is_plain) {
            Some((target, change)) => Intent::Remap(target, change),
            None => Intent::RemapAll(changes),
        };
        self.define(intent, terms, due).await
    }

    /// Like [`Shared::decide`], but all copies of a request that has a key get the outcome of the first.
    pub(crate) async fn decide_once(&self, intent: Intent, limits: Limits, due: &Due) -> Result<Outcome, Error> {
        let by = due.by;
        let key = due.window.as_ref().map(|it| it.key);
        match (intent, key) {
            (Intent::Refuse(error), None) => Err(error),
            (intent, key) => {
                let time = self.log_time(by).await?;
                if key.is_some() && due.window.as_ref().is_some_and(|it| !it.lasts(self, time)) {
                    return Err(too_late());
                }
                let fence = due.fence.as_deref().map(|&key| KeyUse::UnlessClaimed(key));
                self.propose_at(time, intent, limits, key.map(KeyUse::Claim).or(fence), None, by).await?.outcome
            }
        }
    }

    /// Proposes something other than a batch, and gives what came of it.
    pub(crate) async fn decide(&self, intent: Intent, deadline: Instant) -> Result<Outcome, Error> {
        self.propose(intent, Limits::Enforced, None, deadline).await?.outcome
    }

    /// Gives the decision once its epoch is confirmed.
    pub(crate) async fn propose(
        &self,
        intent: Intent,
        limits: Limits,
        key: Option<KeyUse>,
        deadline: Instant,
    ) -> Result<Decision, Error> {
        self.propose_at(self.log_time(deadline).await?, intent, limits, key, None, deadline).await
    }

    pub(crate) async fn log_time(&self, deadline: Instant) -> Result<LogTime, Error> {
        Ok(timeout_at(deadline, self.watermarks.good_enough()).await.map_err(|_| no_majority())??.time)
    }

    pub(crate) fn propose_at(
        &self,
        time: LogTime,
        intent: Intent,
        limits: Limits,
        key: Option<KeyUse>,
        needed_by: Option<Arc<ApiKey>>,
        deadline: Instant,
    ) -> BoxFuture<'_, Result<Decision, Error>> {
        Box::pin(async move {
            let proposal = Proposal {
                id: self.new_id(),
                deadline: proposal_deadline(time),
                intent,
                limits: Since(limits),
                key: Since(key.map(Box::new)),
                needed_by: Since(needed_by),
            };
            match self.coordinator.propose(proposal, deadline).await {
                Ok(Verdict::Decided(decision)) => {
                    timeout_at(deadline, self.watermarks.confirm(decision.epoch))
                        .await
                        .map_err(|_| outcome_unknown())?;
                    Ok(decision)
                }
                Ok(_) | Err(Unanswered::NeverSealed | Unanswered::PutOff(_)) => Err(not_sealed()),
                Err(Unanswered::Unknown) => Err(outcome_unknown()),
            }
        })
    }
}

pub(crate) fn not_sealed() -> Error {
    ErrorKind::Unavailable.because(
        "not applied: the coordinator has no leader, or a replica set has no majority, or the [timeout] was too short",
    )
}

pub(crate) fn outcome_unknown() -> Error {
    let reason =
        "the request was handed to the coordinator, but not confirmed in time; it may yet take effect, as a whole";
    ErrorKind::OutcomeUnknown.because(reason)
}

//! Indexes, aliases, templates and pins: one proposal each, answered once it is visible.

use crate::read::HOUSEKEEPING_TIMEOUT;
use crate::write::patience::{Patience, too_late};
use crate::{Gateway, Pin, PinInfo, Shared, deadline, no_majority, proposal_deadline};
use epochal_compat::{ClusterVersion, Since};
use epochal_coordinator::{
    Bookmark, Catalog, Decision, Intent, KeyUse, Limits, Outcome, Proposal, Target, UNCLAIMED_PIN_LIFE, Unanswered,
    Verdict,
};
use epochal_model::{
    Alias, AliasChange, Analyzers, ApiKey, Application, Epoch, Error, ErrorKind, Fill, FillChange, IdempotencyKey,
    IndexId, IndexTemplate, LogTime, MappingChange, Order, Schema, SettingsChange, Sharding, TemplateKind, WallTime,
};
use futures::future::BoxFuture;
use std::{collections::BTreeSet, sync::Arc, time::Duration};
use tokio::sync::oneshot;
use tokio::time::{Instant, timeout_at};

/// How a change to the catalog is to be judged.
#[derive(Clone, Copy, Default)]
pub struct Terms {
    /// Whether it is held to the limits on all indexes together.
    pub limits: Limits,
    /// With one, it is applied only once, however often it is sent.
    pub key: Option<IdempotencyKey>,
}

/// For whom and for what a client's pin is opened.
#[derive(Default)]
pub struct PinPurpose {
    /// The one whose share it counts against.
    pub application: Application,
    /// How a scroll is sliced.
    pub slices: crate::OldSlices,
    /// Whether it is that of a write by a query.
    pub chooses_writes: bool,
}

/// Until when a change may be proposed, and under which key.
pub(crate) struct Due {
    by: Instant,
    patience: Option<Arc<Patience>>,
    /// See [`Gateway::fenced_by`].
    fence: Option<Arc<IdempotencyKey>>,
}

/// Of the changes that one proposal makes to several mappings. A catalog has no room for more.
const MAX_WEIGHT_OF_CHANGES: usize = 18 << 20;

/// So many openings of pins that have timed out may wait for the end of an outage, in order to be undone.
pub(crate) const MAX_REFUSED_OPENINGS: usize = 32;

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
        self.check_has_fills(timeout).await?;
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
        self.check_has_fills(timeout).await?;
        self.0.decide_once(Intent::ChangeFills(change), Limits::Enforced, &due).await.map(drop)
    }

    /// Fails until the cluster has the version that knows fills.
    pub async fn check_has_fills(&self, timeout: Duration) -> Result<(), Error> {
        let has_fills = self.0.is_at(ClusterVersion::V8, deadline(timeout)).await?;
        let reason =
            "fills need cluster version 8; until the upgrade is finished, GET /_alias/~~~* lists unfinished indexes";
        if has_fills { Ok(()) } else { Err(ErrorKind::IllegalArgument.because(reason)) }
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
    pub async fn change_settings(
        &self,
        indexes: Vec<IndexId>,
        mut change: SettingsChange,
        terms: Terms,
        timeout: Duration,
    ) -> Result<(), Error> {
        let due = self.due(terms.key, timeout);
        if !self.is_at(ClusterVersion::V9, timeout).await? {
            change.chosen_at.0 = None;
        }
        self.0.define(Intent::ChangeSettings(indexes, change), terms, &due).await.map(drop)
    }

    /// Makes all the changes in one epoch, or none of them.
    pub async fn change_aliases(
        &self,
        changes: Vec<AliasChange>,
        key: Option<IdempotencyKey>,
        timeout: Duration,
    ) -> Result<(), Error> {
        let due = self.due(key, timeout);
        let is_upgraded = self.0.is_at(ClusterVersion::V8, due.by).await?;
        let changes = if is_upgraded { changes } else { AliasChange::for_version_7(changes)? };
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
        let version =
            if self.is_at(ClusterVersion::V9, timeout).await? { ClusterVersion::V9 } else { ClusterVersion::V8 };
        let view = timeout_at(deadline(timeout), self.0.watermarks.fresh()).await.map_err(|_| no_majority())??;
        let restored = view.catalog.global_state_with(saved, version)?;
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
        let patience = if step == 0 { Patience::begin(self, key, timeout) } else { Patience::endless(key) };
        Due { by: deadline(timeout), patience: Some(patience), fence: None }
    }

    fn due(&self, key: Option<IdempotencyKey>, timeout: Duration) -> Due {
        Due {
            by: deadline(timeout),
            patience: key.map(|key| Patience::begin(self, key, timeout)),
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

    /// Has a change to the cluster begun. [`Gateway::status`] shows how it goes on.
    pub async fn order(&self, order: Order, timeout: Duration) -> Result<(), Error> {
        self.order_for(None, order, timeout).await
    }

    /// The same, but a conflict once the roster is past a [version](Gateway::roster_version), if only by this very order.
    pub async fn order_for(&self, roster_version: Option<u64>, order: Order, timeout: Duration) -> Result<(), Error> {
        let by = deadline(timeout);
        if matches!(order, Order::Evacuate(_) | Order::EndEvacuation(_)) {
            self.require_version_8("an evacuation", timeout).await?;
        }
        match self.0.coordinator.order(order, roster_version, by).await {
            Ok(Err(reason)) if roster_version.is_some_and(|version| version < self.roster_version()) => {
                Err(ErrorKind::VersionConflict.because(reason))
            }
            Ok(outcome) => outcome.map_err(|reason| ErrorKind::IllegalArgument.because(reason)),
            Err(Unanswered::NeverSealed | Unanswered::PutOff(_)) => Err(no_majority()),
            Err(Unanswered::Unknown) => Err(outcome_unknown()),
        }
    }

    /// A status with this [`roster_version`](epochal_model::Status::roster_version) or a later one shows every order that
    /// this gateway has acknowledged.
    pub fn roster_version(&self) -> u64 {
        self.0.coordinator.roster().version
    }

    /// Pins a fresh epoch for searches of an index, and with it what `now` means to them.
    pub async fn open_pin(
        &self,
        index: &str,
        now: WallTime,
        keep_alive: Duration,
        timeout: Duration,
    ) -> Result<Pin, Error> {
        self.open_pin_for(PinPurpose::default(), Some((index, Vec::new())), now, keep_alive, timeout).await
    }

    /// The same for any purpose. A scroll's other indexes stay readable even if they are deleted. Without any, it is for whichever there
    /// are in that epoch, and outlives them. For that, the cluster must be at version 8.
    pub async fn open_pin_for(
        &self,
        PinPurpose { application, slices, chooses_writes }: PinPurpose,
        indexes: Option<(&str, Vec<IndexId>)>,
        now: WallTime,
        keep_alive: Duration,
        timeout: Duration,
    ) -> Result<Pin, Error> {
        let (began, by) = (Instant::now(), deadline(timeout));
        let has_share = !application.may_be(Application::named(Application::DEFAULT_NAME))
            && self.0.is_at(ClusterVersion::V9, by).await?;
        let holder = Since(has_share.then_some(application));
        let token = Pin::token(slices.token(self.0.host.random()), chooses_writes);
        let intent = match indexes {
            Some((index, others)) => {
                let others =
                    Since((self.0.coordinator.roster().cluster_version >= ClusterVersion::V9).then_some(others));
                Intent::OpenPointInTime { index: index.into(), keep_alive, token, now, others, holder }
            }
            None => Intent::OpenScroll { keep_alive, token, now, holder },
        };
        let pin = self.open_clients_pin(intent, keep_alive, by).await?;
        if keep_alive <= UNCLAIMED_PIN_LIFE {
            return Ok(pin);
        }
        match self.before_handing_out(pin, self.0.renew(pin, keep_alive, by)).await {
            // Unless it has lapsed, somebody has closed it or deleted its index, as they might have a moment later.
            Ok(is_open) if is_open || began.elapsed() < UNCLAIMED_PIN_LIFE => Ok(pin),
            _ => {
                self.abandon_pin(pin, Duration::ZERO).await;
                Err(not_pinned())
            }
        }
    }

    async fn open_clients_pin(&self, intent: Intent, keep_alive: Duration, by: Instant) -> Result<Pin, Error> {
        let this = self.0.clone();
        let undone_by = (by + HOUSEKEEPING_TIMEOUT).max(deadline(keep_alive));
        let mut opening = Box::pin(async move { this.open_pin(intent, undone_by).await });
        if let Ok(opened) = timeout_at(by, &mut opening).await {
            return opened;
        }
        // A client whose timeout is too short would leave a pin with each retry.
        let this = self.clone();
        let undo = async move {
            // The first openings of an outage are the ones that may have been sealed, so they wait for its end.
            let permit = this.0.refused_openings.try_acquire();
            let by = if permit.is_ok() { undone_by } else { by + HOUSEKEEPING_TIMEOUT };
            if let Ok(Ok(pin)) = timeout_at(by, opening).await {
                this.abandon_pin(pin, Duration::ZERO).await;
            }
        };
        self.0.host.spawn(undo).detach();
        Err(not_pinned())
    }

    /// Has the coordinator keep a text for as long as a client's pin is open. Tells whether it could take it.
    pub async fn attach(&self, pin: Pin, text: Arc<str>, timeout: Duration) -> Result<bool, Error> {
        match self.0.decide(Intent::Attach(pin, text), deadline(timeout)).await.map_err(|error| error.kind) {
            Ok(_) | Err(ErrorKind::PinMissing) => Ok(true),
            Err(ErrorKind::Overloaded) => Ok(false),
            Err(_) => Err(not_pinned()),
        }
    }

    /// The text of this length that has been [attached](Self::attach) to a pin, if that is still open.
    pub async fn attachment(&self, pin: Pin, bytes: usize, timeout: Duration) -> Result<Option<Arc<str>>, Error> {
        let read = async {
            let view = self.0.watermarks.fresh().await?;
            if view.catalog.pin(pin).is_none() {
                return Ok(None);
            }
            Ok(self.0.coordinator.attachment(pin, bytes, view.epoch).await)
        };
        timeout_at(deadline(timeout), read).await.map_err(|_| no_majority())?
    }

    /// Closes a client's pin, even if the request has no time left to wait for that. If it fails, the pin expires.
    pub async fn abandon_pin(&self, pin: Pin, timeout: Duration) {
        let _ = timeout_at(deadline(timeout), self.begin_to_close(pin)).await;
    }

    fn begin_to_close(&self, pin: Pin) -> oneshot::Receiver<Result<Vec<bool>, Error>> {
        let (this, (done, when_done)) = (self.clone(), oneshot::channel());
        let close = async move { drop(done.send(this.close_pins(vec![pin], HOUSEKEEPING_TIMEOUT).await)) };
        self.0.host.spawn(close).detach();
        when_done
    }

    /// Does work that comes before a client learns of its new pin. If the request is dropped meanwhile, as it is when
    /// the client hangs up, the pin is closed, since nobody has its id.
    pub async fn before_handing_out<T>(&self, pin: Pin, work: impl Future<Output = T>) -> T {
        struct Untold<'a>(&'a Gateway, Pin);

        impl Drop for Untold<'_> {
            fn drop(&mut self) {
                drop(self.0.begin_to_close(self.1));
            }
        }

        let untold = Untold(self, pin);
        let outcome = work.await;
        std::mem::forget(untold);
        outcome
    }

    /// Ends pins that [`Gateway::open_pin`] made, and no others. It tells whether each was open.
    pub async fn close_pins(&self, pins: Vec<Pin>, timeout: Duration) -> Result<Vec<bool>, Error> {
        match self.0.decide(Intent::ClosePointsInTime(pins), deadline(timeout)).await? {
            Outcome::Closed(were_open) => Ok(were_open),
            _ => Err(outcome_unknown()),
        }
    }

    /// The clients' open pins.
    pub async fn pins(&self, timeout: Duration) -> Result<Vec<PinInfo>, Error> {
        let by = deadline(timeout);
        let view = timeout_at(by, self.0.watermarks.fresh()).await.map_err(|_| no_majority())??;
        let mut pins = Vec::new();
        for info in view.catalog.pins.iter().filter(|info| info.is_clients() && info.pin.epoch <= view.epoch) {
            let opened = timeout_at(by, self.0.opening_of(info, view.epoch)).await.map_err(|_| no_majority())?;
            pins.push(PinInfo { opened: Since(opened), ..*info });
        }
        Ok(pins)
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

    /// Pins a fresh epoch for a backup, or for one slow read of this gateway.
    pub(crate) async fn open_own_pin(&self, keep_alive: Duration, by: Instant) -> Result<Pin, Error> {
        self.open_pin(Intent::OpenPin { index: None, keep_alive, token: self.host.random() }, by).await
    }

    async fn open_pin(&self, intent: Intent, by: Instant) -> Result<Pin, Error> {
        match self.decide(intent, by).await {
            Ok(Outcome::Opened(pin)) => Ok(pin),
            Err(error) if error.kind != ErrorKind::OutcomeUnknown => Err(error),
            // A pin that nobody knows of changes no answer, and expires by itself.
            _ => Err(not_pinned()),
        }
    }

    /// Proposes an index, a change to its mapping or its settings, or a template.
    async fn define(&self, intent: Intent, terms: Terms, due: &Due) -> Result<Outcome, Error> {
        let deadline = due.by;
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
        if let Some(feature) = what_needs_version_9(&intent)
            && !self.is_at(ClusterVersion::V9, by).await?
        {
            let reason = format!("{feature} needs cluster version 9; finish the upgrade first");
            return Err(ErrorKind::IllegalArgument.because(reason));
        }
        let key = due.patience.as_ref().map(|it| it.key);
        match (intent, key) {
            (Intent::Refuse(error), None) => Err(error),
            (intent, key) => {
                let time = self.log_time(by).await?;
                if key.is_some() && due.patience.as_ref().is_some_and(|it| !it.lasts(self, time)) {
                    return Err(too_late());
                }
                let fence = due.fence.as_deref().map(|&key| KeyUse::UnlessClaimed(self.as_known(key)));
                self.propose_at(
                    time,
                    intent,
                    limits,
                    key.map(|key| KeyUse::Claim(self.as_known(key))).or(fence),
                    None,
                    by,
                )
                .await?
                .outcome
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
                needed_by: Since(needed_by.filter(|_| self.coordinator.roster().cluster_version >= ClusterVersion::V9)),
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

/// The part of a definition that an older gateway would not obey.
fn what_needs_version_9(intent: &Intent) -> Option<&'static str> {
    let of_alias = |alias: &Alias| alias.has_routing().then_some("the [routing] of an alias");
    let of_index = |schema: &Schema, aliases: &[Alias]| {
        schema.is_closed().then_some("a closed index").or_else(|| aliases.iter().find_map(of_alias))
    };
    match intent {
        Intent::CreateIndex(_, _, schema, aliases) => of_index(schema, aliases),
        Intent::CreateToFill(_, _, schema, fill) => of_index(schema, &fill.aliases),
        Intent::PutTemplate { template, .. } => of_index(&template.schema, &template.aliases),
        Intent::ChangeSettings(_, change) => change.settings.get(Schema::CLOSED)?.as_ref().map(|_| "closing an index"),
        Intent::ChangeAliases(changes) => changes
            .iter()
            .find_map(|change| if let AliasChange::Add(_, alias) = change { of_alias(alias) } else { None }),
        _ => None,
    }
}

fn not_pinned() -> Error {
    ErrorKind::Unavailable.because("no epoch could be pinned in time")
}

/// What is restored may pass the limits on weight, but not what a node with so much memory can hold.
fn check_memory(catalog: &Catalog, intent: &Intent, memory: usize) -> Result<(), Error> {
    let (mappings, templates) = match intent {
        Intent::CreateIndex(_, _, schema, _) | Intent::CreateToFill(_, _, schema, _) => (schema.weight_in_memory(), 0),
        // A restore repeats all of a mapping to add to it.
        Intent::Remap(target, change) => {
            let growth = |old: &Schema| {
                let new = old.changed(change.clone(), Epoch::default()).ok()?;
                Some(new.weight_in_memory().saturating_sub(old.weight_in_memory()))
            };
            let growth = catalog.target(&target.name).ok().and_then(|(_, index)| growth(&index.schema));
            (growth.unwrap_or_else(|| change.weight()), 0)
        }
        Intent::RemapAll(changes) => (changes.iter().map(|(_, change)| change.weight()).sum(), 0),
        Intent::ChangeSettings(indexes, change) => (indexes.len() * change.of(&Schema::default()).weight(), 0),
        Intent::PutTemplate { template, .. } => {
            let namesake =
                catalog.templates.iter().find(|old| (old.kind, &old.name) == (template.kind, &template.name));
            (0, template.weight().saturating_sub(namesake.map_or(0, |old| old.weight())))
        }
        _ => (0, 0),
    };
    check_growth(catalog, (mappings, templates), memory)
}

/// The same, given how much weight is added.
fn check_growth(catalog: &Catalog, (mappings, templates): (usize, usize), memory: usize) -> Result<(), Error> {
    /// While the catalog changes, a node has some eight copies of it.
    const MEMORY_FOR_A_BYTE: usize = 16;
    /// All of it must fit in one frame.
    const MAX_WEIGHT: usize = 512 << 20;
    let most = (memory / MEMORY_FOR_A_BYTE).min(MAX_WEIGHT);
    let weight = catalog.weight_to_restore(mappings, templates);
    if weight > most.max(catalog.weight_to_restore(0, 0)) {
        return Err(ErrorKind::IllegalArgument.because(format!(
            "even in a restore, mappings and what templates have beyond their limit may take only a sixteenth of the \
             nodes' --memory, and {} MB; this makes {} MB here",
            MAX_WEIGHT >> 20,
            most >> 20
        )));
    }
    // What has been deleted takes as much memory for as long as it is kept.
    if weight + catalog.excess_of_former() > most {
        catalog.check_room_for_former()?;
    }
    Ok(())
}

pub(crate) fn not_sealed() -> Error {
    ErrorKind::Unavailable.because("not applied: the coordinator has no leader, or a replica set has no majority")
}

pub(crate) fn outcome_unknown() -> Error {
    let reason =
        "the request was handed to the coordinator, but not confirmed in time; it may yet take effect, as a whole";
    ErrorKind::OutcomeUnknown.because(reason)
}

//! The one place where writes choose the types of new fields: each comes from the first source that will be stored.
//!
//! Only a partition decides a write, and it cannot map a field. So a request that may bring a new field is rehearsed. Its
//! writes are decided in their order, by the partitions' own rules, on the documents as they are now.
//!
//! Another client may change a document before the request's epoch. So a write that could then store an unmapped field is
//! *guarded*: its partition fails it instead, and it is sent again. A script always is. Any other that is too costly to
//! rehearse has all that it could store mapped.
//!
//! A write that brings a field is also sure to be stored if the field is mapped. The fields
//! [travel with the request](super::growth), which is sealed only while the documents are as they were read, and the write's cost is
//! [paid beforehand](super::grants). A write of which that cannot be said brings no field.

use crate::watermark::View;
use crate::write::dry_run::{estimate, may_amplify};
use crate::write::grants::{Purse, Tab};
use crate::write::no_room::Try;
use crate::write::present::{Key, Present};
use crate::write::targets::{Stretch, Targets, out_of_time, work_to_read};
use crate::write::trial::Trial;
use crate::{Shared, no_majority};
use epochal_compat::{ClusterVersion, Since};
use epochal_coordinator::{Catalog, DocumentHash, Growth, Impact, ReadSet, Target};
use epochal_model::cost::{MAX_DOCUMENT_COST, MAX_GROWN_COST};
use epochal_model::{Account, Action, Document, Error, ErrorKind, Index, IndexId, Provenance, Write, WriteOutcome};
use epochal_platform::Deadline;
use epochal_script::compile;
use epochal_source::Discovery;
use std::collections::{BTreeMap, BTreeSet};

/// How a request is to be resolved.
#[derive(Clone, Copy)]
pub(crate) struct Terms<'a> {
    /// If not, the catalog that the gateway already has is tried first.
    pub is_fresh: bool,
    pub which_try: Try,
    pub id_seed: u128,
    /// The documents that others have changed so often that it no longer relies on them.
    pub conceded: &'a [DocumentHash],
    /// No index is created for a [team](super::teams), since any member may be the retry of a write that has been applied.
    pub is_team: bool,
}

/// What a request's earlier writes make of a document that it writes again.
#[derive(Default)]
struct Earlier {
    version: Option<(Document, Account)>,
    tab: Tab,
    /// Set if one of them may have to be sent again, and the later ones with it.
    is_open: bool,
}

/// Whether a write came alone, and is to be rehearsed and tried again.
pub(super) fn was_unforeseen(outcomes: &[WriteOutcome]) -> bool {
    let [WriteOutcome { result: Err(error), .. }] = outcomes else { return false };
    matches!(error.kind, ErrorKind::Unforeseen | ErrorKind::Overtaken)
}

/// Whether a write may store an unmapped field that it does not spell out. A script may make one, and a document may hold
/// one that its index passed over when it was written.
pub(super) fn depends_on_source(write: &Write, catalog: &Catalog, target: &Target, index: &Index) -> bool {
    match &write.action {
        Action::Update(_) => catalog.may_add_what_it_ignored(target) || catalog.lacks_its_rules(target),
        Action::Script(update) if index.schema.may_add_fields() => {
            let is_mapped = |name: &String| {
                index.schema.find(name).is_some_and(|(_, it)| it.path == *name && it.copy_targets().next().is_none())
            };
            let program = || compile(&String::from_utf8_lossy(&update.script)).ok();
            catalog.may_add_what_it_ignored(target)
                || !program().is_some_and(|program| program.names().is_some_and(|names| names.iter().all(is_mapped)))
        }
        _ => false,
    }
}

/// Finds the fields that sources add to an index of a catalog.
pub(super) fn discovery<'a>(catalog: &Catalog, target: &Target, index: &'a Index) -> Discovery<'a> {
    let lacks_rules = catalog.lacks_its_rules(target);
    Discovery::new(&index.schema)
        .at_version(catalog.cluster_version_at(epochal_model::Epoch(u64::MAX)))
        .with_precedents(catalog.may_add_what_it_ignored(target))
        .without_rules(lacks_rules)
        .barred(lacks_rules && catalog.bars_documents(index.id))
}

impl Shared {
    /// Notes the fields that are missing in [some indexes](Targets::may_grow), and which writes
    /// are refused or guarded. The view must be fresh, and the one that gave the targets. The caller sets the time limit.
    pub(super) async fn rehearse(
        &self,
        (writes, terms): (&[Write], Terms<'_>),
        view: &View,
        targets: &mut Targets,
        limits: Option<&epochal_model::ApiKey>,
        account: &Account,
        deadline: Deadline,
    ) -> Result<(), Error> {
        let roster = self.coordinator.roster();
        let catalog = &*view.catalog;
        targets.keep_order(writes);
        let mut indexes = BTreeMap::<IndexId, _>::new();
        for (target, _) in targets.by_name.values().filter(|(target, _)| targets.may_grow.contains(&target.index)) {
            let (target, index) = catalog.target(&target.name)?;
            indexes.insert(index.id, (discovery(catalog, &target, index), target, &**index));
        }
        let mut rehearsed = Vec::new();
        let mut last_writes = BTreeMap::<Key, u32>::new();
        let mut with_sources = BTreeSet::new();
        for (write, position) in writes.iter().zip(0..).filter(|(_, it)| !targets.refusals.contains_key(it)) {
            let Some((_, target, index)) = indexes.get(&targets.by_name[&write.index].0.index) else { continue };
            // What a live reindex writes is stored, whatever it meets.
            let mirrors = write.extras.as_ref().is_some_and(|extras| extras.mirrors.0);
            let key = write.id.as_deref().filter(|_| !mirrors).map(|id| (index.id, id));
            let reads_source = depends_on_source(write, catalog, target, index);
            // An update may fail for what its document holds already, and what any write may cost depends on that.
            with_sources.insert(index.id);
            last_writes.extend(key.map(|key| (key, position)));
            rehearsed.push((position, index.id, key, reads_source));
            tokio::task::consume_budget().await;
        }

        let keys = Vec::from_iter(rehearsed.iter().filter_map(|&(_, _, key, _)| key));
        let mut present = Present::new(self, view, keys, with_sources, account.part()).await;
        let mut read_set = ReadSet::at(present.epoch());
        let partitions = roster.layout.as_ref().ok_or_else(no_majority)?.partitions();
        let mut purse =
            terms.which_try.is_first().then(|| Purse::new(self, writes, terms.id_seed, targets.estimate, partitions));
        let version = self.coordinator.roster().cluster_version;
        let max_pricing = if terms.which_try.is_first() { MAX_GROWN_COST } else { MAX_DOCUMENT_COST / 4 };
        let mut written = BTreeMap::<Key, Earlier>::new();
        let (mut room, mut stretch) = (catalog.room_for(limits), Stretch::default());
        let fillings = catalog.being_filled(|id| indexes.contains_key(&id));
        for (position, id, key, reads_source) in rehearsed {
            let (write, scratch) = (&writes[position as usize], account.part());
            let (discovery, _, index) = indexes.get_mut(&id).expect("its index is one of those that may grow");
            stretch.add(work_to_read(write.action.bytes(), index)).await;
            discovery.keep_fractions(write.extras.as_ref().and_then(|extras| extras.fractions.as_deref()));
            let copy_began = fillings.get(&id).and_then(|filling| filling.replaces_before);
            let extent = discovery.schema().extent();
            let earlier = key.and_then(|key| written.remove(&key));
            let is_first = earlier.is_none();
            let mut earlier = earlier.unwrap_or_default();
            // No partition turns down a document of a backup for its cost.
            let is_restored = write.extras.as_ref().is_some_and(|it| it.provenance.0 == Some(Provenance::Backup));
            let mut trial = Trial {
                write,
                position,
                index,
                version,
                copy_began,
                discovery,
                room: &mut room,
                purse: purse.as_mut(),
                grant: terms.which_try.grant(self.host.memory()).filter(|_| !is_restored),
                max_pricing,
                reads_source,
                was_unforeseen: matches!(terms.which_try, Try::FirstAgain { .. }),
                tab: &mut earlier.tab,
                cost: 0,
                is_open: false,
                scratch: &scratch,
                deadline,
            };
            let again = key.filter(|key| last_writes[key] > position);
            let is_conceded = |(index, id): Key| terms.conceded.binary_search(&DocumentHash::of(index, id)).is_ok();
            if earlier.is_open || key.is_some_and(is_conceded) {
                targets.guarded.insert(position);
            } else if again.is_some() || reads_source || trial.spells_out_a_new_field()? {
                let found = if let Some(key) = key { present.get(key).await? } else { None };
                stretch.add(trial.work(found)).await;
                let made = earlier.version.as_ref().map(|(document, _)| document);
                let new = trial.take(found, made, targets)?;
                let brings_field = trial.discovery.schema().extent() != extent;
                if let Some((index, id)) = key.filter(|_| brings_field) {
                    read_set.add(index, id, if is_first { trial.least_upset(found) } else { Impact::Edit });
                    targets.met.push((index, id.into(), found.map(|found| found.seq)));
                }
                let refusal = targets.refusals.get(&position);
                if again.is_some()
                    && refusal.is_none()
                    && let Some(new) = trial.settle(made.or(found), new, brings_field)
                {
                    let held = account.part();
                    held.charge(new.bytes())?;
                    earlier.version = Some((new, held));
                }
                let failure = refusal.or(targets.unmappable.get(&position).map(|it| &it.error));
                earlier.is_open = trial.is_open || failure.is_some_and(|error| error.kind.is_temporary());
            }
            match (again, key) {
                (Some(key), _) => _ = written.insert(key, earlier),
                (None, Some(key)) => present.forget(key),
                (None, None) => {}
            }
        }
        targets.prepaid = purse.map(Purse::finish).unwrap_or_default();
        // The new fields may be what makes the writes costly.
        if indexes
            .values()
            .any(|(it, _, index)| it.schema().extent() != index.schema.extent() && may_amplify(it.schema()))
        {
            let schemas = targets.by_name.iter().filter_map(|(name, (target, _))| {
                let known = &catalog.target(name).ok()?.1.schema;
                let schema = indexes.get(&target.index).map_or(known, |(discovery, ..)| discovery.schema());
                may_amplify(schema).then_some((name.as_str(), schema))
            });
            targets.estimate = estimate(writes, &schemas.collect(), account);
        }
        let change = |(discovery, target, _): (Discovery, _, _)| Some((target, discovery.finish()?));
        let changes = Vec::from_iter(indexes.into_values().filter_map(change));
        let rehearsed_at = Since((version >= ClusterVersion::V11).then_some(view.sealed));
        targets.growth = (!changes.is_empty()).then(|| Box::new(Growth { changes, read_set, rehearsed_at }));
        Ok(())
    }
}

/// Allows a request to go on reading documents with so much memory in all.
pub(super) fn leave(scratch: &Account, deadline: Deadline, bytes: usize) -> Result<(), Error> {
    if deadline.has_passed() { Err(out_of_time()) } else { scratch.charge(bytes.saturating_sub(scratch.charged())) }
}

//! Lets a gateway learn what a partition would make of a write, and fails the write if it comes to more than that.

use crate::budget::ForOutgrown;
use crate::decision::{Effect, Rules, check_size, decide, next_number};
use crate::documents::{Stamp, Version};
use crate::panics::guarded;
use crate::prices::{GroupRows, KEYS_AT_A_GLANCE, of_showing};
use crate::pricing::{Precedent, Pricing, cost_of_replacing, size_if_outgrown};
use epochal_compat::{ClusterVersion, Since};
use epochal_model::cost::{CostMeter, Grant, MAX_GROWN_COST, is_too_costly};
use epochal_model::{ColumnId, Document, Epoch, EpochHead, Error, ErrorKind, Index, Prepaid, Schema, Seq, Write};
use epochal_routes::messages::ItemRef;
use epochal_script::{Context, run_update};
use epochal_source::{Analysis, Discovery, Leave};
use std::{borrow::Cow, collections::BTreeSet};

/// A glance compares each key with every field, and a key and its value seldom take fewer bytes than this.
const BYTES_FOR_A_KEY: usize = 16;
/// What a prepaid write may spend beyond twice its forecast. It does for a few small edits by other clients.
const MARGIN: u64 = 1_000_000;

/// The version that a write would make of an old one, unless it would fail or change nothing. Either has no source if it is
/// a delete's. Whether the source fits its mapping is not looked at. A copy may be about to replace the documents from before
/// `copy_began`.
pub fn foresee(
    write: &Write,
    old: Option<&Document>,
    index: &Index,
    copy_began: Option<Epoch>,
    meter: &CostMeter,
) -> Option<Document> {
    let id = write.id.as_deref().unwrap_or_default();
    let (action, if_seq, extras) = (write.action.borrowed(), write.if_seq, write.extras.clone());
    let item = ItemRef { position: 0, index: index.id, id, action, if_seq, extras, aliased: None };
    let met = old.map(version_of);
    let deletion = match &met {
        Some(met) => met.source.is_none().then_some(met.stamp),
        // A restore or a copy may name one that is kept for it alone.
        None => if_seq.map(|seq| stamp(0, seq, Epoch(0))),
    };
    let extras = write.extras.as_deref();
    let number = next_number(id, met.as_ref(), extras.and_then(|extras| extras.version)).ok()?;
    let rules = Rules {
        copy_began,
        may_be_filled: true,
        run: &|update, context| run_update(update, Context { index: &index.name, ..context }, meter),
    };
    let source = match guarded(|| decide(&item, met.as_ref(), deletion, rules, meter)).ok()? {
        Effect::Store(source) => Some(check_size(&source).ok().map(|()| source.into_owned().into())?),
        Effect::Delete => None,
        Effect::Leave(_) => return None,
    };
    let routing = match old.filter(|old| old.source.is_some() && write.action.is_update()) {
        Some(old) => old.routing.clone(),
        None => extras.and_then(|extras| extras.routing.clone()),
    };
    // No client can know its seq yet.
    let (seq, epoch, original_epoch) = (Seq::MAX, Epoch(u64::MAX), Since(None));
    Some(Document { id: id.into(), version: number, seq, epoch, routing, source, original_epoch, cost: Since(0) })
}

fn stamp(number: u64, seq: Seq, epoch: Epoch) -> Stamp {
    Stamp { number, seq, epoch, original_epoch: None }
}

fn version_of(document: &Document) -> Version<'_> {
    Version {
        seq: document.seq,
        kept_seq: None,
        stamp: stamp(document.version, document.seq, document.epoch),
        cost: document.cost.0,
        routing: document.routing.as_ref().map(|routing| routing.as_bytes().into()),
        source: document.source.as_deref().map(Cow::Borrowed),
        vectors: None,
    }
}

/// What a partition would charge for a write, beside deciding it.
pub struct Forecast {
    /// It is charged even if the write fails.
    pub cost: u64,
    /// Those of the new version.
    pub columns: BTreeSet<ColumnId>,
    /// The new version's [`Document::cost`], or why its source is refused.
    pub outcome: Result<u64, Error>,
}

/// Prices a write that meets an old version, and may come to a source, under a mapping that may have grown. `None` if that
/// cannot be told within the grant's allowance. With [`MAX_GROWN_COST`] it can, unless the document is outgrown and the grant
/// is not for such a one.
pub fn forecast(
    write: &Write,
    (old, source): (Option<&Document>, Option<&[u8]>),
    (index, schema): (&Index, &Schema),
    grant: Grant,
    version: ClusterVersion,
) -> Option<Forecast> {
    let (limit, for_outgrown) = (grant.allowance, ForOutgrown::of(grant));
    let (old, extras) = (old.map(version_of), write.extras.as_deref());
    let live = old.as_ref().and_then(|old| Some((old, old.source.as_deref()?)));
    let old_cost = old.as_ref().map_or(0, |old| old.cost);
    let shown = source.or(live.map(|(_, source)| source)).filter(|_| extras.is_some_and(|extras| extras.show));
    let cost = cost_of_replacing(old_cost) + shown.map_or(0, |shown| of_showing(shown, schema)) as u64;
    if size_if_outgrown(old_cost).is_some() && for_outgrown.is_none() {
        return None;
    }
    let Some(source) = source else { return Some(Forecast { cost, columns: BTreeSet::new(), outcome: Ok(0) }) };

    let provenance = extras.and_then(|extras| extras.provenance.0.as_ref()).map(Precedent::Provenance);
    let precedent = provenance.or(live.map(|(old, source)| Precedent::Version(old, source)));
    let usable = precedent.filter(|_| limit >= MAX_GROWN_COST);
    let (mut analysis, meter) = (Analysis::default(), CostMeter::new(limit));
    let (group_rows, surcharge) = (&mut GroupRows::new(index), &mut 0);
    let mut pricing = Pricing { schema, group_rows, surcharge, for_outgrown, version };
    let outcome = pricing.analyse(source, usable, &mut analysis, &meter).map(|(kept, _)| kept);
    let is_open = |error: &Error| {
        let may_be_excused = precedent.is_some() && usable.is_none();
        error.kind == ErrorKind::NoRoom || is_too_costly(error) && (may_be_excused || meter.is_over())
    };
    if outcome.as_ref().is_err_and(is_open) {
        return None;
    }
    let columns = outcome.iter().flat_map(|_| analysis.covered().map(|(column, _)| column)).collect();
    Some(Forecast { cost: cost + meter.spent() + *surcharge, columns, outcome })
}

pub(crate) fn prepaid<'a>(item: &'a ItemRef) -> Option<&'a Prepaid> {
    item.extras.as_ref()?.prepaid.0.as_deref()
}

/// Other clients may have added to its document or to the mapping since its forecast.
pub(crate) fn with_margin(prepaid: &Prepaid) -> u64 {
    prepaid.cost.saturating_mul(2).saturating_add(MARGIN)
}

/// Fails a [guarded](epochal_model::Extras::is_guarded) write whose source has a field that the mapping would add.
#[cold]
pub(crate) fn guard(id: &str, source: &[u8], index: &Index, head: &EpochHead, meter: &CostMeter) -> Result<(), Error> {
    if look_closely(source, index, head, meter, |mut it, leave| it.would_grow_by(source, leave))? {
        return Err(ErrorKind::Overtaken.because(format!(
            "[{id}]: not applied: the document changed while this write's new fields were being mapped; send it again"
        )));
    }
    Ok(())
}

/// Has a source looked at, unless a glance finds all of its fields in the mapping. The meter pays for both.
pub(crate) fn look_closely<T: Default>(
    source: &[u8],
    index: &Index,
    head: &EpochHead,
    meter: &CostMeter,
    look: impl FnOnce(Discovery, Leave) -> Result<T, Error>,
) -> Result<T, Error> {
    let lacks_rules = head.being_filled.0.get(&index.id).is_some_and(|filling| filling.suspends_rules);
    let schema = &index.schema;
    let mut found = T::default();
    if schema.may_add_fields() || lacks_rules {
        let paths = schema.fields.len() + schema.objects.len();
        meter.charge(paths * (source.len() / BYTES_FOR_A_KEY).min(KEYS_AT_A_GLANCE))?;
        let leave = |bytes: usize| meter.charge(KEYS_AT_A_GLANCE * paths + 2 * bytes);
        let mut discovery = Discovery::new(schema).without_rules(lacks_rules);
        if discovery.may_grow_by(source, &leave) {
            // No gateway maps the fields of a source that is too large, so to send it again would be in vain.
            if head.cluster_version.0 >= ClusterVersion::V11 {
                check_size(source)?;
            }
            meter.charge(8 * schema.weight())?;
            found = look(discovery, &leave)?;
        }
        meter.charge(0)?;
    }
    Ok(found)
}

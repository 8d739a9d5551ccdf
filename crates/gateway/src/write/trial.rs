//! One write of a [rehearsal](super::rehearsal): what it will store, what that costs, and which fields it brings.

use crate::write::grants::{Bill, Purse, Tab};
use crate::write::rehearsal::leave;
use crate::write::targets::{Targets, blocked, is_for_a_limit, work_to_read};
use bytes::Bytes;
use epochal_compat::Since;
use epochal_coordinator::{Impact, MappingRoom};
use epochal_edits::{Forecast, forecast, foresee};
use epochal_model::cost::{CostMeter, Grant, MAX_DOCUMENT_COST, MAX_GROWN_COST, is_too_costly, is_too_far_outgrown};
use epochal_model::{Account, Action, Document, Epoch, Error, ErrorKind, Index, Schema, Unmappable, Update, Write};
use epochal_platform::{Deadline, in_proportion_to};
use epochal_script::MAX_RUN_COST;
use epochal_source::{Discovery, Leave};
use std::cell::Cell;

/// What a script is allowed, try after try. Only the first runs on the workers, and memory is charged for each.
const SCRIPT_COSTS: [u64; 3] = [500_000, MAX_RUN_COST / 16, 2 * MAX_RUN_COST];
/// The same for pricing a source. Half as many bytes are charged, since work is counted too.
const PRICING_COSTS: [u64; 6] = [
    MAX_DOCUMENT_COST >> 10,
    MAX_DOCUMENT_COST >> 6,
    MAX_DOCUMENT_COST >> 4,
    MAX_DOCUMENT_COST >> 2,
    MAX_DOCUMENT_COST,
    MAX_GROWN_COST,
];
/// A write that costs less is so far from any limit that no small edits of its document can take it there.
const SAFE_COST: u64 = MAX_DOCUMENT_COST / 16;

/// An outer error of its methods is the whole request's.
pub(super) struct Trial<'a, 'b> {
    pub write: &'a Write,
    pub position: u32,
    pub index: &'a Index,
    pub version: epochal_compat::ClusterVersion,
    pub copy_began: Option<Epoch>,
    pub discovery: &'b mut Discovery<'a>,
    pub room: &'b mut MappingRoom<'a>,
    /// There is none for a try whose grant does for any write.
    pub purse: Option<&'b mut Purse<'a>>,
    /// That of such a try. Its write is rehearsed in full, whatever memory its request may have. A gateway
    /// has [two of those](super::line::Line) in hand at most, and grants only what a node of its size can bear.
    pub grant: Option<Grant>,
    /// What it may spend on pricing a source without that.
    pub max_pricing: u64,
    /// See [`depends_on_source`](super::rehearsal::depends_on_source).
    pub reads_source: bool,
    /// Whether its partition has failed it for a field that an earlier rehearsal missed.
    pub was_unforeseen: bool,
    /// That of its document.
    pub tab: &'b mut Tab,
    /// What it is known to cost so far.
    pub cost: u64,
    /// Set if only its partition can tell what becomes of it.
    pub is_open: bool,
    pub scratch: &'b Account,
    pub deadline: Deadline,
}

enum Foreseen {
    /// It has no source if it is deleted.
    Changed(Document),
    /// The write fails, or changes nothing. Its partition says which.
    Unchanged,
    /// Its partition may be granted more.
    TooCostly,
    /// The same for a script, where it is its request's memory that has run out.
    Untried,
}

impl<'a, 'b> Trial<'a, 'b> {
    /// Maps what the write stores, and gives the version that it makes. It meets the one that an `earlier` write of its
    /// request has made, or else the one that was `found`.
    pub fn take(
        &mut self,
        found: Option<&Document>,
        earlier: Option<&Document>,
        targets: &mut Targets,
    ) -> Result<Option<Document>, Error> {
        if let Some(specimen) = specimen_in(self.write).filter(|_| earlier.or(found).is_none()) {
            return self.map(specimen)?.or_else(|error| self.refuse(error, specimen, targets)).map(|()| None);
        }
        let is_script = matches!(self.write.action, Action::Script(_));
        let foreseen = self.foresee(earlier.or(found))?;
        self.is_open = matches!(foreseen, Foreseen::TooCostly | Foreseen::Untried);
        // A script that its request lacks the memory to run would fail alike for ever, if it adds a field. Its second try is run in any case.
        let must_wait =
            self.is_open && self.was_unforeseen || matches!(foreseen, Foreseen::Untried) && self.reads_source;
        if let Some(purse) = self.purse.as_mut().filter(|_| must_wait) {
            targets.refusals.insert(self.position, purse.refuse());
            return Ok(None);
        }
        let may_guard = is_script || !self.is_open;
        let mut new = if let Foreseen::Changed(new) = foreseen { Some(new) } else { None };
        let mut refusal = None;
        if let Some(source) = new.as_ref().and_then(|new| new.source.clone())
            && let Err(error) = self.map_if_stored(earlier.or(found), &source)?
        {
            // Its partition could only fail it for its unmapped fields, which would hide the reason.
            if error.kind == ErrorKind::NoRoom || is_script && is_too_costly(&error) {
                return self.refuse(error, &source, targets).map(|()| None);
            } else if is_too_far_outgrown(&error) {
                targets.refusals.insert(self.position, error);
                return Ok(None);
            }
            (new, refusal) = (None, Some((error, source)));
        }
        if is_script {
            // Its `upsert` is stored after all if another client deletes the document first.
            if refusal.is_none() && self.spells_out_a_new_field()? {
                targets.guarded.insert(self.position);
            }
            return Ok(new);
        }
        // The version that was found, if a patch would carry unmapped fields along from it.
        let mut carried = None;
        if let (Action::Update(_), Some(found @ Document { source: Some(source), .. })) = (&self.write.action, found) {
            carried = self.has_new_field(source)?.then_some(found);
        }
        match (refusal, carried.filter(|_| earlier.is_none())) {
            (Some((error, source)), None) => return self.refuse(error, &source, targets).map(|()| None),
            (Some((error, _)), Some(found)) => self.refuse_on(found, error, targets),
            (None, _) => {}
        }
        if !may_guard {
            self.map_alternatives(carried, targets)?;
        } else if carried.is_some() || self.spells_out_a_new_field()? {
            targets.guarded.insert(self.position);
        }
        Ok(new.filter(|_| !targets.refusals.contains_key(&self.position)))
    }

    /// For a write that another to its document follows. Puts it on the tab, and gives its version unless that will be refused.
    pub fn settle(&mut self, old: Option<&Document>, new: Option<Document>, is_prepaid: bool) -> Option<Document> {
        let source = new.as_ref().and_then(|new| new.source.as_deref());
        let Some(forecast) = self.pricer()(self.discovery.schema(), old, source) else {
            self.is_open = true;
            return new;
        };
        if self.purse.is_some() && !is_prepaid {
            put_on(
                self.tab,
                (self.position, self.cost),
                &forecast,
                source.unwrap_or_default(),
                self.discovery.schema(),
            );
        }
        Some(Document { cost: Since(forecast.outcome.ok()?), ..new? })
    }

    /// The least that another client's write to its document must do for this one not to store its new fields.
    pub fn least_upset(&self, found: Option<&Document>) -> Impact {
        match self.write.action {
            _ if has_condition(self.write) || self.reads_source || self.cost > SAFE_COST || self.is_open => {
                Impact::Edit
            }
            // Two small patches may have too many nested objects between them.
            Action::Update(_) if !self.discovery.schema().nested.is_empty() => Impact::Edit,
            _ if is_whole(self.write) => Impact::Any,
            Action::Update(_) if found.is_some_and(|found| found.source.is_some()) => Impact::Removal,
            _ => Impact::Edit,
        }
    }

    /// The work of deciding it, in bytes scanned.
    pub fn work(&self, found: Option<&Document>) -> usize {
        let of_script = if let Action::Script(_) = self.write.action { work_to_run(SCRIPT_COSTS[0]) } else { 0 };
        work_to_read(found.map_or(0, Document::bytes), self.index) + of_script
    }

    /// Maps the source that it comes to, unless its partition would turn that down for its cost.
    fn map_if_stored(&mut self, old: Option<&Document>, source: &[u8]) -> Result<Result<(), Error>, Error> {
        if self.purse.as_ref().is_some_and(|purse| purse.is_spent()) {
            let would_grow = self.reading(source, |discovery, _, leave| discovery.would_grow_by(source, leave))?;
            let purse = self.purse.as_mut();
            return Ok(would_grow.and_then(|would| purse.filter(|_| would).map_or(Ok(()), |it| Err(it.refuse()))));
        }
        let (price, index, of_deciding) = (self.pricer(), self.index, (self.position, self.cost));
        let (mut purse, mut tab, mut cost) = (self.purse.take(), std::mem::take(self.tab), Some(0));
        // A small patch of a great document must not need the memory for all of that.
        let news = match &self.write.action {
            Action::Update(update) if !self.reads_source && old.is_some_and(|old| old.source.is_some()) => {
                &update.patch
            }
            _ => source,
        };
        let mut accept = |room: &mut MappingRoom,
                          grown: &Schema,
                          (before, after),
                          check: &dyn Fn(&[u8]) -> Result<(), Error>| {
            let mut take_room = || room.take(before, after).map_err(blocked);
            let forecast = price(grown, old, Some(source));
            cost = forecast.as_ref().map(|forecast| forecast.cost);
            match (forecast, &mut purse) {
                (Some(Forecast { outcome: Err(error), .. }), _) => Err(error),
                (Some(_), None) => take_room(),
                (None, None) => check(news).and_then(|()| take_room()),
                (None, Some(purse)) => Err(purse.refuse()),
                (Some(forecast), Some(purse)) => {
                    put_on(&mut tab, of_deciding, &forecast, source, grown);
                    purse.pay(&mut tab, (index, grown, after - before), take_room).inspect_err(|_| _ = tab.bills.pop())
                }
            }
        };
        let outcome = self.reading(source, |discovery, room, leave| {
            discovery.read_judged(source, leave, |grown, weights, check| accept(room, grown, weights, check))
        });
        (self.purse, *self.tab) = (purse, tab);
        (self.cost, self.is_open) = (self.cost + cost.unwrap_or(0), cost.is_none());
        outcome
    }

    /// Prices the write under a mapping, given the version that it meets and the source that it comes to. In a first try, that
    /// gives `None` for an outgrown document, or if the request lacks the memory.
    fn pricer(&self) -> impl Fn(&Schema, Option<&Document>, Option<&[u8]>) -> Option<Forecast> + use<'a, 'b> {
        let Trial { write, index, scratch, deadline, grant, max_pricing, version, .. } = *self;
        move |schema, old, source| {
            let price = |grant: Grant| {
                let work = work_to_run(grant.allowance);
                in_proportion_to(work, || forecast(write, (old, source), (index, schema), grant, version))
            };
            if let Some(grant) = grant {
                return price(grant);
            }
            let mut limits = PRICING_COSTS
                .into_iter()
                .take_while(|&it| it <= max_pricing && leave(scratch, deadline, it as usize / 2).is_ok());
            limits.find_map(|allowance| price(Grant { allowance, ..Grant::default() }))
        }
    }

    /// Maps whatever else a write that cannot be guarded might store.
    fn map_alternatives(&mut self, carried: Option<&Document>, targets: &mut Targets) -> Result<(), Error> {
        for source in self.write.action.sources() {
            // It may have any fault for which its partition would refuse it.
            if let Err(error) = self.map(source)?
                && !(error.kind == ErrorKind::BadDocument && self.can_never_fit(source)?)
            {
                return self.refuse(error, source, targets);
            }
        }
        let Some(found) = carried else { return Ok(()) };
        let merged = match self.foresee(Some(found))? {
            Foreseen::Changed(new) => new.source,
            Foreseen::Unchanged => None,
            Foreseen::TooCostly | Foreseen::Untried => found.source.clone(),
        };
        if let Some(merged) = merged
            && let Err(error) = self.map(&merged)?
        {
            self.refuse_on(found, error, targets);
        }
        Ok(())
    }

    fn refuse(&mut self, error: Error, source: &Bytes, targets: &mut Targets) -> Result<(), Error> {
        let has_choice =
            matches!(&self.write.action, Action::Update(Update { patch, upsert: Some(it), .. }) if it != patch);
        if matches!(error.kind, ErrorKind::BadDocument | ErrorKind::UnmappedField) && !is_for_a_limit(&error) {
            if !has_choice && self.can_never_fit(source)? {
                targets.lasting.insert(self.position);
            } else {
                let paths = self.reading(source, |discovery, _, leave| discovery.unknown_paths(source, leave))?;
                targets.rest_on(self.position, self.index.id, paths);
            }
        }
        targets.refusals.insert(self.position, error);
        Ok(())
    }

    /// Refuses a patch just if it meets this version. Any later one had its fields mapped as it was written.
    fn refuse_on(&self, found: &Document, error: Error, targets: &mut Targets) {
        targets.unmappable.insert(self.position, Unmappable { seq: found.seq, error });
    }

    fn foresee(&mut self, old: Option<&Document>) -> Result<Foreseen, Error> {
        let bytes = self.write.action.bytes() + old.map_or(0, Document::bytes);
        let mut attempt = |limit, work| {
            let meter = CostMeter::new(limit);
            let new = in_proportion_to(work, || foresee(self.write, old, self.index, self.copy_began, &meter));
            self.cost = meter.spent();
            (!meter.is_over()).then(|| new.map_or(Foreseen::Unchanged, Foreseen::Changed))
        };
        leave(self.scratch, self.deadline, bytes)?;
        let has_memory_for = |limit: u64| {
            self.grant.is_some() || leave(self.scratch, self.deadline, limit.min(MAX_RUN_COST) as usize).is_ok()
        };
        let foreseen = match self.write.action {
            Action::Script(_) => SCRIPT_COSTS.into_iter().find_map(|limit| match has_memory_for(limit) {
                true => attempt(limit, work_to_run(limit)),
                false => Some(Foreseen::Untried),
            }),
            _ => attempt(MAX_DOCUMENT_COST, bytes),
        };
        Ok(foreseen.unwrap_or(Foreseen::TooCostly))
    }

    fn map(&mut self, source: &[u8]) -> Result<Result<(), Error>, Error> {
        self.reading(source, |discovery, room, leave| {
            discovery.read_with_leave(source, leave, |before, after| room.take(before, after).map_err(blocked))
        })
    }

    pub fn spells_out_a_new_field(&mut self) -> Result<bool, Error> {
        self.write.action.sources().try_fold(false, |has_one, source| Ok(has_one || self.has_new_field(source)?))
    }

    fn has_new_field(&mut self, source: &[u8]) -> Result<bool, Error> {
        self.reading(source, |discovery, _, leave| discovery.would_grow_by(source, leave).unwrap_or(true))
    }

    fn can_never_fit(&mut self, source: &[u8]) -> Result<bool, Error> {
        self.reading(source, |discovery, _, leave| {
            discovery.check_fit(source, leave).is_err_and(|error| error.kind == ErrorKind::BadDocument)
        })
    }

    /// Has a source read, with leave whose refusal fails the request.
    fn reading<T>(
        &mut self,
        source: &[u8],
        read: impl FnOnce(&mut Discovery, &mut MappingRoom, Leave) -> T,
    ) -> Result<T, Error> {
        let refusal = Cell::new(None);
        let leave = |bytes: usize| {
            let outcome = leave(self.scratch, self.deadline, source.len() + bytes);
            outcome.inspect_err(|error| refusal.set(Some(error.clone())))
        };
        leave(0)?;
        let work = work_to_read(source.len(), self.index);
        let outcome = in_proportion_to(work, || read(self.discovery, self.room, &leave));
        refusal.take().map_or(Ok(outcome), Err)
    }
}

/// Adds the write at a position, which has cost so much to decide.
fn put_on(tab: &mut Tab, (position, cost): (u32, u64), forecast: &Forecast, source: &[u8], schema: &Schema) {
    let keys = source.iter().filter(|&&byte| byte == b':').count() as u64;
    tab.bills.push((position, Bill { cost: cost + forecast.cost, keys, compared: keys * schema.fields.len() as u64 }));
    tab.columns.extend(&forecast.columns);
    tab.columns.sort();
    tab.columns.dedup();
}

/// Whether it stores all that it spells out, if it stores anything.
fn is_whole(write: &Write) -> bool {
    match &write.action {
        Action::Update(Update { patch, upsert, .. }) => upsert.as_ref() == Some(patch),
        action => matches!(action, Action::Index(_) | Action::Create(_)),
    }
}

fn has_condition(write: &Write) -> bool {
    let has_version = write.extras.as_ref().is_some_and(|extras| extras.version.is_some());
    has_version || write.if_seq.is_some() || matches!(write.action, Action::Create(_))
}

/// The document whose fields `epochal import` wants mapped, though it has only the right to write. All of its releases ask for
/// that by a write which must fail, to an id that nobody else would choose.
fn specimen_in(write: &Write) -> Option<&Bytes> {
    let (Action::Index(specimen), Some(0)) = (&write.action, write.if_seq) else { return None };
    let random = write.id.as_ref()?.strip_prefix("import-")?;
    (random.len() == 32 && random.bytes().all(|byte| byte.is_ascii_hexdigit())).then_some(specimen)
}

/// A cost, in bytes scanned.
fn work_to_run(cost: u64) -> usize {
    cost as usize / 32
}

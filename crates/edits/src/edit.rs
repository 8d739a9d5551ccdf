//! What writes do to documents: each is checked against the old version, and yields a new one and changes to postings.
//!
//! All of this runs on every replica of a partition. It must give the same result on each, and must not fail on any
//! input, since a write that stops one replica would stop them all. Whatever is wrong becomes that item's error.
//! Nor may any input make it take long: each item is metered, and changes nothing until its request has paid in full.

use crate::budget::{Bill, Budget, ForOutgrown, Payer};
use crate::change_log::{LoggedChange, Recorder};
use crate::decision::{Effect, Rules, decide, detects_noop, mirrors, next_number, routing};
use crate::documents::{KeptSeq, Stamp, Stored, Version, store};
use crate::oversight::Oversight;
use crate::panics::{guarded, read_guarded};
use crate::prices::{self, GroupRows};
use crate::pricing::{Precedent, Pricing, cost_of_replacing, size_if_outgrown};
use crate::vectors::{Given, NO_ROW, SPLICED_BYTE_COST, VectorFields, Vectors};
use crate::{codebook, foresight, scripted};
use bytes::Bytes;
use epochal_compat::ClusterVersion;
use epochal_events::{Event, emit};
use epochal_indexer::{Indexers, Width};
use epochal_model::cost::{CostMeter, MAX_DOCUMENT_COST};
use epochal_model::{
    Action, Change, EpochHead, Error, ErrorKind, FieldKind, GroupId, Index, NewRevision, Schema, Seq, SourceFilter,
    Unmappable, VectorExtras, Written,
};
use epochal_platform::Host;
use epochal_routes::messages::ItemRef;
use epochal_source::{Analysis, Discovery, Projection};
use epochal_store::{ChangeWriter, Snapshot};
use hashbrown::{HashMap, HashSet};
use std::borrow::Cow;

/// A version whose rows cost more has a wide row, which a node holds once for all of its groups. One that catches up has
/// several versions waiting for a flush in every group, and the smallest must bear that.
const MAX_COST_OF_USUAL_ROWS: u64 = MAX_DOCUMENT_COST / 4;

/// A smaller feed, as where groups are many, is sorted within the first level of cache, and its bytes are what it costs. A
/// simulation shrinks this for all of its nodes alike.
const MIN_STRIPED_MENTIONS: usize = 1024;
const MIN_STRIPED_MENTIONS_BEFORE_V11: usize = 2048;

/// A dry run numbers its versions from here, above any real seq.
pub const DRY_RUN_SEQ: Seq = 1 << 48;

/// How many documents are looked up together, so that their cache misses overlap.
const LOOKUPS: usize = 64;
/// A blob buffer that a larger document has stretched is given up.
const MAX_RETAINED_BYTES: usize = 1 << 20;

/// Applies writes. It keeps nothing from one call to the next but its buffers.
#[derive(Default)]
pub struct Editor<'o> {
    old: Analysis,
    new: Analysis,
    blob: Vec<u8>,
    pub(crate) oversight: Option<&'o mut dyn Oversight>,
}

/// What came of one epoch's writes to one index.
#[derive(Default)]
pub struct Edited {
    /// By item, with its document's source if it asked for that.
    pub outcomes: Vec<Result<(Written, Option<Bytes>), Error>>,
    /// The changes to the partition's own store, chunk by chunk.
    pub documents: Vec<Bytes>,
    /// Likewise those to the index's [table of vectors](epochal_model::IndexId::vectors).
    pub vectors: Vec<Bytes>,
    /// Likewise those to the index's change log, if it is followed.
    pub change_log: Vec<Bytes>,
    /// For each chunk, the changes for each group that has any, and then their wide rows.
    pub feeds: Vec<(GroupId, Bytes)>,
}

/// One chunk's writes, so far.
struct Edit<'a> {
    index: &'a Index,
    head: &'a EpochHead,
    before: &'a Snapshot,
    /// The new versions that may be needed again.
    written: HashMap<&'a str, Version<'a>>,
    /// Whether that of the present item is one of them.
    is_needed_again: bool,
    /// The documents that have to wait for a restore, by request. Its later writes to them fail alike, to keep their order.
    held_back: HashMap<(Payer, &'a str), Error>,
    next_seq: Seq,
    budget: &'a mut Budget,
    group_rows: GroupRows,
    documents: ChangeWriter,
    vector_fields: VectorFields<'a>,
    vectors: ChangeWriter,
    /// The ids of the codebooks that have a new revision.
    revised: Vec<&'a str>,
    recorder: Option<Recorder>,
    postings: Indexers,
    /// What the present item has cost beyond the most that it had to pay beforehand.
    surcharge: u64,
}

impl<'o> Editor<'o> {
    /// One that a salvage can overrule.
    pub fn overseen_by(oversight: &'o mut dyn Oversight) -> Editor<'o> {
        Editor { oversight: Some(oversight), ..Editor::default() }
    }

    fn is_in_doubt(&self, item: &ItemRef) -> bool {
        self.oversight.as_ref().is_some_and(|it| it.is_in_doubt(item))
    }

    /// Like [`Editor::edit`], for the writes of one [chunk](crate::chunks).
    pub(crate) fn edit_chunk(
        &mut self,
        host: &Host,
        (index, head): (&Index, &EpochHead),
        before: &Snapshot,
        next_seq: Seq,
        items: &[(&ItemRef, Payer)],
        budget: &mut Budget,
    ) -> Edited {
        let documents = ChangeWriter::with_capacity(items.len(), items.len());
        let is_v11 = head.cluster_version.0 >= ClusterVersion::V11;
        let min_striped = if is_v11 { MIN_STRIPED_MENTIONS } else { MIN_STRIPED_MENTIONS_BEFORE_V11 };
        let mut edit = Edit {
            index,
            head,
            before,
            written: HashMap::new(),
            is_needed_again: false,
            held_back: HashMap::new(),
            next_seq,
            budget,
            group_rows: GroupRows::new(index),
            documents,
            vector_fields: VectorFields::of(&index.schema, head.cluster_version.0),
            vectors: ChangeWriter::default(),
            revised: Vec::new(),
            recorder: head.recorded.0.get(&index.id).map(|&recording| Recorder::new(recording, head.epoch)),
            postings: Indexers::with_capacity(index, items.len())
                .sorting_below(host.limit(min_striped))
                .for_version(head.cluster_version.0),
            surcharge: 0,
        };
        let prepaid = items.iter().filter_map(|(item, _)| foresight::prepaid(item));
        edit.group_rows.use_columns(prepaid.flat_map(|it| it.columns.iter().copied()));
        let mut outcomes = Vec::with_capacity(items.len());
        let mut is_written_again = written_again(items).into_iter();
        for items in items.chunks(LOOKUPS) {
            let rows = before.find_all(items.iter().map(|(item, _)| item.id.as_bytes()));
            // To a salvage, a document whose vectors are lost is lost as a whole.
            let is_whole = |row: &Stored| self.oversight.is_none() || !row.lacks_vectors(before);
            let rows = Vec::from_iter(rows.into_iter().map(|row| row.map(Stored::of).filter(is_whole)));
            outcomes.extend(items.iter().zip(rows.iter().map(Option::as_ref)).map(|(&(item, payer), row)| {
                edit.is_needed_again = is_written_again.next() == Some(true) || self.is_in_doubt(item);
                let outcome = edit.apply_in_order(item, payer, row, self);
                edit.tell_salvage(outcome.as_ref().map(|(written, _)| written.change), item, row, self);
                outcome
            }));
        }
        self.blob.clear();
        self.blob.shrink_to(MAX_RETAINED_BYTES);
        let change_log = Vec::from_iter(edit.recorder.and_then(Recorder::finish));
        let vectors = Vec::from_iter(Some(edit.vectors.finish()).filter(|rows| !rows.is_empty()));
        Edited {
            outcomes,
            change_log,
            vectors,
            documents: vec![edit.documents.finish()],
            feeds: edit.postings.finish(),
        }
    }
}

/// What an update's answer has of a source. The mapping's filter is applied here, since a retry may
/// be given the result when the mapping is gone.
fn as_shown(
    source: &[u8],
    schema: &Schema,
    version: ClusterVersion,
    meter: &CostMeter,
) -> Result<Option<Bytes>, Error> {
    meter.charge(prices::of_showing(source, schema))?;
    match &schema.options.0.source {
        SourceFilter::All => Ok(Some(Bytes::copy_from_slice(source))),
        SourceFilter::Nothing => Ok(None),
        filter => {
            let mut shown = Vec::new();
            let projection =
                if version >= ClusterVersion::V11 { Projection::of_mapping(schema) } else { Projection::new(filter) };
            projection.apply(source, &mut shown);
            Ok(Some(shown.into()))
        }
    }
}

/// Does for removing a version, since numbers have no postings. To read tens of millions of them again would take seconds.
#[cold]
fn without_copies_of_numbers(schema: &Schema) -> Box<Schema> {
    Box::new(schema.with_only(|id| {
        let field = schema.field(id);
        let may_have_terms = matches!(field.kind, FieldKind::Text | FieldKind::Keyword | FieldKind::Boolean);
        may_have_terms || field.variety().is_some() || field.name == field.path
    }))
}

fn vector_extras<'a>(item: &'a ItemRef) -> Option<&'a VectorExtras> {
    item.extras.as_ref()?.vectors.0.as_deref()
}

/// For each write, whether a later one has the same id.
fn written_again(items: &[(&ItemRef, Payer)]) -> Vec<bool> {
    let mut later = HashSet::with_capacity(items.len());
    let mut answers = Vec::from_iter(items.iter().rev().map(|(item, _)| !later.insert(item.id)));
    answers.reverse();
    answers
}

impl<'a> Edit<'a> {
    /// Makes a write, unless an earlier one of its request and document is to be sent again. `row` is what the store had
    /// for this id before the epoch.
    fn apply_in_order(
        &mut self,
        item: &'a ItemRef<'a>,
        payer: Payer,
        row: Option<&Stored>,
        buffers: &mut Editor,
    ) -> Result<(Written, Option<Bytes>), Error> {
        if let Some(VectorExtras::Revision(revision)) = vector_extras(item) {
            return Ok((self.revise(item.id, revision), None));
        }
        if let Some(error) = self.held_back.get(&(payer, item.id)) {
            return Err(error.clone());
        }
        self.pay_for(item, payer, row, buffers).inspect_err(|error| {
            // The budget itself refuses all that follows an item for which it had no room, unless that is prepaid.
            let is_up_to_the_budget = error.kind == ErrorKind::NoRoom && foresight::prepaid(item).is_none();
            if !is_up_to_the_budget && error.kind.is_temporary() {
                self.held_back.insert((payer, item.id), error.clone());
            }
        })
    }

    /// It takes its seq whatever comes of it, so that no document's depends on a codebook.
    fn revise(&mut self, id: &'a str, revision: &NewRevision) -> Written {
        let (seq, epoch) = (self.next_seq, self.head.epoch);
        self.next_seq += 1;
        if self.revised.contains(&id) || !codebook::revise(self.before, &mut self.vectors, (id, seq, epoch), revision) {
            return Written { change: Change::Noop, version: 0, seq };
        }
        self.revised.push(id);
        if seq < DRY_RUN_SEQ {
            emit(Event::Revised { index: &self.index.name, epoch: epoch.0, seq, encoded: &revision.encoded });
        }
        Written { change: Change::Updated, version: 0, seq }
    }

    /// Makes a write if its request can afford it.
    fn pay_for(
        &mut self,
        item: &'a ItemRef<'a>,
        payer: Payer,
        row: Option<&Stored>,
        buffers: &mut Editor,
    ) -> Result<(Written, Option<Bytes>), Error> {
        let old_cost = match self.written.get(item.id) {
            Some(old) => old.cost,
            None => row.map_or(0, |row| row.cost),
        };
        let first_cost = cost_of_replacing(old_cost);
        let prepaid = foresight::prepaid(item).map_or(0, foresight::with_margin);
        let available = self.budget.available(payer, prepaid);
        let for_outgrown = self.budget.for_outgrown(payer);
        let old_size = size_if_outgrown(old_cost);
        if self.budget.has_given_up() || first_cost > available || old_size.is_some() && for_outgrown.is_none() {
            return Err(self.budget.refuse(payer, prepaid));
        }
        if item.action == Action::Reissue {
            self.budget.admit_reissue(old_cost)?;
        }
        let meter = CostMeter::new(available - first_cost);
        let known_keywords = self.postings.distinct_keywords();
        let cost_of_texts = |postings: &Indexers| {
            prices::COMPANION_BYTE * postings.companion_bytes() + prices::POSITION * postings.position_numbers()
        };
        let of_earlier_texts = cost_of_texts(&self.postings);
        self.surcharge = old_size.unwrap_or(0) / 2;
        let outcome = self.write(item, row, buffers, &meter, for_outgrown);
        let is_unpaid = meter.is_over() || outcome.as_ref().is_err_and(|error| error.kind == ErrorKind::NoRoom);
        let outcome = if is_unpaid { Err(self.budget.refuse(payer, prepaid)) } else { outcome };
        if self.surcharge > 0 {
            // They are far larger than their sources suggest, and would be kept until the partition's next write.
            (buffers.old, buffers.new) = Default::default();
        }
        // This is known too late to refuse the item, but is small, and counts against the request's later ones.
        let of_texts = (cost_of_texts(&self.postings) - of_earlier_texts) as u64;
        self.budget.pay(Bill {
            payer,
            prepaid,
            // An analyzer that has failed may have looked whether there was room for terms that it never charged for.
            needed: match &outcome {
                Err(error) if error.kind == ErrorKind::BadDocument => available,
                _ => first_cost + meter.spent(),
            },
            cost: first_cost + meter.spent() + of_texts + self.surcharge,
            distinct_keywords: self.postings.distinct_keywords() - known_keywords,
            columns: Some(self.group_rows.columns(self.index.id)),
        });
        outcome
    }

    fn tell_salvage(
        &self,
        outcome: Result<Change, &Error>,
        item: &ItemRef,
        row: Option<&Stored>,
        buffers: &mut Editor,
    ) {
        if let Some(oversight) = buffers.oversight.as_mut().filter(|it| it.is_in_doubt(item)) {
            let stored = row.and_then(|row| row.version(self.head.time, &mut buffers.blob));
            let last = self.written.get(item.id).or(stored.as_ref()).map(|last| last.whole(self.before));
            oversight.conclude(self.head.epoch, item, outcome, last.as_ref());
        }
    }

    fn write(
        &mut self,
        item: &'a ItemRef<'a>,
        row: Option<&Stored>,
        buffers: &mut Editor,
        meter: &CostMeter,
        for_outgrown: Option<ForOutgrown>,
    ) -> Result<(Written, Option<Bytes>), Error> {
        let id = item.id;
        let schema = &self.index.schema;
        let old = match self.written.get(id) {
            Some(old) => Some(old.borrowed()),
            None => match row {
                Some(row) => row.version(self.head.time, &mut buffers.blob),
                None => buffers.oversight.as_ref().and_then(|it| it.rescued(item)),
            },
        };
        let before = self.before;
        if let Some(oversight) = &mut buffers.oversight {
            oversight.admit(self.head.epoch, item, old.as_ref().map(|old| old.whole(before)).as_ref())?;
        }
        let filling = self.head.being_filled.0.get(&self.index.id);
        let deletion = match &old {
            Some(old) => old.source.is_none().then_some(old.stamp),
            None => row.and_then(|row| row.kept_deletion(self.head.time)),
        };
        // A tombstone is an old version too, but not a live one.
        let live = old.as_ref().and_then(|old| Some((old, old.source.as_deref()?)));
        let extras = item.extras.as_deref();
        let number =
            next_number(id, old.as_ref().filter(|_| !mirrors(item)), extras.and_then(|extras| extras.version))?;
        let number = buffers.oversight.as_ref().map_or(number, |it| it.number(item, number));
        if let Some(Unmappable { seq, error }) = extras.and_then(|extras| extras.unmappable.0.as_ref())
            && live.is_some_and(|(old, _)| old.stamp.seq == *seq)
        {
            return Err(error.clone());
        }
        let cluster_version = self.head.cluster_version.0;
        let show = |source: Option<&[u8]>, vectors: Option<&Vectors>| {
            let Some(source) = source.filter(|_| extras.is_some_and(|extras| extras.show)) else { return Ok(None) };
            as_shown(
                vectors.map(|vectors| vectors.splice(source, before)).as_deref().unwrap_or(source),
                schema,
                cluster_version,
                meter,
            )
        };
        // Postings are removed by making them again, so fields that were mapped since must stay out of it.
        let extent = |old: &Version| schema.extent_at(old.stamp.epoch).unwrap_or(schema.extent());
        let old_vectors = old.as_ref().and_then(|old| old.vectors.as_ref());
        let updated = old.as_ref().filter(|old| old.vectors.is_some() && item.action.is_update());
        let spares_vectors =
            updated.is_some_and(|old| self.vector_fields.are_spared_by(&item.action, extent(old).fields));
        let spliced = updated.filter(|_| !spares_vectors).map(|old| old.whole(before));
        if let Some(whole) = spliced.as_ref().and_then(|old| old.source.as_ref()) {
            meter.charge(SPLICED_BYTE_COST * whole.len())?;
        }

        let is_guarded = extras.is_some_and(|extras| extras.is_guarded.0);
        let copy_began = filling.and_then(|filling| filling.replaces_before);
        // What the document becomes, if anything changes.
        let effect = match item.action {
            _ if !buffers.oversight.as_ref().is_some_and(|it| it.is_borne_out(item)) => {
                let rules = Rules {
                    copy_began,
                    may_be_filled: filling.is_some(),
                    run: &|update, context| scripted::run(update, context, is_guarded, self.index, self.head, meter),
                };
                guarded(|| decide(item, spliced.as_ref().or(old.as_ref()), deletion, rules, meter))?
            }
            Action::Index(source) | Action::Create(source) => Effect::Store(source.into()),
            _ => Effect::Delete,
        };
        let source = match effect {
            Effect::Store(source) => Some(source),
            Effect::Delete => None,
            Effect::Leave(written) => {
                let source = live.filter(|_| written.change == Change::Noop).map(|(_, source)| source);
                return Ok((written, show(source, old_vectors)?));
            }
        };
        // Its gateway refuses unknown fields, but a restore may have brought the document only after that had looked.
        let is_patched = live.is_some() && matches!(item.action, Action::Update(_));
        if let Some(merged) = source.as_deref().filter(|_| is_patched && filling.is_some_and(|it| it.suspends_rules)) {
            let leave = |_| meter.charge(prices::KEYS_AT_A_GLANCE * (schema.fields.len() + schema.objects.len()));
            let mut discovery = Discovery::new(schema).without_rules(true);
            guarded(|| discovery.read_with_leave(merged, &leave, |_, _| Ok(())))?;
        }
        if let Some(source) = source.as_deref().filter(|_| is_guarded && !matches!(item.action, Action::Script(_))) {
            guarded(|| foresight::guard(id, source, self.index, self.head, meter))?;
        }
        let (seq, fields) = (self.next_seq, &self.vector_fields);
        let given = match vector_extras(item) {
            Some(VectorExtras::Filings(it)) if it.index == self.index.id && self.head.epoch <= it.valid_until => {
                &it.each[..]
            }
            _ => &[],
        };
        let given = Given { filings: given, has_lanes: cluster_version >= ClusterVersion::V11 };
        let (source, vectors) = match (source, old_vectors) {
            (None, _) => (None, None),
            (source, old) if item.action == Action::Reissue => (source, old.map(|old| old.refiled(given))),
            (Some(lean), Some(old)) if spares_vectors => {
                let vectors = guarded(|| fields.carry(&lean, old, meter))?;
                (Some(lean), Some(vectors))
            }
            (Some(whole), old) => match guarded(|| fields.lift(&whole, seq, (old, given), meter))? {
                Some((lean, vectors)) => (Some(lean.into()), Some(vectors)),
                None => (Some(whole), None),
            },
        };
        // A patch may spell the same vectors otherwise.
        if let (Action::Update(update), Some((old, lean))) = (&item.action, live)
            && !spares_vectors
            && vectors.as_ref().is_some_and(|new| new.seq != seq)
            && detects_noop(update, old, copy_began)
            && let Some((patch, _)) = guarded(|| fields.lift(update.patch, seq, (None, given), meter))?
            && guarded(|| epochal_source::merge_metered(lean, &patch, meter))?.is_none()
        {
            return Ok((old.stamp.written(Change::Noop), show(Some(lean), old_vectors)?));
        }
        let vectors = vectors.map(|it| if it.seq == NO_ROW { Vectors { seq, ..it } } else { it });
        let shown = show(source.as_deref(), vectors.as_ref())?;

        // The new version is analysed and paid for. A reissue keeps all that a client could see of the old one.
        let (stamp, routing, (cost, cost_of_rows)) = match (live.filter(|_| item.action == Action::Reissue), &source) {
            (Some((old, source)), _) => {
                meter.charge(old.cost.min(MAX_DOCUMENT_COST) as usize)?;
                self.surcharge += size_if_outgrown(old.cost).unwrap_or(0);
                read_guarded(&mut buffers.new, |it| it.read_again(schema, extent(old), source, None))?;
                let quote = self.group_rows.quote(&buffers.new);
                meter.charge(quote.places)?;
                self.group_rows.add(&buffers.new, &quote);
                if seq < DRY_RUN_SEQ {
                    emit(Event::Reissued { index: &self.index.name, epoch: self.head.epoch.0, seq, id });
                }
                (old.stamp, old.routing.as_deref().map(|routing| routing.to_vec().into()), (old.cost, quote.values))
            }
            (None, source) => {
                let precedent = match extras.and_then(|extras| extras.provenance.0.as_ref()) {
                    Some(provenance) => Some(Precedent::Provenance(provenance)),
                    None => live.map(|(old, source)| Precedent::Version(old, source)),
                };
                let mut pricing = Pricing {
                    schema,
                    group_rows: &mut self.group_rows,
                    surcharge: &mut self.surcharge,
                    for_outgrown,
                    version: self.head.cluster_version.0,
                };
                let analyse = |source| pricing.analyse(source, precedent, &mut buffers.new, meter);
                let costs = source.as_deref().map(analyse).transpose()?.unwrap_or_default();
                // Any routing reaches a document that has none. A patch must not hide it from those who give none.
                let stays_unrouted = item.action.is_update() && live.is_some_and(|(old, _)| old.routing.is_none());
                let routing = routing(item).filter(|_| !stays_unrouted).map(Cow::Borrowed);
                let original = extras.and_then(|extras| extras.original.0).filter(|_| source.is_some());
                let (seq, original_epoch) = (original.map_or(seq, |it| it.seq), original.map(|it| it.epoch));
                (Stamp { number, seq, epoch: self.head.epoch, original_epoch }, routing, costs)
            }
        };

        let is_wide = cost_of_rows as u64 > MAX_COST_OF_USUAL_ROWS;
        let width = if is_wide { Width::Wide } else { Width::Usual };

        let keeps_seq = item.action == Action::Reissue;
        let original = extras.and_then(|extras| extras.original.0);
        let original_seq = original.map(|it| it.seq);
        let kept_seq = match live.filter(|_| keeps_seq) {
            Some((old, _)) => Some(KeptSeq::Reissued(old.kept_seq.map_or(old.seq, KeptSeq::seq))),
            // Searches take a row's own seq for an upper bound of this.
            None => original_seq.filter(|&original| source.is_some() && original <= seq).map(KeptSeq::Mirrored),
        };

        // It has been paid for, so from here on things change: first the postings, and then the row.
        let is_cut_down =
            live.is_some_and(|(old, _)| size_if_outgrown(old.cost).is_some()) && size_if_outgrown(cost).is_none();
        let lighter = is_cut_down.then(|| without_copies_of_numbers(schema));
        let of_old = lighter.as_deref().unwrap_or(schema);
        vectors.iter().for_each(|vectors| vectors.file(&mut buffers.new));
        let change = match (live, &source) {
            (None, Some(_)) => {
                self.postings.add(seq, id, &buffers.new, width);
                Change::Created
            }
            (Some((old, old_source)), Some(source)) => {
                let next = (!is_cut_down).then_some((&source[..], &buffers.new));
                read_guarded(&mut buffers.old, |it| it.read_again(of_old, extent(old), old_source, next))?;
                old_vectors.inspect(|vectors| vectors.file(&mut buffers.old));
                self.postings.replace(id, (old.seq, &buffers.old), (seq, &buffers.new), width);
                Change::Updated
            }
            (Some((old, old_source)), None) => {
                read_guarded(&mut buffers.old, |it| it.read_again(of_old, extent(old), old_source, None))?;
                old_vectors.inspect(|vectors| vectors.file(&mut buffers.old));
                self.postings.remove(old.seq, id, &buffers.old);
                Change::Deleted
            }
            (None, None) => Change::NotFound,
        };
        if let Some(kept_seq) = kept_seq.filter(|_| source.is_some()) {
            self.postings.keep_seq_no(kept_seq.seq());
        }

        if let Some(recorder) = &mut self.recorder
            && item.action != Action::Reissue
        {
            let old_routing = live.filter(|_| source.is_none()).and_then(|(old, _)| old.routing.as_deref());
            let (routing, source) = (routing.as_deref().or(old_routing), source.as_deref());
            let old_source = live.map(|it| it.1).filter(|_| recorder.keeps_old());
            let whole = [(source, vectors.as_ref()), (old_source, old_vectors)]
                .map(|(lean, vectors)| Some(vectors?.splice(lean?, before)));
            self.surcharge += whole.iter().flatten().map(|it| (SPLICED_BYTE_COST * it.len()) as u64).sum::<u64>();
            let (source, old_source) = (whole[0].as_deref().or(source), whole[1].as_deref().or(old_source));
            let logged = LoggedChange { seq, version: number, change, id, routing, source, old_source };
            let logs_epoch = self.head.cluster_version.0 >= epochal_compat::ClusterVersion::V10;
            recorder.add(logged, original_seq, original.filter(|_| logs_epoch).map(|it| it.epoch));
        }
        if let Some(old) =
            old_vectors.filter(|old| old.seq != NO_ROW && vectors.as_ref().is_none_or(|new| new.seq != old.seq))
        {
            self.vectors.kill(old.seq);
        }
        vectors.iter().for_each(|vectors| vectors.store(&mut self.vectors, id, seq));
        for (place, cell) in vectors.iter().flat_map(Vectors::cells).enumerate().filter(|_| seq < DRY_RUN_SEQ) {
            emit(Event::Filed { index: &self.index.name, epoch: self.head.epoch.0, id, seq, place, cell: cell.0 });
        }
        drop(spliced);
        if let Some(seq) = old.map(|old| old.seq).or(deletion.map(|deletion| deletion.seq))
            && !buffers.oversight.as_mut().is_some_and(|it| it.replaces_rescued(item))
        {
            self.documents.kill(seq);
        }
        let version = Version { seq, kept_seq, stamp, cost, routing, source, vectors };
        store(&mut self.documents, id, &version, self.head, schema, filling.is_some());
        if self.is_needed_again {
            self.written.insert(id, version);
        }
        self.next_seq += 1;
        Ok((stamp.written(change), shown))
    }
}

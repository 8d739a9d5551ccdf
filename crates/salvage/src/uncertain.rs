//! Keeps a salvage from inventing documents where it lacks a record, or some rows.
//!
//! What is missing may have changed any document, so any later write may come out otherwise than it did:
//!
//! - One that was not made at the time, as [the groups](crate::witness) tell, is not made now.
//! - One that they tell was made is made again, if it replaces or deletes the whole document.
//! - One that depends on the document as it was, as a partial update or a condition does, is *set aside* for the operator,
//!   unless the document has been replaced or deleted since.
//! - Any other is applied. If no group bears it out, it is *doubtful*, and the version before it is kept for the operator too.

use crate::numbering::Numbering;
use crate::witness::Fate;
use bytes::Bytes;
use epochal_edits::{Oversight, documents::Version};
use epochal_model::cost::is_too_costly;
use epochal_model::{Action, Change, Epoch, Error, ErrorKind, Extras, IndexId, Seq, Update};
use epochal_routes::messages::ItemRef;
use std::collections::{BTreeMap, BTreeSet, VecDeque};

/// A write that a salvage leaves to the operator, because nothing tells whether it is wanted.
#[derive(Clone)]
pub struct SetAside {
    /// When it was made, or the write that it undoes.
    pub epoch: Epoch,
    /// Where to.
    pub index: IndexId,
    /// The document.
    pub id: String,
    /// What it is to do.
    pub action: Action,
    /// The version that it requires.
    pub if_seq: Option<Seq>,
    /// The rest of the write.
    pub extras: Option<Box<Extras>>,
}

/// What a replica that is being salvaged cannot know.
#[derive(Default)]
pub(crate) struct Uncertainty {
    /// The last epoch whose record was missing.
    pub missing_epoch: Option<Epoch>,
    /// Those of which some rows are missing, or some writes have been set aside.
    pub incomplete_indexes: BTreeSet<IndexId>,
    /// Of the present epoch's remaining writes to each index, unless they are sure to come out as they did.
    pub fates: BTreeMap<IndexId, VecDeque<Fate>>,
    /// The ids that gateways made up for the present epoch, as it seems.
    pub made_up_ids: BTreeSet<String>,
    /// The versions that a write may have replaced, which has been set aside.
    superseded: BTreeSet<(IndexId, Seq)>,
    /// What would undo the present write, should it be applied and be doubtful.
    undoing: Option<SetAside>,
    /// Rows that could be read from segments which the replay leaves out, until they are replaced.
    pub rescued: BTreeMap<IndexId, BTreeMap<String, Version<'static>>>,
    pub numbering: Numbering,
    pub findings: Findings,
}

/// What a replay has left open.
#[derive(Default)]
pub(crate) struct Findings {
    pub set_aside: Vec<SetAside>,
    /// By document, what would undo each of its doubtful writes since the last certain one, oldest first.
    pub doubtful: BTreeMap<IndexId, BTreeMap<String, Vec<SetAside>>>,
    /// The documents for which a write found no living row. A segment that was left out may have one.
    pub sought: BTreeMap<IndexId, BTreeSet<String>>,
    /// Those whose rows it was given from such a segment.
    pub rescued: BTreeMap<IndexId, BTreeSet<String>>,
    /// The documents whose last version may have been acknowledged with [another number](crate::numbering).
    pub estimated: BTreeSet<(IndexId, String)>,
}

impl Findings {
    /// The documents of which it has something to tell the operator.
    pub fn mentioned(&self, index: IndexId) -> impl Iterator<Item = &String> {
        let set_aside = self.set_aside.iter().filter(move |write| write.index == index).map(|write| &write.id);
        let estimated = self.estimated.iter().filter(move |(of, _)| *of == index).map(|(_, id)| id);
        set_aside.chain(estimated).chain(self.doubtful.get(&index).into_iter().flat_map(BTreeMap::keys))
    }

    /// Takes the word of another copy on some documents, as far as the epoch that it has reached.
    pub fn adopt(&mut self, other: &Findings, reached: Epoch, index: IndexId, ids: &BTreeSet<String>) {
        let concerns = |write: &SetAside| write.index == index && write.epoch <= reached && ids.contains(&write.id);
        self.set_aside.retain(|write| !concerns(write));
        self.set_aside.extend(other.set_aside.iter().filter(|write| concerns(write)).cloned());
        let doubtful = self.doubtful.entry(index).or_default();
        doubtful.retain(|id, _| !ids.contains(id));
        let theirs = other.doubtful.get(&index).into_iter().flatten().filter(|(id, _)| ids.contains(*id));
        doubtful.extend(theirs.map(|(id, undoings)| (id.clone(), undoings.clone())));
        let is_taken = |(of, id): &(IndexId, String)| *of == index && ids.contains(id);
        self.estimated.retain(|document| !is_taken(document));
        self.estimated.extend(other.estimated.iter().filter(|document| is_taken(document)).cloned());
    }
}

impl Uncertainty {
    /// Whether an index may lack some versions.
    pub fn is_incomplete(&self, index: IndexId) -> bool {
        self.missing_epoch.is_some() || self.incomplete_indexes.contains(&index)
    }

    /// Whether an index may be otherwise than it was.
    pub fn affects(&self, index: IndexId) -> bool {
        self.is_incomplete(index) || self.findings.doubtful.get(&index).is_some_and(|ids| !ids.is_empty())
    }

    fn is_doubtful(&self, item: &ItemRef) -> bool {
        self.findings.doubtful.get(&item.index).is_some_and(|ids| ids.contains_key(item.id))
    }

    /// What came of the present write, unless it is sure to come out as it did.
    fn fate(&self, item: &ItemRef) -> Option<Fate> {
        self.fates.get(&item.index)?.front().copied()
    }

    /// Sets a write aside.
    fn keep(&mut self, epoch: Epoch, item: &ItemRef, old: Option<&Version>) {
        let owned = Bytes::copy_from_slice;
        let action = match item.action {
            Action::Refuse(_) | Action::Reissue => return,
            Action::Index(source) => Action::Index(owned(source)),
            Action::Create(source) => Action::Create(owned(source)),
            Action::Update(Update { patch, upsert, detect_noop }) => {
                Action::Update(Update { patch: owned(patch), upsert: upsert.map(owned), detect_noop })
            }
            Action::Script(ref it) => Action::Script(Box::new(epochal_model::ScriptedUpdate {
                script: owned(it.script),
                params: owned(it.params),
                upsert: it.upsert.map(owned),
                runs_on_upsert: it.runs_on_upsert,
                now: it.now,
            })),
            Action::Delete => Action::Delete,
        };
        let (index, id, if_seq, extras) = (item.index, item.id.into(), item.if_seq, item.extras.clone());
        self.incomplete_indexes.insert(index);
        self.superseded.extend(old.map(|old| (index, old.stamp.seq)));
        self.findings.set_aside.push(SetAside { epoch, index, id, action, if_seq, extras });
    }
}

impl Oversight for Uncertainty {
    fn has_a_say_in(&self, index: IndexId) -> bool {
        self.affects(index) || self.fates.contains_key(&index) || !self.numbering.is_empty()
    }

    fn reorder(&mut self, index: IndexId, places: &[usize]) {
        if let Some(fates) = self.fates.get_mut(&index) {
            *fates = places.iter().map(|&place| fates[place]).collect();
        }
    }

    fn is_in_doubt(&self, item: &ItemRef) -> bool {
        self.fate(item).is_some()
    }

    fn rescued(&self, item: &ItemRef) -> Option<Version<'static>> {
        self.rescued.get(&item.index)?.get(item.id).map(Version::owned)
    }

    fn admit(&mut self, epoch: Epoch, item: &ItemRef, old: Option<&Version>) -> Result<(), Error> {
        if self.is_incomplete(item.index) && old.is_none_or(|old| old.source.is_none()) {
            self.numbering.doubt(item);
            self.findings.sought.entry(item.index).or_default().insert(item.id.into());
        }
        let Some(fate) = self.fate(item).filter(|_| !self.is_borne_out(item)) else { return Ok(()) };
        let is_incomplete = self.is_incomplete(item.index);
        let extras = item.extras.as_deref();
        let routing = extras.and_then(|extras| extras.routing.as_ref()).map(String::as_bytes);
        let live = old.filter(|old| old.source.is_some());
        let is_routed_otherwise = live.is_some_and(|old| old.routing.as_deref() != routing);
        // If a doubtful write was refused for its routing, so are those that follow it with the same.
        let is_known = old.map_or(!is_incomplete, |old| {
            Some(old.stamp.epoch) > self.missing_epoch
                && !self.superseded.contains(&(item.index, old.stamp.seq))
                && !(is_routed_otherwise && self.is_doubtful(item))
        });
        // Even a version that is known may have had another number and another seq.
        let has_condition = is_incomplete
            && fate != Fate::Made
            && (item.if_seq.is_some() || extras.is_some_and(|extras| extras.version.is_some()));
        let depends_on_old = match item.action {
            Action::Index(_) | Action::Delete => is_routed_otherwise && live.is_some_and(|old| old.routing.is_some()),
            Action::Create(_) => old.is_some() || !self.made_up_ids.contains(item.id),
            Action::Update(_) | Action::Script(_) => true,
            Action::Refuse(_) | Action::Reissue => return Ok(()),
        };
        let is_kept = match (fate, &item.action) {
            // It leaves no trace in the groups, but a tombstone here.
            (Fate::NotMade, Action::Delete) if is_known && live.is_none() => return Ok(()),
            // These may have been acknowledged, because what is lost had done their work already.
            (Fate::NotMade, Action::Delete) => !is_known && live.is_some(),
            (Fate::NotMade, Action::Update(_) | Action::Script(_)) => !is_known || self.is_doubtful(item),
            (Fate::NotMade, _) => false,
            _ if has_condition || !is_known && depends_on_old || is_incomplete && fate == Fate::Contested => true,
            _ => {
                self.undoing = (fate != Fate::Made).then(|| undoing(epoch, item, live));
                return Ok(());
            }
        };
        if is_kept {
            self.keep(epoch, item, old);
        }
        Err(ErrorKind::Unavailable.because("the document as it was is unknown"))
    }

    fn number(&self, item: &ItemRef, next: u64) -> u64 {
        self.numbering.with_skipped(item, next)
    }

    fn is_borne_out(&self, item: &ItemRef) -> bool {
        let is_whole = matches!(item.action, Action::Index(_) | Action::Create(_) | Action::Delete);
        is_whole && self.fate(item) == Some(Fate::Made)
    }

    fn replaces_rescued(&mut self, item: &ItemRef) -> bool {
        self.rescued.get_mut(&item.index).and_then(|rows| rows.remove(item.id)).is_some()
    }

    fn conclude(&mut self, epoch: Epoch, item: &ItemRef, outcome: Result<Change, &Error>, last: Option<&Version>) {
        let Some(fate) = self.fates.get_mut(&item.index).and_then(VecDeque::pop_front) else { return };
        let undoing = self.undoing.take();
        let document = (item.index, item.id.into());
        match self.numbering.conclude(item, fate, outcome.ok()) {
            Some(true) => _ = self.findings.estimated.insert(document),
            Some(false) => _ = self.findings.estimated.remove(&document),
            None => {}
        }
        match outcome {
            Ok(Change::Noop) => {}
            Ok(_) => {
                let doubtful = self.findings.doubtful.entry(item.index).or_default();
                if let Some(undoing) = undoing {
                    doubtful.entry(item.id.into()).or_default().push(undoing);
                } else if fate == Fate::Made
                    && !matches!(item.action, Action::Update(_) | Action::Script(_) | Action::Reissue)
                {
                    doubtful.remove(item.id);
                }
            }
            Err(error) if fate == Fate::NotMade || error.kind == ErrorKind::Unavailable => {}
            Err(error) => {
                // What a write costs depends on the old version, and what it may cost on the epoch's other writes.
                let is_unpaid = error.kind == ErrorKind::NoRoom || is_too_costly(error);
                let is_at_odds =
                    matches!(error.kind, ErrorKind::VersionConflict | ErrorKind::DocumentMissing | ErrorKind::Script);
                if fate == Fate::Made || is_unpaid || is_at_odds && self.is_doubtful(item) {
                    self.keep(epoch, item, last);
                }
            }
        }
    }
}

/// The write that would put a document back as it was before an item.
fn undoing(epoch: Epoch, item: &ItemRef, live: Option<&Version>) -> SetAside {
    let (action, routing) = match live.and_then(|old| Some((old.source.as_deref()?, old.routing.as_deref()))) {
        Some((source, routing)) => {
            (Action::Index(Bytes::copy_from_slice(source)), routing.map(|it| String::from_utf8_lossy(it).into()))
        }
        None => (Action::Delete, item.extras.as_ref().and_then(|extras| extras.routing.clone())),
    };
    let extras = Some(Box::new(Extras { routing, ..Extras::default() }));
    SetAside { epoch, index: item.index, id: item.id.into(), action, if_seq: None, extras }
}

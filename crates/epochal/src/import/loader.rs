//! Sends records to a cluster in several lanes at once, each exactly once.
//!
//! An id always takes the same lane, and a lane sends a batch only when the one before has been answered. So if a file
//! has an id twice, the later line wins. Each batch has its own `Idempotency-Key`, which makes retrying it safe even
//! if the cluster makes up its ids. Items that get a 429 had no effect, and are sent again: in smaller bulks, and then alone after pauses.
//!
//! Documents that may bring new [`fields`](super::fields) go in one bulk, with no other under way.

use super::fields::{Field, KnownFields};
use super::line::{self, Action, Line, Reading};
use super::records::{Place, Record, Records};
use crate::client::{Backoff, Gateways, Refused, new_key, segment};
use crate::fill::{OwnIndex, deleted, destination};
use anyhow::{Result, anyhow, bail, ensure};
use indicatif::{HumanCount, ProgressBar};
use serde::Deserialize;
use serde_json::{Value, json};
use std::collections::HashSet;
use std::hash::{BuildHasher, RandomState};
use std::io::{Write, stderr, stdout};
use std::mem::take;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::mpsc::{SyncSender, sync_channel};
use std::sync::{Mutex, MutexGuard};

const LANES: usize = 8;
const BULK_BYTES: usize = 512 << 10;

pub struct Loader<'a> {
    gateways: &'a Gateways,
    index: &'a str,
    /// Set for a restore or a copy, which first only creates each document.
    own: Option<&'a OwnIndex>,
    reading: Reading<'a>,
    is_of_backup: bool,
    /// The last epoch whose documents it may replace, if it is to spare later ones.
    last_epoch: Option<u64>,
    /// Held for a document's last try, so that the other lanes' do not compete with it.
    last_try: Mutex<()>,
    known_fields: Mutex<KnownFields>,
    progress: &'a ProgressBar,
    loaded: AtomicU64,
    created: AtomicU64,
    refused: AtomicU64,
    superseded: AtomicU64,
}

/// The records that are left to send.
struct Input<'a> {
    records: &'a mut dyn Records,
    limit: u64,
    /// Of those that have been read.
    count: u64,
    text: Vec<u8>,
    put_back: Option<Document>,
}

#[derive(Default)]
struct Bulk {
    documents: Vec<Document>,
    bytes: usize,
}

struct Document {
    place: Place,
    action: Action,
    source: Vec<u8>,
    /// See [`KnownFields::news_in`].
    new_fields: Option<Vec<Field>>,
}

#[derive(Deserialize)]
struct Answer {
    items: Vec<Item>,
}

#[derive(Deserialize)]
struct Lookups {
    docs: Vec<Lookup>,
}

#[derive(Deserialize)]
struct Lookup {
    _id: String,
    /// It is left out if there is no index yet.
    #[serde(default)]
    found: bool,
    _epoch: Option<u64>,
    _seq_no: Option<u64>,
    _version: Option<u64>,
}

#[derive(Deserialize)]
struct Item {
    index: Outcome,
}

#[derive(Deserialize)]
struct Outcome {
    status: u16,
    result: Option<String>,
    error: Option<Cause>,
}

#[derive(Deserialize)]
struct Cause {
    r#type: String,
    reason: String,
    /// The gateway refused the request, and did not say for which of its items.
    #[serde(skip)]
    is_of_request: bool,
    /// The item got a 429, so nothing is wrong with its document.
    #[serde(skip)]
    is_temporary: bool,
}

impl Cause {
    fn is_conflict(&self) -> bool {
        self.r#type == "version_conflict_engine_exception"
    }

    /// The version that it conflicts with, if a write can have that. No lookup shows that of a deletion.
    fn higher_version(&self) -> Option<u64> {
        let (_, rest) = self.reason.rsplit_once("current version [")?;
        rest.split_once(']')?.0.parse().ok().filter(|&version| version <= epochal_model::ExternalVersion::MAX)
    }

    /// The epoch and the `_seq_no` of the deletion that it conflicts with, which no lookup shows.
    fn deletion(&self) -> Option<(u64, u64)> {
        let (_, numbers) = self.reason.strip_suffix("])")?.rsplit_once("the document was deleted (epoch [")?;
        let (epoch, seq_no) = numbers.split_once("], seqNo [")?;
        Some((epoch.parse().ok()?, seq_no.parse().ok()?))
    }

    /// Whether the document may be taken in another bulk.
    fn may_be_of_bulk(&self) -> bool {
        self.is_of_request || self.is_temporary
    }
}

impl<'a> Loader<'a> {
    pub fn new(gateways: &'a Gateways, index: &'a str, reading: Reading<'a>, progress: &'a ProgressBar) -> Self {
        let (loaded, refused, superseded, last_try, known_fields) = Default::default();
        Loader {
            gateways,
            index,
            own: None,
            reading,
            is_of_backup: false,
            last_epoch: None,
            last_try,
            known_fields,
            progress,
            loaded,
            created: AtomicU64::default(),
            refused,
            superseded,
        }
    }

    /// For the documents with one `_mapping`. They go to no other index, and replace nothing that a client has written.
    pub fn filling(gateways: &'a Gateways, own: &'a OwnIndex, mapping: Option<u64>, progress: &'a ProgressBar) -> Self {
        Loader { own: Some(own), ..Loader::new(gateways, &own.name, Reading::Restore(mapping), progress) }
    }

    /// For an index that clients may be writing to, through gateways that have begun restoring. What they have written
    /// after an epoch stays.
    pub fn replacing_up_to(epoch: u64, gateways: &'a Gateways, own: &'a OwnIndex, progress: &'a ProgressBar) -> Self {
        let loader = Loader::new(gateways, &own.name, Reading::Import(None), progress);
        Loader { own: Some(own), last_epoch: Some(epoch), ..loader }
    }

    /// For documents that a cluster has accepted, and which this one must take although they are beyond its limits.
    pub fn of_backup(self) -> Self {
        Loader { is_of_backup: true, ..self }
    }

    /// The documents that have been acknowledged.
    pub fn loaded(&self) -> u64 {
        self.loaded.load(Relaxed)
    }

    /// Those whose ids the index did not have yet.
    pub fn created(&self) -> u64 {
        self.created.load(Relaxed)
    }

    /// Those that were refused because a client had written their ids first.
    pub fn superseded(&self) -> u64 {
        self.superseded.load(Relaxed)
    }

    /// Says how many were loaded.
    pub fn report(&self) -> Result<()> {
        self.progress.finish_and_clear();
        Ok(writeln!(stdout(), "Imported {} documents into {}.", self.loaded(), self.index)?)
    }

    pub fn ensure_none_refused(&self) -> Result<()> {
        let refused = self.refused.load(Relaxed);
        ensure!(refused == 0, "bad documents were left out: {refused}");
        Ok(())
    }

    /// A bad record is reported, and is not an error.
    pub fn load(&self, records: &mut dyn Records) -> Result<()> {
        self.load_some(records, u64::MAX).map(drop)
    }

    /// Likewise, for so many at most. Tells how many there were, once all have been answered.
    pub fn load_some(&self, records: &mut dyn Records, limit: u64) -> Result<u64> {
        let mut input = Input { records, limit, count: 0, text: Vec::new(), put_back: None };
        loop {
            self.send_in_lanes(&mut input)?;
            if input.put_back.is_none() {
                return Ok(input.count);
            }
            self.send_in_order(&mut input)?;
        }
    }

    /// Stops before a document that may bring a new field.
    fn send_in_lanes(&self, input: &mut Input) -> Result<()> {
        std::thread::scope(|scope| {
            let start = |mut gateways| {
                let (lane, bulks) = sync_channel(1);
                (lane, scope.spawn(move || bulks.iter().try_for_each(|bulk| self.send_all(&mut gateways, bulk))))
            };
            let (lanes, senders): (Vec<_>, Vec<_>) = self.gateways.spread(LANES).map(start).unzip();
            let dealt = self.deal(input, lanes);
            // If a lane has failed, that is why dealing stopped.
            senders.into_iter().try_for_each(|sender| sender.join().expect("a lane does not panic")).and(dealt)
        })
    }

    fn deal(&self, input: &mut Input, lanes: Vec<SyncSender<Bulk>>) -> Result<()> {
        let mut bulks = <[Bulk; LANES]>::default();
        let hasher = RandomState::new();
        while let Some(document) = self.next(input)? {
            if document.new_fields.is_some() {
                input.put_back = Some(document);
                break;
            }
            let id = document.action.id.as_ref();
            let lane = (id.map_or(input.count, |id| hasher.hash_one(id)) % LANES as u64) as usize;
            if !bulks[lane].has_room_for(&document) {
                lanes[lane].send(take(&mut bulks[lane]))?;
            }
            bulks[lane].push(document);
        }
        let mut rests = lanes.iter().zip(bulks).filter(|(_, bulk)| !bulk.documents.is_empty());
        Ok(rests.try_for_each(|(lane, bulk)| lane.send(bulk))?)
    }

    /// Sends the next documents as one bulk, in which the first that has a field decides its type.
    fn send_in_order(&self, input: &mut Input) -> Result<()> {
        let mut bulk = Bulk::default();
        while let Some(document) = self.next(input)? {
            if !bulk.has_room_for(&document) {
                input.put_back = Some(document);
                break;
            }
            bulk.push(document);
        }
        self.send_all(&mut self.gateways.clone(), bulk)
    }

    fn next(&self, input: &mut Input) -> Result<Option<Document>> {
        // A restore has made its mapping beforehand.
        let may_add_fields = matches!(self.reading, Reading::Import(_));
        let news_in = |source: &[u8]| may_add_fields.then(|| self.known_fields().news_in(source)).flatten();
        if let Some(document) = input.put_back.take() {
            return Ok(Some(Document { new_fields: news_in(&document.source), ..document }));
        }
        while input.count < input.limit {
            input.text.clear();
            let Some(Record { place, fault }) = input.records.next(&mut input.text)? else {
                input.limit = input.count;
                break;
            };
            input.count += 1;
            let parse = || line::parse(input.text.trim_ascii(), self.reading, input.records.may_be_a_bulk());
            match fault.map_or_else(parse, Err) {
                Ok(Line::Document { action, source }) => {
                    let new_fields = news_in(&source);
                    return Ok(Some(Document { place, action, source: source.into_owned(), new_fields }));
                }
                Ok(Line::BulkAction) => bail!("{place} is an action of `_bulk`; post such a file to /_bulk"),
                Ok(Line::Skipped) => {}
                Err(fault) => self.refuse(&place, &fault),
            }
        }
        Ok(None)
    }

    fn known_fields(&self) -> MutexGuard<'_, KnownFields> {
        self.known_fields.lock().expect("a lane does not panic")
    }

    fn send_all(&self, gateways: &mut Gateways, Bulk { mut documents, .. }: Bulk) -> Result<()> {
        if !(self.is_of_backup && matches!(self.reading, Reading::Restore(_))) {
            self.refuse_twins(gateways, &mut documents)?;
        }
        let mut at_once = documents.len();
        while !documents.is_empty() {
            let later = documents.split_off(at_once.min(documents.len()));
            let sent = documents.len();
            documents = self.deliver(gateways, documents)?;
            if documents.len() == sent {
                at_once = sent.div_ceil(2);
            }
            documents.extend(later);
        }
        self.progress.set_message(format!(", {} documents in {}", HumanCount(self.loaded()), self.index));
        Ok(())
    }

    /// OpenSearch can hold two documents with one id, if their routings differ. The cluster refuses the second, unless
    /// the first has no routing: that one it would replace.
    fn refuse_twins(&self, gateways: &mut Gateways, documents: &mut Vec<Document>) -> Result<()> {
        let is_routed = |action: &Action| action.routing.as_ref().is_some_and(|routing| !routing.is_empty());
        let routed = Vec::from_iter(documents.iter().filter(|it| is_routed(&it.action)).flat_map(|it| &it.action.id));
        if routed.is_empty() {
            return Ok(());
        }
        // Asked for without a routing, only those are found that have none.
        let docs = self.look_up(gateways, json!({"ids": routed}))?;
        let mut unrouted = HashSet::<String>::from_iter(docs.into_iter().filter(|it| it.found).map(|it| it._id));
        documents.retain(|Document { place, action, .. }| {
            let Some(id) = &action.id else { return true };
            if !is_routed(action) {
                unrouted.insert(id.clone());
            } else if unrouted.contains(id) {
                self.refuse(place, "it has a routing, and would replace another document that has its id and none");
                return false;
            }
            true
        });
        Ok(())
    }

    /// Gives back those that are to be sent again, in their order. None is given back twice for going alone.
    fn deliver(&self, gateways: &mut Gateways, documents: Vec<Document>) -> Result<Vec<Document>> {
        let mut causes = self.send(gateways, &self.path_of_bulks(), &documents)?;
        let is_alone = documents.len() == 1;
        let mut again = Vec::new();
        // A later line with the id of one that goes again must still win, so it goes again too.
        let mut ids_again = HashSet::new();
        let may_replace = !self.only_creates();
        // An older version need not go again if a later line with its id has been taken.
        let mut taken = HashSet::new();
        for (Document { action, .. }, cause) in documents.iter().zip(&mut causes).rev().filter(|_| may_replace) {
            cause.take_if(|cause| cause.is_conflict() && taken.contains(&(&action.id, &action.routing)));
            taken.extend(cause.is_none().then_some((&action.id, &action.routing)));
        }
        for (mut document, cause) in documents.into_iter().zip(causes) {
            // To count on would make up a version, and the client's own write of that one would then be refused.
            let catch_up = |cause: &Cause| match cause.higher_version() {
                Some(version) => document.action.raise_version(version),
                None => document.action.drop_version(),
            };
            if cause.as_ref().filter(|cause| cause.is_conflict() && may_replace).is_some_and(catch_up)
                || document.action.id.as_ref().is_some_and(|id| ids_again.contains(id))
            {
                ids_again.extend(document.action.id.clone());
                again.push(document);
                continue;
            }
            let cause = match cause {
                Some(cause) if cause.r#type == "invalid_index_name_exception" => bail!(cause.reason),
                Some(cause) if cause.r#type == "index_not_found_exception" && self.own.is_some() => {
                    bail!(deleted(self.index))
                }
                Some(cause) if cause.may_be_of_bulk() && !is_alone => {
                    ids_again.extend(document.action.id.clone().filter(|_| may_replace));
                    again.push(document);
                    continue;
                }
                // What a client has written first would conflict again, and these tries go one at a time.
                Some(cause) if cause.may_be_of_bulk() || self.is_of_backup && !cause.is_conflict() => {
                    // A refusal of the whole request says less of the document.
                    self.try_alone(gateways, &document)?.map(|last| if last.is_of_request { cause } else { last })
                }
                cause => cause,
            };
            self.settle(&document, cause);
        }
        Ok(again)
    }

    fn settle(&self, document: &Document, cause: Option<Cause>) {
        match cause {
            None => {
                document.new_fields.iter().for_each(|fields| self.known_fields().learn(fields));
                self.loaded.fetch_add(1, Relaxed);
            }
            Some(cause) => {
                self.superseded.fetch_add(cause.is_conflict().into(), Relaxed);
                self.refuse(&document.place, &cause.reason);
            }
        }
    }

    fn try_alone(&self, gateways: &mut Gateways, document: &Document) -> Result<Option<Cause>> {
        let path =
            if self.is_of_backup { format!("/_epochal/restore/{}", segment(self.index)) } else { self.path_of_bulks() };
        let mut backoff = Backoff::new();
        loop {
            let turn = self.last_try.lock().expect("a lane does not panic");
            let cause = self.send(gateways, &path, std::slice::from_ref(document))?.remove(0);
            drop(turn);
            match cause {
                Some(cause) if cause.is_temporary => {
                    self.progress.set_message(format!(", waiting: {}", cause.reason));
                    backoff.pause_after(anyhow!("{}: {}", document.place, cause.reason))?;
                }
                cause => return Ok(cause),
            }
        }
    }

    fn only_creates(&self) -> bool {
        self.own.is_some()
    }

    fn path_of_bulks(&self) -> String {
        // With the parameter, a bulk that has lost its header on the way is refused, and replaces nothing.
        format!("/{}/_bulk{}", segment(self.index), if self.only_creates() { "?restoring" } else { "" })
    }

    /// Tells of each document why it failed, if it did.
    fn send(&self, gateways: &mut Gateways, path: &str, documents: &[Document]) -> Result<Vec<Option<Cause>>> {
        let items = Vec::from_iter(documents.iter().map(|it| (it.action.clone(), &it.source[..])));
        let mut causes = Vec::from_iter(self.post(gateways, path, &items)?.into_iter().map(|outcome| outcome.error));
        let is_conflict = |cause: &Option<Cause>| cause.as_ref().is_some_and(Cause::is_conflict);
        let conflicts = Vec::from_iter(documents.iter().zip(&mut causes).filter(|(_, cause)| is_conflict(cause)));
        if let Some(last_epoch) = self.last_epoch.filter(|_| !conflicts.is_empty()) {
            self.replace_older(gateways, path, conflicts, last_epoch)?;
        }
        Ok(causes)
    }

    /// Puts documents that could not be created in place of those with their ids, unless these are from after an epoch.
    fn replace_older(
        &self,
        gateways: &mut Gateways,
        path: &str,
        conflicts: Vec<(&Document, &mut Option<Cause>)>,
        last_epoch: u64,
    ) -> Result<()> {
        let wanted = |Action { id, routing, .. }: &Action| match routing {
            Some(routing) => json!({"_id": id, "routing": routing}),
            None => json!({"_id": id}),
        };
        let wanted = Vec::from_iter(conflicts.iter().map(|(document, _)| wanted(&document.action)));
        let mut replacements = Vec::new();
        for ((document, cause), old) in conflicts.into_iter().zip(self.look_up(gateways, json!({"docs": wanted}))?) {
            let old = match old {
                Lookup { _epoch: Some(epoch), _seq_no: Some(seq_no), _version: Some(version), .. } => {
                    Some((epoch, seq_no, version))
                }
                // A deletion with a higher version would have conflicted for that.
                _ => cause.as_ref().and_then(Cause::deletion).map(|(epoch, seq_no)| (epoch, seq_no, 0)),
            };
            if let Some((_, seq_no, version)) = old.filter(|&(epoch, ..)| epoch <= last_epoch) {
                replacements.push((document.action.in_place_of(seq_no, version), &document.source[..], cause));
            }
        }
        if replacements.is_empty() {
            return Ok(());
        }
        let items = Vec::from_iter(replacements.iter().map(|(action, source, _)| (action.clone(), *source)));
        let outcomes = self.post(gateways, path, &items)?;
        replacements.into_iter().zip(outcomes).for_each(|((.., cause), outcome)| *cause = outcome.error);
        Ok(())
    }

    fn look_up(&self, gateways: &mut Gateways, wanted: Value) -> Result<Vec<Lookup>> {
        // An alias of several indexes takes writes, but has no documents to get.
        let index = self.own.map_or_else(|| destination(gateways, self.index), |own| Ok(own.token.to_string()))?;
        let path = format!("/{}/_mget?_source=false", segment(&index));
        gateways.ask("POST", &path, &wanted.to_string()).map(|Lookups { docs }| docs)
    }

    fn post(&self, gateways: &mut Gateways, path: &str, documents: &[(Action, &[u8])]) -> Result<Vec<Outcome>> {
        let mut body = Vec::new();
        for (action, source) in documents {
            let mut action = serde_json::to_value(action)?;
            if let Some(own) = self.own {
                action["_index"] = own.token.to_string().into();
                action["require_alias"] = true.into();
            }
            writeln!(body, r#"{{"index":{action}}}"#)?;
            body.extend(*source);
            body.push(b'\n');
        }
        let leave = || self.own.map_or(Ok(()), |own| own.sparing.ensure_in_time());
        let answer = match gateways.insist_while(leave, "POST", path, Some(&new_key()?), &body) {
            Ok(answer) => answer,
            Err(error) => {
                let Some(Refused { status: status @ (400 | 413), kind, reason }) = error.downcast_ref() else {
                    return Err(error);
                };
                let cause =
                    || Cause { r#type: kind.clone(), reason: reason.clone(), is_of_request: true, is_temporary: false };
                return Ok(documents
                    .iter()
                    .map(|_| Outcome { status: *status, result: None, error: Some(cause()) })
                    .collect());
            }
        };
        let Answer { mut items } = serde_json::from_slice(&answer)?;
        let sent = documents.len();
        ensure!(items.len() == sent, "{sent} documents were sent, and {} answered", items.len());
        for Item { index: Outcome { status, error, .. } } in &mut items {
            error.iter_mut().for_each(|cause| cause.is_temporary = *status == 429);
        }
        let created = items.iter().filter(|item| item.index.result.as_deref() == Some("created"));
        self.created.fetch_add(created.count() as u64, Relaxed);
        Ok(items.into_iter().map(|item| item.index).collect())
    }

    fn refuse(&self, place: &Place, fault: &str) {
        self.refused.fetch_add(1, Relaxed);
        // The count is reported too, so a closed output hides nothing.
        let _ = self.progress.suspend(|| writeln!(stderr(), "{place}: {fault}"));
    }
}

impl Bulk {
    /// A large document goes alone, since with others it could be more than a gateway takes.
    fn has_room_for(&self, document: &Document) -> bool {
        self.documents.is_empty() || self.bytes + document.source.len() <= BULK_BYTES
    }

    fn push(&mut self, document: Document) {
        self.bytes += document.action.bytes() + document.source.len();
        self.documents.push(document);
    }
}

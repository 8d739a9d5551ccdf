//! What a repository holds, in format 1.
//!
//! | Path | Contents |
//! | --- | --- |
//! | `repository.json` | The format's number, and the store's identity |
//! | `snapshots/NAME.json` | A [`Manifest`]. It is written last, and only if there is none |
//! | `snapshots/NAME.UUID.begun` | A [`Begun`], until that snapshot has its manifest |
//! | `anchors/NAME.UUID` | A snapshot's [anchor](crate::roots), from its beginning to its deletion |
//! | `anchors/NAME.UUID.json` | A copy of its manifest |
//! | `objects/UUID/SHA256` | What the snapshot of that UUID has added: documents, [`List`]s and its [`Definitions`] |
//! | `objects/UUID/anchor` | A spare of that snapshot's anchor |
//! | `log/STREAM/EPOCH` | The [`Segment`] of a continuous backup that follows this epoch. It too is written last |
//! | `changes/STREAM/EPOCH/SHA256` | Its changes, and its [`Replaced`] definitions |
//! | `changes/STREAM/definitions/SHA256` | [`Definitions`] that segments share |
//! | `followers/STREAM/EPOCH/SHA256` | A segment's idempotency keys. No restore needs these, or the next |
//! | `followers/STREAM/definitions/SHA256` | The blueprints that segments share. See [`ForFollowers`] |
//! | `sources/CLUSTER` | The [`Beacon`] at which a follower of that cluster begins |
//! | `successors/CLUSTER` | The [`Successor`] of that cluster, which is fenced once it sees this |
//! | `successors/CLUSTER.forced` | The same, if it was forced. No late call for a planned promotion can replace or delete this one |
//!
//! An *object* is Zstandard, and is named by the hash of its bytes. The other files are *roots*: JSON in an envelope with the
//! format's number and a hash. Documents are lines of JSON, as in the files of `epochal backup`.
//!
//! A snapshot names all that it needs, so any other can be deleted. An object lies under its writer's UUID, so one that
//! is being deleted can never be written anew by a later snapshot.

use epochal_api::{backup_definition, backup_page, backup_scripts, backup_templates};
use epochal_compat::ClusterVersion;
use epochal_dsl::failure::{Failure, Result};
use epochal_dsl::render::emit;
use epochal_gateway::{Pin, Reader};
use epochal_model::{Document, Epoch, Index, IndexId, LogTime, PartitionId, Seq};
use serde::{Deserialize, Serialize};
use serde_json::Value as Json;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

pub const FORMAT: u32 = 1;
pub const FOLDERS: [&str; 8] = ["snapshots", "anchors", "objects", "log", "changes", FOLLOWERS, SOURCES, SUCCESSORS];
pub const FOLLOWERS: &str = "followers";
pub const SOURCES: &str = "sources";
pub const SUCCESSORS: &str = "successors";
/// How the names of the snapshots that a continuous backup takes begin.
pub const AUTOMATIC: &str = "continuous-";
pub const UUID_DIGITS: usize = 32;
const HASH_DIGITS: usize = 64;

/// The path of an object.
pub type Object = String;
/// Milliseconds since 1970, by the cluster's [clocks](epochal_gateway::Present). Nothing expires by it alone.
pub type Time = i64;
/// By numbers that grow with time. A document names one if it has fields that were mapped only after it was written.
pub type Mappings = BTreeMap<u64, Json>;

#[derive(Clone, Serialize, Deserialize)]
pub struct Head {
    pub name: String,
    pub uuid: String,
    pub cluster: u64,
    pub epoch: Epoch,
    /// No earlier than the epoch.
    pub started: Time,
    /// Those that can be restored.
    pub index_names: Vec<String>,
    pub has_global_state: bool,
    /// Whether it has the documents of every index, and so a log can go on from it.
    pub is_base: bool,
    pub metadata: Option<Json>,
    /// Whether it exists only for as long as its anchor does.
    #[serde(default)]
    pub is_anchored: bool,
    /// Whether a client is known to have asked for it.
    #[serde(default)]
    pub is_clients: bool,
    /// The streams that its cluster was writing, if that is known. Any other may be that of a copy of the cluster.
    #[serde(default)]
    pub streams: Option<BTreeSet<String>>,
    /// No earlier than the epoch's. Like the next, it is missing from what a build before cluster version 10 has written.
    #[serde(default)]
    pub log_time: Option<LogTime>,
    /// See [`Head::order`].
    #[serde(default)]
    pub order: Option<Time>,
    /// Whether its documents have their `_seq_no` and their `_epoch`, as they do from cluster version 10 on.
    #[serde(default)]
    pub has_originals: bool,
    /// Whether its lists have their [`List::deletes`], as they do from cluster version 11 on.
    #[serde(default)]
    pub has_deletes: bool,
}

impl Head {
    /// Whether a continuous backup has taken it.
    pub fn is_automatic(&self) -> bool {
        const HOUR: u64 = 60 * 60 * 1000;
        let named = self.name.strip_prefix(AUTOMATIC).and_then(|time| time.parse::<Time>().ok());
        // The oldest heads do not say who has asked for them.
        !self.is_clients && named.is_some_and(|named| self.log_time.is_some() || named.abs_diff(self.started) < HOUR)
    }

    /// Its time, but greater than that of every snapshot that the repository had when it began, whatever the clocks showed.
    pub fn order(&self) -> Time {
        self.order.unwrap_or(self.started)
    }

    /// Whether a stream can go on from it, if that has its epoch.
    pub fn is_base_of(&self, stream: &str) -> bool {
        self.is_base && is_stream_of(stream, self.cluster) && self.streams.as_ref().is_none_or(|it| it.contains(stream))
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Manifest {
    pub head: Head,
    pub ended: Time,
    pub definitions: Object,
    pub indexes: BTreeMap<IndexId, Contents>,
    /// Of the documents' objects that it names, and of those that it has added.
    pub bytes: u64,
    pub added_bytes: u64,
    /// Manifests of earlier releases may lack it.
    #[serde(default)]
    pub sources: Option<Sources>,
}

/// Each object that a snapshot names lies in its own folder, or is named by its parent too.
#[derive(Clone, Serialize, Deserialize)]
pub struct Sources {
    /// The [`tally`] of those in its own folder.
    pub tally: u64,
    /// Its UUID.
    pub parent: Option<String>,
}

impl Manifest {
    pub fn lists(&self) -> impl Iterator<Item = &Object> {
        self.indexes.values().flat_map(|it| &it.lists).map(|it| &it.object)
    }

    /// All that it names itself. Its lists name the rest.
    pub fn objects(&self) -> Vec<Object> {
        self.lists().chain([&self.definitions]).cloned().collect()
    }
}

/// Keeps a snapshot's objects, and those that it may share with its parent, from being swept while it runs.
#[derive(Clone, Serialize, Deserialize)]
pub struct Begun {
    pub head: Head,
    pub parent: Option<Manifest>,
    pub failure: Option<String>,
    /// While this is open, the snapshot is running, even if it has no task yet.
    #[serde(default)]
    pub pin: Option<Pin>,
}

/// An index's documents in a snapshot.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Contents {
    pub documents: u64,
    /// In the order of their partitions and seqs.
    pub lists: Vec<ListSummary>,
    /// See [`Definition::is_hidden`].
    #[serde(default)]
    pub is_hidden: bool,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct ListSummary {
    pub object: Object,
    pub partition: PartitionId,
    /// That of its last span.
    pub below: Seq,
    /// The earlier mappings that it has.
    pub mappings: BTreeSet<u64>,
}

/// What one step of a snapshot has saved.
#[derive(Clone, Serialize, Deserialize)]
pub struct List {
    /// That of the step before, so that the job's cursor names only one.
    pub previous: Option<Object>,
    pub index: IndexId,
    pub partition: PartitionId,
    pub spans: Vec<Span>,
    pub mappings: Mappings,
    /// The id and the version of each deleted document whose version was still remembered. They lie in the list itself, since an
    /// earlier release would sweep away an object that only an unknown field names.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub deletes: Vec<(String, u64)>,
}

impl List {
    pub fn pieces(&self) -> impl Iterator<Item = &Piece> {
        self.spans.iter().flat_map(|span| &span.pieces)
    }
}

/// The documents of a partition from the span before up to a seq. They only ever get fewer, unless that is [`Seq::MAX`].
/// One that moves to another seq or partition without being edited stays in its span.
#[derive(Clone, Serialize, Deserialize)]
pub struct Span {
    pub below: Seq,
    /// Of the lines that count.
    pub text_bytes: usize,
    pub pieces: Vec<Piece>,
}

/// An object of documents, less those that had been replaced or deleted by the snapshot's epoch.
#[derive(Clone, Serialize, Deserialize)]
pub struct Piece {
    pub object: Object,
    pub bytes: u64,
    /// How many lines count.
    pub documents: u64,
    /// For each line that does not, how many that do come just before it.
    pub gaps: Vec<u32>,
}

impl Piece {
    /// The lines of its object that count.
    pub fn lines<'a>(&self, text: &'a [u8]) -> impl Iterator<Item = &'a [u8]> {
        let counts = self.gaps.iter().flat_map(|&gap| std::iter::repeat_n(true, gap as usize).chain([false]));
        lines(text).zip(counts.chain(std::iter::repeat(true))).filter_map(|(line, counts)| counts.then_some(line))
    }
}

/// All changes of all indexes after one epoch and up to another.
#[derive(Clone, Serialize, Deserialize)]
pub struct Segment {
    pub after: Epoch,
    pub epoch: Epoch,
    /// No earlier than the epoch.
    pub time: Time,
    /// At the epoch.
    pub definitions: Object,
    /// In order, for each index.
    pub changes: Vec<Changes>,
    /// Segments of earlier releases may lack it.
    #[serde(default)]
    pub interior: Option<Interior>,
    /// No earlier than the epoch's. Segments of a build before cluster version 10 lack it, and record no step.
    #[serde(default)]
    pub log_time: Option<LogTime>,
    /// By how much the clock has been [set](crate::timeline) since the segment before.
    #[serde(default)]
    pub step: Option<Time>,
    /// From cluster version 10 on. Its changes then have their `_seq_no`s.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub for_followers: Option<ForFollowers>,
    /// Whether its cluster [may be a copy](crate::follow::home). It then has nothing for followers.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_in_doubt: bool,
}

/// What a follower needs of a segment, beyond what a restore does.
#[derive(Clone, Serialize, Deserialize)]
pub struct ForFollowers {
    /// The [`Blueprint`](epochal_gateway::Blueprint) of its last epoch, as nodes encode it, and the hash of that encoding.
    pub blueprint: Object,
    pub hash: String,
    /// Records of the idempotency keys that were claimed in its epochs.
    pub keys: Vec<Object>,
    /// Those of all that were in use at its end, if a [`Beacon`] may name it.
    pub all_keys: Option<Vec<Object>>,
    /// For each index, a seq above those of all of its versions.
    pub seqs: BTreeMap<IndexId, Seq>,
    /// Whether its cluster was fenced by then, so that no later segment has a change.
    pub is_last: bool,
    /// Whom it was fenced for. See [`Replication::successor`](epochal_gateway::Replication::successor).
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub successor: Option<u64>,
    /// See [`Replication::least_seq`](epochal_gateway::Replication::least_seq).
    #[serde(default)]
    pub least_seq: Seq,
    /// The cluster version of its last epoch, from 11 on.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub version: Option<ClusterVersion>,
}

impl ForFollowers {
    pub fn objects(&self) -> Vec<Object> {
        self.keys.iter().chain(self.all_keys.iter().flatten()).chain([&self.blueprint]).cloned().collect()
    }
}

/// Names a source's newest snapshot, and the segment that has its epoch.
#[derive(Clone, Serialize, Deserialize)]
pub struct Beacon {
    pub snapshot: String,
    pub uuid: String,
    pub epoch: Epoch,
    pub stream: String,
    pub after: Epoch,
    /// See [`Head::has_deletes`].
    #[serde(default)]
    pub has_deletes: bool,
}

impl Beacon {
    pub fn of(Head { name, uuid, epoch, has_deletes, .. }: &Head, stream: String, after: Epoch) -> Beacon {
        Beacon { snapshot: name.clone(), uuid: uuid.clone(), epoch: *epoch, stream, after, has_deletes: *has_deletes }
    }

    pub fn may_begin_with(&self, first: &Segment) -> bool {
        first.epoch >= self.epoch && first.for_followers.as_ref().is_some_and(|it| it.all_keys.is_some())
    }
}

/// A follower's claim to its source's place. Only the first can write this, unless another is forced to.
#[derive(Serialize, Deserialize)]
pub struct Successor {
    pub cluster: u64,
    /// Set if the promotion is planned. The source then stops only if it can save its last writes to this stream.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub stream: Option<String>,
    /// Drawn at random after the order, since a copy of the follower's disks has its number too.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub token: Option<u64>,
}

impl Successor {
    /// What the fence is to name.
    pub fn name(&self) -> u64 {
        self.token.unwrap_or(self.cluster)
    }
}

impl Segment {
    /// All that it names for a restore.
    pub fn objects(&self) -> Vec<Object> {
        let replaced = self.interior.iter().flat_map(|it| &it.replaced);
        self.changes.iter().map(|it| &it.object).chain(replaced).chain([&self.definitions]).cloned().collect()
    }

    /// For one that a follower has taken.
    pub fn followed(&self) -> &ForFollowers {
        self.for_followers.as_ref().expect("a follower takes no other")
    }
}

/// What is known of the epochs between a segment's ends.
#[derive(Clone, Serialize, Deserialize)]
pub struct Interior {
    /// The epoch that its *series* follows, and its place in that. Only the first segment of a series may be inexact or
    /// untimed, or have a step. So two segments tell whether all between them are there, and have no such flaw.
    pub series: (Epoch, usize),
    /// Whether it has the changes and the definitions of each of its epochs.
    pub is_exact: bool,
    /// Whether it may lack the changes of an index that was deleted before its end.
    pub lacks_changes: bool,
    /// Lines of [`Replaced`], the newest first.
    pub replaced: Vec<Object>,
    /// Some of its epochs, each with a time that is no earlier, if it spans more than a moment.
    pub times: Vec<(Epoch, Time)>,
    /// From this time to its own, it is not known which epoch was the last.
    pub untimed: Option<Time>,
    /// The indexes whose aliases have changed in it, if it does not have those of each epoch.
    #[serde(default)]
    pub realiased: BTreeSet<IndexId>,
    /// The [`tally`] of what it names in its own folder, added to that of the segment before it.
    #[serde(default)]
    pub tally: u64,
}

/// A definition as it was just before an epoch, or `None` if there was none.
#[derive(Serialize, Deserialize)]
pub struct Replaced(pub Epoch, pub Former);

#[derive(Serialize, Deserialize)]
pub enum Former {
    /// With its name.
    Index(IndexId, Option<(String, Definition)>),
    /// By its API and its name.
    Template(String, String, Option<String>),
    Script(String, Option<Arc<str>>),
}

/// Lines like those of documents, which begin with their `_epoch`. A deletion's `_source` is `null`. The copy that a live
/// reindex has made has an `_original_epoch` too.
#[derive(Clone, Serialize, Deserialize)]
pub struct Changes {
    pub index: IndexId,
    pub object: Object,
    pub mappings: Mappings,
    /// The sum of the changes' hashes, which depends neither on the pages nor on the mapping.
    #[serde(default)]
    pub digest: Option<u64>,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Definitions {
    pub indexes: BTreeMap<String, Definition>,
    pub templates: Json,
    pub scripts: Json,
}

/// A template's definition may be nested as deeply as a parser allows, so each of its members is parsed by itself.
pub type SavedTemplate = BTreeMap<String, Json>;

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Definition {
    pub id: IndexId,
    /// The body of a request that makes the index, as text, since it may be nested as deeply as a parser allows.
    pub body: String,
    /// A copy or `epochal restore` had not completed it.
    pub is_unfinished: bool,
    /// A restore had yet to reveal it, so it serves only for a later epoch.
    pub is_hidden: bool,
    /// The settings that are given last, since it could not be filled under them.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub write_blocks: Vec<String>,
}

impl Definitions {
    pub fn read(reader: &Reader, indexes: &[Arc<Index>], copies: usize, has_global_state: bool) -> Definitions {
        let (unfinished, reserved) = (reader.unfinished(), reader.reservations());
        let define = |index: &Arc<Index>| {
            let body = backup_definition(index, reader.aliases(), &reserved, copies).to_string();
            let (is_unfinished, is_hidden) = (unfinished.contains(&index.id), reader.is_hidden(index));
            (
                index.name.clone(),
                Definition { id: index.id, body, is_unfinished, is_hidden, write_blocks: index.schema.write_blocks() },
            )
        };
        let indexes = indexes.iter().map(define).collect();
        let global =
            has_global_state.then(|| (backup_templates(reader.templates()), backup_scripts(reader.stored_scripts())));
        let (templates, scripts) = global.unwrap_or_default();
        Definitions { indexes, templates, scripts }
    }

    pub fn visible(&self) -> impl Iterator<Item = (&String, &Definition)> {
        self.indexes.iter().filter(|(_, it)| !it.is_hidden)
    }

    pub fn of(&self, id: IndexId) -> Option<&Definition> {
        self.indexes.values().find(|it| it.id == id)
    }
}

impl Definition {
    pub fn json(&self) -> Result<Json> {
        epochal_json::wrapped_value(self.body.as_bytes())
            .map_err(|error| Failure::illegal(format!("an index's definition cannot be read: {error}")))
    }
}

pub fn lines(text: &[u8]) -> impl Iterator<Item = &[u8]> {
    text.split_inclusive(|&byte| byte == b'\n')
}

/// A line for each document, and the earlier mappings that they name.
pub fn render(index: &Index, documents: &[Document]) -> Result<(Vec<u8>, Mappings)> {
    #[derive(Deserialize)]
    struct End {
        mappings: Mappings,
    }
    let mut text = backup_page(index, documents, None);
    let last_line = text.trim_ascii_end().iter().rposition(|&byte| byte == b'\n').map_or(0, |at| at + 1);
    let End { mappings } = epochal_json::from_slice(&text.split_off(last_line)).map_err(|_| Failure::panic())?;
    Ok((text, mappings))
}

/// Adds to each document's line what clients know its version by.
pub fn with_originals(text: &[u8], documents: &[Document]) -> Vec<u8> {
    let mut out = Vec::with_capacity(text.len() + 48 * documents.len());
    for (document, line) in documents.iter().zip(lines(text)) {
        out.extend_from_slice(&line[..line.len() - "}\n".len()]);
        emit!(&mut out, r#","_seq_no":"#, document.seq, r#","_epoch":"#, document.shown_epoch().0, "}\n");
    }
    out
}

pub fn beacon_path(cluster: u64) -> String {
    format!("{SOURCES}/{cluster:016x}")
}

pub fn successor_path(cluster: u64) -> String {
    format!("{SUCCESSORS}/{cluster:016x}")
}

pub fn forced_successor_path(cluster: u64) -> String {
    successor_path(cluster) + ".forced"
}

pub fn manifest_path(name: &str) -> String {
    format!("snapshots/{name}.json")
}

pub fn begun_path(name: &str, uuid: &str) -> String {
    format!("snapshots/{name}.{uuid}.begun")
}

pub fn anchor_path(name: &str, uuid: &str) -> String {
    format!("anchors/{name}.{uuid}")
}

pub fn spare_anchor_path(uuid: &str) -> String {
    format!("objects/{uuid}/anchor")
}

/// In the order in which they are written, and deleted.
pub fn anchor_paths(name: &str, uuid: &str) -> [String; 2] {
    [spare_anchor_path(uuid), anchor_path(name, uuid)]
}

/// The UUID in the path of a spare anchor. Any other file has none.
pub fn anchored_by(path: &str) -> Option<&str> {
    path.strip_prefix("objects/")?.strip_suffix("/anchor").filter(|uuid| is_hex(uuid, UUID_DIGITS))
}

pub fn copy_path(name: &str, uuid: &str) -> String {
    format!("anchors/{name}.{uuid}.json")
}

/// The UUID in the path of a snapshot's object. Any other file has none.
pub fn writer_of(path: &str) -> Option<&str> {
    let (uuid, hash) = path.strip_prefix("objects/")?.split_once('/')?;
    (is_hex(uuid, UUID_DIGITS) && is_hex(hash, HASH_DIGITS)).then_some(uuid)
}

pub fn objects_folder(uuid: &str) -> String {
    format!("objects/{uuid}")
}

/// Where an object lies. Any other file has none.
pub fn folder_of(path: &str) -> Option<&str> {
    path.rsplit_once('/').filter(|(_, hash)| is_hex(hash, HASH_DIGITS)).map(|(folder, _)| folder)
}

pub fn fingerprint(path: &str) -> u64 {
    xxhash_rust::xxh3::xxh3_64(path.as_bytes())
}

/// The sum of the fingerprints of those objects that lie in a folder. Each counts once.
pub fn tally(folder: &str, objects: impl IntoIterator<Item = Object>) -> u64 {
    let own = objects.into_iter().filter(|it| folder_of(it) == Some(folder));
    BTreeSet::from_iter(own.map(|it| fingerprint(&it))).into_iter().fold(0, u64::wrapping_add)
}

pub fn is_hex(text: &str, digits: usize) -> bool {
    text.len() == digits && text.bytes().all(|byte| byte.is_ascii_hexdigit())
}

/// Whether two objects have the same bytes, wherever they lie.
pub fn are_alike(one: &Object, other: &Object) -> bool {
    one.rsplit('/').next() == other.rsplit('/').next()
}

pub fn changes_folder(stream: &str, after: Epoch) -> String {
    folder_of_segment("changes", stream, after)
}

/// Below `changes` or [`FOLLOWERS`].
pub fn folder_of_segment(top: &str, stream: &str, after: Epoch) -> String {
    format!("{top}/{stream}/{:020}", after.0)
}

pub fn segment_path(stream: &str, after: Epoch) -> String {
    format!("log/{stream}/{:020}", after.0)
}

/// A stream is a log without a gap.
pub fn stream_name(cluster: u64, first: Epoch) -> String {
    format!("{cluster:016x}-{:020}", first.0)
}

pub fn is_stream_of(stream: &str, cluster: u64) -> bool {
    stream.starts_with(&format!("{cluster:016x}-"))
}

pub fn iso(time: Time) -> String {
    jiff::Timestamp::from_millisecond(time).map_or_else(|_| time.to_string(), |time| format!("{time:.3}"))
}

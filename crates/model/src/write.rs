//! Writes, their results, and the documents that they leave.

use crate::{Epoch, Error, FieldId, FieldKind, IndexId, ScriptedUpdate, Seq};
use bytes::Bytes;
use epochal_compat::Since;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::sync::Arc;
use xxhash_rust::xxh3::{Xxh3, xxh3_128};

/// One item of a write request.
#[derive(Clone, Debug, PartialEq)]
pub struct Write {
    /// The name of its index, or an alias.
    pub index: String,
    /// What that name must be already.
    pub expect: Expect,
    /// The document's id, or `None` to have one made up.
    pub id: Option<String>,
    /// What to do.
    pub action: Action,
    /// Go ahead only if this is the document's present version.
    pub if_seq: Option<Seq>,
    /// What few writes have.
    pub extras: Option<Box<Extras>>,
}

impl Write {
    /// Gives a document a new version that clients cannot tell from the old.
    pub fn reissue(index: &str, id: String) -> Write {
        Write {
            index: index.into(),
            expect: Expect::Index,
            id: Some(id),
            action: Action::Reissue,
            if_seq: None,
            extras: None,
        }
    }

    /// About how much memory its names and options take, beyond the `Write` itself.
    pub fn option_bytes(&self) -> usize {
        let refusal = if let Action::Refuse(error) = &self.action { error.reason.len() } else { 0 };
        let extras = self.extras.as_ref().map_or(0, |extras| {
            let routing = extras.routing.as_ref().map_or(0, String::len);
            let vectors = extras.vectors.0.as_ref().map_or(0, |it| it.bytes());
            size_of::<Extras>() + routing + vectors + extras.provenance.0.as_ref().map_or(0, Provenance::bytes)
        });
        self.index.len() + self.id.as_ref().map_or(0, String::len) + refusal + extras
    }
}

/// What a [`Write`] requires of the name that it is sent to.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Expect {
    /// If it means nothing, an index of that name is created.
    Nothing,
    /// An index or an alias.
    Index,
    /// An alias.
    Alias,
    /// The very index that it was when the write was decided on, and none that has been given the name since.
    Same(IndexId),
    /// The index that its sender has aimed it at. If the name leads elsewhere, all of its request is refused for now, to be aimed again.
    Aimed(IndexId),
    /// The same, where its client has named an alias that has left the index since. Its result names the index all the same.
    PastAlias(IndexId),
}

/// The rarer parts of a [`Write`].
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Extras {
    /// The client numbers the versions itself.
    pub version: Option<ExternalVersion>,
    /// It has no say in where the document lives, but is kept with it, and whoever wants the document must repeat it.
    pub routing: Option<String>,
    /// Whether to send the source back. It comes whole, since filtering it is no part of applying an epoch.
    pub show: bool,
    /// Set if the document has been accepted before, though perhaps by fewer groups or a narrower mapping.
    pub provenance: Since<7, Option<Provenance>>,
    /// Set by the gateway for a patch.
    pub unmappable: Since<8, Option<Unmappable>>,
    /// Set for a live reindex. The write takes the place of whatever has its id, of any version or routing.
    pub mirrors: Since<8, bool>,
    /// Set if clients are not to tell it from the version that it mirrors.
    pub original: Since<8, Option<Original>>,
    /// Set by the gateway if it has mapped only what it expects to be stored. The write fails if it comes to another new field.
    pub is_guarded: Since<9, bool>,
    /// Set by the gateway if a new field depends on this write.
    pub prepaid: Since<9, Option<Box<Prepaid>>>,
    /// Set by the gateway for an index with vectors.
    pub vectors: Since<10, Option<Box<crate::VectorExtras>>>,
    /// Set for a copy, and only for its gateway.
    #[serde(skip)]
    pub fractions: Option<Arc<Fractions>>,
    /// The indexes that a copy reads, and that its write must not lead to by any name. It too is only for the gateway.
    #[serde(skip)]
    pub copied_from: Option<Arc<[IndexId]>>,
}

/// A part of a request's [grant](crate::cost::Grant) that is set aside for one write, so that no other can use it up.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Prepaid {
    /// What the write is expected to cost.
    pub cost: u64,
    /// Those that its document will have. Earlier rows pay for their own places in them.
    pub columns: Vec<crate::ColumnId>,
}

/// The paths that hold fractions in some document of a copy, each with the kind that is to hold them.
pub type Fractions = BTreeMap<String, FieldKind>;

/// What clients know a version by in the index that it is copied from. They go on knowing the copy by the same.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Original {
    /// Its [`Document::seq`].
    pub seq: Seq,
    /// Its [`Document::shown_epoch`].
    pub epoch: Epoch,
}

/// A version that must not be patched so, because the merged document would have fields that cannot be mapped.
///
/// Only the partition knows whether the patch meets that version. Any later one had its fields mapped as it was written.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Unmappable {
    /// The version's [`Document::seq`].
    pub seq: Seq,
    /// What the patch then fails with.
    pub error: Error,
}

/// Where a document comes from that may be too costly for a new one.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Provenance {
    /// A backup.
    Backup,
    /// Another index.
    Copy {
        /// The fields of this one that it defines alike. They ascend.
        shared: Vec<FieldId>,
        /// Those of them that it had when the original was written.
        indexed: Vec<FieldId>,
    },
}

impl Provenance {
    fn bytes(&self) -> usize {
        match self {
            Provenance::Backup => 0,
            Provenance::Copy { shared, indexed } => size_of_val(&shared[..]) + size_of_val(&indexed[..]),
        }
    }
}

/// A version's number, which must be above the present one.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct ExternalVersion {
    /// The number.
    pub number: u64,
    /// Whether the present one will do as well.
    pub may_repeat: bool,
}

impl ExternalVersion {
    /// The highest number of any version, since clients read it as a signed one. Later writes stay at it.
    pub const MAX: u64 = i64::MAX as u64;
}

/// What a [`Write`] does. Sources are JSON that nobody has checked yet: a bad one becomes its item's error.
///
/// It can be decoded with `B = &[u8]`, which copies nothing.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Action<B = Bytes> {
    /// Stores the source, replacing any document.
    Index(B),
    /// Stores the source, unless there is a document.
    Create(B),
    /// Changes part of the document.
    Update(Update<B>),
    /// Removes the document.
    Delete,
    /// Nothing. The write cannot be made, and goes through the log only to fail in an epoch, and alike on each retry.
    Refuse(Error),
    /// Stores the document again under a new [`Seq`], so that its postings go where [splits](crate::Split) now want
    /// them. Clients can neither ask for this nor see it.
    Reissue,
    /// Changes the document by a script.
    Script(Box<ScriptedUpdate<B>>),
}

impl<B: AsRef<[u8]>> Action<B> {
    /// Whether it changes a document that is there, by a patch or by a script.
    pub fn is_update(&self) -> bool {
        matches!(self, Action::Update(_) | Action::Script(_))
    }

    /// The documents, or parts of one, that it spells out.
    pub fn sources(&self) -> impl Iterator<Item = &B> {
        let sources = match self {
            Action::Index(source) | Action::Create(source) => [Some(source), None],
            Action::Update(update) => [update.upsert.as_ref(), Some(&update.patch)],
            Action::Script(update) => [update.upsert.as_ref(), None],
            Action::Delete | Action::Refuse(_) | Action::Reissue => [None, None],
        };
        sources.into_iter().flatten()
    }

    /// As a partition reads it.
    pub fn borrowed(&self) -> Action<&[u8]> {
        match self {
            Action::Index(source) => Action::Index(source.as_ref()),
            Action::Create(source) => Action::Create(source.as_ref()),
            Action::Update(Update { patch, upsert, detect_noop }) => Action::Update(Update {
                patch: patch.as_ref(),
                upsert: upsert.as_ref().map(B::as_ref),
                detect_noop: *detect_noop,
            }),
            Action::Script(update) => Action::Script(Box::new(ScriptedUpdate {
                script: update.script.as_ref(),
                params: update.params.as_ref(),
                upsert: update.upsert.as_ref().map(B::as_ref),
                runs_on_upsert: update.runs_on_upsert,
                now: update.now,
            })),
            Action::Delete => Action::Delete,
            Action::Refuse(error) => Action::Refuse(error.clone()),
            Action::Reissue => Action::Reissue,
        }
    }

    /// The size of its JSON.
    pub fn bytes(&self) -> usize {
        let len = |json: &B| json.as_ref().len();
        match self {
            Action::Index(source) | Action::Create(source) => len(source),
            Action::Update(update) => len(&update.patch) + update.upsert.as_ref().map_or(0, len),
            Action::Script(update) => len(&update.script) + len(&update.params) + update.upsert.as_ref().map_or(0, len),
            Action::Delete | Action::Refuse(_) | Action::Reissue => 0,
        }
    }
}

/// A partial update.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Update<B = Bytes> {
    /// An object to merge into the document.
    pub patch: B,
    /// The source to store if there is no document.
    pub upsert: Option<B>,
    /// Whether an update that changes nothing leaves the version alone.
    pub detect_noop: bool,
}

/// What became of a [`Write`].
#[derive(Clone, Debug, PartialEq)]
pub struct WriteOutcome {
    /// The document's id, given or made up.
    pub id: String,
    /// The epoch in which the request was decided.
    pub epoch: Epoch,
    /// The item's own result.
    pub result: Result<Written, Error>,
    /// The name of the index, if the write was sent to an alias.
    pub aliased: Option<String>,
    /// What [`Extras::show`] asked for.
    pub shown: Option<Bytes>,
}

/// A write that did not fail.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Written {
    /// What it did.
    pub change: Change,
    /// How many times this id has been written.
    pub version: u64,
    /// The version that it made, or that it left alone.
    pub seq: Seq,
}

/// What a write did to its document.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Change {
    /// There was none, and now there is.
    Created,
    /// It was replaced.
    Updated,
    /// It was removed.
    Deleted,
    /// There was none to remove.
    NotFound,
    /// The update would have changed nothing.
    Noop,
}

/// Lets a request be retried without being applied twice.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct IdempotencyKey {
    /// A hash of the client's key.
    pub key: u128,
    /// A hash of what the request asks for.
    pub body: u64,
    /// Stands for the API key that it came with, or is 0 without one. `None` in the oldest receipts.
    /// It says whose room a receipt takes up, and with which key a job ends.
    pub owner: Since<7, Option<u64>>,
    /// Which of its earlier uses count.
    pub life: Since<7, KeyLife>,
    /// Whose key it is.
    pub application: Since<8, Application>,
}

/// Stands for the name that some API keys share. Each application has idempotency keys of its own.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Application(pub u32);

impl Application {
    /// That of a request at a gateway whose API keys name no application.
    pub const UNKNOWN: Application = Application(0);

    /// The name of the application that the keys of a gateway's file belong to, unless they name another.
    pub const DEFAULT_NAME: &str = "default";

    /// It is the same at every gateway.
    pub fn named(name: &str) -> Application {
        Application((xxh3_128(name.as_bytes()) as u32).max(1))
    }

    /// An unknown application may be any other. So a retry finds its first attempt, though the cluster has been upgraded
    /// in between, or only one of their two gateways has been told of applications.
    pub fn may_be(self, other: Application) -> bool {
        self == other || self == Application::UNKNOWN || other == Application::UNKNOWN
    }
}

/// For how long an [`IdempotencyKey`] is remembered.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum KeyLife {
    /// For some ten minutes of log time, which stands still in an outage. Only uses after this epoch count. Gateways
    /// always send 0.
    After(Epoch),
    /// For as long as the bookmark of a request by a query stays at one step. It cannot be used at any other time.
    OfStep {
        /// The [hash](IdempotencyKey::with_body) of that request.
        request: u128,
        /// The epoch of its first bookmark.
        began: Epoch,
        /// The step.
        step: u64,
    },
}

impl Default for KeyLife {
    fn default() -> KeyLife {
        KeyLife::After(Epoch(0))
    }
}

/// See [`IdempotencyKey::tag`]. It has the low bits of the key's hash.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct KeyTag(pub u64, pub Application);

impl IdempotencyKey {
    /// How often a write is tried again, after its document has changed so that it adds another field.
    pub const TRIES_TO_FORESEE: usize = 3;

    /// Hashes a key, and the parts of the request that a retry must repeat.
    pub fn new(key: &[u8], request: &[&[u8]]) -> IdempotencyKey {
        let mut body = Xxh3::new();
        for part in request {
            body.update(&(part.len() as u64).to_le_bytes());
            body.update(part);
        }
        let (life, application) = Default::default();
        IdempotencyKey { key: xxh3_128(key), body: body.digest(), owner: Since(Some(0)), life, application }
    }

    /// The same, sent with some API key.
    pub fn of(self, owner: u64) -> IdempotencyKey {
        IdempotencyKey { owner: Since(Some(owner)), ..self }
    }

    /// The same, sent by some application.
    pub fn of_application(self, application: Application) -> IdempotencyKey {
        IdempotencyKey { application: Since(application), ..self }
    }

    /// What the partitions keep its results under. Two applications may use one key in the same epoch.
    pub fn of_results(self) -> u128 {
        // The key of a step is made of its pin, which no other request has.
        if self.application.0 == Application::UNKNOWN || matches!(self.life.0, KeyLife::OfStep { .. }) {
            return self.key;
        }
        xxh3_128([self.application.0.0.into(), self.key].map(u128::to_le_bytes).as_flattened())
    }

    /// For a write that is sent again by its gateway, since this key has the failure of the first try for its result.
    pub fn for_second_try(self) -> IdempotencyKey {
        IdempotencyKey { key: xxh3_128(&(!self.key).to_le_bytes()), ..self }
    }

    /// For the try that may follow a second one. It is made from the client's own key.
    pub fn for_last_try(self) -> IdempotencyKey {
        IdempotencyKey { key: xxh3_128(&(!self.key).to_be_bytes()), ..self }
    }

    /// Those of the tries that may have applied its write long after this key came, the latest first.
    pub fn of_later_tries(self) -> impl Iterator<Item = IdempotencyKey> {
        [Self::for_last_try, Self::for_second_try].into_iter().map(move |derive| derive(self))
    }

    /// Those of all tries that may follow its first. A write may be unforeseen several times before it has its second try.
    pub fn of_all_later_tries(self) -> impl Iterator<Item = IdempotencyKey> {
        let each_next = std::iter::successors(Some(self.for_second_try()), |key| Some(key.for_second_try()));
        each_next.take(Self::TRIES_TO_FORESEE + 1).chain([self.for_last_try()])
    }

    /// What tells it from the others that are claimed in its epoch.
    pub fn tag(self) -> KeyTag {
        KeyTag(self.key as u64, self.application.0)
    }

    /// The hash of the key with its request.
    pub fn with_body(self) -> u128 {
        xxh3_128([self.key, self.body.into()].map(u128::to_le_bytes).as_flattened())
    }

    /// Whether a use in this epoch is known to have expired.
    pub fn has_outlived(self, used: Epoch) -> bool {
        matches!(self.life.0, KeyLife::After(old) if used <= old)
    }
}

/// One version of a document.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Document {
    /// Its id.
    pub id: String,
    /// How many times this id had been written.
    pub version: u64,
    /// The name that the write gave the version. It stays when the document is reissued.
    pub seq: Seq,
    /// The epoch of the write that made it in this index, by whose mapping it is indexed.
    pub epoch: Epoch,
    /// Its [`Extras::routing`].
    pub routing: Option<String>,
    /// Its JSON, as far as the [`SourceFilter`](crate::SourceFilter) let it through.
    pub source: Option<Bytes>,
    /// The [`Original::epoch`], if a live reindex has written it.
    pub original_epoch: Since<8, Option<Epoch>>,
    /// What it has cost to make. Only a rehearsal of writes is told.
    pub cost: Since<9, u64>,
}

impl Document {
    /// Whether a read with this routing finds it.
    pub fn is_reached_by(&self, routing: Option<&str>) -> bool {
        self.routing.is_none() || self.routing.as_deref() == routing
    }

    /// Its `_epoch`: that of the client's write which made it.
    pub fn shown_epoch(&self) -> Epoch {
        self.original_epoch.0.unwrap_or(self.epoch)
    }

    /// About how much memory it takes.
    pub fn bytes(&self) -> usize {
        size_of::<Document>() + self.id.len() + self.source.as_ref().map_or(0, Bytes::len)
    }
}

//! What clients asked, and what they were told.

use crate::listing::{Request, schema};
use epochal_gateway::{Gateway, Pin, PinUse, Read, ReadOptions, Reader, Work};
use epochal_model::{
    AliasChange, Document, Epoch, Error, Found, Index, IndexId, MappingChange, Search, SourceFilter, Term, WallTime,
    WordHash, Write, WriteOutcome,
};
use std::collections::BTreeSet;
use std::{sync::Arc, time::Duration};

#[derive(Default)]
pub(crate) struct History {
    /// In the order in which they were sent.
    pub calls: Vec<Call>,
    /// By number.
    pub requests: Vec<Arc<Request>>,
    /// Whether the story sends more than the cluster can do. In no other may a read or a write be refused for that.
    pub is_overload: bool,
    /// Each rise of the highest epoch that any client has been told of.
    shown: Vec<(Duration, Epoch)>,
}

#[derive(Debug)]
pub(crate) struct Call {
    pub gateway: usize,
    pub sent: Duration,
    pub timeout: Duration,
    /// The highest epoch that any client had been told of by then.
    pub shown: Epoch,
    pub question: Question,
    /// When the gateway finished it, and how. `None` if it died first.
    pub reply: Option<(Duration, Result<Answer, Error>)>,
}

#[derive(Clone, Debug)]
#[allow(clippy::large_enum_variant, reason = "a run has few of these, and boxes would clutter every match")]
pub(crate) enum Question {
    Write(Arc<Request>),
    Read {
        lookup: Arc<Lookup>,
        min_epoch: Option<Epoch>,
        pin: Option<Pin>,
    },
    OpenPin(String, Duration),
    ClosePin(Pin),
    CreateIndex(String, u32),
    DeleteIndex(String),
    Remap(String, MappingChange),
    ChangeAliases(Vec<AliasChange>),
    PlaceTerm(IndexId, Term, Vec<u32>),
    SetCommonWords(IndexId, BTreeSet<WordHash>),
    /// Writes to other indexes than the main one, which their client checks by itself.
    WriteAside(Vec<Write>),
}

/// What to read at one epoch.
#[derive(Debug)]
pub(crate) struct Lookup {
    pub index: String,
    pub ids: Vec<String>,
    pub search: Option<Search>,
}

#[derive(Clone, Debug)]
pub(crate) enum Answer {
    Written(Vec<WriteOutcome>),
    Read(Read<Seen>),
    Opened(Pin),
    Done,
}

#[derive(Clone, Debug)]
pub(crate) struct Seen {
    pub index: Arc<Index>,
    /// One for each id.
    pub documents: Vec<Option<Document>>,
    /// With the document of each hit.
    pub found: Option<(Found, Vec<Document>)>,
}

impl History {
    /// Returns the call's number.
    pub fn send(&mut self, gateway: usize, question: Question, timeout: Duration, now: Duration) -> usize {
        self.calls.push(Call {
            gateway,
            sent: now,
            timeout,
            shown: self.shown_before(Duration::MAX),
            question,
            reply: None,
        });
        self.calls.len() - 1
    }

    pub fn reply(&mut self, call: usize, result: Result<Answer, Error>, now: Duration) {
        let epoch = result.as_ref().ok().and_then(Answer::epoch);
        if let Some(epoch) = epoch.filter(|&epoch| epoch > self.shown_before(Duration::MAX)) {
            self.shown.push((now, epoch));
        }
        self.calls[call].reply = Some((now, result));
    }

    /// The highest epoch that any client had been told of before a moment.
    pub fn shown_before(&self, moment: Duration) -> Epoch {
        self.shown.iter().rfind(|(at, _)| *at < moment).map_or(Epoch(0), |&(_, epoch)| epoch)
    }
}

impl Call {
    pub fn answer(&self) -> Option<&Answer> {
        self.reply.as_ref()?.1.as_ref().ok()
    }

    pub fn error(&self) -> Option<&Error> {
        self.reply.as_ref()?.1.as_ref().err()
    }
}

impl Answer {
    pub fn epoch(&self) -> Option<Epoch> {
        match self {
            Answer::Written(outcomes) => Some(outcomes.first()?.epoch),
            Answer::Read(read) => Some(read.epoch),
            Answer::Opened(pin) => Some(pin.epoch),
            Answer::Done => None,
        }
    }
}

impl Question {
    pub async fn put_to(self, gateway: Gateway, timeout: Duration) -> Result<Answer, Error> {
        Ok(match self {
            Question::Write(request) => {
                gateway.admit(Work::Write)?;
                Answer::Written(gateway.write(request.writes(), request.key, timeout).await?)
            }
            Question::Read { lookup, min_epoch, pin } => {
                gateway.admit(Work::Read)?;
                let options = ReadOptions { min_epoch, pin: pin.map(|pin| PinUse { pin, keep_alive: None }), timeout };
                Answer::Read(gateway.read(options, |reader| lookup.run(reader)).await?)
            }
            Question::OpenPin(index, keep_alive) => {
                Answer::Opened(gateway.open_pin(&index, WallTime(0), keep_alive, timeout).await?)
            }
            Question::ClosePin(pin) => gateway.close_pins(vec![pin], timeout).await.map(|_| Answer::Done)?,
            Question::CreateIndex(name, shards) => {
                gateway.create_index(&name, shards, schema(), timeout).await.map(|()| Answer::Done)?
            }
            Question::Remap(name, change) => gateway
                .remap(&name, |_| Ok(change.clone()), Default::default(), timeout)
                .await
                .map(|()| Answer::Done)?,
            Question::ChangeAliases(changes) => {
                gateway.change_aliases(changes, None, timeout).await.map(|()| Answer::Done)?
            }
            Question::PlaceTerm(index, term, pieces) => {
                gateway.place_term(index, term, pieces).await.map(|()| Answer::Done)?
            }
            Question::SetCommonWords(index, words) => {
                gateway.set_common_words(index, words).await.map(|()| Answer::Done)?
            }
            Question::WriteAside(writes) => Answer::Written(gateway.write(writes, None, timeout).await?),
            Question::DeleteIndex(name) => gateway.delete_index(&name, None, timeout).await.map(|()| Answer::Done)?,
        })
    }
}

impl Lookup {
    pub async fn run(&self, reader: Reader) -> Result<Seen, Error> {
        let index = reader.index(&self.index)?;
        let mut found = None;
        if let Some(search) = &self.search {
            let page = reader.search(&index, search).await?;
            let documents = reader.fetch(&index, &page.hits, &SourceFilter::All).await?;
            found = Some((page, documents));
        }
        Ok(Seen { documents: reader.get(&index, &self.ids, &SourceFilter::All).await?, found, index })
    }
}

//! What some flushes have changed in a vocabulary, as their segment keeps it. Numbers are varints unless noted.
//!
//! ```text
//! changes = complete-until word*                                       or nothing at all
//! word    = (distance from the previous number) length spelling length history     only a new word is spelt out
//! history = field (since low:u8 high:u8)+
//! ```

use super::band::{Band, Era, History};
use super::{NO_NUMBER, Room, Vocabulary, Words};
use crate::checked::Checked;
use crate::codec::{Reader, damaged, put_varint};
use crate::interner::Key;
use epochal_model::{FieldId, Seq};
use std::{io, sync::Arc};

#[derive(Clone, Copy)]
struct Word<'a> {
    number: u32,
    spelling: &'a [u8],
    history: &'a [u8],
}

struct Writer {
    bytes: Vec<u8>,
    last: u32,
}

impl Writer {
    fn new(complete_until: Seq) -> Writer {
        let mut bytes = Vec::new();
        put_varint(&mut bytes, complete_until);
        Writer { bytes, last: 0 }
    }

    fn put(&mut self, Word { number, spelling, history }: Word<'_>) {
        put_varint(&mut self.bytes, (number - std::mem::replace(&mut self.last, number)).into());
        for part in [spelling, history] {
            put_varint(&mut self.bytes, part.len() as u64);
            self.bytes.extend_from_slice(part);
        }
    }
}

fn read(changes: &[u8]) -> (Seq, impl Iterator<Item = Word<'_>>) {
    let mut reader = Reader(changes);
    let complete_until = reader.varint().unwrap_or(Seq::MAX);
    let mut number = 0_u32;
    let words = std::iter::from_fn(move || {
        number = number.checked_add(reader.varint()?.try_into().ok()?)?;
        let mut part = || reader.count().and_then(|length| reader.bytes(length));
        Some(Word { number, spelling: part()?, history: part()? })
    });
    (complete_until, words)
}

fn read_history(bytes: &[u8]) -> Option<(FieldId, History)> {
    let mut reader = Reader(bytes);
    let text = FieldId(reader.varint()?.try_into().ok()?);
    let mut history = History::new();
    while history.is_empty() || !reader.0.is_empty() {
        history.push(Era { since: reader.varint()?, band: Band { low: reader.byte()?, high: reader.byte()? } });
    }
    Some((text, history))
}

/// Makes one of the changes of neighbouring segments, oldest first.
pub fn fold(changes: impl Iterator<Item = Vec<u8>>) -> Vec<u8> {
    let mut changes = Vec::from_iter(changes.filter(|changes| !changes.is_empty()));
    if changes.len() <= 1 {
        return changes.pop().unwrap_or_default();
    }
    let (complete, mut sources): (Vec<_>, Vec<_>) =
        changes.iter().map(|changes| read(changes)).map(|(until, words)| (until, words.peekable())).unzip();
    let mut out = Writer::new(complete.into_iter().fold(Seq::MAX, Seq::min));
    while let Some(number) = sources.iter_mut().filter_map(|words| Some(words.peek()?.number)).min() {
        let versions = sources.iter_mut().filter_map(|words| words.next_if(|word| word.number == number));
        out.put(versions.reduce(|old, new| Word { history: new.history, ..old }).expect("one has that number"));
    }
    out.bytes
}

impl Words {
    /// The changes to some words, whose numbers ascend. Those from `first_new` on are new.
    pub(super) fn save(&self, numbers: impl Iterator<Item = u32>, first_new: u32) -> Vec<u8> {
        let mut out = Writer::new(*self.complete_until.get());
        let mut history = Vec::new();
        for number in numbers {
            history.clear();
            put_varint(&mut history, self.text(number).0.into());
            for Era { since, band } in self.history(number) {
                put_varint(&mut history, since);
                history.extend([band.low, band.high]);
            }
            let spelling = if number >= first_new { self.entries.text(number) } else { &[] };
            out.put(Word { number, spelling, history: &history });
        }
        out.bytes
    }
}

impl Vocabulary {
    /// That of a table, given the changes of each of its segments.
    pub fn load(changes: impl Iterator<Item = Vec<u8>>, room: &Arc<Room>) -> io::Result<Vocabulary> {
        let vocabulary = Vocabulary::new(room);
        let changes = fold(changes);
        let (complete_until, saved) = read(&changes);
        let mut words = vocabulary.words.write();
        words.complete_until = Checked::new(complete_until);
        for Word { number, spelling, history } in saved {
            let added =
                read_history(history).map(|(text, eras)| vocabulary.add(&mut words, Key::new(spelling), text, eras));
            if added != Some(number) || number >= NO_NUMBER {
                return Err(damaged(format!("word {number} of a vocabulary does not follow from the segments before")));
            }
        }
        drop(words);
        Ok(vocabulary)
    }
}

//! Turns writes into changes: the indexer's feeds for the groups that are held, and less for the stand-in.
//!
//! The *stand-in* is one store that answers for all the other groups. It has only the terms that the searches name, as
//! plain lists beside rows.

use crate::corpus::{Version, Write};
use crate::meter::cpu_time;
use crate::searches;
use anyhow::Result;
use bytes::Bytes;
use epochal_indexer::Indexer;
use epochal_model::{ColumnId, GroupId, Index, Mark, Placement, Seq, Slot, Term};
use epochal_source::{Analysis, Covered};
use epochal_store::ChangeWriter;
use foldhash::HashMap;
use rayon::prelude::*;
use referee::market::{EditKind, Market};
use referee::wire;
use std::{sync::Arc, time::Duration};

#[derive(Clone)]
pub struct Feeder<'a> {
    pub market: &'a Market,
    pub index: &'a Index,
    pub held: &'a [GroupId],
    /// The terms that the stand-in must know of: whether it has their lists, and their places among the splits.
    known: HashMap<Box<[u8]>, (bool, Option<usize>)>,
    /// By their numbers, the tags that no store has a use for. The load leaves them out, which halves its time.
    idle_tags: Vec<bool>,
}

/// What one partition makes of one epoch.
pub struct Feeds {
    /// For each group that is held, and then for the stand-in, if there is one.
    pub changes: Vec<Bytes>,
    /// The indexer's CPU, for all groups.
    pub indexing: Duration,
}

impl<'a> Feeder<'a> {
    pub fn new(market: &'a Market, index: &'a Index, held: &'a [GroupId], named: impl Iterator<Item = Term>) -> Self {
        let mut known = HashMap::<Box<[u8]>, _>::from_iter(named.map(|term| (term.as_bytes().into(), (true, None))));
        for (place, split) in index.splits.iter().enumerate() {
            known.entry(split.term.as_bytes().into()).or_default().1 = Some(place);
        }
        Feeder { market, index, held, known, idle_tags: Vec::new() }
    }

    /// One that gives the stores the same postings sooner. Its indexer's time means nothing.
    pub fn for_loading(&self) -> Self {
        const TAGS: u32 = 1 << 21;
        let is_idle = |tag| {
            let term = searches::tag_term(self.market, self.index, tag);
            !self.known.contains_key(term.as_bytes()) && !self.held.contains(&self.index.group_of(&term))
        };
        Feeder { idle_tags: (0..TAGS).into_par_iter().map(is_idle).collect(), ..self.clone() }
    }

    fn document(&self, Version { id, revision, .. }: Version) -> Option<String> {
        let mut listing = self.market.listing(id, revision)?;
        listing.tags.retain(|&tag| self.idle_tags.get(tag as usize) != Some(&true));
        Some(wire::fields_of(self.market, listing, revision, EditKind::Relist))
    }

    pub fn stores(&self) -> usize {
        (self.held.len() + 1).min(self.index.groups.count.into())
    }

    /// The index as searches must see it. The stand-in has all of a term's pieces that are not held, so it is asked once.
    pub fn searched_index(&self) -> Index {
        let mut index = self.index.clone();
        let is_held = |shard: u32| self.held.contains(&self.index.group_of_shard(shard));
        for split in &mut index.splits {
            let pieces = &split.newest().pieces;
            if let Some(&other) = pieces.iter().find(|&&shard| !is_held(shard)) {
                let pieces = pieces.iter().map(|&shard| if is_held(shard) { shard } else { other }).collect();
                Arc::make_mut(split).place(Placement { from: 0, pieces });
            }
        }
        index
    }

    pub fn feeds(&self, writes: &[Write]) -> Result<Feeds> {
        /// The clock is read once for so many writes.
        const BATCH: usize = 16;
        let schema = &self.index.schema;
        let mut indexer = Indexer::new(self.index);
        indexer.name_dead_terms();
        let mut stand_in = (self.stores() > self.held.len()).then(ChangeWriter::default);
        let mut buffers: [(String, Analysis, Analysis); BATCH] = Default::default();
        let mut indexing = Duration::ZERO;
        for writes in writes.chunks(BATCH) {
            for (write, (id, old, new)) in writes.iter().zip(&mut buffers) {
                *id = write.new.or(write.old).expect("a write does something").id.to_string();
                let source = |it: Version| Some((it.seq, self.document(it)?));
                let next = write.new.and_then(source);
                if let Some((seq, source)) = &next {
                    new.read(schema, source.as_bytes())?;
                    stand_in.iter_mut().for_each(|writer| self.add_plainly(writer, *seq, id, new));
                }
                let Some((seq, source)) = write.old.and_then(source) else { continue };
                if let Some(writer) = &mut stand_in {
                    old.read(schema, source.as_bytes())?;
                    self.remove_plainly(writer, seq, old);
                }
                let next = next.as_ref().map(|(_, source)| (source.as_bytes(), &*new));
                old.read_again(schema, schema.extent(), source.as_bytes(), next)?;
            }
            let began = cpu_time();
            for (write, (id, old, new)) in writes.iter().zip(&buffers) {
                match (write.old, write.new) {
                    (Some(was), Some(is)) => indexer.replace(id, (was.seq, old), (is.seq, new)),
                    (Some(was), None) => indexer.remove(was.seq, id, old),
                    (None, Some(is)) => indexer.add(is.seq, id, new),
                    (None, None) => {}
                }
            }
            indexing += cpu_time() - began;
        }
        let began = cpu_time();
        let all = indexer.finish();
        indexing += cpu_time() - began;
        let held = self.held.iter().map(|group| all[usize::from(group.0)].clone());
        Ok(Feeds { changes: held.chain(stand_in.map(ChangeWriter::finish)).collect(), indexing })
    }

    fn add_plainly(&self, writer: &mut ChangeWriter, seq: Seq, id: &str, analysis: &Analysis) {
        writer.row(seq);
        writer.number(ColumnId::SLOT, Slot::of(id).0.into());
        for (column, value) in analysis.covered() {
            match value {
                Covered::Number(number) => writer.number(column, number),
                Covered::Keyword(keyword) => _ = writer.keyword(column, keyword),
            }
        }
        let marks = self.each_foreign_term(seq, analysis, |term, frequency| writer.term(term, frequency));
        writer.number(ColumnId::MARKS, marks);
        count_fields(writer, analysis, 1);
    }

    fn remove_plainly(&self, writer: &mut ChangeWriter, seq: Seq, analysis: &Analysis) {
        writer.kill(seq);
        self.each_foreign_term(seq, analysis, |term, _| writer.count(term, -1));
        count_fields(writer, analysis, -1);
    }

    /// Visits the postings of a version that belong in the stand-in. Gives the version's marks.
    fn each_foreign_term(&self, seq: Seq, analysis: &Analysis, mut each: impl FnMut(&[u8], u32)) -> i64 {
        let mut marks = 0;
        for (term, frequency) in analysis.terms() {
            let Some(&(is_named, split)) = self.known.get(term) else { continue };
            let split = split.map(|place| &self.index.splits[place]);
            marks |= split.and_then(|split| split.mark_at(seq)).map_or(0, Mark::bit);
            let shard = split.map_or_else(|| self.index.shard_of(term), |split| split.shard_at(seq));
            if is_named && !self.held.contains(&self.index.group_of_shard(shard)) {
                each(term, frequency);
            }
        }
        marks
    }
}

fn count_fields(writer: &mut ChangeWriter, analysis: &Analysis, sign: i64) {
    for (field, length) in analysis.lengths() {
        writer.count(Term::field_documents(field).as_bytes(), sign);
        writer.count(Term::field_length(field).as_bytes(), sign * i64::from(length));
    }
}

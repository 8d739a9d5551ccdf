//! Cuts versions of documents into each group's rows and postings.
//!
//! It runs on the partitions, as they apply an epoch, and gives the same bytes on each replica.

mod positions;
mod regrouping;
mod short_texts;

pub use regrouping::Indexers;

use bytes::Bytes;
use epochal_compat::ClusterVersion;
use epochal_model::{ColumnId, FieldId, GroupId, Grouping, Index, Mark, Schema, Seq, Slot, Split, Term};
use epochal_source::{Analysis, Covered};
use epochal_store::ChangeWriter;
use short_texts::{Row, ShortTexts};
use std::sync::Arc;

/// Turns one index's new and replaced versions in one epoch into changes for each group's store.
///
/// A version gets a row, with all of its covered columns, in each group that has one of its terms. The work for a
/// version depends on its terms alone, however many groups there are.
pub struct Indexer {
    /// The index without its name and schema, which placing a term does not need.
    placement: Index,
    /// By home shard, which spares most terms any search among them.
    splits: Vec<Vec<Arc<Split>>>,
    groups: Vec<GroupChanges>,
    /// The groups in which the version that was last added has a row.
    holders: Vec<usize>,
    /// Numbers the calls of `add`, `remove` and `replace`.
    call: u64,
    /// By [`FieldId`].
    totals: Vec<FieldTotals>,
    short_texts: ShortTexts,
    shards: Vec<Shard>,
    distinct_keywords: usize,
    /// Not before cluster version 8.
    writes_positions: bool,
    /// How many numbers the rows have in their columns of positions.
    position_numbers: usize,
}

/// How a version's covered values reach the groups.
#[derive(Clone, Copy, PartialEq)]
pub enum Width {
    /// In each group's changes.
    Usual,
    /// As one [wide row](ChangeWriter::finish_as_wide_row) for all. Not before cluster version 7.
    Wide,
}

struct Shard {
    /// Working it out takes a division, which would be a tenth of what a posting costs.
    group: GroupId,
    postings_written: i64,
}

#[derive(Default)]
struct GroupChanges {
    writer: ChangeWriter,
    /// The last calls that started a row here, and that killed one.
    last_row: u64,
    last_kill: u64,
    /// See [`Row::told`].
    told: Vec<FieldId>,
}

#[derive(Clone, Copy, Default)]
struct FieldTotals {
    documents: i64,
    length: i64,
}

impl Indexer {
    /// Starts an epoch of the newest cluster version.
    pub fn new(index: &Index) -> Indexer {
        Indexer::for_groups(index, index.groups, ClusterVersion::NEWEST)
    }

    fn for_groups(index: &Index, Grouping { count, .. }: Grouping, version: ClusterVersion) -> Indexer {
        // Groups are known here by their places in the grouping.
        let groups = Grouping::founding(count);
        let placement = Index {
            name: String::new(),
            schema: Schema::default(),
            splits: Vec::new(),
            common_words: Arc::default(),
            groups,
            ..*index
        };
        let mut splits = vec![Vec::new(); if index.splits.is_empty() { 0 } else { index.shards as usize }];
        index
            .splits
            .iter()
            .for_each(|split| splits[index.shard_of(split.term.as_bytes()) as usize].push(split.clone()));
        Indexer {
            splits,
            groups: (0..count).map(|_| GroupChanges::default()).collect(),
            holders: Vec::new(),
            call: 0,
            totals: vec![FieldTotals::default(); index.schema.fields.len()],
            short_texts: ShortTexts::new(index, version >= ClusterVersion::V8),
            distinct_keywords: 0,
            writes_positions: version >= ClusterVersion::V8,
            position_numbers: 0,
            shards: (0..index.shards)
                .map(|shard| Shard { group: placement.group_of_shard(shard), postings_written: 0 })
                .collect(),
            placement,
        }
    }

    /// Adds a version, whose `seq` is above that of every version added before.
    pub fn add(&mut self, seq: Seq, id: &str, analysis: &Analysis) {
        self.add_row(seq, id, analysis, None, Width::Usual);
    }

    /// Removes a version, given the analysis with which it was added.
    pub fn remove(&mut self, seq: Seq, id: &str, analysis: &Analysis) {
        self.call += 1;
        let (home, id) = self.home(id);
        self.remove_term(seq, home, id.as_bytes());
        self.remove_term(seq, home, Term::every_document().as_bytes());
        self.remove_fields(seq, analysis);
    }

    /// Removes a version and adds the next. The old one's analysis may be from [`Analysis::read_again`].
    pub fn replace(&mut self, id: &str, old: (Seq, &Analysis), (seq, analysis): (Seq, &Analysis)) {
        self.add_row(seq, id, analysis, Some(old), Width::Usual);
    }

    /// Tells the rows of the version that was last added their [`ColumnId::SEQ_NO`].
    pub fn keep_seq_no(&mut self, seq_no: Seq) {
        self.holders.iter().for_each(|&group| self.groups[group].writer.number(ColumnId::SEQ_NO, seq_no as i64));
    }

    /// How many different keywords the rows have so far, counted for each group and column.
    pub fn distinct_keywords(&self) -> usize {
        self.distinct_keywords
    }

    /// The changes for each of the groups in turn. They are empty for a group that has none.
    pub fn finish(mut self) -> Vec<Bytes> {
        for (number, shard) in (0..).zip(&self.shards).filter(|(_, shard)| shard.postings_written > 0) {
            let writer = &mut self.groups[usize::from(shard.group.0)].writer;
            writer.count(Term::postings_written(number).as_bytes(), shard.postings_written);
        }
        for (field, totals) in (0..).map(FieldId).zip(&self.totals) {
            let deltas = [(Term::field_documents(field), totals.documents), (Term::field_length(field), totals.length)];
            for (term, delta) in deltas.into_iter().filter(|&(_, delta)| delta != 0) {
                self.groups.iter_mut().for_each(|group| group.writer.count(term.as_bytes(), delta));
            }
        }
        self.groups.into_iter().map(|group| group.writer.finish()).collect()
    }

    /// The id's term, and its shard.
    fn home(&self, id: &str) -> (u32, Term) {
        let id = Term::id(id);
        (self.placement.shard_of(id.as_bytes()), id)
    }

    /// The home shard of a word or keyword, and its split if it has one.
    #[inline(always)]
    fn place(&self, term: &[u8]) -> (u32, Option<&Arc<Split>>) {
        let home = self.placement.shard_of(term);
        (home, self.splits.get(home as usize).and_then(|at| at.iter().find(|split| split.term.as_bytes() == term)))
    }

    fn add_row(&mut self, seq: Seq, id: &str, analysis: &Analysis, old: Option<(Seq, &Analysis)>, width: Width) {
        self.call += 1;
        self.holders.clear();
        let row = (seq, Slot::of(id), (width == Width::Usual).then_some(analysis));
        let (home, id) = self.home(id);
        for term in [id, Term::every_document()] {
            self.post(row, home, term.as_bytes(), 1, old.map(|(seq, _)| seq));
        }
        let kept = |field| old.filter(|(_, old)| old.kept(field)).map(|(seq, _)| seq);
        let mut marks = 0;
        for (field, term, frequency) in analysis.fields_terms() {
            let mut inherited_from = kept(field);
            let [shard, old_shard] = match self.place(term) {
                (home, None) => [home; 2],
                (_, Some(split)) => {
                    marks |= split.mark_at(seq).map_or(0, Mark::bit);
                    [seq, inherited_from.unwrap_or(seq)].map(|seq| split.shard_at(seq))
                }
            };
            if let Some(old) = inherited_from.take_if(|_| old_shard != shard) {
                self.remove_posting(old, term);
            }
            self.post(row, shard, term, frequency, inherited_from);
            let group = self.shards[shard as usize].group;
            let GroupChanges { writer, told, .. } = &mut self.groups[usize::from(group.0)];
            self.short_texts.tell(Row { writer, told }, field, analysis);
        }
        self.short_texts.clear();
        self.holders.iter().for_each(|&group| self.groups[group].writer.number(ColumnId::MARKS, marks));
        if self.writes_positions && positions::are_worthwhile(analysis) {
            self.add_positions(seq, analysis);
        }
        self.adjust_totals(analysis.lengths().filter(|&(field, _)| kept(field).is_none()), 1);
        self.count_objects(analysis, 1);
        if let Some((seq, analysis)) = old {
            self.remove_fields(seq, analysis);
        }
    }

    #[inline(never)]
    fn add_positions(&mut self, seq: Seq, analysis: &Analysis) {
        let group_of = |term: &[u8]| {
            let (home, split) = self.place(term);
            self.shards[split.map_or(home, |split| split.shard_at(seq)) as usize].group.0
        };
        let Some(numbers) = positions::numbers(analysis, group_of) else { return };
        self.position_numbers += numbers.len();
        self.holders.iter().for_each(|&group| self.groups[group].writer.number(ColumnId::HAS_POSITIONS, 0));
        for (group, column, number) in numbers {
            self.groups[usize::from(group)].writer.number(column, number);
        }
    }

    /// A term that the new version inherits from the old one is a removal as well, but changes no count.
    #[inline(always)]
    fn post(
        &mut self,
        (seq, slot, covered): (Seq, Slot, Option<&Analysis>),
        shard: u32,
        term: &[u8],
        frequency: u32,
        inherited_from: Option<Seq>,
    ) {
        let shard = &mut self.shards[shard as usize];
        shard.postings_written += 1 + i64::from(inherited_from.is_some());
        let number = usize::from(shard.group.0);
        let group = &mut self.groups[number];
        if std::mem::replace(&mut group.last_row, self.call) != self.call {
            self.holders.push(number);
            group.told.clear();
            group.writer.row(seq);
            group.writer.number(ColumnId::SLOT, slot.0.into());
            self.distinct_keywords += covered.map_or(0, |analysis| cover(&mut group.writer, analysis));
        }
        group.post(term, frequency, inherited_from, self.call);
    }

    fn remove_fields(&mut self, seq: Seq, analysis: &Analysis) {
        analysis.terms().for_each(|(term, _)| self.remove_posting(seq, term));
        self.adjust_totals(analysis.lengths(), -1);
        self.count_objects(analysis, -1);
    }

    /// A term's own count is of documents, but BM25 in nested objects goes by how many of those have it.
    #[inline]
    fn count_objects(&mut self, analysis: &Analysis, sign: i64) {
        for (term, objects) in analysis.nested_terms() {
            let counter = Term::objects_with(term);
            let group = self.placement.group_of(&counter);
            self.groups[usize::from(group.0)].writer.count(counter.as_bytes(), sign * i64::from(objects));
        }
    }

    #[inline(always)]
    fn remove_posting(&mut self, seq: Seq, term: &[u8]) {
        let (home, split) = self.place(term);
        self.remove_term(seq, split.map_or(home, |split| split.shard_at(seq)), term);
    }

    #[inline(always)]
    fn remove_term(&mut self, seq: Seq, shard: u32, term: &[u8]) {
        let shard = &mut self.shards[shard as usize];
        shard.postings_written += 1;
        self.groups[usize::from(shard.group.0)].kill(seq, self.call).count(term, -1);
    }

    fn adjust_totals(&mut self, lengths: impl Iterator<Item = (FieldId, u32)>, sign: i64) {
        for (field, length) in lengths {
            let totals = &mut self.totals[usize::from(field.0)];
            totals.documents += sign;
            totals.length += sign * i64::from(length);
        }
    }
}

impl GroupChanges {
    #[inline(always)]
    fn post(&mut self, term: &[u8], frequency: u32, inherited_from: Option<Seq>, call: u64) {
        match inherited_from {
            Some(old) => self.kill(old, call).inherited_term(term, frequency),
            None => self.writer.term(term, frequency),
        }
    }

    /// Kills the call's old version, unless that has been done.
    #[inline]
    fn kill(&mut self, seq: Seq, call: u64) -> &mut ChangeWriter {
        if std::mem::replace(&mut self.last_kill, call) != call {
            self.writer.kill(seq);
        }
        &mut self.writer
    }
}

/// Gives the row a version's covered values. Tells how many of its keywords were new to the writer.
fn cover(writer: &mut ChangeWriter, analysis: &Analysis) -> usize {
    let mut new_keywords = 0;
    for (column, value) in analysis.covered() {
        match value {
            Covered::Number(number) => writer.number(column, number),
            Covered::Keyword(keyword) => new_keywords += usize::from(writer.keyword(column, keyword)),
        }
    }
    if !analysis.nested_record().is_empty() {
        writer.blob(analysis.nested_record());
    }
    new_keywords
}

//! Cuts versions of documents into each group's rows and postings.
//!
//! It runs on the partitions, as they apply an epoch, and gives the same bytes on each replica.

mod placing;
mod positions;
mod regrouping;
mod short_texts;

pub use regrouping::Indexers;

use bytes::Bytes;
use epochal_model::{ColumnId, FieldId, Grouping, Headed, Index, Mark, Seq, Slot, Term};
use epochal_source::{Analysis, Covered};
use epochal_store::{ChangeWriter, Key};
use placing::{GroupSet, Placer};
use short_texts::{Row, ShortTexts};

/// About how many terms the two versions of a listing have together. Writers start with room for that.
const USUAL_MENTIONS: usize = 96;
/// More versions than this get room as they come.
const MAX_FORESEEN: usize = 2048;

/// Turns one index's new and replaced versions in one epoch into changes for each group's store.
///
/// A version gets a row, with all of its covered columns, in each group that has one of its terms. The work for a
/// version depends on its terms alone, however many groups there are.
pub struct Indexer {
    /// See [`Indexers::plain`].
    is_plain: bool,
    /// See [`ChangeWriter::finish_as_feed`].
    striped_from: usize,
    placer: Placer,
    groups: Vec<GroupChanges>,
    /// Where each term of the version in hand goes.
    postings: Vec<Placed>,
    /// The groups in which the version that was last added has a row.
    holders: GroupSet,
    /// The groups that lose a posting of the version that is being removed, as far as they have been found.
    losses: Vec<u16>,
    scratch: GroupSet,
    /// By [`FieldId`].
    totals: Vec<FieldTotals>,
    short_texts: ShortTexts,
    shards: Vec<Shard>,
    distinct_keywords: usize,
    texts_with_phrases: Vec<FieldId>,
    /// How many numbers the rows have in their columns of positions.
    position_numbers: usize,
}

/// How a version's covered values reach the groups.
#[derive(Clone, Copy, PartialEq)]
pub enum Width {
    /// In each group's changes.
    Usual,
    /// As one [wide row](ChangeWriter::finish_as_wide_row) for all.
    Wide,
}

struct Shard {
    /// Its group's place in the grouping. Working it out takes a division, which would be a tenth of what a posting costs.
    group: u16,
    postings_written: i64,
}

#[derive(Default)]
struct GroupChanges {
    writer: ChangeWriter,
    /// See [`Row::told`].
    told: Vec<FieldId>,
}

#[derive(Clone, Copy)]
struct Placed {
    field: FieldId,
    group: u16,
    /// Whether it takes the place of one of the old version. It is then a removal as well, but changes no count.
    is_inherited: bool,
}

#[derive(Clone, Copy, Default)]
struct FieldTotals {
    documents: i64,
    length: i64,
}

impl Indexer {
    /// Starts an epoch.
    pub fn new(index: &Index) -> Indexer {
        Indexer::for_groups(index, index.groups, false, 0)
    }

    fn for_groups(index: &Index, Grouping { count, .. }: Grouping, is_plain: bool, writes: usize) -> Indexer {
        let writes = writes.min(MAX_FORESEEN);
        let mentions = writes * USUAL_MENTIONS / usize::from(count);
        let group =
            |_| GroupChanges { writer: ChangeWriter::with_capacity(writes.min(mentions), mentions), told: Vec::new() };
        let shard = |shard| Shard { group: index.place_of_shard(shard, count), postings_written: 0 };
        Indexer {
            is_plain,
            striped_from: 0,
            placer: Placer::new(index),
            groups: (0..count).map(group).collect(),
            postings: Vec::new(),
            holders: GroupSet::new(count),
            losses: Vec::new(),
            scratch: GroupSet::new(count),
            totals: vec![FieldTotals::default(); index.schema.fields.len()],
            short_texts: ShortTexts::new(index, !is_plain),
            distinct_keywords: 0,
            texts_with_phrases: positions::texts_with_phrases(&index.schema),
            position_numbers: 0,
            shards: (0..index.shards).map(shard).collect(),
        }
    }

    /// Has the feeds [name the terms](ChangeWriter::name_dead_terms) of the versions that they kill, as cluster version 11 allows.
    pub fn name_dead_terms(&mut self) {
        self.groups.iter_mut().for_each(|group| group.writer.name_dead_terms());
    }

    /// Adds a version, whose `seq` is above that of every version added before.
    pub fn add(&mut self, seq: Seq, id: &str, analysis: &Analysis) {
        self.add_row(seq, id, analysis, None, Width::Usual);
    }

    /// Removes a version, given the analysis with which it was added.
    pub fn remove(&mut self, seq: Seq, id: &str, analysis: &Analysis) {
        self.postings.clear();
        let (home, id) = self.home(id);
        self.remove_term(home, id.as_bytes());
        self.remove_term(home, Term::every_document().as_bytes());
        self.remove_fields(seq, analysis);
    }

    /// Removes a version and adds the next. The old one's analysis may be from [`Analysis::read_again`].
    pub fn replace(&mut self, id: &str, old: (Seq, &Analysis), (seq, analysis): (Seq, &Analysis)) {
        self.add_row(seq, id, analysis, Some(old), Width::Usual);
    }

    /// Tells the rows of the version that was last added their [`ColumnId::SEQ_NO`].
    pub fn keep_seq_no(&mut self, seq_no: Seq) {
        self.holders.iter().for_each(|group| self.groups[group].writer.number(ColumnId::SEQ_NO, seq_no as i64));
    }

    /// How many different keywords the rows have so far, counted for each group and column.
    pub fn distinct_keywords(&self) -> usize {
        self.distinct_keywords
    }

    /// The changes for each of the groups in turn. They are empty for a group that has none.
    pub fn finish(mut self) -> Vec<Bytes> {
        for (number, shard) in (0..).zip(&self.shards).filter(|(_, shard)| shard.postings_written > 0) {
            let writer = &mut self.groups[usize::from(shard.group)].writer;
            writer.count(Term::postings_written(number).as_bytes(), shard.postings_written);
        }
        for (field, totals) in (0..).map(FieldId).zip(&self.totals) {
            let deltas = [(Term::field_documents(field), totals.documents), (Term::field_length(field), totals.length)];
            for (term, delta) in deltas.into_iter().filter(|&(_, delta)| delta != 0) {
                self.groups.iter_mut().for_each(|group| group.writer.count(term.as_bytes(), delta));
            }
        }
        self.groups.into_iter().map(|group| group.writer.finish_as_feed(self.striped_from)).collect()
    }

    /// The id's term, and its shard.
    fn home(&self, id: &str) -> (u32, Term) {
        let id = Term::id(id);
        (self.placer.place(id.as_bytes()).0, id)
    }

    /// Each step is a loop over all terms or all groups. One loop that did everything for a term would be mostly wrongly
    /// guessed branches.
    fn add_row(&mut self, seq: Seq, id: &str, analysis: &Analysis, old: Option<(Seq, &Analysis)>, width: Width) {
        let (home, id_term) = self.home(id);
        let Shard { group: home_group, postings_written } = &mut self.shards[home as usize];
        *postings_written += 2 * (1 + i64::from(old.is_some()));
        let home_group = *home_group;
        let marks = self.place_terms(seq, analysis, old);

        self.holders.clear();
        self.holders
            .extend([home_group].into_iter().chain(self.postings.iter().map(|it| it.group)).map(|it| (it, true)));
        let slot = Slot::of(id);
        for group in self.holders.iter() {
            let GroupChanges { writer, told } = &mut self.groups[group];
            told.clear();
            writer.row(seq);
            writer.number(ColumnId::SLOT, slot.0.into());
        }
        if width == Width::Usual {
            self.distinct_keywords += cover(&mut self.groups, &self.holders, analysis);
        }

        for term in [id_term, Term::every_document()] {
            add_posting(&mut self.groups[usize::from(home_group)].writer, term.as_bytes().into(), 1, old.is_some());
        }
        let groups = &mut self.groups[..];
        for ((term, frequency), placed) in analysis.headed_terms().zip(&self.postings) {
            add_posting(&mut groups[usize::from(placed.group)].writer, term, frequency, placed.is_inherited);
        }
        for (place, term, code) in analysis.vector_codes() {
            groups[usize::from(self.postings[place].group)].writer.attach(term.as_bytes(), code);
        }
        self.tell_of_texts(analysis);
        self.holders.iter().for_each(|group| self.groups[group].writer.number(ColumnId::MARKS, marks));
        if !self.is_plain && positions::are_worthwhile(analysis, &self.texts_with_phrases) {
            self.add_positions(seq, analysis);
        }

        let is_kept = |field| old.is_some_and(|(_, old)| old.kept(field));
        self.adjust_totals(analysis.lengths().filter(|&(field, _)| !is_kept(field)), 1);
        self.count_objects(analysis, 1);
        if let Some((seq, analysis)) = old {
            self.losses.push(home_group);
            self.remove_fields(seq, analysis);
        }
    }

    #[inline(never)]
    fn add_positions(&mut self, seq: Seq, analysis: &Analysis) {
        let group_of = |term: &[u8]| {
            let (home, split) = self.placer.place(term);
            self.shards[split.map_or(home, |split| split.shard_at(seq)) as usize].group
        };
        let Some(numbers) = positions::numbers(analysis, group_of) else { return };
        self.position_numbers += numbers.len();
        self.holders.iter().for_each(|group| self.groups[group].writer.number(ColumnId::HAS_POSITIONS, 0));
        for (group, column, number) in numbers {
            self.groups[usize::from(group)].writer.number(column, number);
        }
    }

    /// Fills in `postings`, and gives the version's marks.
    fn place_terms(&mut self, seq: Seq, analysis: &Analysis, old: Option<(Seq, &Analysis)>) -> i64 {
        let (placer, shards) = (&self.placer, &mut self.shards[..]);
        let mut marks = 0;
        let mut moved = Vec::new();
        self.postings.clear();
        self.postings.extend(analysis.fields_terms().map(|(field, term, _)| {
            let mut is_inherited = old.is_some_and(|(_, old)| old.kept(field));
            let (mut shard, split) = placer.place(term);
            if let Some(split) = split {
                marks |= split.mark_at(seq).map_or(0, Mark::bit);
                shard = split.shard_at(seq);
                let old_shard = old.filter(|_| is_inherited).map(|(old, _)| split.shard_at(old));
                if let Some(old_shard) = old_shard.filter(|&old_shard| old_shard != shard) {
                    moved.push((old_shard, term));
                    is_inherited = false;
                }
            }
            let shard = &mut shards[shard as usize];
            shard.postings_written += 1 + i64::from(is_inherited);
            Placed { field, group: shard.group, is_inherited }
        }));
        moved.into_iter().for_each(|(shard, term)| self.remove_term(shard, term));
        marks
    }

    /// Gives each group what its postings are to know of the version's short texts.
    fn tell_of_texts(&mut self, analysis: &Analysis) {
        for of_field in self.postings.chunk_by(|a, b| a.field == b.field) {
            let field = of_field[0].field;
            let Some(text) = self.short_texts.known_by(field) else { continue };
            self.scratch.clear();
            self.scratch.extend(of_field.iter().map(|it| (it.group, true)));
            for group in self.scratch.iter() {
                let GroupChanges { writer, told } = &mut self.groups[group];
                self.short_texts.tell(text, Row { writer, told }, field, analysis);
            }
        }
        self.short_texts.clear();
    }

    /// Removes the postings of a version that no other has inherited, and kills it in every group that had any.
    fn remove_fields(&mut self, seq: Seq, analysis: &Analysis) {
        let (placer, shards, groups) = (&self.placer, &mut self.shards[..], &mut self.groups[..]);
        self.losses.extend(analysis.headed_terms().map(|(term, _)| {
            let (home, split) = placer.place(term.bytes);
            take_back(&mut shards[split.map_or(home, |split| split.shard_at(seq)) as usize], groups, term)
        }));
        self.scratch.clear();
        self.scratch.extend(self.losses.drain(..).map(|group| (group, true)));
        self.scratch.extend(self.postings.drain(..).map(|it| (it.group, it.is_inherited)));
        self.scratch.iter().for_each(|group| self.groups[group].writer.kill(seq));
        self.adjust_totals(analysis.lengths(), -1);
        self.count_objects(analysis, -1);
    }

    fn remove_term(&mut self, shard: u32, term: &[u8]) {
        self.losses.push(take_back(&mut self.shards[shard as usize], &mut self.groups, term.into()));
    }

    /// A term's own count is of documents, but BM25 in nested objects goes by how many of those have it.
    #[inline]
    fn count_objects(&mut self, analysis: &Analysis, sign: i64) {
        for (term, objects) in analysis.nested_terms() {
            let counter = Term::objects_with(term);
            let group = self.shards[self.placer.place(counter.as_bytes()).0 as usize].group;
            self.groups[usize::from(group)].writer.count(counter.as_bytes(), sign * i64::from(objects));
        }
    }

    fn adjust_totals(&mut self, lengths: impl Iterator<Item = (FieldId, u32)>, sign: i64) {
        for (field, length) in lengths {
            let totals = &mut self.totals[usize::from(field.0)];
            totals.documents += sign;
            totals.length += sign * i64::from(length);
        }
    }
}

/// One that is inherited is also the end of the old version's.
#[inline(always)]
fn add_posting(writer: &mut ChangeWriter, term: Headed<'_>, frequency: u32, is_inherited: bool) {
    writer.posting(term, frequency, is_inherited);
    if is_inherited {
        writer.dead_term(term);
    }
}

/// Counts a posting's removal, and gives its group.
#[inline(always)]
fn take_back(shard: &mut Shard, groups: &mut [GroupChanges], term: Headed<'_>) -> u16 {
    shard.postings_written += 1;
    let writer = &mut groups[usize::from(shard.group)].writer;
    writer.removal(term);
    writer.dead_term(term);
    shard.group
}

/// Gives some groups' rows a version's covered values. Tells how many of its keywords were new to their writers.
fn cover(groups: &mut [GroupChanges], holders: &GroupSet, analysis: &Analysis) -> usize {
    let mut new_keywords = 0;
    for (column, value) in analysis.covered() {
        match value {
            Covered::Number(number) => holders.iter().for_each(|group| groups[group].writer.number(column, number)),
            Covered::Keyword(keyword) => {
                let key = Key::new(keyword);
                new_keywords +=
                    holders.iter().filter(|&group| groups[group].writer.hashed_keyword(column, key)).count();
            }
        }
    }
    if !analysis.nested_record().is_empty() {
        holders.iter().for_each(|group| groups[group].writer.blob(analysis.nested_record()));
    }
    new_keywords
}

/// A version's covered values as a [wide row](ChangeWriter::finish_as_wide_row), and how many keywords those have.
fn wide_row(seq: Seq, analysis: &Analysis) -> (Bytes, usize) {
    let (mut alone, mut holders) = ([GroupChanges::default()], GroupSet::new(1));
    holders.extend([(0, true)].into_iter());
    alone[0].writer.row(seq);
    let keywords = cover(&mut alone, &holders, analysis);
    let [GroupChanges { writer, .. }] = alone;
    (writer.finish_as_wide_row(), keywords)
}

//! Cuts versions of documents into each group's rows and postings.

use bytes::Bytes;
use epochal_model::{ColumnId, FieldId, GroupId, Index, Schema, Seq, Slot, Term};
use epochal_source::{Analysis, Covered};
use epochal_store::ChangeWriter;

/// Turns one index's new and replaced versions in one epoch into changes for each group's store.
///
/// A version gets a row, with all of its covered columns, in each group that has one of its terms. The work for a
/// version depends on its terms alone, however many groups there are.
pub struct Indexer {
    /// The index without its name and schema, which placing a term does not need.
    placement: Index,
    groups: Vec<GroupChanges>,
    /// Numbers the calls of `add` and `remove`.
    call: u64,
    /// By [`FieldId`].
    totals: Vec<FieldTotals>,
    /// By shard.
    postings_written: Vec<i64>,
}

#[derive(Default)]
struct GroupChanges {
    writer: ChangeWriter,
    /// The last call that had a term here.
    last_call: u64,
}

#[derive(Clone, Copy, Default)]
struct FieldTotals {
    documents: i64,
    length: i64,
}

impl Indexer {
    /// Starts an epoch.
    pub fn new(index: &Index) -> Indexer {
        Indexer {
            placement: Index { name: String::new(), schema: Schema::default(), ..*index },
            groups: (0..index.groups).map(|_| GroupChanges::default()).collect(),
            call: 0,
            totals: vec![FieldTotals::default(); index.schema.fields.len()],
            postings_written: vec![0; index.shards as usize],
        }
    }

    /// Adds a version, whose `seq` is above that of every version added before.
    pub fn add(&mut self, seq: Seq, id: &str, analysis: &Analysis) {
        let slot = Slot::of(id);
        let start_row = |writer: &mut ChangeWriter| {
            writer.row(seq);
            writer.number(ColumnId::SLOT, slot.0.into());
            for (column, value) in analysis.covered() {
                match value {
                    Covered::Number(number) => writer.number(column, number),
                    Covered::Keyword(keyword) => writer.keyword(column, keyword),
                }
            }
        };
        self.spread(id, analysis, start_row, |writer, term, frequency| writer.term(term, frequency));
        self.adjust_totals(analysis, 1);
    }

    /// Removes a version, given the analysis with which it was added.
    pub fn remove(&mut self, seq: Seq, id: &str, analysis: &Analysis) {
        self.spread(id, analysis, |writer| writer.kill(seq), |writer, term, _| writer.count(term, -1));
        self.adjust_totals(analysis, -1);
    }

    /// The changes by [`GroupId`]. They are empty for a group that has none.
    pub fn finish(mut self) -> Vec<Bytes> {
        for (shard, &written) in (0..).zip(&self.postings_written).filter(|&(_, &written)| written > 0) {
            let GroupId(group) = self.placement.group_of_shard(shard);
            self.groups[usize::from(group)].writer.count(Term::postings_written(shard).as_bytes(), written);
        }
        for (field, totals) in (0..).map(FieldId).zip(&self.totals) {
            let deltas = [(Term::field_documents(field), totals.documents), (Term::field_length(field), totals.length)];
            for (term, delta) in deltas.into_iter().filter(|&(_, delta)| delta != 0) {
                self.groups.iter_mut().for_each(|group| group.writer.count(term.as_bytes(), delta));
            }
        }
        self.groups.into_iter().map(|group| group.writer.finish()).collect()
    }

    /// Calls `for_term` with each of a version's terms and its group's writer, after `for_group` if it is the
    /// version's first term there.
    fn spread(
        &mut self,
        id: &str,
        analysis: &Analysis,
        for_group: impl Fn(&mut ChangeWriter),
        for_term: impl Fn(&mut ChangeWriter, &[u8], u32),
    ) {
        self.call += 1;
        let mut post = |shard: u32, term: &[u8], frequency: u32| {
            let group = &mut self.groups[usize::from(self.placement.group_of_shard(shard).0)];
            if group.last_call != self.call {
                group.last_call = self.call;
                for_group(&mut group.writer);
            }
            for_term(&mut group.writer, term, frequency);
            self.postings_written[shard as usize] += 1;
        };
        let id = Term::id(id);
        let home = self.placement.shard_of(id.as_bytes());
        post(home, id.as_bytes(), 1);
        post(home, Term::every_document().as_bytes(), 1);
        for (term, frequency) in analysis.terms() {
            post(self.placement.shard_of(term), term, frequency);
        }
    }

    fn adjust_totals(&mut self, analysis: &Analysis, sign: i64) {
        for (field, length) in analysis.lengths() {
            let totals = &mut self.totals[usize::from(field.0)];
            totals.documents += sign;
            totals.length += sign * i64::from(length);
        }
    }
}

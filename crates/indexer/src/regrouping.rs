//! Writes an index's versions to the groups that it is searched in, and to those that are to succeed them.

use crate::{Indexer, Width, wide_row};
use bytes::Bytes;
use epochal_compat::ClusterVersion;
use epochal_model::{GroupId, Grouping, Index, Regrouping, Seq};
use epochal_source::Analysis;

/// An [`Indexer`] for each grouping that an index is written to. Mostly there is one.
pub struct Indexers {
    groups: Grouping,
    searched: Indexer,
    next: Option<(Regrouping, Indexer)>,
    /// Each is listed for every group that has its row.
    wide_rows: Vec<(GroupId, Bytes)>,
    keywords_of_wide_rows: usize,
}

impl Indexers {
    /// Starts an epoch.
    pub fn new(index: &Index) -> Indexers {
        Indexers::with_capacity(index, 0)
    }

    /// Makes postings without companions and positions, as older segments have them. It is for the tests of their readers.
    pub fn plain(index: &Index) -> Indexers {
        Indexers::start(index, true, 0)
    }

    /// The same, with room for about so many writes.
    pub fn with_capacity(index: &Index, writes: usize) -> Indexers {
        Indexers::start(index, false, writes)
    }

    fn start(index: &Index, is_plain: bool, writes: usize) -> Indexers {
        let next = index.regrouping.map(|it| (it, Indexer::for_groups(index, it.to, is_plain, writes)));
        Indexers {
            groups: index.groups,
            searched: Indexer::for_groups(index, index.groups, is_plain, writes),
            next,
            wide_rows: Vec::new(),
            keywords_of_wide_rows: 0,
        }
    }

    /// Has a feed that mentions fewer terms than this sorted, which takes fewer bytes. All replicas must give the same number.
    pub fn sorting_below(mut self, mentions: usize) -> Indexers {
        self.searched.striped_from = mentions;
        self.next.iter_mut().for_each(|(_, next)| next.striped_from = mentions);
        self
    }

    /// Has the feeds tell all that a cluster version lets them.
    pub fn for_version(mut self, version: ClusterVersion) -> Indexers {
        if version >= ClusterVersion::V11 {
            self.searched.name_dead_terms();
            self.next.iter_mut().for_each(|(_, next)| next.name_dead_terms());
        }
        self
    }

    /// See [`Indexer::add`].
    pub fn add(&mut self, seq: Seq, id: &str, analysis: &Analysis, width: Width) {
        self.add_row(id, None, (seq, analysis), width);
    }

    /// See [`Indexer::remove`].
    pub fn remove(&mut self, seq: Seq, id: &str, analysis: &Analysis) {
        self.searched.remove(seq, id, analysis);
        if let Some((_, next)) = self.next.as_mut().filter(|(regrouping, _)| seq >= regrouping.from) {
            next.remove(seq, id, analysis);
        }
    }

    /// See [`Indexer::replace`].
    pub fn replace(&mut self, id: &str, old: (Seq, &Analysis), new: (Seq, &Analysis), width: Width) {
        self.add_row(id, Some(old), new, width);
    }

    fn add_row(&mut self, id: &str, old: Option<(Seq, &Analysis)>, (seq, analysis): (Seq, &Analysis), width: Width) {
        self.searched.add_row(seq, id, analysis, old, width);
        if let Some((regrouping, next)) = &mut self.next {
            // If the new groups never had the old version, to them the document is new.
            next.add_row(seq, id, analysis, old.filter(|old| old.0 >= regrouping.from), width);
        }
        if width == Width::Wide {
            let (row, keywords) = wide_row(seq, analysis);
            self.keywords_of_wide_rows += keywords;
            let next = self.next.as_ref().map(|(regrouping, next)| (regrouping.to, next));
            for (groups, indexer) in [(self.groups, &self.searched)].into_iter().chain(next) {
                let holders = groups.ids().enumerate().filter(|&(place, _)| indexer.holders.contains(place));
                self.wide_rows.extend(holders.map(|(_, group)| (group, row.clone())));
            }
        }
    }

    /// See [`Indexer::keep_seq_no`].
    pub fn keep_seq_no(&mut self, seq_no: Seq) {
        self.searched.keep_seq_no(seq_no);
        if let Some((_, next)) = &mut self.next {
            next.keep_seq_no(seq_no);
        }
    }

    /// See [`Indexer::distinct_keywords`]. Those of a wide row count once, since a node holds them once.
    pub fn distinct_keywords(&self) -> usize {
        let of_next = self.next.as_ref().map_or(0, |(_, next)| next.distinct_keywords());
        self.searched.distinct_keywords() + of_next + self.keywords_of_wide_rows
    }

    /// The bytes of companions that the rows have so far.
    pub fn companion_bytes(&self) -> usize {
        let of_next = self.next.as_ref().map_or(0, |(_, next)| next.short_texts.companion_bytes);
        self.searched.short_texts.companion_bytes + of_next
    }

    /// How many numbers they have in their columns of positions.
    pub fn position_numbers(&self) -> usize {
        self.searched.position_numbers + self.next.as_ref().map_or(0, |(_, next)| next.position_numbers)
    }

    /// The changes of each group that has any, and then their wide rows.
    pub fn finish(self) -> Vec<(GroupId, Bytes)> {
        let next = self.next.into_iter().flat_map(|(regrouping, next)| regrouping.to.ids().zip(next.finish()));
        let all = self.groups.ids().zip(self.searched.finish()).chain(next);
        all.filter(|(_, changes)| !changes.is_empty()).chain(self.wide_rows).collect()
    }
}

//! Finds the shard of each term, and the groups that a version comes to.

use epochal_model::{FieldId, Index, Split};
use std::sync::Arc;

/// Sixteen for each split that an index may have, so that few other terms have to be compared with one.
const BUCKETS: usize = 16 * Index::MAX_SPLITS;

/// An index's shards and splits.
pub(crate) struct Placer {
    shards: u32,
    /// For each field, [`Index::places_by_word`].
    by_word: Vec<bool>,
    /// Each with its term's hash, in the order of their buckets.
    splits: Vec<(u64, Arc<Split>)>,
    /// For each bucket that has any splits, the place of the first, counted from 1. It is empty if there are none at all.
    firsts: Vec<u32>,
}

impl Placer {
    pub fn new(index: &Index) -> Placer {
        let by_word = Vec::from_iter(index.schema.iter().map(|(id, _)| index.places_by_word(id)));
        let mut splits =
            Vec::from_iter(index.splits.iter().map(|it| (hash_of(it.term.as_bytes(), &by_word), it.clone())));
        splits.sort_by_key(|&(hash, _)| bucket(hash));
        let mut firsts = vec![0; if splits.is_empty() { 0 } else { BUCKETS }];
        splits.iter().enumerate().rev().for_each(|(place, &(hash, _))| firsts[bucket(hash)] = place as u32 + 1);
        Placer { shards: index.shards, by_word, splits, firsts }
    }

    /// The home shard of a term, and its split if it has one.
    #[inline(always)]
    pub fn place(&self, term: &[u8]) -> (u32, Option<&Split>) {
        let hash = hash_of(term, &self.by_word);
        let first = self.firsts.get(bucket(hash)).and_then(|first| first.checked_sub(1));
        (Index::shard_among(self.shards, hash), first.and_then(|first| self.find(first as usize, hash, term)))
    }

    #[inline]
    fn find(&self, first: usize, hash: u64, term: &[u8]) -> Option<&Split> {
        let mut alike = self.splits[first..].iter().take_while(|&&(other, _)| bucket(other) == bucket(hash));
        alike.find(|(other, split)| *other == hash && split.term.as_bytes() == term).map(|(_, split)| &**split)
    }
}

#[inline(always)]
fn hash_of(term: &[u8], by_word: &[bool]) -> u64 {
    Index::hash_of(term, |FieldId(field)| by_word.get(usize::from(field)) == Some(&true))
}

#[inline(always)]
fn bucket(hash: u64) -> usize {
    hash as usize % BUCKETS
}

/// Some groups, by their places. Which group a term goes to is random, so adding one does not branch on whether it is new.
pub(crate) struct GroupSet {
    is_member: Vec<bool>,
    /// The members come first. There is room for one more than all groups.
    members: Vec<u16>,
    len: usize,
}

impl GroupSet {
    pub fn new(groups: u16) -> GroupSet {
        GroupSet { is_member: vec![false; groups.into()], members: vec![0; usize::from(groups) + 1], len: 0 }
    }

    #[inline(always)]
    pub fn extend(&mut self, groups: impl Iterator<Item = (u16, bool)>) {
        let (is_member, members, mut len) = (&mut self.is_member[..], &mut self.members[..], self.len);
        for (group, is_wanted) in groups {
            let is_member = &mut is_member[usize::from(group)];
            members[len] = group;
            len += usize::from(is_wanted & !*is_member);
            *is_member |= is_wanted;
            if len == members.len() - 1 {
                break;
            }
        }
        self.len = len;
    }

    pub fn contains(&self, group: usize) -> bool {
        self.is_member[group]
    }

    #[inline]
    pub fn iter(&self) -> impl Iterator<Item = usize> {
        self.members[..self.len].iter().map(|&group| group.into())
    }

    #[inline]
    pub fn clear(&mut self) {
        self.members[..std::mem::take(&mut self.len)].iter().for_each(|&it| self.is_member[usize::from(it)] = false);
    }
}

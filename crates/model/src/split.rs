//! Hot terms, whose postings are shared out over several shards.
//!
//! ```text
//!  seqs:    0 ............ 80,000 ...............................
//!  "sale":  [ shard 17    ][ shards 4, 93 and 210, by the seq's hash
//!            placement 0    placement 1
//! ```
//!
//! A version's posting goes where the placement in force for its [`Seq`] says, and never moves. So a new placement
//! changes nothing that has been written, and is right from the epoch that makes it. To be rid of an old placement,
//! its documents are given new versions ([`Action::Reissue`](crate::Action::Reissue)), and then it is forgotten.
//!
//! A version whose posting is placed away from home also carries the term's [`Mark`], in every group. So once the home
//! placement is forgotten, any group can tell who has the term, and a filter on it takes no step.
//!
//! A mark costs a bit in every row of every group, and most hot keywords are only ever written. So once an index knows
//! of some keyword that searches filter on, other keywords get no mark until the same is known of them. Words get
//! none either, since the lists of other words cover them.

use crate::{Seq, Term};
use serde::{Deserialize, Serialize};

/// Where the postings of one term are, if not simply on its home shard.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Split {
    /// A word or a keyword.
    pub term: Term,
    /// Oldest first. There is at least one, and the first is from seq 0.
    placements: Vec<Placement>,
    home: u32,
    pub(crate) mark: Option<Mark>,
    /// Earlier versions lack the mark. It is 0, or where one of the placements starts.
    marked_from: Seq,
    /// Whether searches are known to filter on it often.
    pub(crate) is_filter: bool,
}

/// A bit of the number in [`ColumnId::MARKS`](crate::ColumnId::MARKS).
///
/// A split ends only when every live version with its term is placed at home, and so is not marked. Its mark is then
/// free for another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Mark(u8);

impl Mark {
    /// Each row has room for all that are in use, so there are few.
    pub(crate) fn all() -> impl Iterator<Item = Mark> {
        (0..32).map(Mark)
    }

    /// The number that has just this bit.
    pub fn bit(self) -> i64 {
        1i64.unbounded_shl(self.0.into())
    }

    /// Which bit that is, from the lowest.
    pub fn place(self) -> usize {
        self.0.into()
    }
}

/// The shards among which a term's postings are shared, from one version on.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Placement {
    /// The first version that it applies to.
    pub from: Seq,
    /// The shard of each piece. There is at least one.
    pub pieces: Vec<u32>,
}

impl Placement {
    /// About how much it adds to a message.
    pub fn bytes(&self) -> usize {
        size_of::<Seq>() + size_of::<u16>() * self.pieces.len()
    }

    /// Which of so many pieces has a version's posting.
    #[inline]
    pub fn piece_of(seq: Seq, pieces: usize) -> usize {
        // A hash, since a client's writes may well repeat a pattern.
        (((seq.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32) * pieces as u64) >> 32) as usize
    }
}

impl Split {
    /// A term that is still whole on its home shard.
    pub fn whole(term: Term, home: u32) -> Split {
        let placements = vec![Placement { from: 0, pieces: vec![home] }];
        Split { term, placements, home, mark: None, marked_from: 0, is_filter: false }
    }

    /// The shard that has a version's posting, if the version has the term.
    #[inline]
    pub fn shard_at(&self, seq: Seq) -> u32 {
        let pieces = self.pieces_at(seq);
        pieces[Placement::piece_of(seq, pieces.len())]
    }

    /// The mark that a version carries, if the version has the term.
    #[inline]
    pub fn mark_at(&self, seq: Seq) -> Option<Mark> {
        self.mark.filter(|_| seq >= self.marked_from && self.pieces_at(seq) != [self.home])
    }

    /// The mark, if the live versions that carry it are just those that have the term.
    pub fn mark(&self) -> Option<Mark> {
        let is_away = self.placements.iter().all(|placement| placement.pieces != [self.home]);
        self.mark.filter(|_| is_away && self.marked_from == 0)
    }

    /// Gives it a mark from a seq on, unless it has one, and a place away from home. No such version may exist yet.
    pub(crate) fn make_filter(&mut self, from: Seq, free_mark: Option<Mark>, neighbour: u32) {
        self.is_filter = true;
        if self.mark.is_none() && free_mark.is_some() {
            self.mark = free_mark;
            self.marked_from = from;
        }
        let pieces = Some(self.newest().pieces.clone()).filter(|pieces| *pieces != [self.home]);
        self.place(Placement { from, pieces: pieces.unwrap_or(vec![neighbour]) });
    }

    /// Whether every posting is on the home shard.
    pub(crate) fn is_whole(&self) -> bool {
        self.unsettled() == 0 && self.newest().pieces == [self.home]
    }

    /// About how much it adds to a message.
    pub fn bytes(&self) -> usize {
        self.term.as_bytes().len() + self.placements.iter().map(Placement::bytes).sum::<usize>()
    }

    /// Every shard that may have a posting. Some may come twice.
    pub fn shards(&self) -> impl Iterator<Item = u32> {
        self.placements.iter().flat_map(|placement| placement.pieces.iter().copied())
    }

    /// Oldest first. The first is from seq 0.
    pub fn placements(&self) -> &[Placement] {
        &self.placements
    }

    /// The placement of new versions.
    pub fn newest(&self) -> &Placement {
        &self.placements[self.placements.len() - 1]
    }

    /// How many earlier placements may still have live postings.
    pub fn unsettled(&self) -> usize {
        self.placements.len() - 1
    }

    /// Adds a placement. No version at or above its `from` may exist yet.
    pub fn place(&mut self, placement: Placement) {
        self.placements.pop_if(|unused| unused.from == placement.from);
        // Where the mark begins there is a placement in any case, so that the versions before it are reissued.
        let begins_mark = placement.from == self.marked_from;
        if begins_mark || self.placements.last().is_none_or(|last| last.pieces != placement.pieces) {
            self.placements.push(placement);
        }
    }

    /// Forgets the placements that are not needed, given that no live version below this seq has the term.
    pub fn settle(&mut self, below: Seq) {
        let begun = self.placements.partition_point(|placement| placement.from <= below);
        self.placements.drain(..begun - 1);
        self.placements[0].from = 0;
        if self.marked_from <= below {
            self.marked_from = 0;
        }
    }

    #[inline]
    fn pieces_at(&self, seq: Seq) -> &[u32] {
        &self.placements.iter().rfind(|placement| placement.from <= seq).expect("one is from 0").pieces
    }
}

#[test]
fn a_version_keeps_its_shard_until_its_placement_is_settled() {
    let mut split = Split::whole(Term::id("hot"), 17);
    split.place(Placement { from: 100, pieces: vec![1] });
    split.place(Placement { from: 100, pieces: vec![4, 93] });
    split.place(Placement { from: 5000, pieces: vec![8] });
    let on = |split: &Split, shard| (0..6000).filter(|&seq| split.shard_at(seq) == shard).count();
    assert_eq!((on(&split, 17), on(&split, 1), on(&split, 8)), (100, 0, 1000));
    assert!(on(&split, 4).abs_diff(on(&split, 93)) < 50);

    let before = split.clone();
    split.settle(4999);
    assert_eq!(split.shards().collect::<Vec<_>>(), [4, 93, 8]);
    assert!((100..6000).all(|seq| split.shard_at(seq) == before.shard_at(seq)));
}

//! Evens out the bytes of the groups, while an index is small.
//!
//! Even writes do not make even groups. A posting of a covering list takes many times the bytes of another, and the number of
//! groups seldom divides that of the shards. The largest group is the first to outgrow its memory, and most searches then wait for it.
//!
//! So some fairly common terms go from the largest groups to the smallest. They stay whole, and so cost a search nothing.

use super::{Draft, FILLED};
use crate::Sample;
use crate::sample::is_covering;
use crate::tuning::sizes::{EVENED, GROUPS_EVENED, MIN_MOVED, OF_A_PLAIN_POSTING, TOLERATED};
use epochal_model::{GroupId, Index, Term};
use std::collections::{BTreeMap, BTreeSet};

/// The other placements are left to hot terms.
const MAX_SPLITS: usize = Index::MAX_SPLITS / 2;

/// The bytes of each group, over the mean.
type Sizes = BTreeMap<GroupId, f64>;

/// Whether a term may be where it is in order to fill a small group. To send it home would gain nothing.
pub(super) fn may_fill_a_group(index: &Index, writes: &Sample, term: &Term) -> bool {
    GROUPS_EVENED.contains(&index.groups.count)
        && is_covering(index, term.as_bytes())
        && writes.terms.contains_key(term)
        && index.split(term).is_some_and(|split| split.newest().pieces.len() == 1)
}

impl<'a> Draft<'a> {
    pub(super) fn even_sizes(&mut self, writes: &'a Sample) {
        let index = self.index;
        let covering = writes.covering_by_home.0.iter().sum::<u64>() as f64 / f64::from(index.groups.count);
        if !GROUPS_EVENED.contains(&index.groups.count) || covering == 0.0 {
            return;
        }
        let (mut sizes, of_a_posting) = sizes(index, writes);
        // It must be over the limit by more than chance would put it.
        if sizes.values().all(|&size| size <= TOLERATED + 2.0 / covering.sqrt()) {
            return;
        }
        let mut hopeless = BTreeSet::new();
        while index.splits.len() + self.newcomers() < MAX_SPLITS {
            let large = sizes.iter().filter(|&(group, &size)| size > EVENED && !hopeless.contains(group));
            let Some((&from, &size)) = large.max_by(|a, b| a.1.total_cmp(b.1)) else { return };
            let Some((term, shard)) = self.best_move(writes, from, &sizes, of_a_posting) else {
                hopeless.insert(from);
                continue;
            };
            let moved = writes.terms[term] as f64 * of_a_posting;
            sizes.insert(from, size - moved);
            sizes.entry(index.group_of_shard(shard)).and_modify(|size| *size += moved);
            let at_home = || ([writes.share(term), 0.0], vec![index.shard_of(term.as_bytes())]);
            self.terms.entry(term).or_insert_with(at_home);
            self.lift(term);
            self.put(term, vec![shard]);
            self.advice.insert(term.clone(), vec![shard]);
        }
    }

    /// The term of a group, and the shard for it, that most lessen the squares of the groups' sizes.
    fn best_move(
        &self,
        writes: &'a Sample,
        from: GroupId,
        sizes: &Sizes,
        of_a_posting: f64,
    ) -> Option<(&'a Term, u32)> {
        let index = self.index;
        let may_move = |term: &Term| {
            matches!(pieces_of(index, term)[..], [shard] if index.group_of_shard(shard) == from)
                && is_covering(index, term.as_bytes())
                && term.field_and_value().is_some()
                && !self.forecast.is_heavy(term)
                && !self.advice.contains_key(term)
                && index.can_place(term, 0)
        };
        let written = |shard: u32| self.shards[shard as usize][0];
        let idlest = |&group: &GroupId| {
            let shards = (0..index.shards).filter(|&shard| index.group_of_shard(shard) == group);
            shards.min_by(|&a, &b| written(a).total_cmp(&written(b)))
        };
        let shards = Vec::from_iter(sizes.keys().filter_map(idlest));
        let mut best = None;
        for (term, &postings) in writes.terms.iter().filter(|(term, _)| may_move(term)) {
            let moved = postings as f64 * of_a_posting;
            for &shard in shards.iter().filter(|&&shard| written(shard) + writes.share(term) <= FILLED) {
                // Without a margin, chance in the samples would move terms to and fro.
                let margin = sizes[&from] - sizes[&index.group_of_shard(shard)] - moved;
                let gain = moved * margin;
                if moved.min(margin) >= MIN_MOVED && best.is_none_or(|(most, _)| gain > most) {
                    best = Some((gain, (term, shard)));
                }
            }
        }
        best.map(|(_, best)| best)
    }
}

fn pieces_of(index: &Index, term: &Term) -> Vec<u32> {
    index.split(term).map_or_else(|| vec![index.shard_of(term.as_bytes())], |split| split.newest().pieces.clone())
}

/// By the newest placements. It also gives the size of one covering posting of the sample.
fn sizes(index: &Index, writes: &Sample) -> (Sizes, f64) {
    let mut sizes = Sizes::new();
    let mut add = |shard, size: f64| *sizes.entry(index.group_of_shard(shard)).or_default() += size;
    for (shard, (&all, &covering)) in (0..).zip(writes.by_home.iter().zip(&writes.covering_by_home.0)) {
        add(shard, covering as f64 + all.saturating_sub(covering) as f64 * OF_A_PLAIN_POSTING);
    }
    for split in &index.splits {
        let (term, pieces) = (split.term.as_bytes(), &split.newest().pieces);
        let postings = writes.terms.get(&split.term).copied().unwrap_or(0) as f64;
        let size = postings * if is_covering(index, term) { 1.0 } else { OF_A_PLAIN_POSTING };
        add(index.shard_of(term), -size);
        pieces.iter().for_each(|&shard| add(shard, size / pieces.len() as f64));
    }
    let of_a_posting = sizes.len() as f64 / sizes.values().sum::<f64>();
    sizes.values_mut().for_each(|size| *size *= of_a_posting);
    (sizes, of_a_posting)
}

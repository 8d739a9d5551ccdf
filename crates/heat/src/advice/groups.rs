//! Evens searches out among groups, and so among machines. A group can have far more than its share though none of its
//! shards stands out.
//!
//! Placing a term anew reissues every document that has it. So this is done only for a group whose steps have to wait,
//! and to the terms that take the most searching away for the fewest documents. No term gets more pieces here, since
//! each would cost its searches a step.

use super::{Draft, FILLED, MIN_MOVED};
use crate::tuning::searches::{FEW_WRITES, MAX_GROUP_LOAD};
use epochal_model::{GroupId, Term};
use std::collections::BTreeMap;

/// The searches of each group.
type Loads = BTreeMap<GroupId, f64>;

/// One way to take searches off a group.
struct Relief<'a> {
    term: &'a Term,
    pieces: Vec<u32>,
    /// The searches that leave, for each document that is reissued.
    worth: f64,
}

impl<'a> Draft<'a> {
    pub(super) fn relieve_group(&mut self, group: GroupId) {
        loop {
            let loads = self.searches_by_group();
            let mean = loads.values().sum::<f64>() / loads.len() as f64;
            if loads.get(&group).is_none_or(|&load| load <= MAX_GROUP_LOAD * mean) {
                return;
            }
            let newcomers = self.newcomers();
            let may_move = |term: &&Term| !self.advice.contains_key(term) && self.index.can_place(term, newcomers);
            let reliefs =
                self.terms.keys().copied().filter(may_move).filter_map(|term| self.relief(term, group, &loads));
            let Some(Relief { term, pieces, .. }) = reliefs.max_by(|a, b| a.worth.total_cmp(&b.worth)) else { return };
            self.lift(term);
            self.put(term, pieces.clone());
            self.advice.insert(term.clone(), pieces);
        }
    }

    fn searches_by_group(&self) -> Loads {
        let mut loads = Loads::new();
        for (shard, [_, searches]) in (0..).zip(&self.shards) {
            *loads.entry(self.index.group_of_shard(shard)).or_default() += searches;
        }
        loads
    }

    /// Moves a term, or its piece, from a busy group to the idlest that has a shard with room for it.
    fn relief(&self, term: &'a Term, busy: GroupId, loads: &Loads) -> Option<Relief<'a>> {
        let (load, pieces) = &self.terms[term];
        let place = pieces.iter().position(|&shard| self.index.group_of_shard(shard) == busy)?;
        let piece @ [_, searches] = load.map(|load| load / pieces.len() as f64);
        let load_of_group = |shard: u32| loads[&self.index.group_of_shard(shard)];
        let has_room = |&shard: &u32| {
            !pieces.contains(&shard)
                && [0, 1].iter().all(|&kind| self.shards[shard as usize][kind] + piece[kind] <= FILLED)
        };
        let idlest =
            (0..self.index.shards).filter(has_room).min_by(|&a, &b| load_of_group(a).total_cmp(&load_of_group(b)))?;
        // That group must end up well below where the busy one is now, or the term would soon come back.
        if searches < MIN_MOVED || load_of_group(idlest) + 1.5 * searches >= loads[&busy] {
            return None;
        }
        let mut pieces = pieces.clone();
        pieces[place] = idlest;
        pieces.sort_unstable();
        Some(Relief { term, pieces, worth: searches / load[0].max(FEW_WRITES) })
    }
}

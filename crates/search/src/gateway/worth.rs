//! What the lists of a search that [gathers](super::gather) can add to a score, and so which are worth gathering.

use super::pass::forgives_low_scores;
use super::plan::{Driver, Plan};
use super::tally::Tally;
use crate::batch::Values;
use crate::condition::{Condition, ListId};
use crate::order::Bar;
use crate::score::{Bm25, Score};
use epochal_model::number;
use std::collections::BTreeMap;

/// So many long lists are cheaper to gather than to drive. A filter favours passes, which apply it before candidates move.
const FEWEST_LONG: usize = 2;
const FEWEST_LONG_IF_FILTERED: usize = 8;
/// The lists that stay may be worth so much of the bar. If it were all of it, every candidate would have to be probed.
const SPARED_SHARE: f32 = 0.6;
/// Covers the rounding of a bound whose shares are added up in another order than the score's.
const SLACK: f32 = 1.001;

/// What postings can add to a score.
pub struct Worth<'a> {
    /// With each, whether its repeaters were gathered.
    terms: BTreeMap<ListId, (&'a Bm25, bool)>,
    /// The most that the lists which stayed can add.
    pub of_stayed: f32,
    /// The most that a score can be without any term.
    constants: f32,
}

impl<'a> Worth<'a> {
    pub fn new(score: &'a Score, gathered: &[Driver]) -> Worth<'a> {
        let (mut terms, mut of_stayed) = (BTreeMap::new(), 0.0);
        score.for_each_term(&mut |term| {
            let [whole, has_repeaters] =
                [false, true].map(|repeaters| gathered.contains(&Driver { list: term.list, repeaters }));
            let is_clipped = term.is_clipped || has_repeaters;
            terms.insert(term.list, (term, is_clipped));
            of_stayed += if whole { 0.0 } else { Bm25 { is_clipped, ..term.clone() }.best_share() };
        });
        Worth { terms, of_stayed: of_stayed * SLACK, constants: score.bound(&|_| 0.0) as f32 }
    }

    /// The most for each posting. A repeater brings what its word is worth beyond one occurrence, and a probe the rest.
    pub fn shares(&self, source: Driver, frequencies: &Values<u32>) -> Values<f32> {
        let Some(&(term, is_clipped)) = self.terms.get(&source.list) else { return Values::Same(0.0) };
        let density = term.density(term.shortest.into());
        let once = term.share(1, density);
        match (source.repeaters, is_clipped) {
            (true, _) => frequencies.map(|frequency| term.share(frequency, density) - once),
            (false, true) => Values::Same(once),
            (false, false) => frequencies.map(|frequency| term.share(frequency, density)),
        }
    }

    /// No lower sum of shares clears the bar.
    pub fn needed(&self, plan: &Plan, tally: &Tally) -> f32 {
        bar(plan, tally) / SLACK - self.constants
    }
}

/// The condition and the score for documents that are in no gathered list. Any other is scored too low, as in a pass.
pub fn what_is_left(plan: &Plan) -> (Condition, Score) {
    let is_gathered = |list, repeaters| plan.gathered.contains(&Driver { list, repeaters });
    let is_absent = |list| is_gathered(list, false).then_some(false);
    let mut score = plan.score.given(&is_absent);
    score.clip(&|list| is_gathered(list, true));
    (plan.condition.given(&is_absent), score)
}

/// The rarer of the long lists and the repeaters of the others, or none if so few have hope that passes are cheaper.
pub fn long_drivers(plan: &Plan, tally: &Tally) -> Vec<Driver> {
    let (condition, mut score) = what_is_left(plan);
    if condition == Condition::FALSE || !forgives_low_scores(plan.search) {
        return Vec::new();
    }
    score.clip(&|_| true);
    let mut needed = plan.cover();
    needed.retain(|&list| !plan.gathered.contains(&Driver { list, repeaters: false }));
    needed.sort_by_key(|&list| plan.length(list));
    let is_hopeless_without = |lists: &[ListId], share: f32| {
        (score.bound(&|term| if lists.contains(&term.list) { 0.0 } else { term.best_share() }) as f32)
            < bar(plan, tally) * share
    };
    let fewest = if plan.condition.clauses().len() > 1 { FEWEST_LONG_IF_FILTERED } else { FEWEST_LONG };
    if needed.len() < fewest || is_hopeless_without(&needed[..fewest - 1], 1.0) {
        return Vec::new();
    }
    let ends: Vec<usize> = (fewest..needed.len()).collect();
    let spared =
        needed.split_off(fewest + ends.partition_point(|&end| !is_hopeless_without(&needed[..end], SPARED_SHARE)));
    let repeaters =
        spared.into_iter().filter(|&list| plan.list(list).scored).map(|list| Driver { list, repeaters: true });
    let whole = needed.into_iter().map(|list| Driver { list, repeaters: false });
    whole.chain(repeaters.filter(|driver| !plan.gathered.contains(driver))).collect()
}

/// The score to beat.
fn bar(plan: &Plan, tally: &Tally) -> f32 {
    tally.bar().map_or(f32::NEG_INFINITY, |hit| number::to_f64(Bar::of(&plan.search.sort, hit).merit as i64) as f32)
}

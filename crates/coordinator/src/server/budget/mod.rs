//! What goes into the next epoch.
//!
//! A write waits for all that was sealed before it, so each epoch has a [`Budget`], and [`share_out`] spends it:
//!
//! 1. *Edits*, and proposals that write nothing, go at once.
//! 2. The other batches are *paced*. Together they may have only a [`window`] of work ahead of the watermark. A quarter of that
//!    is kept for the oldest of them. One that is larger can only come in there, alone, and the share then rests.
//! 3. The rest of the window goes to the cheapest, which have a quarter too, however large the oldest is.
//!
//! What the catalog adds to an epoch is its [weight](weights), and is shared out likewise: any epoch may have a little, and beyond
//! that the middling proposals and the great ones each wait for the rests of their own kind.
//!
//! The [`accounts`] keep what earlier epochs have spent, and the [`debts`] of single writes that can take seconds.

mod accounts;
mod debts;
#[cfg(test)]
mod tests;
mod weights;
mod window;

pub(super) use accounts::{Accounts, Spent};

use crate::{Batch, Intent, Proposal, ProposalId, RESULTS};
use epochal_model::cost::{ALLOWANCE_PER_ITEM, ALLOWANCE_PER_REQUEST, MAX_COST_OF_AN_EDIT, MAX_LIGHT_ALLOWANCE};
use epochal_model::{IndexId, LogTime};
use std::collections::BTreeSet;

/// The oldest have one part in so many of the budget, and so have the cheapest.
const PARTS: u64 = 4;
/// Any epoch may have so much weight.
const LIGHT: usize = 64 << 10;
/// A proposal that adds no more never waits for what another client's great ones have cost.
const MIDDLING: usize = 1 << 20;
/// Of the changes in one lane of an epoch, beside the first. Mappings need no such bound, as each counts once.
const MAX_WEIGHT_OF_CHANGES: usize = 4 << 20;

/// What kind of requests a proposal has. A gateway puts only those of one kind in a batch.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(super) enum Class {
    /// Also a proposal that writes nothing.
    #[default]
    Edit,
    /// Bulks of a few hundred listings, and the batches of jobs. They are paced only beside edits.
    Modest,
    Heavy,
    /// A [second try](Batch::second_try), which always comes in as the oldest and alone.
    SecondTry,
}

/// What a proposal's writes may cost.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Price {
    pub class: Class,
    /// The most that they can spend without the reserve.
    pub allowance: u64,
    /// The same without the margin that each request has at each partition. It is most of an edit's, and is seldom spent.
    pub work: u64,
    /// The work of one of its requests.
    each: u64,
}

impl Price {
    pub fn of(proposal: &Proposal) -> Price {
        let Intent::Write(batch @ Batch { allowance, shares, .. }) = &proposal.intent else { return Price::default() };
        let requests = u64::from(batch.requests).max(1);
        let writes = shares.iter().filter(|share| share.index != RESULTS).map(|it| u64::from(it.writes)).sum::<u64>();
        let partitions = BTreeSet::from_iter(shares.iter().map(|share| share.partition)).len() as u64;
        let margins = ALLOWANCE_PER_REQUEST * writes.min(requests * partitions);
        let work = allowance.saturating_sub(margins).max((ALLOWANCE_PER_ITEM * writes).min(*allowance));
        let class = match work / requests {
            _ if batch.second_try.0.is_some() => Class::SecondTry,
            _ if allowance / requests > MAX_LIGHT_ALLOWANCE => Class::Heavy,
            ..=MAX_COST_OF_AN_EDIT => Class::Edit,
            _ => Class::Modest,
        };
        Price { class, allowance: *allowance, work, each: work / requests }
    }

    fn is_paced(self, is_beside_edits: bool) -> bool {
        self.class != Class::Edit && (self.class != Class::Modest || is_beside_edits)
    }
}

/// What a proposal asks of an epoch.
#[derive(Clone, Debug)]
struct Demand {
    /// A proposal is sent again and again while it waits, and keeps its deadline though it loses its place.
    age: (LogTime, ProposalId),
    price: Price,
    /// What the members do to judge it.
    weight_of_change: usize,
    /// The indexes that it writes to, each with the weight of its mapping.
    mappings: Vec<(IndexId, usize)>,
}

/// What the next epoch may be given.
#[derive(Clone, Copy, Debug, Default)]
struct Budget {
    /// For the allowances of its batches. The first of each share is taken whatever it has.
    allowance: u64,
    /// The work that paced batches may have ahead of the watermark.
    window: u64,
    is_beside_edits: bool,
    /// What each share has there already.
    of_oldest: u64,
    of_cheapest: u64,
    is_oldest_resting: bool,
    /// For middling weights, and for great ones.
    is_lane_resting: [bool; 2],
}

/// The part of the budget that pays for a proposal.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Share {
    Unpaced,
    Oldest,
    Cheapest,
}

/// An epoch's share of each demand that it takes, and the weight that this adds to each lane.
struct Choice {
    shares: Vec<Option<Share>>,
    weights: [usize; 2],
}

/// Chooses the demands of the next epoch.
fn share_out(demands: &[Demand], budget: Budget) -> Choice {
    let Budget { allowance, window, is_beside_edits, mut of_oldest, mut of_cheapest, .. } = budget;
    // The oldest, with the next of them if that is only waiting for the cheapest to make room, leave those this much.
    let left_by = |oldest: u64| window.saturating_sub(oldest).max(window.max(oldest) / PARTS);
    let fits = |spent: u64, more: u64, most: u64| spent == 0 || spent + more <= most;

    let mut shares = vec![None; demands.len()];
    let mut scales = Scales { is_resting: budget.is_lane_resting, ..Scales::default() };
    let mut order = Vec::from_iter(0..demands.len());
    order.sort_by_key(|&place| demands[place].age);
    let (mut unpaced, mut paced, mut awaited) = (0, 0, 0);
    let mut is_oldest_open = !budget.is_oldest_resting;
    for &place in &order {
        let demand @ &Demand { price, .. } = &demands[place];
        if !price.is_paced(is_beside_edits) {
            if fits(unpaced, price.allowance, allowance.max(unpaced)) && scales.admit(demand) {
                unpaced += price.allowance;
                shares[place] = Some(Share::Unpaced);
            }
        } else if is_oldest_open {
            let most = if price.class == Class::SecondTry { 0 } else { window / PARTS };
            let is_due = fits(of_oldest, price.work, most) && fits(paced, price.allowance, allowance / PARTS);
            let has_room = of_cheapest <= left_by(of_oldest + price.work);
            // No younger one may pass it here.
            is_oldest_open = is_due && has_room && scales.admit(demand);
            if is_oldest_open {
                (of_oldest, paced) = (of_oldest + price.work, paced + price.allowance);
                shares[place] = Some(Share::Oldest);
            } else if is_due {
                awaited = price.work;
            }
        }
    }

    // The window is spread over two epochs at least, so that the groups apply one while the partitions apply the next.
    let for_paced = allowance.saturating_sub(unpaced).max(allowance / PARTS).min(window / 2);
    let room = left_by(of_oldest + awaited);
    // Requests of about the same price keep their order.
    order.sort_by_key(|&place| demands[place].price.each.max(1).ilog(4));
    for place in order {
        let demand @ &Demand { price, .. } = &demands[place];
        let may_pass = shares[place].is_none() && price.is_paced(is_beside_edits) && price.class != Class::SecondTry;
        // One that took most of the window would keep the truly cheap ones out.
        let has_room = of_cheapest + price.work <= room && price.work <= (window / 2).max(of_oldest / PARTS);
        if may_pass && has_room && fits(paced, price.allowance, for_paced) && scales.admit(demand) {
            (of_cheapest, paced) = (of_cheapest + price.work, paced + price.allowance);
            shares[place] = Some(Share::Cheapest);
        }
    }
    Choice { shares, weights: scales.weights }
}

/// The weight that an epoch has been given so far.
#[derive(Default)]
struct Scales {
    is_resting: [bool; 2],
    written_to: BTreeSet<IndexId>,
    light: usize,
    weights: [usize; 2],
    of_changes: [usize; 2],
}

impl Scales {
    /// Adds a demand, unless it has to wait.
    fn admit(&mut self, &Demand { weight_of_change, ref mappings, .. }: &Demand) -> bool {
        let newcomers = mappings.iter().filter(|(index, _)| !self.written_to.contains(index));
        let weight = weight_of_change + newcomers.map(|&(_, weight)| weight).sum::<usize>();
        let lane = usize::from(weight > MIDDLING);
        let earlier = self.of_changes[lane];
        let has_room = earlier == 0 || weight_of_change == 0 || earlier + weight_of_change <= MAX_WEIGHT_OF_CHANGES;
        if self.light + weight <= LIGHT {
            self.light += weight;
        } else if has_room && !self.is_resting[lane] {
            self.of_changes[lane] += weight_of_change;
            self.weights[lane] += weight;
        } else {
            return false;
        }
        self.written_to.extend(mappings.iter().map(|&(index, _)| index));
        true
    }
}

//! A flash sale: a tag that no listing had goes onto many of them, while shoppers filter on it.
//!
//! A listing must remain a function of its id and revision. So the high bits of a revision number the sale that the
//! listing is in, and the low bits count its other edits. It keeps the tag through those, until a later sale takes it.

use crate::history::Write;
use crate::market::Word;
use crate::random::Random;
use crate::state::State;
use crate::target::share;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

const EDIT_BITS: u32 = 24;
/// The highest number of a sale, as `rev` is a signed field of 32 bits.
pub const MAX_SALES: u32 = i32::MAX as u32 >> EDIT_BITS;
const LISTING_SHARE: f64 = 0.3;
/// A prime above any number of listings, so that its multiples visit each once, out of order.
const STRIDE: u128 = 2_654_435_761;

/// How much of the traffic a sale takes.
#[derive(Clone, Copy, clap::Args)]
#[group(skip)]
pub struct Shares {
    /// The share of the edits that add the sale's tag to a listing, until 30% of the listings have it.
    #[arg(long = "sale-edits", default_value = "1", value_parser = share, requires = "sale_from")]
    pub edits: f64,
    /// The share of the searches that filter on it.
    #[arg(long = "sale-searches", default_value = "0.3", value_parser = share, requires = "sale_from")]
    pub searches: f64,
}

pub struct Sale {
    pub from: u64,
    shares: Shares,
    edits_seen: AtomicU64,
    number: u32,
    tried: AtomicU64,
    left: AtomicU64,
}

impl Sale {
    pub fn new(state: &State, from: u64, shares: Shares) -> Sale {
        let left = size(state.header.listings).into();
        Sale { from, shares, edits_seen: 0.into(), number: state.header.sales, tried: 0.into(), left }
    }

    /// The edit that tags the next listing, if it is the sale's turn and not enough have been sent.
    pub fn claim(&self, state: &State) -> Option<Write> {
        if !Random::keyed(&[self.edits_seen.fetch_add(1, Relaxed)]).chance(self.shares.edits) {
            return None;
        }
        self.left.fetch_update(Relaxed, Relaxed, |left| left.checked_sub(1)).ok()?;
        let listings = state.header.listings;
        let first = Random::keyed(&[state.header.seed, self.number.into()]).bits();
        let turns = std::iter::repeat_with(|| self.tried.fetch_add(1, Relaxed)).take_while(|&turn| turn < listings);
        let mut ids = turns.map(|turn| ((u128::from(first) + u128::from(turn) * STRIDE) % u128::from(listings)) as u64);
        ids.find_map(|id| state.claim_for_sale(id, self.number))
    }

    /// The sale's tag, if the `n`th search filters on it.
    pub fn filter(&self, n: u64) -> Option<Word> {
        Random::keyed(&[self.number.into(), n]).chance(self.shares.searches).then(|| tag(self.number))
    }
}

/// How many listings a sale tags.
pub fn size(listings: u64) -> u64 {
    (listings as f64 * LISTING_SHARE) as u64
}

/// The sale that a revision is in, and the revision that it would be without.
pub fn split(rev: u32) -> (Option<u32>, u32) {
    (Some(rev >> EDIT_BITS).filter(|&sale| sale > 0), rev % (1 << EDIT_BITS))
}

/// The revision that differs from `rev` only by the tag of `sale`.
pub fn revision(sale: u32, rev: u32) -> u32 {
    sale << EDIT_BITS | split(rev).1
}

/// Whether the edit from one revision to another does nothing but put the listing on sale.
pub fn joins(before: u32, after: u32) -> bool {
    before < after && split(before).1 == split(after).1
}

pub fn tag(sale: u32) -> Word {
    Word::MAX - sale
}

pub fn of_tag(tag: Word) -> Option<u32> {
    Some(Word::MAX - tag).filter(|&sale| sale <= MAX_SALES)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::market::Market;
    use crate::wire;
    use std::collections::HashSet;

    #[test]
    fn a_sale_adds_its_tag_and_nothing_else_to_distinct_listings() {
        let mut market = Market { workload: toml::from_str(include_str!("../workloads/peak.toml")).unwrap() };
        market.workload.listings = 1000;
        let mut state = State::new(&market, 0);
        for _ in 0..3000 {
            let write = state.claim(&market);
            state.release(write.id, write.after);
        }
        state.header.sales = 1;
        let sale = Sale::new(&state, 0, Shares { edits: 1.0, searches: 0.3 });
        let mut ids = HashSet::new();
        while let Some(write) = sale.claim(&state) {
            let mut expected = market.listing(write.id, write.before.unwrap()).unwrap();
            expected.tags.push(tag(1));
            assert_eq!(market.listing(write.id, write.rev), Some(expected));
            let (fields, partial) = wire::edit(&market, &write).unwrap();
            assert!(partial && fields.starts_with(r#"{"tags":["#) && fields.contains(r#""flash-1"]"#), "{fields}");
            assert!(market.listing(write.id, write.rev + 1).is_none_or(|later| later.tags.contains(&tag(1))));
            state.release(write.id, write.after);
            ids.insert(write.id);
        }
        assert_eq!(ids.len(), 300);
    }
}

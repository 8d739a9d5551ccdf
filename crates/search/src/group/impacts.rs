//! Bounds the scores of a *lone driver*, which is the only word whose frequencies count, by its list's [impacts](ListImpacts).

use super::score_bounds::{Bar, ScoreBounds};
use crate::order::NormalizedKey;
use crate::shortcut::Shortcut;
use epochal_store::{Impact, ListImpacts, Masks, Numbers, Sieve, Sifted};
use foldhash::HashMap;

/// What has been worked out for a lone driver. It holds for as long as the bounds of the score's functions do.
#[derive(Default)]
pub struct LoneBounds {
    /// The key that impacts were last held against, and for each frequency the shortest length that does not reach it.
    too_long: Option<(NormalizedKey, Impact)>,
    /// Few different impacts occur.
    best_keys: HashMap<Impact, NormalizedKey>,
}

/// The highest frequency that a place of an [`Impact`] stands for.
fn times_at(place: usize) -> u32 {
    if place + 1 < Impact::FREQUENCIES { place as u32 + 1 } else { u32::MAX }
}

impl<'a> ScoreBounds<'a> {
    /// The highest key of the postings that have an impact.
    pub(super) fn best_key(&mut self, impact: Impact) -> NormalizedKey {
        if let Some(&known) = self.lone.best_keys.get(&impact) {
            return known;
        }
        let (mut best, mut with_more) = (NormalizedKey::MIN, Impact::NO_POSTING);
        for (place, length) in impact.0.into_iter().enumerate().rev() {
            // A lower frequency scores more only in a shorter text.
            if length < std::mem::replace(&mut with_more, length) {
                self.words[0].times = times_at(place);
                best = best.max(self.key(self.bound(length)));
            }
        }
        *self.lone.best_keys.entry(impact).or_insert(best)
    }

    /// Drops postings that cannot reach a key, if it takes a repeat to do so.
    pub(super) fn sift(
        &mut self,
        sieve: &Sieve<'a>,
        lengths: Numbers<'a>,
        least: NormalizedKey,
        wanted: Masks,
    ) -> Sifted {
        let bar = Bar::new(least, lengths.bounds());
        self.words[0].times = 1;
        let needs_a_repeat = sieve.has_codes() && !self.reaches(&bar, bar.shortest);
        let Some(impacts) = needs_a_repeat.then(|| ListImpacts::new(self.snapshot, *sieve)).flatten() else {
            return Sifted { champions: Masks::NONE, untold: wanted };
        };
        Shortcut::Impacts.note();
        impacts.sift(self.too_long(least), &wanted)
    }

    fn too_long(&mut self, least: NormalizedKey) -> Impact {
        if let Some((_, known)) = self.lone.too_long.filter(|&(key, _)| key == least) {
            return known;
        }
        let mut bar = Bar { least, longest: Impact::NO_POSTING - 1, ..Bar::default() };
        let too_long = Impact(std::array::from_fn(|place| {
            self.words[0].times = times_at(place);
            if !self.reaches(&bar, bar.shortest) {
                return 0;
            }
            // A higher frequency allows no shorter a text.
            bar.shortest = self.longest(&bar);
            bar.shortest + 1
        }));
        self.lone.too_long.insert((least, too_long)).1
    }
}

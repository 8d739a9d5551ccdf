//! Keeps track of the matches that may be on the page once the true weights are known, in a pass that only [presumes](Presumption) them.
//!
//! Those are all whose scores come within the slack of the page's last. They may be thousands, since many tie. But the members of a
//! [class](crate::facts) tie under any weights, so no more than the newest pageful of each is kept.

use crate::facts::Layout;
use crate::group::candidates::{Candidates, Values};
use crate::group::columns;
use crate::order::{self, NormalizedKey};
use crate::score::{Bm25, Score};
use crate::step::Presumption;
use epochal_model::{Seq, SortMode, Term, number};
use foldhash::HashMap;
use smallvec::SmallVec;

/// Of the highest possible score. It covers the rounding of every term, under both weights.
const ROUNDING: f64 = 1e-5;

/// By how much a score may fall short of the page's last.
#[derive(Clone, Copy)]
pub struct Slack {
    share: f64,
    rounding: f64,
}

impl Slack {
    pub fn new(presumption: &Presumption, score: &Score) -> Slack {
        let rounding = ROUNDING * score.bound(&Bm25::max_score) + f64::from(f32::MIN_POSITIVE);
        Slack { share: presumption.slack, rounding }
    }

    pub fn lower(self, key: NormalizedKey) -> NormalizedKey {
        order::score_number(number::to_f64(key as i64) * (1.0 - self.share) - self.rounding).into()
    }
}

pub struct Contenders {
    layout: Layout,
    depth: usize,
    classes: HashMap<u128, Class>,
    /// Whether any class has a page's worth of members.
    is_any_full: bool,
    /// The classes whose floors have risen since they were last taken, with those.
    pub risen: SmallVec<[(u128, Seq); 2]>,
    /// How many more matches may be dropped for their class. With true weights, whole blocks of such ties are skipped.
    patience: usize,
    /// See [`Facts::are_lacking`](crate::step::Facts::are_lacking).
    pub has_given_up: bool,
}

#[derive(Default)]
struct Class {
    /// What breaks their ties.
    members: SmallVec<[Seq; 8]>,
    /// A page's worth have this or more.
    floor: Seq,
    /// Whether that has ever been worked out.
    has_been_raised: bool,
}

impl Contenders {
    pub fn new(score: &Score, depth: usize, patience: usize) -> Contenders {
        let layout = Layout::of(score);
        let has_given_up = !layout.fits();
        let (classes, risen) = Default::default();
        Contenders { layout, depth, classes, is_any_full: false, risen, patience, has_given_up }
    }

    /// Works out the classes of some matches, whose frequencies are all known.
    pub fn classify(&mut self, matches: &mut Candidates) {
        let (mut classes, mut highest) = (vec![0u128; matches.len()], 0);
        let mut shifts = (0..u128::BITS).step_by(8);
        for (&id, shift) in self.layout.lists.iter().zip(&mut shifts) {
            let is_scored = matches.lists.iter().any(|list| list.id == id && list.is_scored);
            let frequencies = matches.frequencies_of(id);
            for (place, class) in classes.iter_mut().enumerate() {
                let frequency = frequencies.get(place).max.min(if is_scored { u32::MAX } else { 1 });
                highest = highest.max(frequency);
                *class |= u128::from(frequency as u8) << shift;
            }
        }
        self.has_given_up |= highest > u8::MAX.into();
        for (&field, shift) in self.layout.fields.iter().zip(shifts) {
            // The frequencies of a keyword are not scored, and it has no length.
            let is_of_field = |term: &Term| Term::field_of(term.as_bytes()) == Some(field);
            if matches.lists.iter().any(|list| list.is_scored && list.terms.iter().any(is_of_field)) {
                let lengths = columns::numbers(matches, field.column(), SortMode::Min);
                let code = |length: Option<i64>| length.unwrap_or(i64::MAX).clamp(0, u8::MAX.into()) as u128;
                classes.iter_mut().zip(lengths).for_each(|(class, length)| *class |= code(length) << shift);
            }
        }
        matches.classes = classes;
    }

    /// Drops the matches whose whole part is older than a page's worth of their class. It takes neither their seqs nor their rows.
    pub fn drop_outdone(&mut self, matches: &mut Candidates) {
        if self.is_any_full {
            let end = matches.part.seqs().end;
            let before = matches.len();
            matches.retain(&self.are_above_floors(&matches.classes, std::iter::repeat(end)));
            self.lose_patience(before - matches.len());
        }
    }

    /// Takes note of live matches, each with what breaks its ties, and tells which of them are still contenders.
    pub fn admit(&mut self, classes: &[u128], tie_breakers: &[Seq]) -> Values<bool> {
        for (&facts, &seq) in classes.iter().zip(tie_breakers) {
            let class = self.classes.entry(facts).or_default();
            if seq >= class.floor {
                class.members.push(seq);
                if class.members.len() >> u32::from(class.has_been_raised) >= self.depth {
                    class.raise_floor(self.depth);
                    self.risen.push((facts, class.floor));
                    self.is_any_full = true;
                }
            }
        }
        let are_kept = self.are_above_floors(classes, tie_breakers.iter().copied());
        self.lose_patience((0..classes.len()).filter(|&place| !are_kept.get(place)).count());
        are_kept
    }

    /// Makes every floor as high as it can be.
    pub fn settle(&mut self) {
        self.classes.values_mut().for_each(|class| class.raise_floor(self.depth));
        self.is_any_full = self.classes.values().any(|class| class.floor > 0);
    }

    pub fn are_above_floors(&self, classes: &[u128], tie_breakers: impl Iterator<Item = Seq>) -> Values<bool> {
        if !self.is_any_full {
            return Values::Same(true);
        }
        // Most are of the same class as the one before.
        let mut last = None;
        let is_above = |(class, seq): (&u128, Seq)| {
            last.take_if(|(known, _)| known != class);
            seq >= last.get_or_insert_with(|| (*class, self.classes.get(class).map_or(0, |it| it.floor))).1
        };
        Values::Each(classes.iter().zip(tie_breakers).map(is_above).collect())
    }

    fn lose_patience(&mut self, dropped: usize) {
        self.has_given_up |= dropped > self.patience;
        self.patience = self.patience.saturating_sub(dropped);
    }
}

impl Class {
    fn raise_floor(&mut self, depth: usize) {
        if self.members.len() >= depth {
            self.has_been_raised = true;
            // A version may be offered twice.
            self.members.sort_unstable_by(|a, b| b.cmp(a));
            self.members.dedup();
            self.members.truncate(depth);
            self.floor = self.members.get(depth - 1).copied().unwrap_or(self.floor);
        }
    }
}

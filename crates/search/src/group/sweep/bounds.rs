//! Upper bounds of a sweep's scores. A posting's *merit* is the sum of its words' scores, were its text as short as any in the part.
//! The threshold is turned into the merit that it takes.

use crate::group::factors::bounds_in;
use crate::order::{self, NormalizedKey};
use crate::score::{Bm25, Score};
use crate::sweep::Sweep;
use epochal_model::{FieldId, SortKey};
use epochal_store::Part;

/// A merit is added up in single precision, from at most some thousands of words.
const SLACK: f32 = 1.0 - 1.0 / 4096.0;
const BISECTIONS: usize = 12;

pub struct Bounds<'a> {
    sweep: &'a Sweep,
    by: &'a SortKey,
    /// Set if the best scores come first. Its functions are bounded by the part at hand.
    score: Option<Score>,
    /// By the places of the lists that stand for words, how those are scored, and the norm of the part's shortest text.
    terms: Vec<Option<(&'a Bm25, f32)>>,
    /// By word, the most that it and all later words can add up to.
    from_word: Vec<f32>,
    /// The key that was last asked about, and the merit that it takes.
    needed: Option<(NormalizedKey, f32)>,
}

impl<'a> Bounds<'a> {
    pub fn new(sweep: &'a Sweep, by: &'a SortKey, is_scored: bool) -> Bounds<'a> {
        let is_by_score = is_scored && order::is_led_by_score(&sweep.pass.goal.sort);
        let mut from_word = Vec::from_iter(sweep.words.iter().rev().scan(0.0, |sum: &mut f32, word| {
            *sum += word.uses.iter().map(|&(_, weight)| weight).sum::<f32>();
            Some(*sum)
        }));
        from_word.reverse();
        let score = is_by_score.then(|| sweep.pass.score.clone());
        Bounds { sweep, by, score, terms: Vec::new(), from_word, needed: None }
    }

    pub fn is_by_score(&self) -> bool {
        self.score.is_some()
    }

    pub fn enter(&mut self, part: Part, terms: &[Option<&'a Bm25>]) {
        let Some(score) = &mut self.score else { return };
        if score.narrow(&|column| bounds_in(part, column)) {
            self.needed = None;
        }
        let shortest = |term: &Bm25| part.numbers(term.field.column()).map_or(0, |lengths| lengths.bounds().min);
        self.terms.clear();
        self.terms.extend(terms.iter().map(|term| term.map(|term| (term, term.norm(shortest(term))))));
    }

    /// What a word adds to a merit if it is there so many times.
    #[inline]
    pub fn merit(&self, word: u32, times: u32) -> f32 {
        self.merit_at(word, times, |_, shortest| shortest)
    }

    /// The same in a text of some length.
    pub fn merit_in_text(&self, word: u32, times: u32, length_code: u8) -> f32 {
        self.merit_at(word, times, |term, _| term.norm(length_code.into()))
    }

    #[inline]
    fn merit_at(&self, word: u32, times: u32, norm: impl Fn(&Bm25, f32) -> f32) -> f32 {
        let of_use = |&(list, weight): &(u8, f32)| {
            let (term, shortest) = (*self.terms.get(usize::from(list))?)?;
            Some(Bm25 { weight, ..*term }.score(times, norm(term, shortest)))
        };
        self.sweep.words[word as usize].uses.iter().filter_map(of_use).sum()
    }

    /// That of a word, if it is scored as part of a text.
    pub fn text_of(&self, word: u32) -> Option<FieldId> {
        let mut terms =
            self.sweep.words[word as usize].uses.iter().filter_map(|it| *self.terms.get(usize::from(it.0))?);
        terms.next().filter(|(term, _)| term.is_text).map(|(term, _)| term.field)
    }

    /// Whether a document that has no earlier word could have so high a key.
    pub fn may_reach(&mut self, least: NormalizedKey, word: u32) -> bool {
        self.from_word[word as usize] >= self.needed(least)
    }

    /// No posting with a lower merit has so high a key.
    pub fn needed(&mut self, least: NormalizedKey) -> f32 {
        let Some(score) = &self.score else { return 0.0 };
        if let Some((_, needed)) = self.needed.filter(|it| it.0 == least) {
            return needed;
        }
        let (inner, functions) = match score {
            Score::Combined(inner, functions) => (&**inner, Some(functions)),
            _ => (score, None),
        };
        let stands_for_words = |term: &Bm25| self.terms.iter().flatten().any(|it| it.0.list == term.list);
        let with_each = |merit: f32| {
            inner.bound(&|term| if stands_for_words(term) { merit.min(term.weight) } else { term.max_score() })
        };
        let others = inner.is_bounded_by_sum().then(|| with_each(0.0));
        let reaches = |merit: f32| {
            let bound = others.map_or_else(|| with_each(merit), |others| others + f64::from(merit));
            // Doubles that are added in another order may differ in their last bits.
            let bound = bound * (1.0 + f64::from(f32::EPSILON));
            order::score_key(self.by, functions.map_or(bound, |it| it.apply(bound, it.highest))) >= least
        };
        let (mut low, mut high) = (0.0, self.from_word[0] / SLACK);
        if reaches(low) {
            high = low;
        } else if !reaches(high) {
            (low, high) = (f32::INFINITY, f32::INFINITY);
        }
        for _ in (0..BISECTIONS).take_while(|_| low < high).collect::<Vec<_>>() {
            let middle = low.midpoint(high);
            if reaches(middle) { high = middle } else { low = middle }
        }
        self.needed = Some((least, low * SLACK));
        low * SLACK
    }
}

//! Keeps the best k matches.
//!
//! Building a hit is dear, and most matches that enter the top k are pushed out again. So they compete by their normalized
//! keys, and only those that are left at the end become hits.

use super::contenders::{Contenders, Slack};
use super::meter::{Memory, Meter};
use crate::group::candidates::{Candidates, Values};
use crate::group::{columns, evaluate};
use crate::nested::{map_records, sort_value};
use crate::order::{self, NormalizedKey, Threshold, TopHits};
use crate::score::Score;
use crate::step::{Goal, Pass, PassResults};
use crate::tuning::presumed::TIES_PER_SHORT_POSTING;
use epochal_model::{ColumnId, FieldKind, Hit, Reduction, Seq, Slot, SortBy, SortKey, SortMode, Value, number};
use smallvec::SmallVec;

/// Many matches may tie on their keys. Once so many more than k are held, they are told apart as hits.
const MAX_SPARE_ENTRANTS: usize = 16 << 10;
/// Of more candidates than this, those whose keys are too low are dropped before anything is read to break their ties.
const MAX_UNSIFTED: usize = 64;

/// Keeps the candidates that may be among the best k by their keys.
pub struct KthBest<'a> {
    pub k: usize,
    by: &'a SortKey,
    /// The key of `search_after`. A candidate that has it may come before that, and so does not count towards the k.
    ceiling: Option<NormalizedKey>,
    /// Unless it is older than this, which is where `search_after` is among the ties, if it says.
    ceiling_seq: Seq,
    /// It is false for keywords, of which a key is only the start.
    ties_go_by_seq: bool,
    ties_go_by_seq_no: bool,
    /// Whether a version may be offered more than once.
    has_duplicates: bool,
    /// If set, the threshold is lower than the k-th key by this.
    slack: Option<Slack>,
    /// What it takes to be among them. It rises only now and then, and one that lags is merely lenient.
    pub threshold: Threshold,
    leaders: Vec<(NormalizedKey, Seq)>,
    /// Whether the threshold is that of the leaders.
    is_exact: bool,
    /// How many have ever been among the leaders.
    entered: usize,
    /// The place that was last asked about, how many had entered by then, and its key.
    last_asked: Option<(usize, usize, NormalizedKey)>,
    entrants: Vec<Candidates<'a>>,
    /// How many candidates those are.
    pub held: usize,
}

impl<'a> KthBest<'a> {
    pub fn new(k: usize, by: &'a SortKey, sort: &[SortKey], ceiling: Option<NormalizedKey>) -> KthBest<'a> {
        KthBest {
            k,
            by,
            ceiling,
            ceiling_seq: 0,
            ties_go_by_seq: order::ties_go_by_seq(sort),
            ties_go_by_seq_no: order::ties_go_by_seq_no(sort),
            has_duplicates: true,
            slack: None,
            threshold: Threshold::NONE,
            leaders: Vec::new(),
            is_exact: false,
            entered: 0,
            last_asked: None,
            entrants: Vec::new(),
            held: 0,
        }
    }

    /// For one that is offered no version twice, which spares it sorting.
    pub fn without_duplicates(self) -> KthBest<'a> {
        KthBest { has_duplicates: false, ..self }
    }

    /// How many more candidates it takes to have a threshold, or else to fill so many places.
    pub fn wanted(&self, places: usize) -> usize {
        if self.held == 0 { 0 } else { self.k.min(places).saturating_sub(self.leaders.len()) }
    }

    /// About the key of the candidate in a place, counting from 1. It is worked out again only after a sizeable change.
    pub fn key_at(&mut self, place: usize) -> Option<NormalizedKey> {
        let is_stale =
            |&(known, entered, _): &(usize, usize, _)| known.abs_diff(place) + self.entered - entered > place / 16;
        if self.last_asked.as_ref().is_none_or(is_stale) {
            (place <= self.leaders.len()).then_some(())?;
            let (_, &mut (key, _), _) = self.leaders.select_nth_unstable_by(place - 1, |a, b| b.0.cmp(&a.0));
            self.last_asked = Some((place, self.entered, key));
        }
        self.last_asked.map(|(.., key)| self.slack.map_or(key, |slack| slack.lower(key)))
    }

    /// Takes candidates with their keys. Those below `floor` are of no interest, whatever their place here.
    pub fn offer(&mut self, mut candidates: Candidates<'a>, floor: Threshold) {
        if let SortBy::Field(field, _) = self.by.by {
            self.ties_go_by_seq &= candidates.part.keywords(field.column()).is_none();
        } else if let SortBy::Script(script) = &self.by.by {
            self.ties_go_by_seq &= script.result != epochal_model::ScriptResult::Text;
        } else if let SortBy::Objects(sort) = &self.by.by {
            self.ties_go_by_seq &= sort.kind != FieldKind::Keyword;
        }
        let least = self.threshold.max(floor);
        if candidates.len() > MAX_UNSIFTED {
            candidates.retain(&Values::Each(candidates.keys.iter().map(|&key| key >= least.key).collect()));
        }
        let seqs = self.tie_breakers(&candidates);
        let standings = candidates.keys.iter().copied().zip(seqs.iter().copied());
        let ceiling = self.ceiling.map(|key| (key, if self.ties_go_by_seq { self.ceiling_seq } else { 0 }));
        let counts =
            |&(key, seq): &(NormalizedKey, Seq)| least.admits(key, seq) && ceiling.is_none_or(|it| (key, seq) < it);
        let before = self.leaders.len();
        self.leaders.extend(standings.filter(counts));
        self.entered += self.leaders.len() - before;
        self.is_exact &= self.leaders.len() == before;
        if self.leaders.len() > self.k.saturating_add(self.k / 4) {
            self.raise_threshold();
        }
        candidates.retain(&self.admitted(&candidates.keys, seqs, floor));
        self.held += candidates.len();
        self.entrants.extend(Some(candidates).filter(|entrants| !entrants.is_empty()));
    }

    /// Hands over those that are still among the best.
    pub fn take(&mut self, floor: Threshold) -> Vec<Candidates<'a>> {
        self.raise_threshold();
        self.held = 0;
        let mut entrants = std::mem::take(&mut self.entrants);
        entrants.retain_mut(|candidates| {
            candidates.retain(&self.admitted(&candidates.keys, self.tie_breakers(candidates), floor));
            !candidates.is_empty()
        });
        entrants
    }

    pub fn raise_threshold(&mut self) {
        if self.k == 0 || self.leaders.len() < self.k || std::mem::replace(&mut self.is_exact, true) {
            return;
        }
        // If a version may have come twice, a few more than k are sorted to find k distinct ones.
        let kept = if self.has_duplicates { self.k.saturating_mul(2) } else { self.k };
        if kept <= self.leaders.len() {
            self.leaders.select_nth_unstable_by(kept - 1, |a, b| b.cmp(a));
            self.leaders.truncate(kept);
        }
        if self.has_duplicates {
            // The stable sort merges the new ones with those that are in order already.
            self.leaders.sort_by(|a, b| b.cmp(a));
            self.leaders.dedup();
        }
        self.leaders.truncate(self.k);
        if let Some(&(key, seq)) = self.leaders.get(self.k - 1) {
            self.threshold = self.threshold.max(match self.slack {
                Some(slack) => Threshold { key: slack.lower(key), seq: 0 },
                None => Threshold { key, seq: if self.ties_go_by_seq { seq } else { 0 } },
            });
        }
    }

    fn tie_breakers<'c>(&self, candidates: &'c Candidates<'a>) -> &'c [Seq] {
        if self.ties_go_by_seq_no { candidates.seq_nos() } else { candidates.seqs() }
    }

    fn admitted(&self, keys: &[NormalizedKey], seqs: &[Seq], floor: Threshold) -> Values<bool> {
        let least = self.threshold.max(floor);
        let ceiling = self.ceiling.unwrap_or(NormalizedKey::MAX);
        Values::Each(keys.iter().zip(seqs).map(|(&key, &seq)| least.admits(key, seq) && key <= ceiling).collect())
    }
}

pub struct TopK<'a> {
    goal: &'a Goal,
    by: &'a SortKey,
    /// The hit to beat, from earlier passes.
    rival: Option<&'a Hit>,
    floor: Threshold,
    best: KthBest<'a>,
    /// The highest key of any match, even one before `search_after`.
    best_key: Option<NormalizedKey>,
    hits: TopHits<'a>,
    /// Set if the weights are presumed.
    contenders: Option<Contenders>,
    meter: Meter<'a>,
}

impl<'a> TopK<'a> {
    pub fn new(pass: &'a Pass, by: &'a SortKey, memory: &'a Memory) -> TopK<'a> {
        let goal = &*pass.goal;
        let ceiling = goal.after.iter().flatten().next().map(|value| order::value_key(by, value));
        let ceiling_seq = match goal.after.as_deref() {
            Some([_, Some(Value::Number(seq)), ..]) => (*seq).max(0) as Seq,
            _ => 0,
        };
        TopK {
            goal,
            by,
            rival: pass.threshold.as_ref(),
            floor: pass.threshold.as_ref().map_or(Threshold::NONE, |hit| Threshold::of(&goal.sort, hit)),
            best: KthBest { ceiling_seq, ..KthBest::new(goal.depth, by, &goal.sort, ceiling) },
            best_key: None,
            hits: TopHits::new(&goal.sort, goal.depth),
            contenders: goal.presumption.0.as_ref().filter(|_| goal.depth > 0).map(|_| {
                Contenders::new(&pass.score, goal.depth, TIES_PER_SHORT_POSTING * pass.limits.short_list as usize)
            }),
            meter: memory.meter(),
        }
    }

    /// Is told the score once it has its weights, before any match is.
    pub fn set_score(&mut self, score: &Score) {
        self.best.slack = self.goal.presumption.0.as_ref().map(|presumption| Slack::new(presumption, score));
    }

    pub fn threshold(&self) -> Threshold {
        match &self.contenders {
            Some(contenders) if contenders.has_given_up => Threshold { key: NormalizedKey::MAX, seq: Seq::MAX },
            _ => self.best.threshold.max(self.floor),
        }
    }

    /// Takes what it still needs of the frequencies of some matches, and drops those.
    pub fn classify(&mut self, matches: &mut Candidates<'a>) {
        self.contenders.iter_mut().for_each(|contenders| contenders.classify(matches));
        matches.frequencies.clear();
    }

    /// See [`Contenders::drop_outdone`].
    pub fn drop_outdone(&mut self, matches: &mut Candidates<'a>) {
        self.contenders.iter_mut().for_each(|contenders| contenders.drop_outdone(matches));
    }

    /// If the weights are presumed, the classes of which a page's worth have been found since it was last asked. Each comes with
    /// what breaks the tie of the last of those.
    pub fn take_full_classes(&mut self) -> impl Iterator<Item = (u128, Seq)> {
        self.contenders.iter_mut().flat_map(|contenders| contenders.risen.drain(..))
    }

    /// The threshold, brought up to date with every match so far.
    pub fn exact_threshold(&mut self) -> Threshold {
        self.best.raise_threshold();
        self.threshold()
    }

    /// See [`KthBest::key_at`].
    pub fn key_at(&mut self, place: usize) -> Option<NormalizedKey> {
        self.best.key_at(place)
    }

    /// A match with a higher key than this comes before `search_after`.
    pub fn ceiling(&self) -> Option<NormalizedKey> {
        self.best.ceiling
    }

    /// For an order by some nested objects, the matches whose records are worth reading. No value of theirs is better than
    /// the best of all the objects', which the column has.
    fn competitive_by_column(&self, matches: &Candidates<'a>) -> Option<Candidates<'a>> {
        let SortBy::Objects(sort) = &self.by.by else { return None };
        if self.by.missing_first || !matches!(sort.reduction, Reduction::Min | Reduction::Max) {
            return None;
        }
        let best = if self.by.descending { SortMode::Max } else { SortMode::Min };
        let bounds = columns::keys(matches, sort.field.column(), best, self.by);
        let threshold = self.threshold();
        let places =
            (0..).zip(bounds).filter(|&(place, bound)| threshold.admits(bound, matches.seqs()[place as usize]));
        Some(matches.pick(&Vec::from_iter(places.map(|(place, _)| place))))
    }

    fn build_hits(&mut self) {
        let Goal { sort, after, .. } = self.goal;
        for matches in self.best.take(self.floor) {
            self.hits.add(hits(sort, &matches, &self.meter).into_iter().filter(|hit| {
                after.as_ref().is_none_or(|after| order::compare_values(sort, &hit.sort, after).is_gt())
                    && self.rival.is_none_or(|rival| order::compare_hits(sort, hit, rival).is_lt())
            }));
            self.meter.set(self.hits.bytes());
        }
    }

    /// Their scores must have been worked out, if the order has any use for them.
    pub fn collect(&mut self, mut matches: Candidates<'a>) {
        if matches.keys.is_empty() {
            matches = self.competitive_by_column(&matches).unwrap_or(matches);
            matches.keys = evaluate::keys(self.by, &matches);
        }
        self.best_key = self.best_key.max(matches.keys.iter().max().copied());
        let least = self.threshold();
        if let Some(contenders) = &mut self.contenders {
            matches.retain(&Values::Each(matches.keys.iter().map(|&key| key >= least.key).collect()));
            matches.retain(&contenders.admit(&matches.classes, self.best.tie_breakers(&matches)));
        }
        self.best.offer(matches, self.floor);
        if self.best.held.saturating_sub(self.goal.depth) > MAX_SPARE_ENTRANTS {
            match &mut self.contenders {
                Some(contenders) => contenders.has_given_up = true,
                None => self.build_hits(),
            }
        }
    }

    /// Gives all that are left, in no order.
    fn finish_contenders(mut self, mut contenders: Contenders, results: &mut PassResults) {
        results.facts.0.are_lacking = contenders.has_given_up;
        contenders.settle();
        for mut matches in self.best.take(self.floor).into_iter().filter(|_| !contenders.has_given_up) {
            let tie_breakers = self.best.tie_breakers(&matches).iter().copied();
            matches.retain(&contenders.are_above_floors(&matches.classes, tie_breakers));
            self.meter.add(matches.len() * (size_of::<Hit>() + size_of::<u128>()));
            results.hits.extend(hits(&self.goal.sort, &matches, &self.meter));
            results.facts.0.of_hits.extend(matches.classes.iter().map(|&class| (class as u64, (class >> 64) as u64)));
        }
    }

    pub fn finish(mut self, results: &mut PassResults) {
        if let Some(contenders) = self.contenders.take() {
            return self.finish_contenders(contenders, results);
        }
        self.build_hits();
        let best_score = self.best_key.filter(|_| order::is_led_by_score(&self.goal.sort));
        results.max_score = best_score.map(|key| number::to_f64(key as i64) as f32);
        results.hits = self.hits.into_hits();
    }
}

/// None at all, if there is no memory for their sort values.
fn hits(sort: &[SortKey], matches: &Candidates, meter: &Meter) -> Vec<Hit> {
    let (seqs, scores) = (matches.seqs(), &matches.scores);
    let slots = columns::numbers(matches, ColumnId::SLOT, SortMode::Min);
    let hit = |(&seq, slot): (&Seq, Option<i64>)| Hit {
        seq,
        slot: Slot(slot.unwrap_or(0) as u8),
        sort: SmallVec::with_capacity(sort.len()),
    };
    let mut hits: Vec<Hit> = seqs.iter().zip(slots).map(hit).collect();
    for key in sort {
        if meter.is_refused() {
            return Vec::new();
        }
        let numbers = |numbers: Values<i64>| numbers.into_vec(seqs.len()).into_iter().map(Value::Number).map(Some);
        let values: Vec<_> = match key.by {
            SortBy::Score => numbers(scores.map(order::score_number)).collect(),
            SortBy::Distance(ref sort) => {
                columns::distances(matches, sort).into_iter().map(|it| it.map(Value::Number)).collect()
            }
            SortBy::Nearness(ref nearness) => {
                columns::nearness(matches, nearness).map(Value::Number).map(Some).collect()
            }
            SortBy::Seq => numbers(Values::Each(seqs.iter().map(|&seq| seq as i64).collect())).collect(),
            SortBy::SeqNo => numbers(Values::Each(matches.seq_nos().iter().map(|&it| it as i64).collect())).collect(),
            SortBy::Script(ref script) => crate::group::scripts::values(script, matches),
            SortBy::Field(field, mode) => columns::values(matches, field.column(), mode),
            SortBy::Objects(ref sort) => map_records(matches.part, matches.rows(), |objects| sort_value(sort, objects)),
        };
        meter.add(values.iter().flatten().map(Value::bytes).sum());
        hits.iter_mut().zip(values).for_each(|(hit, value)| hit.sort.push(value));
    }
    hits
}

//! Reading blocks of one term's postings together with the columns that lie beside them.
//!
//! A posting that fails a filter or cannot clear the bar never becomes a candidate, and one that is only counted never
//! has its row read. If nothing else is in doubt, it is counted on the spot, as one of the [`Bystanders`].
//! All of this is a short cut: what it leaves undecided, the [`Judge`] decides from the rows.

use super::aggregate::is_foregone;
use super::judge::Judge;
use crate::batch::{Batch, Notes, Values};
use crate::condition::{Condition, Predicate};
use crate::order::{self, Bar, Merit};
use crate::score::Bm25;
use crate::step::List;
use epochal_model::{ColumnId, Seq, SortBy};
use epochal_store::{BLOCK, Block, BlockBounds, Bounds, Detail, Inline, Mask, Part, Postings, mask};
use std::ops::{Range, RangeInclusive};

/// How many blocks ahead a read starts its cache misses.
const AHEAD: usize = 3;
/// So few postings of a block have their rows read for less than it takes to find, let alone copy, another column.
const FEW: u32 = 4;
/// So many are worth a copy only if it is likely to be used again.
const SOME: u32 = 48;
/// Fewer than this are better asked about together with those of other blocks, whose cache misses then overlap.
const FEWEST_BYSTANDERS: u32 = 16;
const LONGEST_CODE: i64 = u8::MAX as i64;

/// What a run of the driver is read for.
#[derive(Clone, Copy)]
pub struct Aim {
    /// What it takes to enter the page.
    pub bar: Bar,
    /// The merit above which a match comes before `after`.
    pub ceiling: Option<Merit>,
    /// Whether matches that cannot enter the page are wanted too.
    pub is_counting: bool,
    /// Whether the candidates are harvested in this step.
    pub is_last: bool,
    /// Whether they are harvested without meeting any other list.
    pub is_alone: bool,
    /// Whether the harvest is to name its matches.
    pub is_naming: bool,
}

/// Matches that cannot enter the page. They never become candidates, and are known only by what is counted of them.
#[derive(Default)]
pub struct Bystanders {
    pub len: usize,
    /// As in [`Notes`].
    pub ordinals: Vec<(ColumnId, Vec<u32>)>,
}

impl Aim {
    /// What a candidate needs to be of any interest.
    pub fn bar_to_matter(&self) -> Bar {
        if self.is_counting { Bar::NONE } else { self.bar }
    }
}

pub struct Sieve<'a> {
    judge: &'a Judge<'a>,
    list: &'a List,
    part: Part<'a>,
    postings: Postings<'a>,
    filters: Vec<Filter<'a>>,
    /// The column on which the merit depends: the sort field, or the lengths of the term's field.
    lead: Option<Inline<'a>>,
    lead_bounds: Option<BlockBounds<'a>>,
    /// What the condition demands of the sort field.
    demanded: RangeInclusive<i64>,
    facets: Vec<(ColumnId, Inline<'a>)>,
    /// Whether the filters and facets leave nothing for the rows to tell, and no other term brings the same matches.
    is_complete: bool,
    /// What [`Sieve::longest`] has worked out, for the bar's merit and a frequency.
    longest: Vec<((Merit, u32), i64)>,
}

/// A clause of the condition that the values beside the postings can decide.
struct Filter<'a> {
    clause: usize,
    values: Inline<'a>,
    test: Test,
}

enum Test {
    Within(RangeInclusive<i64>),
    /// A mark's bit within its byte, and whether it must be there or must not.
    Marked(u8, bool),
}

impl<'a> Sieve<'a> {
    pub fn new(judge: &'a Judge<'a>, list: &'a List, part: Part<'a>, postings: Postings<'a>) -> Sieve<'a> {
        let numbers = |column, detail| part.inline(postings, part.numbers(column)?, detail);
        let ordinals = |column| part.inline(postings, part.keywords(column)?.ordinals(), Detail::Full);
        let filter = |(clause, condition): (usize, &Condition)| {
            let (condition, holds) =
                if let Condition::Not(inner) = condition { (&**inner, false) } else { (condition, true) };
            let Condition::Column { column, predicate, .. } = condition else { return None };
            let (values, test) = match &**predicate {
                &Predicate::Marked(mark) => {
                    let (byte, bit) = mark.byte();
                    (numbers(*column, Detail::Byte(byte))?, Test::Marked(bit, holds))
                }
                _ if !holds => return None,
                &Predicate::NumberRange(low, high) => (numbers(*column, Detail::Full)?, Test::Within(low..=high)),
                Predicate::Numbers(wanted) if wanted.len() == 1 => {
                    (numbers(*column, Detail::Full)?, Test::Within(wanted[0]..=wanted[0]))
                }
                Predicate::Keywords(wanted) if wanted.len() == 1 => {
                    let values = ordinals(*column)?;
                    let ordinal = part.keywords(*column)?.ordinal(wanted[0].as_bytes()).map_or(-1, i64::from);
                    (values, Test::Within(ordinal..=ordinal))
                }
                _ => return None,
            };
            Some(Filter { clause, values, test })
        };
        let (mut lead, demanded) = (None, judge.sorted_range());
        match judge.key.by {
            // The hits may then lie anywhere in a block's range.
            SortBy::Field(field, _) if judge.task.after.is_some() || demanded.is_some() => {
                lead = Some((field, Detail::Full))
            }
            SortBy::Field(field, _) if judge.key.descending => lead = Some((field, Detail::Highest)),
            SortBy::Field(field, _) => lead = Some((field, Detail::Lowest)),
            SortBy::Score if judge.key.descending && list.scored => judge.score.for_each_term(&mut |term| {
                if term.list == list.id && term.is_text {
                    lead = Some((term.field, Detail::Full));
                }
            }),
            _ => {}
        }
        let clauses = judge.task.condition.clauses();
        let filters: Vec<Filter> = clauses.iter().enumerate().filter_map(filter).collect();
        let counted = || judge.task.aggregations.iter().filter(|it| !is_foregone(it, part));
        let facets: Vec<_> = counted().filter_map(|it| Some((it.column, ordinals(it.column)?))).collect();
        let tested = clauses.iter().filter(|clause| **clause != Condition::In(list.id));
        Sieve {
            judge,
            list,
            part,
            postings,
            lead: lead.and_then(|(field, detail)| numbers(field.column(), detail)),
            lead_bounds: lead.map(|(field, _)| postings.bounds(field.column())),
            is_complete: list.terms.len() == 1 && filters.len() == tested.count() && facets.len() == counted().count(),
            filters,
            facets,
            demanded: demanded.unwrap_or(i64::MIN..=i64::MAX),
            longest: Vec::new(),
        }
    }

    /// The postings that may matter, of some ascending blocks, each given with its newest seq. They are `within` a range,
    /// and not among those to `skip`.
    pub fn read(
        &mut self,
        blocks: &[(usize, Seq)],
        within: &Range<Seq>,
        skip: &[Seq],
        aim: Aim,
    ) -> (Batch, Bystanders) {
        let is_harvest = aim.is_counting && aim.is_last;
        let wants_page = self.judge.task.depth > 0;
        let notes_hopefuls = is_harvest && (!wants_page || (self.lead.is_some() && aim.bar != Bar::NONE));
        let has_bystanders = notes_hopefuls && aim.is_alone && !aim.is_naming && self.is_complete;
        let room = if aim.is_counting { blocks.len() * BLOCK } else { 0 };
        let (room, room_to_stand) = if has_bystanders { (BLOCK, room) } else { (room, 0) };
        let facets = self.facets.iter().filter(|_| is_harvest);
        let ordinals = |room| facets.clone().map(|facet| (facet.0, Vec::with_capacity(room))).collect();
        let passed = self.filters.iter().map(|filter| filter.clause).collect();
        let mut notes = Notes { passed, hopefuls: None, ordinals: ordinals(room) };
        let mut bystanders = Bystanders { len: 0, ordinals: ordinals(room_to_stand) };
        let (mut seqs, mut frequencies, mut hopefuls) = (Vec::with_capacity(room.max(BLOCK)), Vec::new(), Vec::new());
        frequencies.reserve(if self.list.scored { seqs.capacity() } else { 0 });

        let postings = self.postings;
        let mut block = Block::of(&postings);
        for (place, &(number, newest)) in blocks.iter().enumerate() {
            for &(ahead, _) in blocks.iter().take(place + AHEAD + 1).skip(if place == 0 { 0 } else { place + AHEAD }) {
                self.prefetch(number, ahead, aim);
            }
            let all = mask::first(postings.places(number).len());
            let wanted = if aim.is_counting { all } else { self.hopeful(number, newest, aim, all) };
            let (mut wanted, is_exact) = self.filter(number, wanted, aim, &mut notes);
            if wanted == 0 {
                continue;
            }
            block.read(number);
            wanted &= block.within(within) & !block.among(skip);

            let hopeful = match wanted.count_ones() {
                _ if !notes_hopefuls || !wants_page => 0,
                ..=FEW => wanted,
                len if (len <= SOME || !aim.is_alone)
                    && self.lead.as_mut().is_some_and(|it| !it.is_in_demand(number)) =>
                {
                    wanted
                }
                _ => self.hopeful(number, newest, aim, wanted),
            };
            block.append(hopeful, &mut hopefuls);
            let mut standing = 0;
            if has_bystanders && is_exact && (wanted & !hopeful).count_ones() >= FEWEST_BYSTANDERS {
                let fates = block.fates(self.part, wanted & !hopeful);
                (standing, wanted) = (fates.alive, wanted & !(fates.alive | fates.dead));
                bystanders.len += standing.count_ones() as usize;
            }

            block.append(wanted, &mut seqs);
            if self.list.scored {
                postings.frequencies(number, wanted, &mut frequencies);
            }
            for (facet, (_, ordinals)) in notes.ordinals.iter_mut().enumerate() {
                let all = self.facets[facet].1.ordinals(number);
                mask::extend(&mut bystanders.ordinals[facet].1, standing, |place| all[place]);
                match wanted {
                    Mask::MAX => ordinals.extend(all),
                    _ => mask::extend(ordinals, wanted, |place| all[place]),
                }
            }
        }
        notes.hopefuls = notes_hopefuls.then_some(hopefuls);
        let frequencies = if self.list.scored { Values::Each(frequencies) } else { Values::Same(1) };
        (Batch { seqs, evidence: vec![(self.list.id, frequencies)], rows: None, notes }, bystanders)
    }

    /// Starts loading what a block `ahead` is likely to need.
    fn prefetch(&mut self, reading: usize, ahead: usize, aim: Aim) {
        self.postings.prefetch_block(ahead);
        // While counting, most blocks are ruled out of the page by their bounds alone.
        let is_choosy = !aim.is_counting && aim.bar != Bar::NONE && self.lead.is_some();
        let lead = self.lead.iter_mut().filter(|_| is_choosy && self.judge.key.by != SortBy::Score);
        let facets = self.facets.iter_mut().filter(|_| aim.is_counting && aim.is_last).map(|(_, inline)| inline);
        let filters = self.filters.iter_mut().filter(|_| !is_choosy).map(|filter| &mut filter.values);
        lead.chain(facets).chain(filters).for_each(|inline| inline.prefetch(reading, ahead));
    }

    /// Those of a block's `wanted` postings that may pass the filters, and whether they are sure to. A clause that is left
    /// in doubt is struck from the notes.
    fn filter(&mut self, block: usize, mut wanted: Mask, aim: Aim, notes: &mut Notes) -> (Mask, bool) {
        let mut are_all_exact = true;
        for Filter { clause, values, test } in &mut self.filters {
            if wanted == 0 {
                break;
            }
            let (passing, is_exact) = match test {
                _ if wanted.count_ones() <= FEW && !(aim.is_counting && aim.is_last) => (Mask::MAX, false),
                // The few candidates that the other lists leave will be tested for less than a copy costs.
                _ if !aim.is_alone && !values.is_in_demand(block) => (Mask::MAX, false),
                Test::Within(range) => values.within(block, range, false),
                Test::Marked(bit, true) => (values.having(block, *bit), true),
                Test::Marked(bit, false) => (!values.having(block, *bit), true),
            };
            (wanted, are_all_exact) = (wanted & passing, are_all_exact && is_exact);
            notes.passed.retain(|passed| is_exact || passed != clause);
        }
        (wanted, are_all_exact)
    }

    /// How many rows had to be read since the last call, because their values were not yet beside the postings.
    pub fn take_gathered(&mut self) -> usize {
        let filters = self.filters.iter_mut().map(|filter| &mut filter.values);
        let facets = self.facets.iter_mut().map(|(_, inline)| inline);
        filters.chain(facets).chain(&mut self.lead).map(Inline::take_gathered).sum()
    }

    /// Those of a block's `wanted` postings that may enter the page.
    fn hopeful(&mut self, block: usize, newest: Seq, aim: Aim, wanted: Mask) -> Mask {
        if aim.bar == Bar::NONE || self.lead.is_none() {
            return wanted;
        }
        let key = self.judge.key;
        let least = aim.bar.merit.saturating_add((newest < aim.bar.seq).into());
        if key.by != SortBy::Score {
            let most = aim.ceiling.unwrap_or(Merit::MAX);
            let ends = if key.descending { [least, most] } else { [most, least].map(Merit::saturating_neg) };
            let [low, high] = ends.map(|end| end.clamp(i64::MIN.into(), i64::MAX.into()) as i64);
            let (low, high) = (low.max(*self.demanded.start()), high.min(*self.demanded.end()));
            return wanted & self.lead_within(block, low..=high, order::number_merit(key, None) >= least);
        }

        let once = wanted & self.short_enough(block, least, 1);
        let repeating = if once == wanted { 0 } else { wanted & self.postings.repeating(block) };
        once | if repeating == 0 {
            0
        } else {
            repeating & self.short_enough(block, least, self.postings.max_frequency(block))
        }
    }

    /// The postings of a block that could reach a merit, if they had this frequency.
    fn short_enough(&mut self, block: usize, merit: Merit, frequency: u32) -> Mask {
        match self.longest(merit, frequency) {
            LONGEST_CODE => Mask::MAX,
            longest => self.lead_within(block, i64::MIN..=longest, false),
        }
    }

    fn lead_within(&mut self, block: usize, range: RangeInclusive<i64>, or_missing: bool) -> Mask {
        let Some((lead, bounds)) = self.lead.as_mut().zip(self.lead_bounds) else { return Mask::MAX };
        let Bounds { min, max, missing } = bounds.get(block);
        let is_possible = min <= *range.end() && *range.start() <= max || missing && or_missing;
        if is_possible { lead.within(block, &range, or_missing).0 } else { 0 }
    }

    /// The highest code of a length at which the term can reach a merit with this frequency, or -1.
    fn longest(&mut self, merit: Merit, frequency: u32) -> i64 {
        if let Some(&(_, known)) = self.longest.iter().rev().take(8).find(|(key, _)| *key == (merit, frequency)) {
            return known;
        }
        let mut field = None;
        self.judge.score.for_each_term(&mut |term| field = field.or((term.list == self.list.id).then_some(term.field)));
        let reaches = |code: i64| {
            let share = |term: &Bm25| match term.list == self.list.id {
                true => term.share(frequency, term.density(code)),
                false if Some(term.field) == field => term.best_share_at(code),
                false => term.best_share(),
            };
            self.judge.score_merit(self.judge.score.bound(&share)) >= merit
        };
        let step = |longest: i64, half: i64| if reaches(longest + half) { longest + half } else { longest };
        let longest =
            if reaches(LONGEST_CODE) { LONGEST_CODE } else { [128, 64, 32, 16, 8, 4, 2, 1].into_iter().fold(-1, step) };
        self.longest.push(((merit, frequency), longest));
        longest
    }
}

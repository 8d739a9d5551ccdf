//! Reading blocks of one term's postings together with the columns that lie beside them.
//!
//! A posting that fails a filter or cannot clear the bar never becomes a candidate, and one that is only counted never
//! has its row read. If nothing else is in doubt, it is counted on the spot, as one of the [`Bystanders`].
//! All of this is a short cut: what it leaves undecided, the [`Judge`] decides from the rows.

use super::aggregate::is_foregone;
use super::filter::Filter;
use super::judge::Judge;
use super::lead::Lead;
use crate::batch::{Batch, Notes, Values};
use crate::condition::Condition;
use crate::order::{Bar, Merit};
use crate::step::List;
use epochal_model::{ColumnId, Seq, SortBy};
use epochal_store::{BLOCK, Block, Detail, Inline, Mask, Part, Postings, mask};
use std::ops::Range;

/// How many blocks ahead a read starts its cache misses.
const AHEAD: usize = 3;
/// So few postings of a block have their rows read for less than it takes to find, let alone copy, another column.
const FEW: u32 = 4;
/// So many are worth a copy only if it is likely to be used again.
const SOME: u32 = 48;
/// Fewer than this are better asked about together with those of other blocks, whose cache misses then overlap.
const FEWEST_BYSTANDERS: u32 = 16;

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

impl Aim {
    /// What a candidate needs to be of any interest.
    pub fn bar_to_matter(&self) -> Bar {
        if self.is_counting { Bar::NONE } else { self.bar }
    }
}

/// Matches that cannot enter the page. They never become candidates, and are known only by what is counted of them.
#[derive(Default)]
pub struct Bystanders {
    pub len: usize,
    /// As in [`Notes`].
    pub ordinals: Vec<(ColumnId, Vec<u32>)>,
}

pub struct Sieve<'a> {
    judge: &'a Judge<'a>,
    list: &'a List,
    part: Part<'a>,
    postings: Postings<'a>,
    filters: Vec<Filter<'a>>,
    lead: Option<Lead<'a>>,
    facets: Vec<(ColumnId, Inline<'a>)>,
    /// Whether the filters and facets leave nothing for the rows to tell, and no other term brings the same matches.
    is_complete: bool,
}

impl<'a> Sieve<'a> {
    pub fn new(judge: &'a Judge<'a>, list: &'a List, part: Part<'a>, postings: Postings<'a>) -> Sieve<'a> {
        let clauses = judge.task.condition.clauses();
        let filter = |(place, clause)| Filter::new(place, clause, part, postings);
        let filters: Vec<Filter> = clauses.iter().enumerate().filter_map(filter).collect();
        let tested = clauses.iter().filter(|clause| **clause != Condition::In(list.id));

        let ordinals = |column| part.inline(postings, part.keywords(column)?.ordinals(), Detail::Full);
        let counted = judge.task.aggregations.iter().filter(|it| !is_foregone(it, part));
        let facets: Vec<_> = counted.clone().filter_map(|it| Some((it.column, ordinals(it.column)?))).collect();

        let is_complete = list.terms.len() == 1 && filters.len() == tested.count() && facets.len() == counted.count();
        Sieve {
            judge,
            list,
            part,
            postings,
            filters,
            lead: Lead::new(judge, list, part, postings),
            facets,
            is_complete,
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
            let lead = self.lead.as_mut().filter(|_| !aim.is_counting);
            let wanted = lead.map_or(all, |lead| lead.hopeful(number, newest, aim, all));
            let (mut wanted, is_exact) = self.filter(number, wanted, aim, &mut notes);
            if wanted == 0 {
                continue;
            }
            block.read(number);
            wanted &= block.within(within) & !block.among(skip);

            let hopeful = if notes_hopefuls && wants_page { self.hopeful(number, newest, aim, wanted) } else { 0 };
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
        let reads_lead = is_choosy && self.judge.key.by != SortBy::Score;
        let lead = self.lead.iter_mut().filter(|_| reads_lead).map(|lead| &mut lead.values);
        let facets = self.facets.iter_mut().filter(|_| aim.is_counting && aim.is_last).map(|(_, inline)| inline);
        let filters = self.filters.iter_mut().filter(|_| !is_choosy).map(|filter| &mut filter.values);
        lead.chain(facets).chain(filters).for_each(|inline| inline.prefetch(reading, ahead));
    }

    /// Those of a block's `wanted` postings that may pass the filters, and whether they are sure to. A clause that is left
    /// in doubt is struck from the notes.
    fn filter(&mut self, block: usize, mut wanted: Mask, aim: Aim, notes: &mut Notes) -> (Mask, bool) {
        let mut are_all_exact = true;
        for filter in &mut self.filters {
            let (passing, is_exact) = match wanted.count_ones() {
                0 => break,
                ..=FEW if !(aim.is_counting && aim.is_last) => (Mask::MAX, false),
                // The few candidates that the other lists leave will be tested for less than a copy costs.
                _ if !aim.is_alone && !filter.values.is_in_demand(block) => (Mask::MAX, false),
                _ => filter.passing(block),
            };
            (wanted, are_all_exact) = (wanted & passing, are_all_exact && is_exact);
            notes.passed.retain(|passed| is_exact || *passed != filter.clause);
        }
        (wanted, are_all_exact)
    }

    /// Those of a block's `wanted` postings that may enter the page, or all of them if it would not pay to tell.
    fn hopeful(&mut self, block: usize, newest: Seq, aim: Aim, wanted: Mask) -> Mask {
        let len = wanted.count_ones();
        let Some(lead) = self.lead.as_mut().filter(|_| len > FEW) else { return wanted };
        let pays = len > SOME && aim.is_alone || lead.values.is_in_demand(block);
        if pays { lead.hopeful(block, newest, aim, wanted) } else { wanted }
    }

    /// How many rows had to be read since the last call, because their values were not yet beside the postings.
    pub fn take_gathered(&mut self) -> usize {
        let filters = self.filters.iter_mut().map(|filter| &mut filter.values);
        let facets = self.facets.iter_mut().map(|(_, inline)| inline);
        let lead = self.lead.iter_mut().map(|lead| &mut lead.values);
        filters.chain(facets).chain(lead).map(Inline::take_gathered).sum()
    }
}

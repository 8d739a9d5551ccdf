//! The short lists of a scored search for any of several words, all in one go.
//!
//! As passes they would each visit the group of every longer list, one group after another, and a bar would spare them
//! little: a rare word nearly always has hope. So the gateway *gathers* them, in three rounds however many they are.
//!
//! 1. Every group measures its lists, and hands over the short ones, and the repeaters of the others.
//! 2. The candidates that may reach a guess at the bar are looked for in the lists that stayed, at all groups at once.
//! 3. That tells each candidate's frequencies, and so nearly its score. The most promising are harvested, each by the
//!    group that it came from, until the others cannot clear the bar.
//!
//! Few of the long lists have any hope left then, and those have their passes, as if the short ones' were over. But if
//! many do, they are gathered likewise, a window of seqs at a time.

use super::place::Place;
use super::plan::{Driver, Plan};
use super::route::{lists_to_probe, task};
use super::sums::{Sums, each_in_both};
use super::tally::Tally;
use super::worth::{Worth, long_drivers, what_is_left};
use super::{Groups, ask, unexpected};
use crate::batch::{Batch, Values};
use crate::condition::{Condition, ListId};
use crate::journey::Dealer;
use crate::packing::{PackedBatch, PackedSeqs};
use crate::score::Score;
use crate::step::{Allowance, Handed, Harvest, List, Outcome, Progress, Reply, Request, Source, Task, Visit};
use epochal_model::{Error, GroupId, Seq};
use futures::future::try_join_all;
use futures::stream::{self, StreamExt, TryStreamExt};
use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::Arc;

/// The gateway holds about so many full batches of postings at a time.
const WINDOW: u32 = 4;
/// The bar is guessed from the sums of two pages of candidates. Some are dead, and most are longer than sums suppose.
const CAUTION: f32 = 0.9;
/// The first harvest takes so many candidates for each hit that is wanted, and each further one so many times more.
const HARVEST_GROWTH: usize = 16;

/// Some postings of a list, from one group.
struct Piece {
    group: GroupId,
    list: ListId,
    /// If so, they only name candidates, and the list is still to be probed.
    repeaters: bool,
    seqs: Vec<Seq>,
    frequencies: Values<u32>,
}

/// Some lists' postings within a range of seqs.
pub struct Gathered {
    /// These two leave out the lists that were gathered before.
    condition: Condition,
    score: Score,
    drivers: Vec<Driver>,
    pieces: Vec<Piece>,
}

impl Gathered {
    /// The first round, after which the plan knows all statistics.
    pub async fn short_lists(groups: &impl Groups, plan: &mut Plan<'_>) -> Result<Gathered, Error> {
        let (cover, full_batch) = (plan.cover(), plan.pace.full_batch);
        let lists = lists_to_probe(&plan.condition, &plan.score).into_iter().chain(plan.driving_lists());
        let allowance = |lists: &[List]| {
            let whole: Vec<ListId> = lists.iter().map(|list| list.id).filter(|list| cover.contains(list)).collect();
            let budget = (u64::from(WINDOW * full_batch) * whole.len() as u64 / cover.len() as u64) as u32;
            // A word that very many repeat is too common to matter much.
            let (longest, most_repeaters) = (full_batch / 2, full_batch / 8);
            Allowance { range: 0..Seq::MAX, repeaters: whole.clone(), whole, longest, most_repeaters, budget }
        };
        Gathered::collect(groups, plan, lists.collect(), allowance).await
    }

    /// Finds the hits in the short lists, and then in the long ones if that is better done so. The tally must not be
    /// counting. The plan is told which drivers need no pass.
    pub async fn finish(self, groups: &impl Groups, plan: &mut Plan<'_>, tally: &mut Tally<'_>) -> Result<(), Error> {
        // Words are spread over the seqs much alike, so the short lists tell where to cut the long ones.
        let mut sample: Vec<Seq> = self.pieces.iter().flat_map(|it| it.seqs.iter().step_by(32)).copied().collect();
        plan.gathered = self.settle(groups, plan, tally).await?;
        let mut wanted = long_drivers(plan, tally);
        if wanted.is_empty() || sample.is_empty() {
            return Ok(());
        }
        sample.sort_unstable();
        let window = WINDOW * plan.pace.full_batch;
        let windows = wanted.iter().map(|&driver| plan.postings(driver)).sum::<u64>().div_ceil((window / 2).into());
        let starts = sample.chunks(sample.len().div_ceil(windows.max(1) as usize)).skip(1).map(|seqs| seqs[0]);
        let mut end = Seq::MAX;
        for start in starts.rev().chain([0]) {
            let allowance = |lists: &[List]| {
                let here = lists.iter().map(|list| list.id);
                let [whole, repeaters] = [false, true].map(|repeaters| {
                    here.clone().filter(|&list| wanted.contains(&Driver { list, repeaters })).collect()
                });
                Allowance {
                    range: start..end,
                    whole,
                    repeaters,
                    longest: window,
                    most_repeaters: window,
                    budget: window,
                }
            };
            let lists = wanted.iter().map(|driver| driver.list).collect();
            let gathered = Gathered::collect(groups, plan, lists, allowance).await?;
            // A list that was too long for one window needs its pass after all.
            (wanted, end) = (gathered.settle(groups, plan, tally).await?, start);
        }
        plan.gathered.extend(wanted);
        Ok(())
    }

    async fn collect(
        groups: &impl Groups,
        plan: &mut Plan<'_>,
        lists: Vec<ListId>,
        allowance: impl Fn(&[List]) -> Allowance,
    ) -> Result<Gathered, Error> {
        let steps =
            plan.by_group(lists).into_iter().map(|(group, lists)| {
                let (fields, allowance) = (plan.score.fields_to_measure(&lists), allowance(&lists));
                async move {
                    Ok::<_, Error>((group, ask(groups, group, Request::Collect { lists, fields, allowance }).await?))
                }
            });
        let mut handed = BTreeMap::<(ListId, bool), Vec<(GroupId, PackedBatch)>>::new();
        for (group, reply) in try_join_all(steps.collect::<Vec<_>>()).await? {
            let Reply::Collected(statistics, lists) = reply else { return Err(unexpected(group)) };
            plan.learn(group, statistics)?;
            for Handed { list, repeaters, postings } in lists {
                handed.entry((list, repeaters)).or_default().push((group, postings));
            }
        }

        // The statistics may have shown a better cover, and only some groups of a split list may have found it short.
        let (cover, mut drivers, mut pieces) = (plan.cover(), Vec::new(), Vec::new());
        for ((list, repeaters), handed) in handed {
            if cover.contains(&list) && handed.len() == plan.list(list).place.groups(plan.index).len() {
                drivers.push(Driver { list, repeaters });
                for (group, postings) in handed {
                    groups.count_work(group, &plan.list(list).terms[0], postings.len() as u64);
                    pieces.push(Piece { repeaters, ..Piece::new(group, list, &postings)? });
                }
            }
        }
        let (condition, score) = what_is_left(plan);
        Ok(Gathered { condition, score, drivers, pieces })
    }

    /// The other rounds. Returns the drivers whose hits the tally now has.
    async fn settle(
        mut self,
        groups: &impl Groups,
        plan: &Plan<'_>,
        tally: &mut Tally<'_>,
    ) -> Result<Vec<Driver>, Error> {
        let mut lists = lists_to_probe(&self.condition, &self.score);
        lists.sort_unstable();
        lists.dedup();
        let task = Arc::new(task(plan, self.condition.clone(), self.score.clone()));
        let worth = Worth::new(&task.score, &self.drivers);
        let shares: Vec<Vec<f32>> = self.pieces.iter().map(|piece| piece.shares(&worth)).collect();
        let mut unprobed = Sums::of(self.pieces.iter().zip(&shares).map(|(it, of)| (&it.seqs[..], &of[..])).collect());

        // A guess at the bar that proves too high costs two more rounds, for the candidates that it held back.
        let guess = || unprobed.nth_highest(task.depth.saturating_mul(2)) * CAUTION;
        let mut floor = if tally.bar().is_some() { worth.needed(plan, tally) } else { guess() };
        while !unprobed.seqs.is_empty() {
            let mut probed = unprobed.take_from(floor - worth.of_stayed).sorted();
            let known = self.pieces.len();
            self.probe(groups, plan, &lists, &probed.seqs).await?;
            for piece in &self.pieces[known..] {
                let shares = piece.shares(&worth);
                each_in_both(&piece.seqs, &probed.seqs, |posting, place| probed.sums[place] += shares[posting]);
            }
            self.keep_those_in_required_lists(&mut probed);
            probed = probed.take_from(worth.needed(plan, tally));

            let mut size = task.depth;
            while !probed.seqs.is_empty() {
                size = size.saturating_mul(HARVEST_GROWTH).min(plan.pace.full_batch as usize);
                let best = self.send_home(&lists, probed.take_best(size));
                let steps =
                    best.into_iter().map(|(group, batch)| harvest(groups, group, &task, tally.progress(0), batch));
                try_join_all(steps.collect::<Vec<_>>()).await?.into_iter().for_each(|harvest| tally.add(harvest));
                probed = probed.take_from(worth.needed(plan, tally));
            }
            floor = f32::NEG_INFINITY;
            unprobed = unprobed.take_from(worth.needed(plan, tally) - worth.of_stayed);
        }
        Ok(self.drivers)
    }

    /// Adds the candidates' postings in those of the lists that were not handed over.
    async fn probe(
        &mut self,
        groups: &impl Groups,
        plan: &Plan<'_>,
        lists: &[ListId],
        seqs: &[Seq],
    ) -> Result<(), Error> {
        let stayed = |&list: &ListId| !self.drivers.contains(&Driver { list, repeaters: false });
        let by_group = plan.by_group(lists.iter().copied().filter(stayed).collect());
        let mut hands = BTreeMap::new();
        let mut steps = Vec::new();
        for (&group, lists) in &by_group {
            // A group that is asked only for its part of a split list needs only its part of the candidates.
            let seqs = match (&lists[..], &plan.list(lists[0].id).place) {
                ([list], Place::Split(split)) => {
                    let all = || Batch { seqs: seqs.to_vec(), ..Batch::default() };
                    let hands = hands.entry(list.id).or_insert_with(|| Dealer::new(plan.index, split).deal(&all()));
                    hands.iter().find(|(to, _)| *to == group).map_or(&[][..], |(_, hand)| &hand.seqs)
                }
                _ => seqs,
            };
            let terms: usize = lists.iter().map(|list| list.terms.len()).sum();
            let size = (2 * plan.pace.full_batch as usize / terms).max(plan.pace.first_batch as usize / 4 + 1);
            steps.extend(seqs.chunks(size).map(|seqs| probe(groups, group, lists, PackedSeqs::new(seqs), seqs.len())));
        }
        let mut replies = stream::iter(steps).buffer_unordered(by_group.len().max(plan.pace.trips));
        while let Some(pieces) = replies.try_next().await? {
            self.pieces.extend(pieces);
        }
        Ok(())
    }

    /// A harvest takes these clauses for granted.
    fn keep_those_in_required_lists(&self, candidates: &mut Sums) {
        for clause in self.condition.clauses() {
            let Condition::In(list) = *clause else { continue };
            let mut keep = vec![false; candidates.seqs.len()];
            for piece in self.pieces.iter().filter(|piece| piece.list == list) {
                each_in_both(&piece.seqs, &candidates.seqs, |_, place| keep[place] = true);
            }
            candidates.retain(&keep);
        }
    }

    /// Gives some candidates their frequencies, and deals them out to as few groups as are sure to have their rows.
    fn send_home(&self, lists: &[ListId], seqs: Vec<Seq>) -> Vec<(GroupId, Batch)> {
        let mut evidence: BTreeMap<ListId, Vec<u32>> = lists.iter().map(|&list| (list, vec![0; seqs.len()])).collect();
        let mut held = BTreeMap::<GroupId, Vec<usize>>::new();
        for piece in &self.pieces {
            let mut frequencies = evidence.get_mut(&piece.list).filter(|_| !piece.repeaters);
            let held = held.entry(piece.group).or_default();
            each_in_both(&seqs, &piece.seqs, |place, posting| {
                held.push(place);
                frequencies.iter_mut().for_each(|each| each[place] = piece.frequencies.get(posting));
            });
        }
        let mut held: Vec<_> = held.into_iter().collect();
        held.sort_by_key(|(_, places)| Reverse(places.len()));
        let mut is_dealt = vec![false; seqs.len()];
        let evidence = evidence.into_iter().map(|(list, each)| (list, Values::Each(each))).collect();
        let all = Batch { seqs, evidence, ..Batch::default() };
        let hand = |(group, mut places): (GroupId, Vec<usize>)| {
            places.retain(|&place| !std::mem::replace(&mut is_dealt[place], true));
            places.sort();
            (!places.is_empty()).then(|| (group, all.pick(&places)))
        };
        held.into_iter().filter_map(hand).collect()
    }
}

impl Piece {
    fn new(group: GroupId, list: ListId, postings: &PackedBatch) -> Result<Piece, Error> {
        let Batch { seqs, mut evidence, .. } = postings.unpack()?;
        let (_, frequencies) = evidence.pop().filter(|(id, _)| *id == list).ok_or_else(|| unexpected(group))?;
        Ok(Piece { group, list, repeaters: false, seqs, frequencies })
    }

    fn shares(&self, worth: &Worth) -> Vec<f32> {
        worth.shares(Driver { list: self.list, repeaters: self.repeaters }, &self.frequencies).into_vec(self.seqs.len())
    }
}

async fn harvest(
    groups: &impl Groups,
    group: GroupId,
    task: &Arc<Task>,
    progress: Progress,
    batch: Batch,
) -> Result<Harvest, Error> {
    let source = Source::Carried(PackedBatch::new(&batch));
    let visit = Visit { task: task.clone(), progress, source, lists: Vec::new(), last: true };
    match ask(groups, group, Request::Visit(visit)).await? {
        Reply::Visited { outcome: Outcome::Harvest(harvest), .. } => Ok(harvest),
        _ => Err(unexpected(group)),
    }
}

async fn probe(
    groups: &impl Groups,
    group: GroupId,
    lists: &[List],
    seqs: PackedSeqs,
    len: usize,
) -> Result<Vec<Piece>, Error> {
    for List { terms, .. } in lists {
        terms.iter().for_each(|term| groups.count_work(group, term, (len / terms.len()) as u64));
    }
    match ask(groups, group, Request::Probe { lists: lists.to_vec(), seqs }).await? {
        Reply::Probed(found) if found.len() == lists.len() => {
            lists.iter().zip(&found).map(|(list, postings)| Piece::new(group, list.id, postings)).collect()
        }
        _ => Err(unexpected(group)),
    }
}

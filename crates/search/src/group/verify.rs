//! One round of a [pass](super::pass): probes the other groups for its candidates, all at once, and collects the matches.

use super::candidates::{Candidates, Frequency, Values};
use super::evaluate::Truth;
use super::pass::{Execution, Purpose};
use super::{Peers, probe};
use crate::packing::PackedSeqs;
use crate::step::{List, ProbedList, Reply, Request, Step, unexpected};
use epochal_model::{Error, GroupId, Seq};
use futures::future::try_join_all;
use std::collections::BTreeMap;

/// What one group is to be asked.
#[derive(Default)]
struct Questions {
    /// By their places in the pass.
    lists: Vec<usize>,
    /// Ascending by seq.
    candidates: Vec<Address>,
}

/// Where a candidate is among the batches of a round.
#[derive(Clone, Copy)]
struct Address {
    seq: Seq,
    batch: u32,
    place: u32,
}

impl<'a, P: Peers> Execution<'a, P> {
    pub async fn verify(&mut self) -> Result<(), Error> {
        // The nominees go first, since they raise the threshold most.
        let nominees = self.nominees.take(self.top_k.threshold()).into_iter().map(|batch| (Purpose::Nominate, batch));
        let (purposes, mut batches): (Vec<_>, Vec<_>) = nominees.chain(std::mem::take(&mut self.sample)).unzip();
        self.sample_len = 0;
        self.uncounted = 0;
        if batches.is_empty() {
            return Ok(());
        }
        self.probe(&mut batches).await?;
        if !self.is_weighed() {
            self.weigh();
        }
        for (purpose, mut batch) in purposes.into_iter().zip(batches) {
            batch.retain(&self.truths(&batch).map(|truth| truth == Truth::Yes));
            self.add_work(self.driver, batch.len() as u64);
            self.collect(batch, purpose);
            self.pause_if_due().await;
        }
        Ok(())
    }

    /// Makes every frequency of the candidates exact, and has the statistics of all scored lists fetched.
    async fn probe(&mut self, batches: &mut [Candidates<'a>]) -> Result<(), Error> {
        let questions = self.questions(batches);
        let max_len = self.pass.limits.probe_candidates.max(1) as usize;
        let mut probes = Vec::new();
        for (&group, Questions { lists, candidates }) in &questions {
            // A group that is asked only for statistics gets a probe without candidates.
            let shares = candidates.chunks(max_len).chain(candidates.is_empty().then_some(&[][..]));
            probes.extend(shares.enumerate().map(|(number, share)| (group, &lists[..], share, number == 0)));
        }
        let asked = probes.iter().map(|&(group, lists, share, is_first)| {
            let list = |&place: &usize| {
                let list = &self.pass.lists[place];
                ProbedList { measure: is_first && self.lacks_statistics(list, group), ..list.probed.clone() }
            };
            let seqs: Vec<Seq> = share.iter().map(|address| address.seq).collect();
            ask(self, group, lists.iter().map(list).collect(), seqs)
        });
        let replies = try_join_all(asked.collect::<Vec<_>>()).await?;

        for list in batches.iter_mut().flat_map(|batch| &mut batch.frequencies) {
            // What no group raises is as low as it can be.
            *list = list.map(|frequency| Frequency::exactly(frequency.min));
        }
        for (&(group, lists, share, _), reply) in probes.iter().zip(replies) {
            let Reply::Probed { frequencies, statistics } = reply else { return Err(unexpected(group)) };
            if frequencies.len() != lists.len() {
                return Err(unexpected(group));
            }
            self.results.statistics.extend(statistics);
            for (&list, frequencies) in lists.iter().zip(frequencies) {
                raise(batches, list, share, &frequencies.unpack(share.len())?);
                self.results.cost.work.push((self.pass.lists[list].id, group, share.len() as u64));
            }
            if group != self.group {
                self.results.cost.candidates_moved += share.len() as u64;
                self.results.cost.steps += 1;
            }
        }
        self.results.cost.rounds += u32::from(questions.keys().any(|&group| group != self.group));
        Ok(())
    }

    fn questions(&self, batches: &[Candidates<'a>]) -> BTreeMap<GroupId, Questions> {
        let mut lists_by_group = BTreeMap::<GroupId, Vec<usize>>::new();
        for (place, list) in self.pass.lists.iter().enumerate() {
            list.place.groups().into_iter().for_each(|group| lists_by_group.entry(group).or_default().push(place));
        }
        // Batches come newest first, and seldom overlap. Taken in this order, their seqs hardly need sorting.
        let mut order: Vec<usize> = (0..batches.len()).collect();
        order.sort_by_key(|&batch| batches[batch].seqs.first());

        let mut all = BTreeMap::new();
        for (group, lists) in lists_by_group {
            let is_unweighed = |list: &List| !self.is_weighed() && self.lacks_statistics(list, group);
            let mut are_asked: Vec<bool> = lists.iter().map(|&list| is_unweighed(&self.pass.lists[list])).collect();
            let mut candidates = Vec::new();
            for &number in &order {
                let batch = &batches[number];
                let mut are_sent = Values::Same(false);
                for (&list, is_asked) in lists.iter().zip(&mut are_asked) {
                    let are_open = open_in_group(batch, list, group);
                    *is_asked |= are_open.any();
                    are_sent = are_sent.zip(&are_open, |a, b| a | b);
                }
                let addresses =
                    (0..).zip(&batch.seqs).map(|(place, &seq)| Address { seq, batch: number as u32, place });
                candidates.extend(addresses.filter(|address| are_sent.get(address.place as usize)));
            }
            candidates.sort_by_key(|address| address.seq);
            let lists: Vec<usize> =
                lists.into_iter().zip(are_asked).filter_map(|(list, is)| is.then_some(list)).collect();
            if !lists.is_empty() {
                all.insert(group, Questions { lists, candidates });
            }
        }
        all
    }

    fn lacks_statistics(&self, list: &List, group: GroupId) -> bool {
        list.measure && !self.results.statistics.iter().any(|known| (known.list, known.group) == (list.id, group))
    }
}

async fn ask<P: Peers>(
    pass: &Execution<'_, P>,
    group: GroupId,
    lists: Vec<ProbedList>,
    seqs: Vec<Seq>,
) -> Result<Reply, Error> {
    if group == pass.group {
        return Ok(probe::answer(pass.snapshot, group, &lists, &seqs));
    }
    Ok(pass.peers.ask(group, Step(Request::Probe { lists, seqs: PackedSeqs::new(&seqs) })).await?.0)
}

/// Whether each candidate's frequency in a list is open, and for this group to tell.
fn open_in_group(batch: &Candidates, place: usize, group: GroupId) -> Values<bool> {
    let list = &batch.lists[place];
    let mut are_open = batch.frequencies[place].map(|frequency| frequency.is_open(list));
    if list.place.whole().is_none() && are_open.any() {
        for (is_open, &seq) in are_open.each_mut(batch.len()).iter_mut().zip(&batch.seqs) {
            *is_open &= list.place.group_at(seq) == Some(group);
        }
    }
    are_open
}

/// Takes in what a group found of one list. For a candidate whose piece of the list is elsewhere, it found nothing.
fn raise(batches: &mut [Candidates], list: usize, candidates: &[Address], found: &[u32]) {
    let mut found = found.iter();
    for run in candidates.chunk_by(|a, b| a.batch == b.batch) {
        let batch = &mut batches[run[0].batch as usize];
        let frequencies = batch.frequencies[list].each_mut(batch.seqs.len());
        for (address, &found) in run.iter().zip(&mut found) {
            let frequency = &mut frequencies[address.place as usize];
            *frequency = Frequency::exactly(found.max(frequency.min));
        }
    }
}

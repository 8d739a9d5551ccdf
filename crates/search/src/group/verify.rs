//! One round of a [pass](super::pass): probes the other groups for its candidates, all at once, and collects the matches.

use super::candidates::{Candidates, Frequency, Values, places_where};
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

impl Questions {
    fn add(&mut self, list: usize, candidates: Vec<Address>) {
        self.lists.push(list);
        if self.candidates.is_empty() {
            self.candidates = candidates;
        } else {
            self.candidates.extend(candidates);
            // Many lists may well ask about the same candidates.
            self.sort();
        }
    }

    fn sort(&mut self) {
        // The stable sort merges runs that are in order already.
        self.candidates.sort_by_key(|&Address { seq, batch, place }| (seq, batch, place));
        self.candidates.dedup();
    }
}

/// Where a candidate is among the batches of a round.
#[derive(Clone, Copy, PartialEq)]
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
            list.update(|frequency| frequency.max = frequency.min);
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
        let mut all = BTreeMap::<GroupId, Questions>::new();
        // Batches come newest first, and seldom overlap. Taken in this order, their seqs hardly need sorting.
        let mut order: Vec<usize> = (0..batches.len()).collect();
        order.sort_by_key(|&batch| batches[batch].seqs.first());

        for (place, list) in self.pass.lists.iter().enumerate() {
            let groups = list.place.groups();
            let mut shares = vec![Vec::new(); groups.len()];
            order.iter().for_each(|&number| deal_out(&batches[number], number as u32, place, &groups, &mut shares));
            for (group, share) in groups.into_iter().zip(shares) {
                if !share.is_empty() || !self.is_weighed() && self.lacks_statistics(list, group) {
                    all.entry(group).or_default().add(place, share);
                }
            }
        }
        all.values_mut().for_each(Questions::sort);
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

/// Adds each candidate whose frequency in a list is open to the share of the group that can tell it.
fn deal_out(batch: &Candidates, number: u32, list: usize, groups: &[GroupId], shares: &mut [Vec<Address>]) {
    let frequencies = &batch.frequencies[list];
    let list = &batch.lists[list];
    let places = match frequencies.map(|frequency| frequency.is_open(list)) {
        Values::Same(false) => return,
        Values::Same(true) => (0..batch.len() as u32).collect(),
        Values::Each(are_open) => places_where(&are_open, true),
    };
    let addresses = places.into_iter().map(|place| Address { seq: batch.seqs[place as usize], batch: number, place });
    if let [only] = shares {
        return only.extend(addresses);
    }
    for address in addresses {
        if let Some(group) = list.place.group_at(address.seq) {
            // Pieces are few, and which one has a seq cannot be predicted, so this counts and does not branch.
            shares[groups.iter().filter(|&&other| other < group).count()].push(address);
        }
    }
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

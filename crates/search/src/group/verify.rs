//! One round of a [pass](super::pass): probes the other groups for its candidates, all at once, and collects the matches.

use super::candidates::{Candidates, Values, is_open, places_where};
use super::pass::{Execution, Purpose};
use super::positions::phrases_of;
use super::{Peers, probe};
use crate::condition::Truth;
use crate::order::Threshold;
use crate::packing::{PackedFrequencies, PackedSeqs};
use crate::place::Place;
use crate::step::{List, Pass, Probe, ProbedList, Reply, Request, Step, unexpected};
use epochal_model::{Error, ErrorKind, GroupId, Grouping, Seq};
use epochal_store::{Frequency, Snapshot};
use futures::future::{try_join, try_join_all};
use smallvec::SmallVec;
use std::collections::BTreeMap;

/// Where a pass runs. The steps that it sends side by side share this.
pub struct Site<'a, P> {
    pub snapshot: &'a Snapshot,
    pub group: GroupId,
    pub pass: &'a Pass,
    pub peers: &'a P,
}

/// Asks one group about some ascending seqs, however many.
pub struct Question {
    pub group: GroupId,
    /// By their places in the pass.
    pub lists: Vec<usize>,
    pub seqs: Vec<Seq>,
}

/// For each list of a [`Question`], the frequency of each seq.
pub type Answers = Vec<Vec<u32>>;

/// The probes of one step.
#[derive(Default)]
struct Parcel {
    probes: Vec<Probe>,
    /// For each, the place of the question that it is a share of, and how many seqs it has. A probe that is only for
    /// statistics has none of these.
    shares: Vec<(usize, usize)>,
    seqs: usize,
}

/// The candidates that one group is to be asked about.
#[derive(Default)]
struct Addresses {
    /// By their places in the pass.
    lists: Vec<usize>,
    /// Ascending by seq.
    candidates: Vec<Address>,
}

impl Addresses {
    fn add(&mut self, list: usize, candidates: Vec<Address>) {
        self.lists.push(list);
        if self.candidates.is_empty() {
            self.candidates = candidates;
        } else if self.candidates != candidates {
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
    pub fn site(&self) -> Site<'a, P> {
        Site { snapshot: self.snapshot, group: self.group, pass: self.pass, peers: self.peers }
    }

    /// Decides all the candidates and windows that wait for probes.
    pub async fn verify(&mut self) -> Result<(), Error> {
        self.probe_and_collect().await?;
        if !self.sample.is_empty() && phrases_of(self.pass).next().is_some() {
            // The windows have had their words probed for, and left candidates for their phrases.
            Box::pin(self.probe_and_collect()).await?;
        }
        match self.sample.is_empty() {
            true => Ok(()),
            false => Err(ErrorKind::IllegalArgument.because("a pass lacks a list that its condition names")),
        }
    }

    async fn probe_and_collect(&mut self) -> Result<(), Error> {
        self.guesses.current = Threshold::NONE;
        // The nominees go first, since they raise the threshold most.
        let nominees = self.nominees.take(self.top_k.threshold()).into_iter().map(|batch| (Purpose::Nominate, batch));
        let (purposes, mut batches): (Vec<_>, Vec<_>) = nominees.chain(std::mem::take(&mut self.sample)).unzip();
        let mut deferred = std::mem::take(&mut self.deferred);
        deferred.sort_by_key(|window| window.source);
        self.sample_len = 0;
        self.uncounted = 0;
        self.is_sample_open = false;
        if batches.is_empty() && deferred.is_empty() {
            return Ok(());
        }

        let addresses = self.addresses(&batches);
        let question = |(&group, Addresses { lists, candidates }): (&GroupId, &Addresses)| Question {
            group,
            lists: lists.clone(),
            seqs: candidates.iter().map(|address| address.seq).collect(),
        };
        let mut questions = addresses.iter().map(question).collect();
        let routes = self.ask_about(&deferred, &mut questions);
        let mut answers = self.ask(&questions).await?;
        if !self.is_weighed() {
            self.weigh();
        }

        for list in batches.iter_mut().flat_map(|batch| &mut batch.frequencies) {
            // What no group raises is as low as it can be.
            list.update(|frequency| frequency.max = frequency.min);
        }
        for (Addresses { lists, candidates }, answers) in addresses.values().zip(&answers) {
            lists.iter().zip(answers).for_each(|(&list, found)| raise(&mut batches, list, candidates, found));
        }
        let mut batches = purposes.into_iter().zip(batches);
        if phrases_of(self.pass).next().is_some() {
            // Boxed, lest every pass's future be larger.
            Box::pin(self.collect_by_phrases(batches.by_ref().collect())).await?;
        }
        for (purpose, mut batch) in batches {
            batch.retain(&self.truths(&batch).map(|truth| truth == Truth::Yes));
            self.add_work(self.driver, batch.len() as u64);
            self.collect(batch, purpose);
            self.pause_if_due().await;
        }
        self.resume(deferred, &routes, &mut answers).await
    }

    /// A copy is quicker to test than a list is to probe, even one of this group.
    pub async fn copy_a_local_chunk(&mut self) -> Result<(), Error> {
        let probes =
            Vec::from_iter(self.local_lists.iter().map(|&(list, _)| (list, self.work[list])).filter(|it| it.1 > 0));
        if probes.is_empty() { Ok(()) } else { Box::pin(self.site().copy_a_chunk(self.reader, &probes)).await }
    }

    /// Has the questions answered, and the statistics of all scored lists fetched.
    async fn ask(&mut self, questions: &[Question]) -> Result<Vec<Answers>, Error> {
        let mut parcels = self.parcels(questions);
        let site = self.site();
        let steps = parcels.iter_mut().map(|(group, parcel)| site.send(*group, std::mem::take(&mut parcel.probes)));
        let probes = questions.iter().flat_map(|it| it.lists.iter().map(|&list| (list, it.seqs.len() as u64)));
        let probes: SmallVec<[_; 8]> = probes.collect();
        let (replies, ()) =
            try_join(try_join_all(steps.collect::<Vec<_>>()), site.copy_a_chunk(self.reader, &probes)).await?;

        let mut answers: Vec<Answers> = questions.iter().map(|it| vec![Vec::new(); it.lists.len()]).collect();
        for (&(group, ref parcel), reply) in parcels.iter().zip(replies) {
            let Reply::Probed { frequencies, statistics } = reply else { return Err(unexpected(group)) };
            self.results.statistics.extend(statistics);
            let mut frequencies = frequencies.iter();
            for &(question, len) in &parcel.shares {
                for (&list, answer) in questions[question].lists.iter().zip(&mut answers[question]) {
                    frequencies.next().ok_or_else(|| unexpected(group))?.unpack(len, answer)?;
                    self.probed[list] += len as u64;
                    self.results.cost.work.push((self.pass.lists[list].id, group, len as u64));
                }
            }
            if group != self.group {
                let steps = site.every_group(group).map_or(1, |all| all.count - 1);
                self.results.cost.candidates_moved += u64::from(steps) * parcel.seqs as u64;
                self.results.cost.steps += u32::from(steps);
            }
        }
        self.results.cost.rounds += u32::from(parcels.iter().any(|&(group, _)| group != self.group));
        Ok(answers)
    }

    /// Packs the questions into as few steps as their size allows.
    fn parcels(&self, questions: &[Question]) -> Vec<(GroupId, Parcel)> {
        let max_len = self.pass.limits.probe_candidates.max(1) as usize;
        let mut open = BTreeMap::<GroupId, Parcel>::new();
        let mut full = Vec::new();
        for (number, Question { group, lists, seqs }) in questions.iter().enumerate() {
            for share in seqs.chunks(max_len) {
                let parcel = open.entry(*group).or_default();
                if parcel.seqs + share.len() > max_len {
                    full.push((*group, std::mem::take(parcel)));
                }
                let lists =
                    lists.iter().map(|&list| ProbedList { measure: false, ..self.pass.lists[list].probed.clone() });
                parcel.probes.push(Probe { lists: lists.collect(), seqs: PackedSeqs::new(share) });
                parcel.shares.push((number, share.len()));
                parcel.seqs += share.len();
            }
        }
        for (place, list) in self.pass.lists.iter().enumerate() {
            // Its length tells whether it had better be fetched.
            let is_asked = |question: &Question| !question.seqs.is_empty() && question.lists.contains(&place);
            let is_tested = || self.presence.tests.iter().any(|test| test.place == place && test.mark.is_none());
            if !(list.measure || list.terms.len() == 1 && is_tested() && questions.iter().any(is_asked)) {
                continue;
            }
            for group in list.place.groups().into_iter().filter(|&group| self.lacks_statistics(list, group)) {
                // A gateway likes to learn the length of any list, but only a weight is worth a step.
                let parcel =
                    if self.is_weighed() { open.get_mut(&group) } else { Some(open.entry(group).or_default()) };
                parcel.into_iter().for_each(|parcel| parcel.measure(list));
            }
        }
        full.into_iter().chain(open).collect()
    }

    fn addresses(&self, batches: &[Candidates<'a>]) -> BTreeMap<GroupId, Addresses> {
        let mut all = BTreeMap::<GroupId, Addresses>::new();
        // Batches come newest first, and seldom overlap. Taken in this order, their seqs hardly need sorting.
        let mut order: Vec<usize> = (0..batches.len()).collect();
        order.sort_by_key(|&batch| batches[batch].seqs().first());

        for (place, list) in self.pass.lists.iter().enumerate() {
            let groups = list.place.groups();
            let mut shares = vec![Vec::new(); groups.len()];
            order.iter().for_each(|&number| deal_out(&batches[number], number as u32, place, &groups, &mut shares));
            for (group, share) in groups.into_iter().zip(shares).filter(|(_, share)| !share.is_empty()) {
                all.entry(group).or_default().add(place, share);
            }
        }
        all.values_mut().for_each(Addresses::sort);
        all
    }

    fn lacks_statistics(&self, list: &List, group: GroupId) -> bool {
        !self.results.statistics.iter().any(|known| (known.list, known.group) == (list.id, group))
    }
}

impl Parcel {
    /// Asks for a list's statistics too.
    fn measure(&mut self, list: &List) {
        match self.probes.iter_mut().flat_map(|probe| &mut probe.lists).find(|probed| probed.id == list.id) {
            Some(probed) => probed.measure = true,
            None => self.probes.push(Probe { lists: vec![list.probed.clone()], seqs: PackedSeqs::default() }),
        }
    }
}

impl<P: Peers> Site<'_, P> {
    /// The groups that are meant, if it is [`Place::EVERY_GROUP`].
    fn every_group(&self, group: GroupId) -> Option<Grouping> {
        let mut places = self.pass.lists.iter().map(|list| &list.place).take_while(|_| group == Place::EVERY_GROUP);
        places.find_map(|place| if let Place::Everywhere(all) = place { Some(*all) } else { None })
    }

    async fn send(&self, group: GroupId, probes: Vec<Probe>) -> Result<Reply, Error> {
        match self.every_group(group) {
            // Boxed, lest every pass's future be larger.
            Some(all) => Box::pin(self.send_to_all(all, probes)).await,
            None => self.send_to_one(group, probes).await,
        }
    }

    /// A candidate is in a list if any group says so.
    async fn send_to_all(&self, all: Grouping, probes: Vec<Probe>) -> Result<Reply, Error> {
        let lens = Vec::from_iter(probes.iter().flat_map(|it| std::iter::repeat_n(it.seqs.len(), it.lists.len())));
        let replies = try_join_all(Vec::from_iter(all.ids().map(|it| self.send_to_one(it, probes.clone())))).await?;
        let (mut united, mut own) = (Vec::from_iter(lens.iter().map(|&len| vec![0; len])), Vec::new());
        for (group, reply) in all.ids().zip(replies) {
            let Reply::Probed { frequencies, .. } = reply else { return Err(unexpected(group)) };
            (frequencies.len() == lens.len()).then_some(()).ok_or_else(|| unexpected(group))?;
            for (united, frequencies) in united.iter_mut().zip(frequencies) {
                own.clear();
                frequencies.unpack(united.len(), &mut own)?;
                united.iter_mut().zip(&own).for_each(|(united, own)| *united |= own);
            }
        }
        let frequencies = united.iter().map(|it| PackedFrequencies::new(it)).collect();
        Ok(Reply::Probed { frequencies, statistics: Vec::new() })
    }

    async fn send_to_one(&self, group: GroupId, probes: Vec<Probe>) -> Result<Reply, Error> {
        if group == self.group {
            return probe::answer(self.snapshot, group, &probes);
        }
        Ok(self.peers.ask(group, Step(Request::Probe(probes))).await?.0)
    }
}

/// Adds each candidate whose frequency in a list is open to the share of the group that can tell it.
fn deal_out(batch: &Candidates, number: u32, list: usize, groups: &[GroupId], shares: &mut [Vec<Address>]) {
    let frequencies = &batch.frequencies[list];
    let list = &batch.lists[list];
    let places = match frequencies.map(|frequency| is_open(frequency, list)) {
        Values::Same(false) => return,
        Values::Same(true) => (0..batch.len() as u32).collect(),
        Values::Each(are_open) => places_where(&are_open, true),
    };
    let seqs = batch.seqs();
    let addresses = places.into_iter().map(|place| Address { seq: seqs[place as usize], batch: number, place });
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
        let frequencies = batch.frequencies[list].each_mut(batch.places.len());
        for (address, &found) in run.iter().zip(&mut found) {
            let frequency = &mut frequencies[address.place as usize];
            *frequency = Frequency::exactly(found.max(frequency.min));
        }
    }
}

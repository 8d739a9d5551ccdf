//! A sweep's rounds of probes.

use super::{Peers, Sweeping};
use crate::condition::Truth;
use crate::group::candidates::is_open;
use crate::group::verify::Site;
use crate::group::{evaluate, probe};
use crate::packing::PackedSeqs;
use crate::place::Place;
use crate::step::{Probe, ProbedList, Reply, Request, Step, unexpected};
use crate::tuning::scan::GROWTH;
use epochal_model::{Error, GroupId, Seq};
use epochal_store::Frequency;
use futures::future::{try_join, try_join_all};

/// Asks a list about some ascending seqs.
pub struct Question<'a> {
    pub list: ProbedList,
    pub place: &'a Place,
    pub seqs: Vec<Seq>,
}

/// The probes of one step, each with its question, and the places of its seqs among those of that.
struct Parcel {
    group: GroupId,
    probes: Vec<Probe>,
    shares: Vec<(usize, Vec<usize>)>,
    seqs: usize,
}

impl<P: Peers> Sweeping<'_, P> {
    /// Decides and collects the candidates that wait.
    pub(super) async fn probe_filters(&mut self) -> Result<(), Error> {
        let (mut waiting, pass) = (std::mem::take(&mut self.waiting), &self.sweep.pass);
        if waiting.is_empty() {
            return Ok(());
        }
        self.round_len = (self.round_len * GROWTH).min(pass.limits.round_candidates.max(1) as usize);
        let (mut places, mut questions) = (Vec::new(), Vec::new());
        for (place, list) in pass.lists.iter().enumerate().filter(|(_, list)| !list.terms.is_empty()) {
            let mut seqs = Vec::new();
            for (_, batch) in &waiting {
                let open = (0..batch.len()).filter(|&it| is_open(batch.frequencies[place].get(it), list));
                seqs.extend(open.map(|candidate| batch.seqs()[candidate]));
            }
            seqs.sort();
            seqs.dedup();
            if !seqs.is_empty() {
                places.push((place, seqs.len() as u64));
                questions.push(Question { list: list.probed.clone(), place: &list.place, seqs });
            }
        }
        let (site, readers) =
            (Site { snapshot: self.snapshot, group: self.group, pass, peers: self.peers }, self.readers);
        let longest = readers.iter().max_by_key(|reader| reader.len()).expect("the candidates have a driver");
        let (answers, ()) = try_join(self.probe(&questions), site.copy_a_chunk(longest, &places)).await?;

        for (purpose, mut batch) in waiting.drain(..) {
            let (seqs, len) = (batch.seqs().to_vec(), batch.len());
            for ((&(place, _), question), found) in places.iter().zip(&questions).zip(&answers) {
                for (frequency, seq) in batch.frequencies[place].each_mut(len).iter_mut().zip(&seqs) {
                    if is_open(*frequency, &pass.lists[place]) {
                        *frequency = Frequency::exactly(found[question.seqs.partition_point(|it| it < seq)]);
                    }
                }
            }
            if !batch.are_matches {
                batch.retain(&evaluate::all(pass.condition.clauses(), &batch).map(|truth| truth == Truth::Yes));
            }
            self.work += len as u64;
            self.collect(batch, purpose);
            self.pause_if_due().await;
        }
        self.top_k.exact_threshold();
        Ok(())
    }

    /// For each question, the frequency of each seq.
    pub(super) async fn probe(&mut self, questions: &[Question<'_>]) -> Result<Vec<Vec<u32>>, Error> {
        let max_len = self.sweep.pass.limits.probe_candidates.max(1) as usize;
        let mut parcels = Vec::<Parcel>::new();
        for (number, Question { list, place, seqs }) in questions.iter().enumerate() {
            for group in place.groups() {
                let own = Vec::from_iter((0..seqs.len()).filter(|&it| place.group_at(seqs[it]) == Some(group)));
                for share in own.chunks(max_len) {
                    let last = parcels.iter().rposition(|it| it.group == group);
                    let place = last.filter(|&it| parcels[it].seqs + share.len() <= max_len).unwrap_or_else(|| {
                        parcels.push(Parcel { group, probes: Vec::new(), shares: Vec::new(), seqs: 0 });
                        parcels.len() - 1
                    });
                    let seqs = PackedSeqs::new(&Vec::from_iter(share.iter().map(|&it| seqs[it])));
                    parcels[place].probes.push(Probe { lists: vec![list.clone()], seqs });
                    parcels[place].shares.push((number, share.to_vec()));
                    parcels[place].seqs += share.len();
                }
            }
        }
        let (snapshot, own, peers) = (self.snapshot, self.group, self.peers);
        let send = async |group: GroupId, probes: Vec<Probe>| match group == own {
            true => probe::answer(snapshot, group, &probes),
            false => Ok(peers.ask(group, Step(Request::Probe(probes))).await?.0),
        };
        let steps = Vec::from_iter(parcels.iter_mut().map(|it| send(it.group, std::mem::take(&mut it.probes))));
        let replies = try_join_all(steps).await?;

        let mut answers = Vec::from_iter(questions.iter().map(|it| vec![0; it.seqs.len()]));
        let (cost, mut found) = (&mut self.results.cost, Vec::new());
        for (Parcel { group, shares, seqs, .. }, reply) in parcels.iter().zip(replies) {
            let Reply::Probed { frequencies, .. } = reply else { return Err(unexpected(*group)) };
            (frequencies.len() == shares.len()).then_some(()).ok_or_else(|| unexpected(*group))?;
            for ((question, places), frequencies) in shares.iter().zip(frequencies) {
                found.clear();
                frequencies.unpack(places.len(), &mut found)?;
                places.iter().zip(&found).for_each(|(&place, &times)| answers[*question][place] = times);
                cost.work.push((questions[*question].list.id, *group, places.len() as u64));
            }
            if *group != own {
                (cost.candidates_moved, cost.steps) = (cost.candidates_moved + *seqs as u64, cost.steps + 1);
            }
        }
        cost.rounds += u32::from(parcels.iter().any(|parcel| parcel.group != own));
        Ok(answers)
    }
}

//! An experiment: one round of a [pass](super::pass) in which the document nodes verify its candidates.
//!
//! Each candidate goes to one node, whatever its lists are. Only groups know document frequencies, so the first round of a
//! scored pass asks them for those meanwhile.

use super::Peers;
use super::candidates::{Candidates, Frequency};
use super::pass::Execution;
use super::verify::{Address, ask, raise};
use crate::packing::PackedSeqs;
use crate::step::{ProbedList, Reply, Request, Step, unexpected};
use epochal_model::{ColumnId, Error, GroupId, Seq};
use futures::future::{try_join, try_join_all};
use std::collections::BTreeMap;

impl<'a, P: Peers> Execution<'a, P> {
    /// Makes every frequency of the candidates exact, and has the statistics of all scored lists fetched.
    pub async fn probe_records(&mut self, batches: &mut [Candidates<'a>], nodes: usize) -> Result<(), Error> {
        let all_lists = &self.pass.lists;
        let is_open = |&place: &usize| {
            batches.iter().any(|batch| batch.frequencies[place].map(|it| it.is_open(&all_lists[place])).any())
        };
        let open_lists: Vec<usize> = (0..all_lists.len()).filter(is_open).collect();
        let by_node = deal(batches, nodes);
        let max_len = self.pass.limits.probe_candidates.max(1) as usize;
        let shares = by_node.iter().enumerate().flat_map(|(node, all)| all.chunks(max_len).map(move |it| (node, it)));
        let shares: Vec<(usize, &[Address])> = shares.collect();
        let probes = shares.iter().map(|&(node, share)| {
            let lists = open_lists.iter().map(|&place| all_lists[place].probed.clone()).collect();
            let seqs: Vec<Seq> = share.iter().map(|address| address.seq).collect();
            self.peers.ask_documents(node, Step(Request::Probe { lists, seqs: PackedSeqs::new(&seqs) }))
        });

        let mut unmeasured = BTreeMap::<GroupId, Vec<ProbedList>>::new();
        for list in all_lists.iter().filter(|_| !self.is_weighed()) {
            for group in list.place.groups().into_iter().filter(|&group| self.lacks_statistics(list, group)) {
                unmeasured.entry(group).or_default().push(list.probed.clone());
            }
        }
        let steps = shares.len() + unmeasured.keys().filter(|&&group| group != self.group).count();
        let measures: Vec<_> = unmeasured.into_iter().map(|(group, lists)| ask(self, group, lists, vec![])).collect();
        let (answers, measured) = try_join(try_join_all(probes.collect::<Vec<_>>()), try_join_all(measures)).await?;

        for list in batches.iter_mut().flat_map(|batch| &mut batch.frequencies) {
            *list = list.map(|frequency| Frequency::exactly(frequency.min));
        }
        for (&(_, share), answer) in shares.iter().zip(answers) {
            let Reply::Probed { frequencies, .. } = answer.0 else { return Err(unexpected(self.group)) };
            for (&list, frequencies) in open_lists.iter().zip(frequencies) {
                raise(batches, list, share, &frequencies.unpack(share.len())?);
            }
            self.results.cost.candidates_moved += share.len() as u64;
        }
        for reply in measured {
            let Reply::Probed { statistics, .. } = reply else { return Err(unexpected(self.group)) };
            self.results.statistics.extend(statistics);
        }
        self.results.cost.steps += steps as u32;
        self.results.cost.rounds += u32::from(steps > 0);
        Ok(())
    }
}

/// For each node, those of its candidates that have an open frequency, ascending by seq.
fn deal(batches: &[Candidates], nodes: usize) -> Vec<Vec<Address>> {
    let node_of: [u8; 256] = std::array::from_fn(|slot| (slot % nodes) as u8);
    let mut order: Vec<usize> = (0..batches.len()).collect();
    order.sort_by_key(|&batch| batches[batch].seqs.first());
    let expected = batches.iter().map(Candidates::len).sum::<usize>() / nodes;
    let mut by_node: Vec<Vec<Address>> = (0..nodes).map(|_| Vec::with_capacity(expected * 9 / 8 + 16)).collect();
    for number in order {
        let batch = &batches[number];
        let are_open = batch.have_open_frequencies();
        if !are_open.any() {
            continue;
        }
        batch.part.numbers(ColumnId::SLOT).expect("every row has a slot").each(&batch.rows, |place, slot| {
            if are_open.get(place) {
                let address = Address { seq: batch.seqs[place], batch: number as u32, place: place as u32 };
                by_node[usize::from(node_of[slot as usize & 255])].push(address);
            }
        });
    }
    by_node.iter_mut().for_each(|addresses| addresses.sort_by_key(|address| address.seq));
    by_node
}

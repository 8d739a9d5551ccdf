//! Handing postings to a gateway that gathers them.

use super::list::ListReader;
use crate::batch::{Batch, Values};
use crate::condition::Condition;
use crate::packing::PackedBatch;
use crate::step::{Allowance, Handed, List};
use epochal_model::{Seq, Term};
use epochal_store::{Part, Postings, Snapshot};

/// All postings of the wanted lists that are short enough, the shortest first. Of the others, those of their repeaters.
pub fn short_lists(snapshot: &Snapshot, lists: &[List], allowance: &Allowance) -> Vec<Handed> {
    let find = |term: &Term, longest: u32| -> Option<(usize, Vec<Postings>)> {
        let postings: Vec<Postings> = snapshot.postings(term.as_bytes()).filter_map(|(_, found)| found).collect();
        let len = postings.iter().map(Postings::len).sum();
        (len <= longest as usize).then_some((len, postings))
    };
    let wanted = lists.iter().filter(|list| allowance.wanted.contains(&list.id));
    let offers = wanted.filter_map(|list| {
        let [term] = &list.terms[..] else { return None };
        // A word that so many repeat is too common to matter much.
        let repeaters = || find(&Term::repeated(term.as_bytes()), allowance.longest / 4).filter(|_| list.scored);
        find(term, allowance.longest).map(|found| (found, list, false)).or_else(|| Some((repeaters()?, list, true)))
    });
    let mut offers: Vec<_> = offers.collect();
    offers.sort_by_key(|((len, _), ..)| *len);

    let (mut handed, mut room) = (Vec::new(), allowance.budget as usize);
    for ((len, postings), list, repeaters) in offers {
        let Some(left) = room.checked_sub(len) else { break };
        room = left;
        postings.iter().for_each(Postings::prefetch);
        let (mut seqs, mut frequencies) = (Vec::with_capacity(len), Vec::new());
        for postings in postings {
            for block in 0..postings.blocks() {
                postings.decode(block, &mut seqs);
                if list.scored {
                    postings.frequencies(block, &mut frequencies);
                }
            }
        }
        let frequencies = if list.scored { Values::Each(frequencies) } else { Values::Same(1) };
        let batch = Batch { seqs, evidence: vec![(list.id, frequencies)], ..Batch::default() };
        handed.push(Handed { list: list.id, repeaters, postings: PackedBatch::new(&batch) });
    }
    handed
}

/// Each list's postings among some seqs.
pub fn among(snapshot: &Snapshot, lists: &[List], seqs: &[Seq]) -> Vec<PackedBatch> {
    let parts: Vec<Part> = snapshot.parts().filter(|part| !part.seqs().is_empty()).collect();
    let probe = |list: &List| {
        let mut batch = Batch { seqs: seqs.to_vec(), ..Batch::default() };
        ListReader::new(list, &Condition::In(list.id), snapshot, &parts).probe(&mut batch);
        PackedBatch::new(&batch)
    };
    lists.iter().map(probe).collect()
}

//! Handing postings to a gateway that gathers them.

use super::list::ListReader;
use crate::batch::{Batch, Values};
use crate::condition::Condition;
use crate::packing::PackedBatch;
use crate::step::{Allowance, Handed, List};
use epochal_model::{Seq, Term};
use epochal_store::{BLOCK, Mask, Part, Postings, Snapshot};
use std::ops::Range;

/// The postings that are wanted, as far as the allowance goes. The shortest lists come first.
pub fn hand_over(snapshot: &Snapshot, lists: &[List], allowance: &Allowance) -> Vec<Handed> {
    let range = &allowance.range;
    let offers = lists.iter().filter_map(|list| {
        let [term] = &list.terms[..] else { return None };
        let offer = |term: &Term, repeaters, most: u32| {
            let blocks = blocks_within(snapshot, term, range);
            let places = |(postings, blocks): &(Postings, Range<usize>)| {
                postings.places(blocks.end - 1).end - blocks.start * BLOCK
            };
            let len: usize = blocks.iter().map(places).sum();
            (len <= most as usize).then_some((len, list, repeaters, blocks))
        };
        let whole = allowance.whole.contains(&list.id).then(|| offer(term, false, allowance.longest));
        whole.flatten().or_else(|| {
            let is_wanted = list.scored && allowance.repeaters.contains(&list.id);
            is_wanted.then(|| offer(&Term::repeated(term.as_bytes()), true, allowance.most_repeaters))?
        })
    });
    let mut offers: Vec<_> = offers.collect();
    offers.sort_by_key(|&(len, ..)| len);

    let (mut handed, mut room) = (Vec::new(), allowance.budget as usize);
    for (len, list, repeaters, blocks) in offers {
        let Some(left) = room.checked_sub(len) else { break };
        room = left;
        blocks.iter().for_each(|(postings, _)| postings.prefetch());
        let (mut seqs, mut frequencies) = (Vec::with_capacity(len), Vec::with_capacity(len));
        for (postings, blocks) in blocks {
            for block in blocks {
                postings.decode(block, &mut seqs);
                if list.scored {
                    postings.frequencies(block, Mask::MAX, &mut frequencies);
                }
            }
        }
        let frequencies = if list.scored { Values::Each(frequencies) } else { Values::Same(1) };
        let mut batch = Batch { seqs, evidence: vec![(list.id, frequencies)], ..Batch::default() };
        let places = batch.places(range.clone());
        if places.len() < len {
            batch = batch.slice(places);
        }
        handed.push(Handed { list: list.id, repeaters, postings: PackedBatch::new(&batch) });
    }
    handed
}

/// A term's postings in each part, with the blocks that have all those within a range. There is at least one.
fn blocks_within<'a>(snapshot: &'a Snapshot, term: &Term, range: &Range<Seq>) -> Vec<(Postings<'a>, Range<usize>)> {
    let reached = |(part, postings): (Part, Option<Postings<'a>>)| {
        let postings = postings.filter(|_| part.seqs().start < range.end)?;
        let blocks = postings.seek(range.start)..postings.blocks().min(postings.seek(range.end) + 1);
        (!blocks.is_empty()).then_some((postings, blocks))
    };
    snapshot.postings(term.as_bytes()).filter_map(reached).collect()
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

//! Finds the newest documents that have a word in a range, which are the page of a lone prefix.
//!
//! They are mostly in the newest part, and at the very ends of its lists.

use super::gather::{TooWide, Windows};
use crate::step::{NewestWanted, Version};
use epochal_model::{ColumnId, Seq, Slot};
use epochal_store::{Part, Snapshot};
use std::cmp::Reverse;

/// So many postings have their rows read at a time, if the page is no longer.
const ROWS_AT_ONCE: usize = 16;

pub fn newest(snapshot: &Snapshot, wanted: &NewestWanted) -> Result<Vec<Version>, TooWide> {
    let (mut windows, depth) = (Windows::below(snapshot, &wanted.pattern, Seq::MAX), wanted.depth.max(1) as usize);
    let key = |version: &Version| if wanted.goes_by_seq_no { version.seq_no } else { version.seq };
    // No `_seq_no` is above its seq, so no posting below the floor can be among the best.
    let (mut best, mut floor, mut seqs) = (Vec::new(), 0, Vec::new());
    while windows.end > floor
        && let Some((window, lists)) = windows.next()?
    {
        for (part, postings, _) in lists {
            for block in (0..postings.blocks().min(postings.seek(window.end) + 1)).rev() {
                if postings.last(block) < floor.max(window.start) {
                    break;
                }
                seqs.clear();
                postings.decode(block, &mut seqs);
                seqs.retain(|seq| window.contains(seq));
                for some in seqs.rchunks(depth.max(ROWS_AT_ONCE)) {
                    let some = &some[some.partition_point(|&seq| seq < floor)..];
                    windows.looks = windows.looks.checked_sub(some.len()).ok_or(TooWide)?;
                    let before = best.len();
                    best.extend(living(part, some).filter(|version| key(version) >= floor));
                    if best.len() > before && best.len() >= depth {
                        best.sort_by_key(|version| Reverse(key(version)));
                        best.dedup_by_key(|version| version.seq);
                        best.truncate(depth);
                        floor = best.get(depth - 1).map_or(floor, |last| key(last) + 1);
                    }
                }
            }
        }
    }
    Ok(best)
}

/// Those of some seqs that are alive.
fn living(part: Part, seqs: &[Seq]) -> impl Iterator<Item = Version> + use<> {
    let mut found = Vec::new();
    part.rows(seqs, &mut found);
    let (seqs, rows): (Vec<Seq>, Vec<_>) = seqs.iter().zip(found).filter_map(|(&seq, row)| Some((seq, row?))).unzip();
    let [slots, seq_nos] = [ColumnId::SLOT, ColumnId::SEQ_NO].map(|column| {
        let mut values = vec![None; rows.len()];
        part.numbers(column).inspect(|numbers| numbers.lowest(&rows, &mut values));
        values
    });
    seqs.into_iter().zip(slots).zip(seq_nos).map(|((seq, slot), seq_no)| Version {
        seq,
        seq_no: seq_no.map_or(seq, |it| it as Seq),
        slot: Slot(slot.unwrap_or(0) as u8),
    })
}

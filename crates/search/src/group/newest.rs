//! Finds the newest documents that have a word in a range, which are the page of a lone prefix.
//!
//! They are mostly in the newest part, and at the very ends of its lists. But after a reissue the newest segments have only old
//! documents, so segments are taken by the highest `_seq_no` that each may have.

use super::gather::TooWide;
use super::patterns;
use crate::shortcut::Shortcut;
use crate::step::{NewestWanted, Version};
use epochal_model::{ColumnId, Seq, Slot};
use epochal_store::{Part, Postings, Snapshot};
use std::cmp::Reverse;
use std::ops::Range;

/// So many postings have their rows read at a time, if the page is no longer.
const ROWS_AT_ONCE: usize = 16;

pub fn newest(snapshot: &Snapshot, wanted: &NewestWanted) -> Result<Vec<Version>, TooWide> {
    let parts = Vec::from_iter(snapshot.parts());
    // Each segment's seqs, after a key that all of its versions are below.
    let mut segments = Vec::new();
    for (place, part) in parts.iter().enumerate() {
        for (seqs, seq_nos) in part.bounds_by_segment(ColumnId::SEQ_NO).filter(|(seqs, _)| !seqs.is_empty()) {
            // No `_seq_no` is above its seq, and only a version that has been reissued has one of its own.
            let ceiling =
                seq_nos.filter(|it| wanted.goes_by_seq_no && !it.missing).map(|it| (it.max as Seq).saturating_add(1));
            segments.push((ceiling.map_or(seqs.end, |it| it.min(seqs.end)), place, seqs));
        }
    }
    segments.sort_unstable_by_key(|&(ceiling, place, _)| Reverse((ceiling, place)));

    let mut page = Page { wanted, best: Vec::new(), floor: 0, looks: wanted.pattern.looks as usize };
    let mut lists = vec![None; parts.len()];
    for (ceiling, place, seqs) in segments {
        if ceiling <= page.floor {
            Shortcut::ReissuesSkipped.note_if(|| seqs.end > page.floor);
            break;
        }
        if lists[place].is_none() {
            lists[place] = patterns::lists_in(snapshot, &wanted.pattern, [parts[place]].into_iter(), &mut page.looks);
        }
        for (part, postings, _) in lists[place].as_ref().ok_or(TooWide)? {
            page.offer(*part, postings, &seqs)?;
        }
    }
    Ok(page.best)
}

struct Page<'w> {
    wanted: &'w NewestWanted,
    best: Vec<Version>,
    /// No version with a lower key can be among the best, and so none with a lower seq.
    floor: Seq,
    /// What is left of [`Expansion::looks`](crate::step::Expansion::looks).
    looks: usize,
}

impl Page<'_> {
    /// Takes a list's postings within some seqs, the newest first.
    fn offer(&mut self, part: Part, postings: &Postings, within: &Range<Seq>) -> Result<(), TooWide> {
        let (wanted, mut seqs) = (self.wanted, Vec::new());
        let depth = wanted.depth.max(1) as usize;
        let key = |version: &Version| if wanted.goes_by_seq_no { version.seq_no } else { version.seq };
        for block in (0..postings.blocks().min(postings.seek(within.end) + 1)).rev() {
            if postings.last(block) < self.floor.max(within.start) {
                break;
            }
            seqs.clear();
            postings.decode(block, &mut seqs);
            seqs.retain(|seq| within.contains(seq));
            for some in seqs.rchunks(depth.max(ROWS_AT_ONCE)) {
                let (floor, before) = (self.floor, self.best.len());
                let some = &some[some.partition_point(|&seq| seq < floor)..];
                if some.is_empty() {
                    break;
                }
                self.looks = self.looks.checked_sub(some.len()).ok_or(TooWide)?;
                self.best.extend(living(part, some).filter(|version| key(version) >= floor));
                if self.best.len() > before && self.best.len() >= depth {
                    self.best.sort_by_key(|version| Reverse(key(version)));
                    self.best.dedup_by_key(|version| version.seq);
                    self.best.truncate(depth);
                    self.floor = self.best.get(depth - 1).map_or(floor, |last| key(last) + 1);
                }
            }
        }
        Ok(())
    }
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

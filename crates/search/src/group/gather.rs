//! Gives a gateway the newest postings of a range of words, which it takes from as few parts as it can, or those among some versions.

use super::patterns::{self, Lists};
use crate::packing::PackedSeqs;
use crate::step::{Expansion, Gathered, Gathering};
use epochal_model::Seq;
use epochal_store::{Masks, Part, Sieve, Snapshot, count_values};
use std::ops::Range;

/// A pattern's lists a *window* at a time, the newest first. Each window is a range of seqs that begins where some part does.
struct Windows<'a, 'p> {
    snapshot: &'a Snapshot,
    pattern: &'p Expansion,
    /// Ascending.
    starts: Vec<Seq>,
    /// Where the next window ends.
    end: Seq,
    /// What is left of [`Expansion::looks`].
    looks: usize,
}

/// The looks have run out.
pub struct TooWide;

impl<'a, 'p> Windows<'a, 'p> {
    fn below(snapshot: &'a Snapshot, pattern: &'p Expansion, below: Seq) -> Windows<'a, 'p> {
        let spans = || snapshot.parts().map(|part| part.seqs()).filter(|seqs| !seqs.is_empty() && seqs.start < below);
        let mut starts = Vec::from_iter(spans().map(|seqs| seqs.start));
        starts.sort_unstable();
        starts.dedup();
        let end = spans().map(|seqs| seqs.end).fold(0, Seq::max).min(below);
        Windows { snapshot, pattern, starts, end, looks: pattern.looks as usize }
    }

    /// The lists may also have postings outside the window.
    fn next(&mut self) -> Result<Option<(Range<Seq>, Lists<'a>)>, TooWide> {
        let Some(start) = self.starts.pop() else { return Ok(None) };
        let window = start..std::mem::replace(&mut self.end, start);
        let parts = self.snapshot.parts().filter(|it| it.seqs().start < window.end && window.start < it.seqs().end);
        let lists = patterns::lists_in(self.snapshot, self.pattern, parts, &mut self.looks).ok_or(TooWide)?;
        Ok(Some((window, lists)))
    }
}

pub fn gather(snapshot: &Snapshot, wanted: &Gathering) -> Result<Gathered, TooWide> {
    let (max, mut windows) = (wanted.max.max(1) as usize, Windows::below(snapshot, &wanted.pattern, wanted.below));
    let (first, end) = (windows.starts.first().copied().unwrap_or(0), windows.end);
    let (mut taken, mut postings, mut start) = (Vec::new(), 0, 0);
    while let Some((mut window, lists)) = windows.next()? {
        let len = |seqs: &Range<Seq>| lists.iter().map(|(_, list, _)| list.places_in(seqs).len()).sum::<usize>();
        let mut own = len(&window);
        let is_last = postings + own > max;
        if is_last && !wanted.takes_newest {
            // Older documents are taken to have the words as often.
            let share = (end - window.start) as f64 / (end - first) as f64;
            return Ok(Gathered {
                seqs: PackedSeqs::default(),
                start: wanted.below,
                postings: ((postings + own) as f64 / share) as u64,
            });
        }
        while own > 2 * max && window.end - window.start > 1 {
            window.start = window.end - ((window.end - window.start) / (own / max) as Seq).max(1);
            own = len(&window);
        }
        postings += own;
        taken.extend(lists.into_iter().map(|(part, list, _)| (Sieve::new(part, list, None), list.places_in(&window))));
        if is_last {
            start = window.start;
            break;
        }
    }
    let mut seqs = Vec::with_capacity(postings);
    for (sieve, places) in taken.into_iter().rev().filter(|(_, places)| !places.is_empty()) {
        let mut all = Masks::NONE;
        all.add_places(places);
        sieve.append_seqs(&sieve.alive(&all), &mut seqs);
    }
    // The stable sort merges the lists.
    seqs.sort();
    seqs.dedup();
    Ok(Gathered { seqs: PackedSeqs::new(&seqs), start, postings: postings as u64 })
}

/// Those of some ascending seqs that have a word in a range.
pub fn sift(snapshot: &Snapshot, pattern: &Expansion, seqs: &[Seq]) -> Result<PackedSeqs, TooWide> {
    let has_any = |part: &Part| {
        let Range { start, end } = part.seqs();
        seqs.get(seqs.partition_point(|&seq| seq < start)).is_some_and(|&seq| seq < end)
    };
    let (parts, mut looks) = (snapshot.parts().filter(has_any), pattern.looks as usize);
    let mut are_present = vec![false; seqs.len()];
    for (_, postings, _) in patterns::lists_in(snapshot, pattern, parts, &mut looks).ok_or(TooWide)? {
        count_values(seqs.len());
        postings.contains(seqs, &mut are_present);
    }
    Ok(PackedSeqs::new(&Vec::from_iter(seqs.iter().zip(are_present).filter(|it| it.1).map(|it| *it.0))))
}

//! Finds a group's words that are nearest to some typos, with how many documents have each, and the postings of the rare ones.

use super::dictionary::{count, field_statistics};
use crate::packing::{PackedFrequencies, PackedSeqs};
use crate::spelling::likeness;
use crate::step::Reply;
use crate::sweep::{Held, Piece, Spell, Spelt};
use crate::tuning::typos::{DOCUMENTS_PER_LISTED, MAX_SHORT_TEXT, MIN_LISTED_PER_SHORT_LIST};
use epochal_model::{Error, FieldId, Fuzzy, Seq, Term};
use epochal_store::{BLOCK, Masks, Near, Sieve, Snapshot, count_values};
use smallvec::SmallVec;
use std::ops::Range;

/// In values read.
const WORK_FOR_A_COUNT: usize = 256;
const POSTINGS_IN_A_PIECE: usize = 2048;
/// One in so many other postings is then listed too.
const BITS_PER_WANTED: usize = 32;
/// A list that is so many times as long as the wanted seqs has those looked up, in place of being read whole.
const POSTINGS_PER_LOOK: usize = 8;

pub fn answer(snapshot: &Snapshot, spell: &Spell) -> Result<Reply, Error> {
    let among = spell.among.as_ref().map(|seqs| seqs.unpack().map(Among::new)).transpose()?;
    let fields = Vec::from_iter(spell.fields.iter().map(|&field| (field, field_statistics(snapshot, field))));
    let max_listed = |field: Option<FieldId>| {
        let totals = fields.iter().find(|it| Some(it.0) == field).map(|it| it.1).unwrap_or_default();
        let short = u64::from(spell.short_list);
        // All words of a long text are listed later, once it is known which are wanted.
        let usual = (totals.documents / DOCUMENTS_PER_LISTED).clamp(short / MIN_LISTED_PER_SHORT_LIST, short);
        spell.max_listed.unwrap_or(if totals.length <= MAX_SHORT_TEXT * totals.documents { usual } else { 0 })
    };
    let held = |term: Term, holders: u64| {
        let is_listed = holders <= max_listed(Term::field_of(term.as_bytes()));
        Held { postings: is_listed.then(|| postings(snapshot, &term, &spell.seqs, among.as_ref())), term, holders }
    };
    let of_typo = |typo: &Fuzzy| {
        let words = nearest(snapshot, typo)?.into_iter();
        Some(words.map(|(likeness, term, holders)| (likeness, held(term, holders))).collect())
    };
    let ends = || snapshot.parts().map(|part| part.seqs());
    Ok(Reply::Spelt(Box::new(Spelt {
        typos: spell.typos.iter().map(of_typo).collect(),
        terms: spell.terms.iter().map(|term| held(term.clone(), count(snapshot, term))).collect(),
        seqs: ends().map(|it| it.start).min().unwrap_or(0)..ends().map(|it| it.end).max().unwrap_or(0),
        fields,
    })))
}

/// The likest first, and among equals the first in order. Each comes with its likeness and its holders.
///
/// The walk for two edits takes many times as long as that for one, so it stops once it has enough, and is often not needed.
fn nearest(snapshot: &Snapshot, typo: &Fuzzy) -> Option<Vec<(f32, Term, u64)>> {
    let near = Near::new(&typo.word, typo.fixed, typo.swaps).filter(|_| typo.edits <= Near::MAX_EDITS)?;
    let words = snapshot.words(typo.field)?;
    let length = typo.word.chars().count();
    let likeness_of = |word: &str, edits: usize| likeness(edits, length.min(word.chars().count()));
    let term = |word: &str| Term::new(typo.field, word.as_bytes());
    let best = |found: Vec<(String, usize)>, wanted: usize, is_wanted: &dyn Fn(f32) -> bool| {
        let mut found = Vec::from_iter(found.into_iter().map(|(word, edits)| (likeness_of(&word, edits), word)));
        found.sort_by(|a, b| b.0.total_cmp(&a.0));
        let counted = found.into_iter().filter(|it| is_wanted(it.0)).map(|(likeness, word)| {
            count_values(WORK_FOR_A_COUNT);
            let term = term(&word);
            (likeness, count(snapshot, &term), term)
        });
        Vec::from_iter(
            counted.filter(|it| it.1 > 0).map(|(likeness, holders, term)| (likeness, term, holders)).take(wanted),
        )
    };

    let next_best = likeness(2, length);
    let is_unrivalled = |likeness: f32| typo.edits < 2 || likeness > next_best;
    let mut nearest =
        best(words.near(&near, typo.edits.min(1), usize::MAX, |_, _| false), typo.max_words, &is_unrivalled);
    let missing = typo.max_words - nearest.len();
    if typo.edits > 1 && missing > 0 {
        let counts = |word: &str, edits| {
            count_values(WORK_FOR_A_COUNT);
            likeness_of(word, edits) == next_best && count(snapshot, &term(word)) > 0
        };
        nearest.extend(best(words.near(&near, 2, missing, counts), missing, &|likeness| !is_unrivalled(likeness)));
    }
    Some(nearest)
}

/// The only seqs whose postings are wanted, and a bit for each, by its lowest ones.
struct Among {
    seqs: Vec<Seq>,
    bits: Vec<u64>,
}

impl Among {
    fn new(seqs: Vec<Seq>) -> Among {
        let span = seqs.first().zip(seqs.last()).map_or(0, |(first, last)| last - first);
        let mut bits = vec![0; (seqs.len() * BITS_PER_WANTED).min(span as usize).next_power_of_two().div_ceil(64)];
        let words = bits.len();
        seqs.iter().for_each(|seq| bits[(seq / 64) as usize & (words - 1)] |= 1 << (seq % 64));
        Among { seqs, bits }
    }

    fn may_have(&self, seq: Seq) -> bool {
        self.bits[(seq / 64) as usize & (self.bits.len() - 1)] >> (seq % 64) & 1 == 1
    }
}

fn postings(snapshot: &Snapshot, term: &Term, within: &Range<Seq>, among: Option<&Among>) -> SmallVec<[Piece; 1]> {
    let lists = SmallVec::<[_; 8]>::from_iter(
        snapshot.postings(term.as_bytes()).filter_map(|(part, it)| Some(Sieve::new(part, it?, None))),
    );
    lists.iter().for_each(|list| list.postings.prefetch());
    let (mut pieces, mut seqs, mut frequencies) = (SmallVec::new(), Vec::new(), Vec::new());
    let mut pack = |seqs: &mut Vec<Seq>, frequencies: &mut Vec<u32>| {
        pieces.extend((!seqs.is_empty()).then(|| (PackedSeqs::new(seqs), PackedFrequencies::new(frequencies))));
        seqs.clear();
        frequencies.clear();
    };
    for list in lists {
        let (places, part) = (list.postings.places_in(within), list.part.seqs());
        let wanted = among.map(|among| {
            let [start, end] = [part.start, part.end].map(|end| among.seqs.partition_point(|&seq| seq < end));
            &among.seqs[start..end]
        });
        let looked_up = wanted.filter(|wanted| wanted.len() * POSTINGS_PER_LOOK < places.len());
        let step = if looked_up.is_some() { POSTINGS_IN_A_PIECE * BLOCK } else { POSTINGS_IN_A_PIECE };
        for first in (places.start / step * step..places.end).step_by(step) {
            let mut some = Masks::at(first.max(places.start)..places.end.min(first + step));
            if let Some(wanted) = looked_up {
                some = list.among(wanted, &some);
            }
            let start = seqs.len();
            list.append_seqs(&some, &mut seqs);
            count_values(WORK_FOR_A_COUNT + seqs.len() - start);
            if let Some(among) = among.filter(|_| looked_up.is_none()) {
                let (mut kept, mut found) = (start, Vec::with_capacity(seqs.len() - start + 1));
                for (at, place) in (start..seqs.len()).zip(first.max(places.start) as u32..) {
                    found.push(place);
                    seqs[kept] = seqs[at];
                    kept += usize::from(among.may_have(seqs[at]));
                    found.truncate(kept - start);
                }
                seqs.truncate(kept);
                some = Masks::of_places(&found);
            }
            list.append_frequencies(&some, &mut frequencies);
            if seqs.len() >= POSTINGS_IN_A_PIECE {
                pack(&mut seqs, &mut frequencies);
            }
        }
    }
    pack(&mut seqs, &mut frequencies);
    pieces
}

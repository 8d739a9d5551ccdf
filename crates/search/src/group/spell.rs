//! Finds a group's words that are nearest to some typos, with how many documents have each, and the postings of the rare ones.

use super::dictionary::{count, field_statistics};
use crate::packing::{PackedFrequencies, PackedSeqs};
use crate::spelling::likeness;
use crate::step::Reply;
use crate::sweep::{Held, Spell, Spelt};
use crate::tuning::typos::{DOCUMENTS_PER_LISTED, MIN_LISTED_PER_SHORT_LIST};
use epochal_model::{FieldId, Fuzzy, Term};
use epochal_store::{Mask, Near, Snapshot, count_values};

pub fn answer(snapshot: &Snapshot, spell: &Spell) -> Reply {
    let fields = Vec::from_iter(spell.fields.iter().map(|&field| (field, field_statistics(snapshot, field))));
    let max_listed = |field: Option<FieldId>| {
        let documents = fields.iter().find(|it| Some(it.0) == field).map_or(0, |(_, totals)| totals.documents);
        let short = u64::from(spell.short_list);
        spell.max_listed.unwrap_or((documents / DOCUMENTS_PER_LISTED).clamp(short / MIN_LISTED_PER_SHORT_LIST, short))
    };
    let held = |term: Term, holders: u64| {
        let is_listed = holders <= max_listed(Term::field_of(term.as_bytes()));
        Held { postings: is_listed.then(|| postings(snapshot, spell, &term)), term, holders }
    };
    let of_typo = |typo: &Fuzzy| {
        let words = nearest(snapshot, typo)?.into_iter();
        Some(words.map(|(likeness, term, holders)| (likeness, held(term, holders))).collect())
    };
    let ends = || snapshot.parts().map(|part| part.seqs());
    Reply::Spelt(Box::new(Spelt {
        typos: spell.typos.iter().map(of_typo).collect(),
        terms: spell.terms.iter().map(|term| held(term.clone(), count(snapshot, term))).collect(),
        seqs: ends().map(|it| it.start).min().unwrap_or(0)..ends().map(|it| it.end).max().unwrap_or(0),
        fields,
    }))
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

/// In values read.
const WORK_FOR_A_COUNT: usize = 256;

fn postings(snapshot: &Snapshot, spell: &Spell, term: &Term) -> (PackedSeqs, PackedFrequencies) {
    let lists = smallvec::SmallVec::<[_; 8]>::from_iter(snapshot.postings(term.as_bytes()).filter_map(|it| it.1));
    lists.iter().for_each(|list| list.prefetch());
    let (mut seqs, mut frequencies) = (Vec::new(), Vec::new());
    for list in lists {
        let blocks = list.seek(spell.seqs.start)..list.blocks().min(list.seek(spell.seqs.end) + 1);
        count_values(WORK_FOR_A_COUNT + list.len().min(blocks.len() * epochal_store::BLOCK));
        list.decode_all(blocks.clone(), &mut seqs);
        blocks.for_each(|block| list.frequencies(block, Mask::MAX, &mut frequencies));
    }
    let [start, end] = [spell.seqs.start, spell.seqs.end].map(|end| seqs.partition_point(|&seq| seq < end));
    let within = start..end.max(start);
    (PackedSeqs::new(&seqs[within.clone()]), PackedFrequencies::new(&frequencies[within]))
}

//! Which words are spelt nearly as a typed one is, by Lucene's rules.
//!
//! Two words that are two edits apart become the same when at most two letters are dropped from each. That finds the few pairs
//! whose distance is worth working out.

use crate::market::{Market, Word};
use crate::shop::Fuzziness;
use foldhash::HashMap;
use rayon::prelude::*;

/// A word, with the options if it may be misspelt.
pub type Typed<'a> = (&'a str, Option<Fuzziness>);

/// For each typed word, those among `words` that it may stand for, with their likeness. The likest come first, and among
/// equals the first in the alphabet.
pub fn near(market: &Market, typed: &[Typed], words: impl ParallelIterator<Item = Word>) -> Vec<Vec<(Word, f64)>> {
    let mut by_remains = HashMap::<Vec<u8>, Vec<usize>>::default();
    for (n, &it) in typed.iter().enumerate() {
        each_remains(&mut it.0.as_bytes().to_vec(), 0, max_edits(it), &mut |remains| {
            by_remains.entry(remains.into()).or_default().push(n)
        });
    }
    let dropped = typed.iter().map(|&it| max_edits(it)).max().unwrap_or(0);
    let pairs = words.flat_map_iter(|word| {
        let (mut spelling, mut candidates) = (String::new(), Vec::new());
        market.spell_word(word, &mut spelling);
        each_remains(&mut spelling.as_bytes().to_vec(), 0, dropped, &mut |remains| {
            candidates.extend(by_remains.get(remains).into_iter().flatten())
        });
        candidates.sort_unstable();
        candidates.dedup();
        candidates
            .into_iter()
            .filter_map(move |n: usize| Some((n, likeness(typed[n], &spelling)?, spelling.clone(), word)))
    });
    let mut pairs: Vec<_> = pairs.collect();
    pairs.par_sort_unstable_by(|a, b| b.1.total_cmp(&a.1).then_with(|| a.2.cmp(&b.2)));
    let mut near = vec![Vec::new(); typed.len()];
    pairs.into_iter().for_each(|(n, likeness, _, word)| near[n].push((word, likeness)));
    near
}

/// Those of `fuzziness: AUTO`.
fn max_edits((word, fuzziness): Typed) -> usize {
    fuzziness.map_or(0, |_| [3, 6].into_iter().filter(|&length| word.len() >= length).count())
}

/// Visits a word, and all that is left of it without up to so many of its letters from a place on.
fn each_remains(word: &mut Vec<u8>, from: usize, dropped: usize, each: &mut impl FnMut(&[u8])) {
    each(word);
    for place in from..if dropped > 0 { word.len() } else { 0 } {
        let letter = word.remove(place);
        each_remains(word, place, dropped - 1, each);
        word.insert(place, letter);
    }
}

fn likeness(typed @ (wanted, fuzziness): Typed, word: &str) -> Option<f64> {
    let fixed = fuzziness.map_or(0, |it| it.prefix_length).min(wanted.len());
    let edits = distance(&wanted.as_bytes()[fixed..], word.strip_prefix(&wanted[..fixed])?.as_bytes());
    (edits <= max_edits(typed)).then(|| 1.0 - edits as f64 / wanted.len().min(word.len()) as f64)
}

/// To swap two neighbours is one edit.
fn distance(a: &[u8], b: &[u8]) -> usize {
    let width = b.len() + 1;
    let mut table = Vec::from_iter(0..width);
    for i in 1..=a.len() {
        table.push(i);
        for j in 1..width {
            let at = |i: usize, j: usize| table[i * width + j];
            let mut best =
                (at(i - 1, j).min(at(i, j - 1)) + 1).min(at(i - 1, j - 1) + usize::from(a[i - 1] != b[j - 1]));
            if i > 1 && j > 1 && a[i - 1] == b[j - 2] && a[i - 2] == b[j - 1] {
                best = best.min(at(i - 2, j - 2) + 1);
            }
            table.push(best);
        }
    }
    table[table.len() - 1]
}

//! Synonyms, which give a part of a search's text several readings.

use super::graph::{Purpose, ends_in_a_word, has_words, prefer, sort};
use super::{Sink, Source, Token, TokenType};
use epochal_model::{AnalysisRules, Error, Reading, Stretch};
use std::collections::{BTreeMap, BTreeSet};

/// The readings of some runs of words, as a list or a set. A run that is its own synonym is among its readings twice.
pub(super) type Rules<R> = BTreeMap<Vec<String>, R>;

/// One way to read a part of a text.
pub(super) struct Synonym {
    pub words: Reading,
    /// Whether these are the text's own words.
    is_original: bool,
}

/// Each stretch must be a single word or a gap.
///
/// From the rules of version 10 on, a rule fits across gaps, as in Lucene. That also drops the gap before a synonym, so that
/// a phrase misses its own text. Here only a gap at the start is dropped.
pub(super) fn replace<R>(version: AnalysisRules, rules: &Rules<R>, stretches: Vec<Stretch>) -> Vec<Vec<Synonym>>
where
    for<'r> &'r R: IntoIterator<Item = &'r Vec<String>>,
{
    let is_lucenes = version >= AnalysisRules::V10;
    let all = Vec::from_iter(stretches.into_iter().map(|mut stretch| stretch[0][0].take()));
    let mut replaced = Vec::<Vec<Synonym>>::new();
    let mut rest = &all[..];
    while let Some(first) = rest.first() {
        let run = || rest.iter().zip(1..).take_while(|(word, _)| word.is_some() || is_lucenes && first.is_some());
        let Some((from, to)) = longest_rule(rules, run().filter_map(|(word, _)| word.as_ref())) else {
            replaced.push(vec![Synonym { words: vec![first.clone()], is_original: true }]);
            rest = &rest[1..];
            continue;
        };
        let end = run().filter(|(word, _)| word.is_some()).nth(from.len() - 1).map_or(1, |(_, end)| end);
        if is_lucenes && all[..all.len() - rest.len()].iter().all(Option::is_none) {
            replaced.clear();
        }
        replaced.push(Vec::from_iter(to.into_iter().map(|words| Synonym {
            words: if words == from { rest[..end].to_vec() } else { words.iter().cloned().map(Some).collect() },
            is_original: words == from,
        })));
        rest = &rest[end..];
    }
    replaced
}

/// Takes stretches that have their synonyms already, and the text's own words.
pub(super) fn told_apart(stretches: Vec<Stretch>, own: &BTreeSet<String>) -> Vec<Vec<Synonym>> {
    let judge = |words: Reading| Synonym { is_original: words.iter().flatten().all(|word| own.contains(word)), words };
    stretches.into_iter().map(|stretch| stretch.into_iter().map(judge).collect()).collect()
}

pub(super) fn longest_rule<'a, 'w, T>(
    rules: &'a BTreeMap<Vec<String>, T>,
    words: impl Iterator<Item = &'w String>,
) -> Option<(&'a Vec<String>, &'a T)> {
    let mut run = Vec::new();
    let mut longest = None;
    for word in words {
        run.push(word.clone());
        match rules.range::<Vec<String>, _>(&run..).next() {
            Some((from, to)) if *from == run => longest = Some((from, to)),
            Some((from, _)) if from.starts_with(&run) => {}
            _ => break,
        }
    }
    longest
}

/// The stretches that are left once later filters have changed and dropped words.
///
/// As in Lucene, a synonym does not count without its first word, nor at the end of the text without its last. The text's
/// own words always count, so that it finds itself.
pub(super) fn tidied(replaced: Vec<Vec<Synonym>>, purpose: Purpose, keeps_repeats: bool) -> Vec<Stretch> {
    let is_no_gap = |synonyms: &Vec<Synonym>| synonyms.iter().any(|it| has_words(&it.words));
    let (first, last) = (replaced.iter().position(is_no_gap), replaced.iter().rposition(is_no_gap));
    let is_phrase = matches!(purpose, Purpose::Phrase | Purpose::SloppyPhrase);
    let mut stretches = Vec::new();
    for (place, mut synonyms) in replaced.into_iter().enumerate() {
        let (is_first, is_last) = (first == Some(place), last == Some(place));
        synonyms.retain(|it| has_words(&it.words));
        prefer(&mut synonyms, |it| it.is_original || it.words[0].is_some() && (!is_last || ends_in_a_word(&it.words)));
        // A gap matters only inside a phrase.
        for Synonym { words, .. } in &mut synonyms {
            while words.pop_if(|word| word.is_none() && (is_last || !is_phrase)).is_some() {}
            words.drain(..words.iter().take_while(|word| word.is_none() && (is_first || !is_phrase)).count());
        }
        stretches.extend(in_order(synonyms.into_iter().map(|it| it.words).collect(), keeps_repeats));
    }
    stretches
}

/// Later filters may have made readings alike. A lone reading is a stretch for each word.
pub(super) fn in_order(mut stretch: Stretch, keeps_repeats: bool) -> Vec<Stretch> {
    sort(&mut stretch, keeps_repeats);
    match stretch.len() {
        0 => vec![vec![vec![None]]],
        1 => stretch.into_iter().flatten().map(|word| vec![vec![word]]).collect(),
        _ => vec![stretch],
    }
}

/// The readings as Lucene's graph of tokens, for `_analyze`. All start at one position and end at one, and between those
/// each has positions of its own.
pub(super) fn as_graph<R>(version: AnalysisRules, rules: &Rules<R>, source: Source, sink: Sink) -> Result<u32, Error>
where
    for<'r> &'r R: IntoIterator<Item = &'r Vec<String>>,
{
    let mut all: Vec<(String, Token)> = Vec::new();
    let positions = source(&mut |token| {
        all.push((token.word.to_owned(), token.with_word("")));
        Ok(())
    })?;
    // Lucene lets a rule fit across gaps, and drops those and the one before it.
    let is_lucenes = version >= AnalysisRules::V10;
    let (mut shift, mut next) = (0, 0);
    let mut rest = &all[..];
    while let Some((word, first)) = rest.first() {
        let mut start = first.position.saturating_add_signed(shift);
        let mut at = first.position;
        let adjacent = rest.iter().take_while(|(_, token)| {
            let due = std::mem::replace(&mut at, token.position + 1);
            token.position == due || is_lucenes && token.position > due
        });
        let Some((from, to)) = longest_rule(rules, adjacent.map(|(word, _)| word)) else {
            sink(Token { position: start, ..first.with_word(word) })?;
            (next, rest) = (start + 1, &rest[1..]);
            continue;
        };
        if is_lucenes {
            start = start.min(next);
        }
        let (matched, later) = rest.split_at(from.len());
        let span = first.span.start..matched[from.len() - 1].1.span.end;
        let end = start + 1 + to.into_iter().map(|words| words.len() as u32 - 1).sum::<u32>();
        let mut tokens = Vec::new();
        let mut last_used = start;
        // The earlier rules keep their readings in alphabetical order, and give the text's own last.
        let comes_last = |words: &&Vec<String>| *words == from && !is_lucenes;
        let mut alike_left = to.into_iter().filter(|words| *words == from).count();
        for words in to.into_iter().filter(|it| !comes_last(it)).chain(to.into_iter().filter(comes_last)) {
            alike_left -= usize::from(words == from);
            for (number, word) in words.iter().enumerate() {
                let position = if number == 0 { start } else { last_used };
                let is_last = number + 1 == words.len();
                last_used += u32::from(!is_last);
                let token = match words == from && alike_left == 0 {
                    true => matched[number].1.with_word(word),
                    false => Token::new(word, position, span.clone(), TokenType::Synonym),
                };
                tokens.push(Token { position, positions: if is_last { end } else { last_used } - position, ..token });
            }
        }
        tokens.sort_by_key(|token| token.position);
        tokens.into_iter().try_for_each(&mut *sink)?;
        shift = end as i32 - (matched[from.len() - 1].1.position + 1) as i32;
        (next, rest) = (end, later);
    }
    Ok(positions.saturating_add_signed(shift))
}

//! Synonyms, which give a part of a search's text several readings.

use super::graph::{Purpose, ends_in_a_word, has_words, prefer};
use super::{Sink, Source, Token, TokenType};
use epochal_model::{Error, Reading, Stretch};
use std::collections::{BTreeMap, BTreeSet};

pub(super) type Rules = BTreeMap<Vec<String>, BTreeSet<Vec<String>>>;

/// One way to read a part of a text.
pub(super) struct Synonym {
    pub words: Reading,
    /// Whether these are the text's own words.
    is_original: bool,
}

/// Each stretch must be a single word or a gap.
pub(super) fn replace(rules: &Rules, stretches: Vec<Stretch>) -> Vec<Vec<Synonym>> {
    let mut replaced = Vec::new();
    let mut rest = &stretches[..];
    while !rest.is_empty() {
        let rule = longest_rule(rules, rest.iter().map_while(|stretch| stretch[0][0].as_ref()));
        replaced.push(match rule {
            Some((from, to)) => {
                Vec::from_iter(to.iter().map(|words| Synonym {
                    words: words.iter().cloned().map(Some).collect(),
                    is_original: words == from,
                }))
            }
            None => vec![Synonym { words: rest[0][0].clone(), is_original: true }],
        });
        rest = &rest[rule.map_or(1, |(from, _)| from.len())..];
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
pub(super) fn tidied(replaced: Vec<Vec<Synonym>>, purpose: Purpose) -> Vec<Stretch> {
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
        stretches.extend(distinct(synonyms.into_iter().map(|it| it.words).collect()));
    }
    stretches
}

/// Later filters may have made readings alike. A lone reading is a stretch for each word.
pub(super) fn distinct(mut stretch: Stretch) -> Vec<Stretch> {
    stretch.sort_unstable();
    stretch.dedup();
    match stretch.len() {
        0 => vec![vec![vec![None]]],
        1 => stretch.into_iter().flatten().map(|word| vec![vec![word]]).collect(),
        _ => vec![stretch],
    }
}

/// The readings as Lucene's graph of tokens, for `_analyze`. All start at one position and end at one, and between those
/// each has positions of its own.
pub(super) fn as_graph(rules: &Rules, source: Source, sink: Sink) -> Result<u32, Error> {
    let mut all: Vec<(String, Token)> = Vec::new();
    let positions = source(&mut |token| {
        all.push((token.word.to_owned(), token.with_word("")));
        Ok(())
    })?;
    let mut shift = 0;
    let mut rest = &all[..];
    while let Some((word, first)) = rest.first() {
        let start = first.position.saturating_add_signed(shift);
        let adjacent = rest.iter().zip(first.position..).take_while(|((_, token), at)| token.position == *at);
        let Some((from, to)) = longest_rule(rules, adjacent.map(|((word, _), _)| word)) else {
            sink(Token { position: start, ..first.with_word(word) })?;
            rest = &rest[1..];
            continue;
        };
        let (matched, later) = rest.split_at(from.len());
        let span = first.span.start..matched[from.len() - 1].1.span.end;
        let end = start + 1 + to.iter().map(|words| words.len() as u32 - 1).sum::<u32>();
        let mut tokens = Vec::new();
        let mut last_used = start;
        for words in to.iter().filter(|words| *words != from).chain(to.get(from)) {
            for (number, word) in words.iter().enumerate() {
                let position = if number == 0 { start } else { last_used };
                let is_last = number + 1 == words.len();
                last_used += u32::from(!is_last);
                let token = match words == from {
                    true => matched[number].1.with_word(word),
                    false => Token::new(word, position, span.clone(), TokenType::Synonym),
                };
                tokens.push(Token { position, positions: if is_last { end } else { last_used } - position, ..token });
            }
        }
        tokens.sort_by_key(|token| token.position);
        tokens.into_iter().try_for_each(&mut *sink)?;
        shift += (end - start) as i32 - from.len() as i32;
        rest = later;
    }
    Ok(positions.saturating_add_signed(shift))
}

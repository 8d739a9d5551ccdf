//! Synonyms, which give a part of a search's text several readings.

use super::{Sink, Source, Token, TokenType};
use epochal_model::{Error, Stretch};
use std::collections::{BTreeMap, BTreeSet};

pub(super) type Rules = BTreeMap<Vec<String>, BTreeSet<Vec<String>>>;

/// Each stretch must be a single word or a gap.
pub(super) fn replace(rules: &Rules, stretches: Vec<Stretch>) -> Vec<Stretch> {
    let mut replaced = Vec::new();
    let mut rest = &stretches[..];
    while !rest.is_empty() {
        let rule = longest_rule(rules, rest.iter().map_while(|stretch| stretch[0][0].as_ref()));
        replaced.push(match rule {
            Some((_, to)) => to.iter().map(|words| words.iter().cloned().map(Some).collect()).collect(),
            None => rest[0].clone(),
        });
        rest = &rest[rule.map_or(1, |(from, _)| from.len())..];
    }
    replaced
}

fn longest_rule<'a, 'w>(
    rules: &'a Rules,
    words: impl Iterator<Item = &'w String>,
) -> Option<(&'a Vec<String>, &'a BTreeSet<Vec<String>>)> {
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

/// Later filters may have made readings alike, or left gaps at their ends. A lone reading is a stretch for each word.
pub(super) fn tidied(mut stretch: Stretch) -> Vec<Stretch> {
    for reading in &mut stretch {
        while reading.pop_if(|word| word.is_none()).is_some() {}
        reading.drain(..reading.iter().take_while(|word| word.is_none()).count());
    }
    stretch.retain(|reading| !reading.is_empty());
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

//! The ways to cut a text into words.

use super::classes::{is_among, type_of};
use super::pattern::Regex;
use super::{Sink, Token, TokenType};
use crate::words::spans;
use epochal_model::cost::CostMeter;
use epochal_model::{AnalysisRules, Error, Grams, Tokenizer};
use std::ops::Range;

/// Making one more word than the text had, and looking it up among the document's terms.
pub(super) const ADDED_WORD_COST: usize = 40;
/// Looking up the class of a byte's character.
const CLASSIFIED_BYTE_COST: usize = 2;
/// A run is cut after so many UTF-16 code units.
const MAX_RUN_UNITS: usize = 255;

/// Tells how many positions the words take.
pub(super) fn cut(
    rules: AnalysisRules,
    tokenizer: &Tokenizer,
    text: &str,
    meter: &CostMeter,
    sink: Sink,
) -> Result<u32, Error> {
    let mut positions = 0;
    let mut emit = |span: Range<usize>| {
        let word = &text[span.clone()];
        let kind = if *tokenizer == Tokenizer::Standard { type_of(word) } else { TokenType::Word };
        positions += 1;
        sink(Token::new(word, positions - 1, span, kind))
    };
    match tokenizer {
        Tokenizer::Standard => {
            let mut outcome = Ok(());
            spans(text, |span| {
                if outcome.is_ok() {
                    outcome = emit(span);
                }
            });
            outcome?;
        }
        Tokenizer::Keyword => emit(0..text.len())?,
        Tokenizer::RunsOf(members) => runs(text, |it| is_among(members, it), MAX_RUN_UNITS, meter, emit)?,
        Tokenizer::RunsBetween(breaks) => runs(text, |it| !is_among(breaks, it), MAX_RUN_UNITS, meter, emit)?,
        Tokenizer::Grams(which, members) => {
            let is_member = |character| members.as_ref().is_none_or(|members| is_among(members, character));
            runs(text, is_member, usize::MAX, meter, |run| {
                grams(*which, &text[run.clone()], meter, |gram| emit(run.start + gram.start..run.start + gram.end))
            })?;
        }
        Tokenizer::Split(pattern) => {
            let mut start = 0;
            let mut emit_up_to = |found: Range<usize>| {
                let word = std::mem::replace(&mut start, found.end)..found.start;
                if word.is_empty() { Ok(()) } else { emit(word) }
            };
            Regex::of(rules, pattern).matches(text, meter).try_for_each(|found| emit_up_to(found?))?;
            emit_up_to(text.len()..text.len())?;
        }
        Tokenizer::Matches(pattern, group) => {
            let regex = Regex::of(rules, pattern);
            for found in regex.matches(text, meter) {
                let word = regex.group(text, found?, *group, meter)?;
                word.filter(|word| !word.is_empty()).map_or(Ok(()), &mut emit)?;
            }
        }
        Tokenizer::Path(delimiter) => {
            let ends = text.match_indices(*delimiter).map(|(at, _)| at).chain([text.len()]);
            for end in ends.filter(|&end| end > 0) {
                meter.charge(ADDED_WORD_COST + end)?;
                sink(Token::new(&text[..end], positions, 0..end, TokenType::Word))?;
                positions += 1;
            }
        }
    }
    Ok(positions)
}

fn runs(
    text: &str,
    is_member: impl Fn(char) -> bool,
    max_units: usize,
    meter: &CostMeter,
    mut each: impl FnMut(Range<usize>) -> Result<(), Error>,
) -> Result<(), Error> {
    meter.charge(CLASSIFIED_BYTE_COST * text.len())?;
    let mut run = 0..0;
    let mut units = 0;
    for (at, character) in text.char_indices() {
        let next = at + character.len_utf8();
        if is_member(character) {
            run.end = next;
            units += character.len_utf16();
        }
        if run.end < next || units >= max_units {
            if !run.is_empty() {
                each(run)?;
            }
            run = next..next;
            units = 0;
        }
    }
    if run.is_empty() { Ok(()) } else { each(run) }
}

/// Where a word's n-grams are, by their starts and then by their lengths.
pub(super) fn grams(
    Grams { min, max, is_edge }: Grams,
    word: &str,
    meter: &CostMeter,
    mut each: impl FnMut(Range<usize>) -> Result<(), Error>,
) -> Result<(), Error> {
    for (start, _) in word.char_indices().take(if is_edge { 1 } else { usize::MAX }) {
        let ends = word[start..].char_indices().map(|(at, character)| start + at + character.len_utf8());
        let mut ends = ends.take(max).skip(min - 1).peekable();
        if ends.peek().is_none() {
            break;
        }
        for end in ends {
            meter.charge(ADDED_WORD_COST + end - start)?;
            each(start..end)?;
        }
    }
    Ok(())
}

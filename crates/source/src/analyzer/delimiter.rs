//! The `word_delimiter` filters, which cut a word such as `PowerShot-500` into parts, and may join those again.

use super::classes::{is_in, is_mark, is_number};
use super::token::Numbering;
use super::{Sink, Source, Token};
use epochal_model::cost::CostMeter;
use epochal_model::{CharacterClass, Delimiting, Error, PartClass};
use std::ops::Range;

/// A part is held, with the pieces that it is in, and is one more word.
const PART_COST: usize = 160;
/// A byte is classified, and copied into as many as three pieces.
const BYTE_COST: usize = 8;

struct Part {
    span: Range<usize>,
    is_number: bool,
}

/// One word of the output.
struct Piece {
    /// Which are joined in it.
    parts: Range<usize>,
    /// From the first of its word's.
    positions: Range<u32>,
}

pub(super) fn delimit(
    rules: &Delimiting,
    text: &str,
    meter: &CostMeter,
    source: Source,
    sink: Sink,
) -> Result<u32, Error> {
    let mut numbering = Numbering::default();
    // How far the next word of the output lies beyond the last.
    let mut advance = 0;
    let mut joined = String::new();
    let positions = source(&mut |token| {
        let own_advance = numbering.advance_to(token.position);
        advance += own_advance;
        let is_exempt = rules.spares_protected && token.is_protected || rules.protected_words.contains(token.word);
        let parts = if is_exempt { Vec::new() } else { parts(rules, token.word, meter)? };
        let is_whole = is_exempt || matches!(&parts[..], [only] if only.span.len() == token.word.len());
        let pieces = if is_whole { Vec::new() } else { pieces(rules, &parts) };
        let length = |positions: &Range<u32>| if rules.is_graph { positions.len() as u32 } else { 1 };

        if is_whole || rules.keeps_word {
            let end = pieces.iter().map(|piece| piece.positions.end).max();
            let positions = end.map_or(token.positions, |end| length(&(0..end)));
            sink(Token { position: numbering.next(std::mem::take(&mut advance)), positions, ..token.clone() })?;
        } else if parts.is_empty() && !rules.is_graph && own_advance == 1 && numbering.has_begun() {
            advance -= 1;
        }
        let mut last_start = 0;
        for piece in pieces {
            let parts = &parts[piece.parts];
            joined.clear();
            joined.extend(parts.iter().map(|part| &token.word[part.span.clone()]));
            let span = match rules.adjusts_offsets {
                true => token.span_of(parts[0].span.start..parts[parts.len() - 1].span.end, text),
                false => token.span.clone(),
            };
            let within = piece.positions.start - std::mem::replace(&mut last_start, piece.positions.start);
            let position = numbering.next(std::mem::take(&mut advance) + within);
            sink(Token { position, positions: length(&piece.positions), span, ..token.with_word(&joined) })?;
        }
        Ok(())
    })?;
    Ok(numbering.finish(positions) + advance)
}

fn parts(rules: &Delimiting, word: &str, meter: &CostMeter) -> Result<Vec<Part>, Error> {
    meter.charge(BYTE_COST * word.len())?;
    let mut parts: Vec<Part> = Vec::new();
    let mut last = PartClass::Delimiter;
    let mut characters = word.char_indices();
    while let Some((at, character)) = characters.next() {
        let class = class_of(rules, character);
        let span = at..at + character.len_utf8();
        let before = std::mem::replace(&mut last, class);
        if class == PartClass::Delimiter {
            let after_s = characters.as_str().strip_prefix(['s', 'S']).filter(|_| character == '\'');
            let ends =
                |rest: &str| rest.chars().next().is_none_or(|next| class_of(rules, next) == PartClass::Delimiter);
            if rules.removes_possessives && is_letter(before) && after_s.is_some_and(ends) {
                characters.next();
            }
        } else if let Some(part) = parts.last_mut().filter(|_| !is_break(rules, before, class)) {
            part.span.end = span.end;
        } else {
            meter.charge(if parts.is_empty() { 0 } else { PART_COST })?;
            parts.push(Part { span, is_number: class == PartClass::Digit });
        }
    }
    Ok(parts)
}

fn is_break(rules: &Delimiting, before: PartClass, next: PartClass) -> bool {
    match (before, next) {
        (PartClass::Delimiter, _) => true,
        (PartClass::Lower, PartClass::Upper) => rules.splits_on_case,
        (PartClass::Alphanumeric, _) | (_, PartClass::Alphanumeric) => false,
        _ => rules.splits_on_numbers && is_letter(before) != is_letter(next),
    }
}

fn is_letter(class: PartClass) -> bool {
    !matches!(class, PartClass::Digit | PartClass::Delimiter)
}

fn class_of(rules: &Delimiting, character: char) -> PartClass {
    match rules.classes.get(&character) {
        Some(&class) => class,
        // Java sees two surrogates, which it never parts from their neighbours.
        None if character.len_utf16() == 2 => PartClass::Alphanumeric,
        None if is_in(CharacterClass::Letter, character) || is_mark(character) => match character {
            _ if character.is_lowercase() => PartClass::Lower,
            _ if character.is_uppercase() => PartClass::Upper,
            _ => PartClass::Letter,
        },
        None if character.is_ascii_digit() || character > '\u{ff}' && is_number(character) => PartClass::Digit,
        None => PartClass::Delimiter,
    }
}

/// In the order in which they are given out.
fn pieces(rules: &Delimiting, parts: &[Part]) -> Vec<Piece> {
    if parts.len() < 2 {
        return Vec::from_iter(parts.first().map(|_| Piece { parts: 0..1, positions: 0..1 }));
    }
    let mut pieces: Vec<Piece> = Vec::new();
    let mut position = 0;
    let mut first = 0;
    for run in parts.chunk_by(|one, next| one.is_number == next.is_number) {
        let (are_given, are_joined) = match run[0].is_number {
            true => (rules.gives_numbers, rules.joins_numbers),
            false => (rules.gives_words, rules.joins_words),
        };
        let start = position;
        for part in (first..first + run.len()).filter(|_| are_given) {
            pieces.push(Piece { parts: part..part + 1, positions: position..position + 1 });
            position += 1;
        }
        if are_joined && (run.len() > 1 || !are_given) {
            position = position.max(start + 1);
            pieces.push(Piece { parts: first..first + run.len(), positions: start..position });
        }
        first += run.len();
    }
    if rules.joins_all && pieces.last().is_none_or(|piece| piece.parts.len() < parts.len()) {
        pieces.push(Piece { parts: 0..parts.len(), positions: 0..position.max(1) });
    }
    let longest_first = if rules.is_graph { -1 } else { 1 };
    pieces.sort_by_key(|piece| (piece.positions.start, longest_first * piece.parts.len() as isize));
    pieces
}

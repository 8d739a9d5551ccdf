//! The `word_delimiter` filters, which cut a word such as `PowerShot-500` into parts, and may join those again.

use super::classes::{is_caseless, is_in, is_mark, is_number};
use super::filters::Run;
use super::token::Numbering;
use super::{Sink, Source, Token};
use epochal_model::{AnalysisRules, CharacterClass, Delimiting, Error, PartClass};
use smallvec::{SmallVec, smallvec};
use std::ops::Range;

/// A part is held, with the pieces that it is in, and is one more word.
const PART_COST: usize = 160;
/// A byte is classified, and copied into as many as three pieces.
const BYTE_COST: usize = 8;

struct Part {
    span: Range<usize>,
    /// Its first character decides these two, and may be both a letter and a digit.
    is_word: bool,
    is_number: bool,
}

impl Part {
    fn is_any(&self, words: bool, numbers: bool) -> bool {
        words && self.is_word || numbers && self.is_number
    }

    fn is_joined(&self, options: &Delimiting) -> bool {
        self.is_any(options.joins_words, options.joins_numbers)
    }
}

/// One word of the output.
struct Piece<'a> {
    /// Which are joined in it.
    parts: SmallVec<[&'a Part; 1]>,
    /// From the first of its word's.
    positions: Range<u32>,
}

pub(super) fn delimit(options: &Delimiting, run: &Run, source: Source, sink: Sink) -> Result<u32, Error> {
    let mut numbering = Numbering::default();
    // How far the next word of the output lies beyond the last.
    let mut advance = 0;
    let mut joined = String::new();
    let positions = source(&mut |token| {
        let own_advance = numbering.advance_to(token.position);
        advance += own_advance;
        let is_exempt = options.spares_protected && token.is_protected || options.protected_words.contains(token.word);
        let parts = if is_exempt { Vec::new() } else { parts(options, token.word, run)? };
        let is_whole = is_exempt || matches!(&parts[..], [only] if only.span.len() == token.word.len());
        let pieces = if is_whole { Vec::new() } else { pieces(options, &parts) };
        let length = |positions: &Range<u32>| if options.is_graph { positions.len() as u32 } else { 1 };

        if is_whole || options.keeps_word {
            let end = pieces.iter().map(|piece| piece.positions.end).max();
            let positions = end.map_or(token.positions, |end| length(&(0..end)));
            sink(Token { position: numbering.next(std::mem::take(&mut advance)), positions, ..token.clone() })?;
        } else if parts.is_empty() && !options.is_graph && own_advance == 1 && numbering.has_begun() {
            advance -= 1;
        }
        let mut last_start = 0;
        for piece in pieces {
            let parts = piece.parts;
            joined.clear();
            joined.extend(parts.iter().map(|part| &token.word[part.span.clone()]));
            let in_word = parts[0].span.start..parts[parts.len() - 1].span.end;
            let span = match options.adjusts_offsets {
                true if run.rules >= AnalysisRules::V8 => token.span_by_characters(in_word, run.text),
                true => token.span_of(in_word, run.text),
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

fn parts(options: &Delimiting, word: &str, &Run { meter, rules, .. }: &Run) -> Result<Vec<Part>, Error> {
    meter.charge(BYTE_COST * word.len())?;
    let mut parts: Vec<Part> = Vec::new();
    let mut last = PartClass::Delimiter;
    let mut characters = word.char_indices();
    while let Some((at, character)) = characters.next() {
        let class = class_of(options, rules, character);
        let span = at..at + character.len_utf8();
        let before = std::mem::replace(&mut last, class);
        let is_delimiter = class == PartClass::Delimiter;
        let after_s = characters.as_str().strip_prefix(['s', 'S']).filter(|_| character == '\'');
        let ends =
            |rest: &str| rest.chars().next().is_none_or(|next| class_of(options, rules, next) == PartClass::Delimiter);
        let may_be_possessive = options.removes_possessives && (is_delimiter || rules >= AnalysisRules::V8);
        if let Some(part) = parts.last_mut().filter(|_| !is_delimiter && !is_break(options, before, class)) {
            part.span.end = span.end;
        } else if may_be_possessive && is_letter(before) && after_s.is_some_and(ends) {
            characters.next();
            last = PartClass::Delimiter;
        } else if !is_delimiter {
            meter.charge(if parts.is_empty() { 0 } else { PART_COST })?;
            let is_number = class == PartClass::Digit || class == PartClass::Alphanumeric && rules >= AnalysisRules::V8;
            parts.push(Part { span, is_word: is_letter(class), is_number });
        }
    }
    Ok(parts)
}

fn is_break(options: &Delimiting, before: PartClass, next: PartClass) -> bool {
    match (before, next) {
        (PartClass::Delimiter, _) => true,
        (PartClass::Lower, PartClass::Upper) => options.splits_on_case,
        (PartClass::Alphanumeric, _) | (_, PartClass::Alphanumeric) => false,
        _ => options.splits_on_numbers && is_letter(before) != is_letter(next),
    }
}

fn is_letter(class: PartClass) -> bool {
    !matches!(class, PartClass::Digit | PartClass::Delimiter)
}

fn class_of(options: &Delimiting, rules: AnalysisRules, character: char) -> PartClass {
    // Lucene has a table of its own for Latin-1, in which ½ is no digit and º is small. Any `type_table` replaces it.
    let is_beyond_latin1 = character > '\u{ff}';
    let goes_by_category = rules >= AnalysisRules::V8 && (is_beyond_latin1 || !options.classes.is_empty());
    match options.classes.get(&character) {
        Some(&class) => class,
        // Java sees two surrogates, which it never parts from their neighbours.
        None if character.len_utf16() == 2 => PartClass::Alphanumeric,
        None if goes_by_category && is_caseless(character) => PartClass::Letter,
        None if is_in(CharacterClass::Letter, character) || is_mark(character) => match character {
            _ if character.is_lowercase() => PartClass::Lower,
            _ if character.is_uppercase() => PartClass::Upper,
            _ => PartClass::Letter,
        },
        None if character.is_ascii_digit() || (is_beyond_latin1 || goes_by_category) && is_number(character) => {
            PartClass::Digit
        }
        None => PartClass::Delimiter,
    }
}

/// In the order in which they are given out.
fn pieces<'a>(options: &Delimiting, parts: &'a [Part]) -> Vec<Piece<'a>> {
    if parts.len() < 2 {
        return Vec::from_iter(parts.first().map(|only| Piece { parts: smallvec![only], positions: 0..1 }));
    }
    let mut pieces: Vec<Piece> = Vec::new();
    let mut position = 0;
    let mut first = 0;
    let is_given = |part: &Part| part.is_any(options.gives_words, options.gives_numbers);
    while let Some(head) = parts.get(first) {
        let is_joined = head.is_joined(options);
        let alike = parts[first + 1..].iter().take_while(|part| is_joined && part.is_any(head.is_word, head.is_number));
        let run = &parts[first..first + 1 + alike.count()];
        let start = position;
        for part in run.iter().filter(|part| is_given(part)) {
            pieces.push(Piece { parts: smallvec![part], positions: position..position + 1 });
            position += 1;
        }
        first += run.len();
        // After a head that is both a word and a number, a run may have parts of a kind that is not joined.
        let joined = SmallVec::from_iter(run.iter().filter(|part| part.is_joined(options)));
        if is_joined && (joined.len() > 1 || !is_given(head)) {
            position = position.max(start + 1);
            pieces.push(Piece { parts: joined, positions: start..position });
        }
    }
    if options.joins_all && pieces.last().is_none_or(|piece| piece.parts.len() < parts.len()) {
        pieces.push(Piece { parts: parts.iter().collect(), positions: 0..position.max(1) });
    }
    let longest_first = if options.is_graph { -1 } else { 1 };
    pieces.sort_by_key(|piece| (piece.positions.start, longest_first * piece.parts.len() as isize));
    pieces
}

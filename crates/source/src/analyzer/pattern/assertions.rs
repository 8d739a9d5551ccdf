//! Java's `^`, `$` and `\b`. They look further than the one byte on each side that the library's automata see.

use crate::analyzer::classes::{is_in, is_nonspacing_mark};
use epochal_model::cost::CostMeter;
use epochal_model::{CharacterClass, Error};
use regex_automata::util::look::Look as Compiled;
use regex_syntax::hir::{Hir, HirKind, Look};

pub const LINE_TERMINATORS: [char; 5] = ['\n', '\r', '\u{85}', '\u{2028}', '\u{2029}'];

/// The end of the text, or the place before a line terminator that ends it. The library has no such assertion, so one
/// that Java lacks stands for it.
pub const FINAL_LINE_END: Look = Look::WordEndHalfUnicode;
/// The same, where only `\n` ends a line.
pub const FINAL_UNIX_LINE_END: Look = Look::WordEndHalfAscii;

/// Looking up the class of a character beside a boundary.
const NEIGHBOUR_COST: usize = 20;

/// A pattern that has a match wherever this one has, and only assertions that mean the same to the library.
pub fn relaxed(tree: &Hir) -> Hir {
    match tree.kind() {
        HirKind::Look(look) if !matches!(look, Look::Start | Look::End) => Hir::empty(),
        HirKind::Capture(group) => relaxed(&group.sub),
        HirKind::Repetition(repetition) => Hir::repetition(repetition.with(relaxed(&repetition.sub))),
        HirKind::Concat(items) => Hir::concat(items.iter().map(relaxed).collect()),
        HirKind::Alternation(items) => Hir::alternation(items.iter().map(relaxed).collect()),
        _ => tree.clone(),
    }
}

/// Whether it has an assertion that only [`holds`] can decide.
pub fn are_in(tree: &Hir) -> bool {
    !tree.properties().look_set().remove(Look::Start).remove(Look::End).is_empty()
}

pub fn holds(look: Compiled, text: &str, at: usize, meter: &CostMeter) -> Result<bool, Error> {
    let (before, after) = text.split_at(at);
    let splits_crlf = before.ends_with('\r') && after.starts_with('\n');
    let is_boundary = |is_word: fn(char) -> bool| {
        let is_in_word = !after.is_empty() && ends_in_word(&text[..text.ceil_char_boundary(at + 1)], is_word, meter)?;
        Ok::<_, Error>(is_in_word != ends_in_word(before, is_word, meter)?)
    };
    let is_ascii_word = |it: char| it.is_ascii_alphanumeric() || it == '_';
    Ok(match Look::from_repr(look.as_repr()).expect("both libraries number them alike") {
        Look::Start => before.is_empty(),
        Look::End => after.is_empty(),
        Look::StartLF => !after.is_empty() && (before.is_empty() || before.ends_with('\n')),
        Look::StartCRLF => {
            !after.is_empty() && !splits_crlf && (before.is_empty() || before.ends_with(LINE_TERMINATORS))
        }
        Look::EndLF => after.is_empty() || after.starts_with('\n'),
        Look::EndCRLF => !splits_crlf && (after.is_empty() || after.starts_with(LINE_TERMINATORS)),
        FINAL_UNIX_LINE_END => matches!(after, "" | "\n"),
        FINAL_LINE_END => {
            !splits_crlf && (matches!(after, "" | "\r\n") || after.strip_prefix(LINE_TERMINATORS) == Some(""))
        }
        Look::WordAscii => is_boundary(is_ascii_word)?,
        Look::WordAsciiNegate => !is_boundary(is_ascii_word)?,
        Look::WordUnicode => is_boundary(regex_syntax::is_word_character)?,
        Look::WordUnicodeNegate => !is_boundary(regex_syntax::is_word_character)?,
        _ => unreachable!("Java's syntax has no other assertion"),
    })
}

/// Accents count as part of a word if they follow any letter or digit. Java looks for that one UTF-16 unit at a time.
fn ends_in_word(text: &str, is_word: fn(char) -> bool, meter: &CostMeter) -> Result<bool, Error> {
    if text.ends_with(is_word) {
        return Ok(true);
    }
    for (accents, character) in text.chars().rev().take_while(|it| it.len_utf16() == 1).enumerate() {
        meter.charge(NEIGHBOUR_COST)?;
        if !is_nonspacing_mark(character) {
            let is_base = is_in(CharacterClass::Letter, character) || is_in(CharacterClass::Digit, character);
            return Ok(accents > 0 && is_base);
        }
    }
    Ok(false)
}

//! Patterns for words and keywords.

use crate::{Automaton, FieldId};
use serde::{Deserialize, Serialize};
use std::sync::Arc;

/// Stands for every word or keyword of an indexed field that fits a pattern.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Wildcard {
    /// The field.
    pub field: FieldId,
    /// At most [`Wildcard::MAX_SYMBOLS`].
    pub symbols: Vec<Symbol>,
    /// Whether ASCII letters match in either case.
    pub ignores_case: bool,
    /// For a regular expression: what a word must fit as well.
    pub automaton: Option<Arc<Automaton>>,
}

/// One part of a [`Wildcard`].
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Symbol {
    /// This character.
    Just(char),
    /// Any one character.
    One,
    /// Any characters, or none.
    Any,
}

impl Wildcard {
    /// The states of its automaton are the bits of one number.
    pub const MAX_SYMBOLS: usize = 127;

    /// What every word that fits begins with.
    pub fn prefix(&self) -> String {
        let fixed = |symbol: &Symbol| match *symbol {
            Symbol::Just(letter) if !(self.ignores_case && letter.is_ascii_alphabetic()) => Some(letter),
            _ => None,
        };
        self.symbols.iter().map_while(fixed).collect()
    }

    /// A test that reads each character of a word once, whatever the pattern. It is the Shift-And algorithm: bit *n*
    /// says that the first *n* symbols other than [`Symbol::Any`] fit what has been read.
    pub fn matcher(&self) -> impl Fn(&str) -> bool + Send + use<> {
        let ignores_case = self.ignores_case;
        let fold = move |letter: char| if ignores_case { letter.to_ascii_lowercase() } else { letter };
        let mut letters = std::collections::BTreeMap::<char, u128>::new();
        let mut takes_any = 0;
        let mut loops = 0;
        let mut last = 1_u128;
        for symbol in self.symbols.iter().take(Wildcard::MAX_SYMBOLS) {
            match *symbol {
                Symbol::Just(letter) => *letters.entry(fold(letter)).or_default() |= last,
                Symbol::One => takes_any |= last,
                Symbol::Any => loops |= last,
            }
            last <<= u32::from(*symbol != Symbol::Any);
        }
        let automaton = self.automaton.clone();
        let takes = move |letter: char| takes_any | letters.get(&fold(letter)).unwrap_or(&0);
        let ascii_takes: [u128; 128] = std::array::from_fn(|code| takes(char::from(code as u8)));
        move |word| {
            let read = |states: u128, letter: char| {
                let takes = ascii_takes.get(letter as usize).copied().unwrap_or_else(|| takes(letter));
                Some((states & takes) << 1 | states & loops).filter(|&states| states != 0)
            };
            word.chars().try_fold(1, read).is_some_and(|states| states & last != 0)
                && automaton.as_ref().is_none_or(|automaton| automaton.fits(word))
        }
    }
}

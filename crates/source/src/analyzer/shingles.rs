//! The shingles of a `search_as_you_type`, whose text may have several readings.

use super::filters::Run;
use super::tokenizers::ADDED_WORD_COST;
use super::{Sink, Source, Token, TokenType};
use epochal_model::Error;
use std::collections::BTreeMap;

impl Run<'_> {
    /// From each position, every way through so many words is a shingle. A gap counts as an empty word.
    pub(super) fn shingles_of_readings(&self, size: u8, source: Source, sink: Sink) -> Result<u32, Error> {
        let mut words = BTreeMap::<u32, Vec<(String, Token)>>::new();
        let end = source(&mut |token| {
            words.entry(token.position).or_default().push((token.word.to_owned(), token.with_word("")));
            self.meter.charge(ADDED_WORD_COST + token.word.len())
        })?;
        let mut positions = 0;
        for start in 0..end {
            // Each with the position at which it goes on, and the bytes that its words came from.
            let mut ways = vec![(String::new(), start, None::<(usize, usize)>)];
            for separator in (0..size).map(|place| if place == 0 { "" } else { " " }) {
                for (joined, next, span) in std::mem::take(&mut ways).into_iter().filter(|way| way.1 < end) {
                    self.meter.charge(ADDED_WORD_COST)?;
                    let Some(options) = words.get(&next) else {
                        ways.push((joined + separator, next + 1, span));
                        continue;
                    };
                    for (word, token) in options {
                        self.meter.charge(ADDED_WORD_COST + joined.len() + word.len())?;
                        let (first, last) = span.unwrap_or((token.span.start, 0));
                        let span = Some((first, last.max(token.span.end)));
                        ways.push(([&joined, separator, word].concat(), next + token.positions, span));
                    }
                }
            }
            let position = positions;
            for (joined, (first, last)) in ways.iter().filter_map(|(joined, _, span)| Some((joined, (*span)?))) {
                positions = position + 1;
                sink(Token::new(joined, position, first..last, TokenType::Shingle))?;
            }
        }
        Ok(positions)
    }
}

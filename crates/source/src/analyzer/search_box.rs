//! The shingles and prefixes of a `search_as_you_type`, by the rules of cluster version 10.
//!
//! They are Lucene's, token for token, since each one that differs changes the statistics, and so every score.

use super::filters::KEPT_WORD_COST;
use super::tokenizers::ADDED_WORD_COST;
use super::{Sink, Source, Token, TokenType};
use epochal_model::cost::CostMeter;
use epochal_model::{Error, Variety};

/// A document may have so many shingles for each of its positions, and so many besides.
const WAYS_FOR_A_POSITION: usize = 8;
const SPARE_WAYS: usize = 20_000;

/// Every way through so many words is a shingle, in which a gap counts as an empty word.
///
/// Lucene goes by how far each token lies beyond the one before. That has two effects where tokens share a position. Only the
/// first of them follows a gap, so the others are joined to the word before that. And if the first begins no shingle, the
/// others stay at the position before.
///
/// If it `is_bounded` and the ways are too many, it gives none of them, and `None`.
pub(super) fn shingles(
    size: u8,
    is_bounded: bool,
    meter: &CostMeter,
    source: Source,
    sink: Sink,
) -> Result<Option<u32>, Error> {
    let mut words = Vec::<Word>::new();
    let mut taken = 0;
    let positions = source(&mut |token| {
        let advance = (token.position + 1).saturating_sub(std::mem::replace(&mut taken, token.position + 1));
        words.push(Word { text: token.word.to_owned(), advance: advance as usize, token: token.with_word("") });
        meter.charge(KEPT_WORD_COST + token.word.len())
    })?;
    let last_gap = positions.saturating_sub(taken) as usize;
    let most = if is_bounded { SPARE_WAYS + WAYS_FOR_A_POSITION * positions as usize } else { usize::MAX };
    let mut walk =
        Walk { words: &words, size: size.into(), last_gap, most, meter, start: 0, advance: 0, found: Vec::new() };
    for (place, word) in words.iter().enumerate() {
        (walk.start, walk.advance) = (word.token.span.start, word.advance);
        walk.go_on(place, word.text.clone(), 1)?;
        if walk.found.len() > most {
            return Ok(None);
        }
    }
    // So the first may lie before the text. OpenSearch refuses such a document, and takes a search that has only one
    // position beside that for one word with its synonyms.
    let is_early = walk.found.first().is_some_and(|first| first.advance == 0);
    let mut given = u32::from(is_early && walk.found.iter().map(|it| it.advance).sum::<usize>() > 1);
    for Word { text, advance, token } in &walk.found {
        given += *advance as u32;
        sink(Token { position: given.saturating_sub(1), ..token.with_word(text) })?;
    }
    Ok(Some(given.max(is_early.into())))
}

struct Word {
    text: String,
    /// How far it lies beyond the one before.
    advance: usize,
    token: Token<'static>,
}

struct Walk<'a> {
    words: &'a [Word],
    size: usize,
    /// The positions after the last word.
    last_gap: usize,
    /// It stops once it has found more.
    most: usize,
    meter: &'a CostMeter,
    /// Where in the text the present ways begin.
    start: usize,
    /// What the first of them adds to the position.
    advance: usize,
    /// The shingles so far.
    found: Vec<Word>,
}

impl Walk<'_> {
    /// Follows a way that has come to a word, and that fills so many of a shingle's places.
    fn go_on(&mut self, last: usize, joined: String, filled: usize) -> Result<(), Error> {
        self.meter.charge(ADDED_WORD_COST + joined.len())?;
        let words = self.words;
        let own = &words[last].token;
        if filled == self.size {
            return self.give(joined, own);
        }
        let with_gaps = |gaps: usize| joined.clone() + &" ".repeat(gaps);
        let first = words.partition_point(|it| it.token.position < own.position + own.positions);
        if first == words.len() {
            if filled + self.last_gap >= self.size {
                return self.give(with_gaps(self.size - filled), own);
            }
            self.advance = 0;
            return Ok(());
        }
        for next in (first..words.len()).take_while(|&it| it == first || words[it].advance == 0) {
            if self.found.len() > self.most {
                break;
            }
            let step = words[next].advance.max(1);
            if filled + step > self.size {
                self.give(with_gaps(self.size - filled), own)?;
            } else {
                self.go_on(next, with_gaps(step) + &words[next].text, filled + step)?;
            }
        }
        Ok(())
    }

    fn give(&mut self, text: String, last: &Token) -> Result<(), Error> {
        self.meter.charge(KEPT_WORD_COST + text.len())?;
        let token = Token::new("", 0, self.start..last.span.end.max(self.start), TokenType::Shingle);
        self.found.push(Word { text, advance: std::mem::take(&mut self.advance), token });
        Ok(())
    }
}

/// Ends a text with as many gaps as let its last word begin a shingle of some size.
pub(super) fn padded(size: u8, source: Source, sink: Sink) -> Result<u32, Error> {
    let mut last = None;
    source(&mut |token| {
        last = Some(token.position);
        sink(token)
    })?;
    Ok(last.map_or(0, |last| last + u32::from(size)))
}

/// Gives the short prefixes of a shingle, and all of it.
pub(super) fn prefixes(shingle: Token, meter: &CostMeter, sink: Sink) -> Result<(), Error> {
    for (end, _) in shingle.word.char_indices().skip(1).take(Variety::MAX_PREFIX_CHARS) {
        meter.charge(ADDED_WORD_COST)?;
        sink(shingle.with_word(&shingle.word[..end]))?;
    }
    sink(shingle)
}

/// Gives the first characters of a word, from so many to so many, as far as it has them.
pub(super) fn word_prefixes(word: Token, (min, max): (u8, u8), meter: &CostMeter, sink: Sink) -> Result<(), Error> {
    let ends = word.word.char_indices().map(|(at, character)| at + character.len_utf8());
    for end in ends.take(max.into()).skip(usize::from(min).saturating_sub(1)) {
        meter.charge(ADDED_WORD_COST)?;
        sink(word.with_word(&word.word[..end]))?;
    }
    Ok(())
}

//! The shingles of a `search_as_you_type`, whose text may have several readings.

use super::filters::Run;
use super::tokenizers::ADDED_WORD_COST;
use super::{Analyzer, Purpose, Sink, Source, Token, TokenType, synonyms};
use epochal_model::cost::CostMeter;
use epochal_model::{Error, Reading, Stretch, WordFilter};
use std::collections::BTreeMap;

/// So a document of an older field, which has a shingle for each word, can still be restored into a new one.
const MANY_WAYS: usize = 27;
/// Each synonym multiplies the ways through a phrase, and each of their words is a clause of the search.
const MAX_WORDS_OF_WAYS: usize = 64;

/// What becomes of the shingles that would begin with the gap of a stop word.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum LeadingGaps {
    /// They are made, as by the filter `shingle`, and in the documents of an older field.
    Joined,
    /// They are left out, and the others keep the positions that such documents give them.
    PassedOver,
    /// They are left out, and each of the others has the position of its first word, as in OpenSearch.
    InPlace,
}

impl LeadingGaps {
    /// That of a shingle which comes after so many positions of others, unless it is left out.
    pub fn position(self, earlier: u32, first_word: Option<u32>) -> Option<u32> {
        match self {
            LeadingGaps::Joined => Some(earlier),
            LeadingGaps::PassedOver => first_word.and(Some(earlier)),
            LeadingGaps::InPlace => first_word,
        }
    }
}

impl Run<'_> {
    /// From each position, every way through so many words is a shingle. A gap counts as an empty word.
    /// If it `is_bounded`, any beyond the first [`MANY_WAYS`] may differ from the text in only one word.
    pub(super) fn shingles_of_readings(
        &self,
        size: u8,
        is_bounded: bool,
        gaps: LeadingGaps,
        source: Source,
        sink: Sink,
    ) -> Result<u32, Error> {
        let mut words = BTreeMap::<u32, Vec<(String, Token)>>::new();
        let end = source(&mut |token| {
            words.entry(token.position).or_default().push((token.word.to_owned(), token.with_word("")));
            self.meter.charge(ADDED_WORD_COST + token.word.len())
        })?;
        // The text's own word comes first, if it has been kept.
        for options in words.values_mut().filter(|_| is_bounded) {
            options.sort_by_key(|(_, token)| matches!(token.kind, TokenType::Synonym));
        }
        let mut positions = 0;
        // As in Lucene, a word that begins no shingle takes no position, and nor does a gap before it.
        let mut unused = 0;
        for start in 0..end {
            // Each with the position at which it goes on, the bytes that its words came from, and whether it has a synonym.
            let mut ways = vec![(String::new(), start, None::<(usize, usize)>, false)];
            for separator in (0..size).map(|place| if place == 0 { "" } else { " " }) {
                for (joined, next, span, differs) in std::mem::take(&mut ways).into_iter().filter(|way| way.1 < end) {
                    self.meter.charge(ADDED_WORD_COST)?;
                    let Some(options) = words.get(&next) else {
                        ways.push((joined + separator, next + 1, span, differs));
                        continue;
                    };
                    for (place, (word, token)) in options.iter().enumerate() {
                        if is_bounded && differs && place > 0 && ways.len() >= MANY_WAYS {
                            break;
                        }
                        self.meter.charge(ADDED_WORD_COST + joined.len() + word.len())?;
                        let (first, last) = span.unwrap_or((token.span.start, 0));
                        let span = Some((first, last.max(token.span.end)));
                        ways.push((
                            [&joined, separator, word].concat(),
                            next + token.positions,
                            span,
                            differs || place > 0,
                        ));
                    }
                }
            }
            if ways.is_empty() && words.contains_key(&start) {
                unused += start + 1 - words.range(..start).next_back().map_or(0, |(before, _)| before + 1);
                continue;
            }
            let (position, first_word) = (positions, words.contains_key(&start).then(|| start - unused));
            for (joined, (first, last)) in ways.iter().filter_map(|(joined, _, span, _)| Some((joined, (*span)?))) {
                positions = position + 1;
                if let Some(position) = gaps.position(position, first_word) {
                    positions = position + 1;
                    sink(Token::new(joined, position, first..last, TokenType::Shingle))?;
                }
            }
        }
        Ok(positions)
    }
}

impl Analyzer<'_> {
    /// Whether readings of different lengths may share the positions of its shingles. A phrase of those then needs
    /// shingles that only the longest reading has.
    pub fn mixes_readings(self) -> bool {
        self.shingles > 0 && self.filters.iter().any(WordFilter::is_graph_of_synonyms)
    }

    /// A phrase that fits the shingles of any one way through a whole text. It is empty if no synonym has several words,
    /// and `None` if the text has more than `most` words, or its ways are too many or too costly.
    pub fn shingles_of_each_way(self, text: &str, most: usize, meter: &CostMeter) -> Option<Vec<Stretch>> {
        let words = Analyzer { shingles: 0, ..self }.stretches_within(text, most, Purpose::Phrase, meter)?;
        if words.iter().flatten().all(|reading| reading.len() == 1) {
            return Some(Vec::new());
        }
        let mut ways = vec![Reading::new()];
        for stretch in &words {
            let mut left = MAX_WORDS_OF_WAYS;
            for way in std::mem::take(&mut ways) {
                for reading in stretch {
                    left = left.checked_sub(way.len() + reading.len())?;
                    let bytes: usize = way.iter().chain(reading).flatten().map(String::len).sum();
                    meter.charge(ADDED_WORD_COST + usize::from(self.shingles) * bytes).ok()?;
                    ways.push([&way[..], reading].concat());
                }
            }
        }
        let rows = Vec::from_iter(ways.iter().map(|way| row(way, self.shingles)).filter(|row| !row.is_empty()));
        Some(if rows.is_empty() { Vec::new() } else { synonyms::in_order(rows, false) })
    }
}

/// The shingles of one reading, from its first to its last.
fn row(words: &Reading, size: u8) -> Reading {
    let shingle = |words: &[Option<String>]| {
        words[0].is_some().then(|| Vec::from_iter(words.iter().map(|it| it.as_deref().unwrap_or(""))).join(" "))
    };
    let mut row = Vec::from_iter(words.windows(size.into()).map(shingle).skip_while(Option::is_none));
    while row.pop_if(|it| it.is_none()).is_some() {}
    row
}

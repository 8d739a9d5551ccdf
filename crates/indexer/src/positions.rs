//! Gives each of a version's rows the [positions](epochal_model::PositionCode) of the words that it has.

use epochal_model::{ColumnId, FieldId, FieldOption, PositionCode, Schema, TaggedWord};
use epochal_source::Analysis;

/// A version with no more words than this, in all of its texts, gets none. Its source is about as quick to read as they
/// would be, and an index of such versions is spared their bytes.
const MAX_WORDS_WITHOUT: usize = 32;

/// Those of an index's texts for which any version gets positions.
pub(crate) fn texts_with_phrases(schema: &Schema) -> Vec<FieldId> {
    schema.iter().filter(|(_, field)| field.has(&FieldOption::IndexPhrases)).map(|(id, _)| id).collect()
}

/// Whether a version is long enough to get positions, or has one of those texts.
#[inline]
pub(crate) fn are_worthwhile(analysis: &Analysis, texts_with_phrases: &[FieldId]) -> bool {
    analysis.word_count() > MAX_WORDS_WITHOUT || texts_with_phrases.iter().any(|&text| analysis.length(text).is_some())
}

/// The numbers for a version's columns of positions, each after the group whose row gets it. Those of each group and column
/// ascend. `None` if it can have none. `group_of` is told a term.
pub(crate) fn numbers(analysis: &Analysis, group_of: impl Fn(&[u8]) -> u16) -> Option<Vec<(u16, ColumnId, i64)>> {
    let occurrences = analysis.occurrences()?;
    let mut terms = Vec::from_iter(analysis.terms().map(|(term, _)| (TaggedWord::new(term), group_of(term), false)));
    let mut numbers = Vec::with_capacity(2 * occurrences.len());
    let (mut words, mut groups) = (Vec::new(), Vec::new());
    for text in occurrences.chunk_by(|a, b| a.field == b.field) {
        for occurrence in text {
            let (word, group, is_seen) = &mut terms[occurrence.term as usize];
            if !std::mem::replace(is_seen, true) {
                words.push(*word);
                groups.push(*group);
            }
        }
        let code = PositionCode::choose(&words, text.iter().map(|it| it.position.in_value()).max()?)?;
        words.clear();
        groups.sort_unstable();
        groups.dedup();
        let column = text[0].field.positions();
        numbers.extend(groups.drain(..).map(|group| (group, column, code.to_number())));
        let first = numbers.len();
        numbers.extend(text.iter().map(|occurrence| {
            let (word, group, _) = terms[occurrence.term as usize];
            (group, column, code.occurrence(occurrence.position, code.tag(word)))
        }));
        // Only words that share a position can be out of order.
        numbers[first..].sort_unstable_by_key(|&(.., number)| number);
    }
    Some(numbers)
}

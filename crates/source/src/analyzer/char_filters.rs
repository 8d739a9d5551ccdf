//! Edits to a whole text, and the way back from offsets in the result to those in the original.

use super::{html, pattern};
use epochal_model::cost::CostMeter;
use epochal_model::{AnalysisRules, CharFilter, Error};
use std::collections::BTreeMap;
use std::ops::{Bound, Range};

/// For the copy, whose buffer grows by doubling.
const COPIED_BYTE_COST: usize = 2;
const CHANGE_COST: usize = 2 * size_of::<Change>();
/// For each level of the tree of rules that a look-up may pass.
const RULE_LOOKUP_COST: usize = 4;

/// A text after its character filters.
pub(super) struct Filtered<'a> {
    original: &'a str,
    /// What each filter made of the text before.
    versions: Vec<Version>,
}

struct Version {
    text: String,
    /// In order.
    changes: Vec<Change>,
}

struct Change {
    old: Range<usize>,
    new: Range<usize>,
}

impl<'a> Filtered<'a> {
    pub fn new(
        rules: AnalysisRules,
        filters: &[CharFilter],
        original: &'a str,
        meter: &CostMeter,
    ) -> Result<Filtered<'a>, Error> {
        let mut filtered = Filtered { original, versions: Vec::new() };
        for filter in filters {
            let version = Version::new(rules, filter, filtered.text(), meter)?;
            filtered.versions.push(version);
        }
        Ok(filtered)
    }

    pub fn text(&self) -> &str {
        self.versions.last().map_or(self.original, |version| &version.text)
    }

    /// The part of the original that a part of the text came from.
    #[inline]
    pub fn original(&self, span: &Range<usize>) -> Range<usize> {
        if self.versions.is_empty() {
            return span.clone();
        }
        let offset = |offset| {
            let offset = self.versions.iter().rev().fold(offset, |offset, version| version.old_offset(offset));
            self.original.floor_char_boundary(offset)
        };
        offset(span.start)..offset(span.end)
    }
}

impl Version {
    fn new(rules: AnalysisRules, filter: &CharFilter, old_text: &str, meter: &CostMeter) -> Result<Version, Error> {
        meter.charge(COPIED_BYTE_COST * old_text.len())?;
        let mut text = String::new();
        let mut changes = Vec::new();
        let mut copied = 0;
        let change = |old: Range<usize>, new: &str| {
            meter.charge(CHANGE_COST + COPIED_BYTE_COST * new.len())?;
            text.push_str(&old_text[copied..old.start]);
            copied = old.end;
            changes.push(Change { old, new: text.len()..text.len() + new.len() });
            text.push_str(new);
            Ok(())
        };
        match filter {
            CharFilter::StripHtml(kept_tags) => html::markup(kept_tags, old_text, meter, change)?,
            CharFilter::Mapping(mappings) => mapped(mappings, old_text, meter, change)?,
            CharFilter::Replace(replacement) => pattern::replacements(rules, replacement, old_text, meter, change)?,
        }
        text.push_str(&old_text[copied..]);
        Ok(Version { text, changes })
    }

    /// As in Lucene, an offset inside a replacement keeps its distance from the start, but stays inside what was replaced.
    fn old_offset(&self, offset: usize) -> usize {
        match self.changes[..self.changes.partition_point(|change| change.new.start <= offset)].last() {
            None => offset,
            Some(Change { old, new }) if offset >= new.end => old.end + offset - new.end,
            Some(Change { old, new }) => old.start + (offset - new.start).min(old.len().saturating_sub(1)),
        }
    }
}

/// Visits the longest match of a rule at each place, with what takes its place.
fn mapped(
    rules: &BTreeMap<String, String>,
    text: &str,
    meter: &CostMeter,
    mut each: impl FnMut(Range<usize>, &str) -> Result<(), Error>,
) -> Result<(), Error> {
    let lookup_cost = RULE_LOOKUP_COST * (2 + rules.len().max(1).ilog2() as usize);
    let mut start = 0;
    while let Some(first) = text[start..].chars().next() {
        let mut longest = None;
        for (at, character) in text[start..].char_indices() {
            let prefix = &text[start..start + at + character.len_utf8()];
            meter.charge(lookup_cost + prefix.len())?;
            match rules.range::<str, _>((Bound::Included(prefix), Bound::Unbounded)).next() {
                Some((from, to)) if from == prefix => longest = Some((from.len(), to)),
                Some((from, _)) if from.starts_with(prefix) => {}
                _ => break,
            }
        }
        if let Some((length, to)) = longest {
            each(start..start + length, to)?;
        }
        start += longest.map_or(first.len_utf8(), |(length, _)| length);
    }
    Ok(())
}

//! What a mapping weighs: about the bytes that it takes to hold, send and decode.
//!
//! The coordinator refuses mappings by their weight, so these numbers are rules of the
//! cluster version. Only what a client defined counts, and not how it came about, so that a restored index weighs
//! what the original did.

use crate::{
    Analyzers, CharFilter, Extent, Field, FieldOption, IndexTemplate, MappingChange, Pipeline, Replacement, Schema,
    Tokenizer, WordEdit, WordFilter,
};

/// Beside its bytes.
const WEIGHT_OF_A_STRING: usize = 24;

impl Schema {
    /// Of all of it.
    pub fn weight(&self) -> usize {
        let settings = self.settings.iter().flat_map(|(name, value)| [name, value]);
        let rules = of_strings(self.templates.iter().chain(&self.meta).chain(settings));
        self.weight_beyond(Extent::default()) + self.analyzers.weight() + rules + self.options.0.weight()
    }

    /// What counts against the memory of the nodes that it is restored into. It is no rule of the coordinator.
    ///
    /// Each field and each synonym takes several times its weight once it is decoded. Names and other text take no more
    /// than theirs, and so count for two thirds.
    pub fn weight_in_memory(&self) -> usize {
        let paths = 2 * WEIGHT_OF_A_STRING * (self.fields.len() + self.objects.len());
        (2 * self.weight() + paths + self.analyzers.weight()) / 3
    }

    /// Of the fields and objects beyond an extent.
    pub fn weight_beyond(&self, extent: Extent) -> usize {
        of_paths(&self.fields[extent.fields..], &self.objects[extent.objects..])
    }
}

impl MappingChange {
    /// The most that it can add to a mapping.
    pub fn weight(&self) -> usize {
        let settings = self.settings.iter().filter_map(|(name, value)| Some([name, value.as_ref()?])).flatten();
        let rules = of_strings(self.templates.iter().flatten().chain(&self.meta).chain(settings));
        of_paths(&self.fields, &self.objects)
            + self.analyzers.as_ref().map_or(0, Analyzers::weight)
            + rules
            + self.options.0.as_deref().map_or(0, crate::MappingOptions::weight)
            + of_paths(&self.updated_fields.0, &[])
    }
}

impl crate::MappingOptions {
    /// Of all of them.
    pub fn weight(&self) -> usize {
        self.source.bytes() + of_strings(self.date_formats.iter().flatten())
    }
}

impl IndexTemplate {
    /// Of all of it.
    pub fn weight(&self) -> usize {
        self.definition.len()
            + self.schema.weight()
            + of_strings(self.aliases.iter().map(|alias| &alias.name))
            + self.aliases.iter().map(crate::Alias::option_bytes).sum::<usize>()
    }
}

impl Analyzers {
    /// Of all of them, with their synonyms expanded.
    pub fn weight(&self) -> usize {
        self.definition.len() + self.pipelines().map(of_pipeline).sum::<usize>()
    }
}

fn of_paths(fields: &[Field], objects: &[String]) -> usize {
    // An object's path may be kept again, if it is nested or has a rule for unknown fields.
    fields.iter().map(of_field).sum::<usize>() + 2 * of_strings(objects)
}

fn of_field(field: &Field) -> usize {
    let texts = field.options.iter().filter_map(|option| match option {
        FieldOption::SearchAnalyzer(text)
        | FieldOption::CopyTo(text)
        | FieldOption::DateFormat(text)
        | FieldOption::NullValue(text)
        | FieldOption::Similarity(text)
        | FieldOption::Context(text, _) => Some(text),
        _ => None,
    });
    of_strings([&field.name, &field.path].into_iter().chain(&field.analyzer).chain(texts))
}

fn of_pipeline(Pipeline { char_filters, tokenizer, filters, .. }: &Pipeline) -> usize {
    let of_char_filter = |filter: &CharFilter| match filter {
        CharFilter::StripHtml(tags) => of_strings(tags),
        CharFilter::Mapping(pairs) => of_strings(pairs.keys().chain(pairs.values())),
        CharFilter::Replace(replacement) => of_replacement(replacement),
    };
    let of_tokenizer = match tokenizer {
        Tokenizer::RunsOf(characters) | Tokenizer::RunsBetween(characters) | Tokenizer::Grams(_, Some(characters)) => {
            size_of::<char>() * characters.others.len()
        }
        Tokenizer::Split(pattern) | Tokenizer::Matches(pattern, _) => pattern.len(),
        _ => 0,
    };
    let contents = char_filters.iter().map(of_char_filter).chain(filters.iter().map(of_filter)).chain([of_tokenizer]);
    contents.map(|weight| 2 * WEIGHT_OF_A_STRING + weight).sum()
}

fn of_filter(filter: &WordFilter) -> usize {
    match filter {
        WordFilter::Edit(edit) | WordFilter::EditAndKeep(edit) => match edit {
            WordEdit::Elide(set) | WordEdit::Stop(set) | WordEdit::Protect(set) | WordEdit::KeepOnly(set) => {
                of_strings(&set.words)
            }
            WordEdit::ProtectMatches(pattern) => pattern.len(),
            WordEdit::OverrideStems(stems) => of_strings(stems.keys().chain(stems.values())),
            WordEdit::Replace(replacement) => of_replacement(replacement),
            _ => 0,
        },
        WordFilter::Synonyms(rules) => of_strings(rules.keys().chain(rules.values().flatten()).flatten()),
        WordFilter::FlatSynonyms(rules) | WordFilter::OrderedSynonyms(rules) => {
            of_strings(rules.keys().chain(rules.values().flatten()).flatten())
        }
        WordFilter::Capture { patterns, .. } => of_strings(patterns.iter().map(|(pattern, _)| pattern)),
        WordFilter::Decompound(how) => of_strings(&how.words),
        WordFilter::Delimit(how) => of_strings(&how.protected_words) + 2 * size_of::<char>() * how.classes.len(),
        _ => 0,
    }
}

fn of_replacement(replacement: &Replacement) -> usize {
    of_strings(replacement.pieces.iter().map(|(text, _)| text).chain([&replacement.pattern]))
}

fn of_strings<'a>(strings: impl IntoIterator<Item = &'a String>) -> usize {
    strings.into_iter().map(|string| WEIGHT_OF_A_STRING + string.len()).sum()
}

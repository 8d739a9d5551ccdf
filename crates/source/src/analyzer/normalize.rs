//! Normalizes a part of a word: a prefix, a piece of a pattern, a misspelled word or the end of a range.
//!
//! Such a text is not cut, stemmed or dropped. It goes whole through those stages of an analyzer that OpenSearch counts
//! as normalizing.

use super::char_filters::Filtered;
use super::{Analyzer, Token, TokenType, edits};
use epochal_json::Raw;
use epochal_model::cost::CostMeter;
use epochal_model::{CharFilter, Error, Schema, WordEdit, WordFilter};
use serde_json::Value as Json;
use std::cell::OnceCell;
use std::collections::{BTreeMap, BTreeSet};

/// The normalizing stages of an index's analyzers.
pub struct Normalizers<'a> {
    schema: &'a Schema,
    case_keepers: OnceCell<BTreeSet<String>>,
}

impl<'a> Normalizers<'a> {
    /// It is cheap to make, and keeps what it finds out for the next word.
    pub fn new(schema: &'a Schema) -> Normalizers<'a> {
        Normalizers { schema, case_keepers: OnceCell::new() }
    }

    /// Normalizes a text as the analyzer of this name does, if there is one. It fails if the meter runs out.
    pub fn apply(&self, name: &str, text: &str, meter: &CostMeter) -> Result<String, Error> {
        let analyzer = Analyzer::named(self.schema, name).unwrap_or(Analyzer::STANDARD);
        let mut text = text.to_owned();
        for filter in analyzer.char_filters.iter().filter(|filter| !matches!(filter, CharFilter::StripHtml(_))) {
            text = Filtered::new(analyzer.rules, std::slice::from_ref(filter), &text, meter)?.text().to_owned();
        }
        let keeps_case = self.case_keepers.get_or_init(|| case_keepers(self.schema)).contains(name);
        let mut buffer = String::new();
        for edit in analyzer.filters.iter().filter_map(normalizing_edit).skip(usize::from(keeps_case)) {
            meter.charge(text.len())?;
            let edited =
                edits::apply(analyzer.rules, edit, Token::new(&text, 0, 0..0, TokenType::Word), &mut buffer, meter)?;
            text = edited.map(|token| token.word.to_owned()).unwrap_or_default();
        }
        Ok(text)
    }
}

fn normalizing_edit(filter: &WordFilter) -> Option<&WordEdit> {
    use WordEdit::{Elide, FoldGerman, FoldToAscii, FoldWidth, Lowercase, Trim, Truncate, Uppercase};
    let (WordFilter::Edit(edit) | WordFilter::EditAndKeep(edit)) = filter else { return None };
    matches!(edit, Lowercase | Uppercase | FoldToAscii | FoldGerman | FoldWidth | Elide(_) | Trim | Truncate(_))
        .then_some(edit)
}

/// The analyzers whose first normalizing edit is to be left out. The type `snowball` and the tokenizer `lowercase` lower
/// the case of whole words only, and their pipelines look just like those with the filter, so this reads the settings.
fn case_keepers(schema: &Schema) -> BTreeSet<String> {
    // The other sections may hold long lists of words, and stay unparsed.
    let sections: BTreeMap<&str, Raw> = epochal_json::from_str(&schema.analyzers.definition).unwrap_or_default();
    let section = |name| sections.get(name).and_then(|text| text.get().parse().ok()).unwrap_or(Json::Null);
    let (analyzers, tokenizers) = (section("analyzer"), section("tokenizer"));
    let keeps_case = |analyzer: &Json| {
        let tokenizer = analyzer["tokenizer"].as_str().map(|name| tokenizers[name]["type"].as_str().unwrap_or(name));
        analyzer["type"] == "snowball" || tokenizer == Some("lowercase")
    };
    let defined = analyzers.as_object().into_iter().flatten().filter(|(_, analyzer)| keeps_case(analyzer));
    let built_in = analyzers["snowball"].is_null().then(|| "snowball".to_owned());
    defined.map(|(name, _)| name.clone()).chain(built_in).collect()
}

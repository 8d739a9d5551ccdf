//! Documents and mappings as JSON: what a source means to the index, and how it is edited and filtered.
//!
//! - [`parse_mapping`] turns a mapping into a [`Schema`](epochal_model::Schema), and [`render_mapping`] turns it back.
//! - [`Analysis`] checks a source against a schema, and finds its terms and covered values.
//! - [`Objects`] reads the record that an analysis makes of a document's nested objects.
//! - An [`Analyzer`] cuts a text into words, in the way that the index's settings ask.
//! - [`Discovery`] finds the fields that sources have and a schema lacks.
//! - [`merge()`] applies a partial update, and [`Projection`] picks out the fields that a reader asked for.
//! - [`words()`], [`parse_term`], [`parse_range`] and their kin read the values of a query as documents' values are read.
//!
//! Every replica runs this code on every write, so it is a pure function of its input, and no input makes it panic or
//! recurse without bound. Sources are read in place and never become a tree. The meanings are those of OpenSearch 3.
//!
//! ```
//! use epochal_source::{Analysis, merge, parse_mapping};
//!
//! let schema = parse_mapping(&serde_json::json!({"properties": {"title": {"type": "text"}}}))?;
//! let edited = merge(br#"{"title": "Pine table"}"#, br#"{"title": "Oak table, oak legs"}"#)?.expect("a change");
//!
//! let mut analysis = Analysis::default();
//! analysis.read(&schema, &edited)?;
//! let frequencies: Vec<u32> = analysis.terms().map(|(_, frequency)| frequency).collect();
//! assert_eq!(frequencies, [2, 1, 1]); // oak, table, legs
//! # Ok::<(), epochal_model::Error>(())
//! ```

mod address;
mod analysis;
mod analyzer;
mod copies;
mod date;
mod decimal;
mod doc_count;
mod document;
mod dynamic;
mod geo;
mod json;
mod mapping;
mod merge;
mod nested;
mod numbers;
mod obstacles;
mod omissions;
mod path_hashes;
mod projection;
mod structured;
mod templates;
mod terms;
mod value;
mod varieties;
pub mod vectors;
mod word_order;
mod words;

const _: () =
    assert!(char::UNICODE_VERSION.0 == 17, "words and scripts use the compiler's tables, and are rules of an epoch");

pub use address::{ADDRESS_ORDER, address_in_order, address_range, spell_address};
pub use analysis::{Analysis, Covered};
pub use analyzer::Substitution;
pub use analyzer::{
    Analyzer, MAX_BYTES_OF_AUTOMATA, MAX_SEARCH_COST, Normalizers, Purpose, Token, automaton_bytes, inspect_analysis,
    normalized, parse_analyzers, parse_restored_analyzers,
};
pub use copies::check_copies;
pub use date::{Date, Round};
pub use doc_count::check_doc_count;
pub use document::{
    field_values, flat_objects, flat_term, flat_values, lies_within, stored_values, texts, unfit_field,
};
pub use dynamic::{Discovery, Leave};
pub use geo::parse_point;
pub use json::without_lone_surrogates;
pub use mapping::{
    field_name, follow_default_search, parse_mapping, parse_mapping_change, parse_mapping_into, parse_mapping_with,
    prefer_default_search, render_mapping,
};
pub use merge::{merge, merge_metered};
pub use nested::{Location, NestedObject, NestedText, Objects, Values, locate_nested};
pub use numbers::{Numbers, new_numbers};
pub use obstacles::Obstacles;
pub use omissions::check_omissions;
pub use projection::{Projection, fields_left_out, hide_source};
pub use structured::{Completion, GAP, completion_keys, completions, context_term, contexts_of};
pub use value::{
    Notation, key_as_string, parse_keyword, parse_number, parse_range, parse_term, render_number, render_sort_value,
};
pub use varieties::has_late_prefixes;
pub use word_order::Occurrence;
pub use words::words;

/// As much of a client's text as an error should quote. Errors are stored and sent, and the text may be megabytes.
fn excerpt(text: &str) -> std::borrow::Cow<'_, str> {
    match text.char_indices().nth(100) {
        Some((end, _)) => format!("{}...", &text[..end]).into(),
        None => text.into(),
    }
}

//! The values that are read as one piece of JSON: features, and the inputs of completions.
//!
//! An input is analyzed into *keys*, one for each way to read it. Every beginning of a key is a term, so the inputs that
//! complete a text are one posting list, which is ranked by the column of their weights.

pub mod tree;

use crate::mapping::invalid;
use crate::{Analyzer, excerpt};
use epochal_model::cost::CostMeter;
use epochal_model::{Error, Field, FieldOption, Schema, Variety, feature};
use tree::Tree;

/// A [`Tree`] takes at most this much for a byte of its text.
const TREE_BYTE_COST: usize = 40;
const KEY_BYTE_COST: usize = 8;
const USUAL_INPUT_LENGTH: u32 = 50;
/// Synonyms multiply them.
const MAX_KEYS: usize = 64;
const MAX_KEY_CHARS: usize = 255;
const MAX_NAME_BYTES: usize = 1024;
const SEPARATOR: char = '\u{1f}';
/// What a word that the analyzer has dropped leaves in a key.
pub const GAP: char = '\u{1e}';

/// One text that a `completion` field can suggest.
pub struct Completion<'a> {
    /// As it was given.
    pub input: &'a str,
    /// The higher, the sooner.
    pub weight: u32,
    /// The name and the value of each.
    pub contexts: &'a [(&'a str, &'a str)],
    /// Whether it shares those with the one before it.
    pub repeats_contexts: bool,
}

/// What a structured value adds to its document.
pub(crate) enum Part<'a> {
    Term(&'a str),
    /// A term that it has had already, which only costs.
    Repeat,
    Number(i64),
    /// A feature's name and code.
    Code(&'a str, u16),
}

/// Visits the parts of a value, which is valid JSON.
pub(crate) fn read(
    schema: &Schema,
    field: &Field,
    json: &str,
    meter: &CostMeter,
    each: &mut dyn FnMut(Part) -> Result<(), Error>,
) -> Result<(), Error> {
    if field.variety() == Some(Variety::Vector) {
        return match json {
            "null" => Ok(()),
            crate::vectors::GAP => each(Part::Number(0)),
            _ => crate::vectors::parse(json, field, meter).and_then(|_| each(Part::Number(0))),
        };
    }
    meter.charge(TREE_BYTE_COST * json.len())?;
    if field.variety() != Some(Variety::Completion) {
        return features(field, &Tree::parse(json)?, each);
    }
    let analyzer = Analyzer::of_documents(schema, field);
    completions(field, json, |Completion { input, weight, contexts, repeats_contexts }| {
        each(Part::Number(weight.into()))?;
        for (name, value) in contexts {
            if repeats_contexts { each(Part::Repeat) } else { each(Part::Term(&context_term(name, value))) }?;
        }
        for key in completion_keys(field, analyzer, input, meter)? {
            key.char_indices().try_for_each(|(at, last)| each(Part::Term(&key[..at + last.len_utf8()])))?;
        }
        Ok(())
    })
}

fn features(field: &Field, tree: &Tree, each: &mut dyn FnMut(Part) -> Result<(), Error>) -> Result<(), Error> {
    let mut add = |name: &str, given: &Tree| {
        let value = given.text().ok().and_then(|text| text.parse::<f32>().ok());
        let value = value.map(|value| if field.has(&FieldOption::NegativeImpact) { 1.0 / value } else { value });
        let Some(value) = value.filter(|value| value.is_normal() && *value > 0.0 && name.len() <= MAX_NAME_BYTES)
        else {
            return Err(invalid(format!(
                "a feature needs a short name and a positive number, not [{}]",
                excerpt(&given.sample().to_string())
            )));
        };
        each(Part::Code(name, feature::code(value)))?;
        each(Part::Term(name))?;
        each(Part::Number(feature::base(name) + i64::from(feature::code(value))))
    };
    tree.items().try_for_each(|item| match item {
        _ if field.variety() == Some(Variety::RankFeature) => add("", item),
        Tree::Object(members) => {
            members.iter().filter(|(_, it)| !matches!(it, Tree::Null)).try_for_each(|(name, it)| add(name, it))
        }
        _ => Err(invalid("it must be an object of names and numbers".into())),
    })
}

/// Visits the inputs in a value of a `completion` field, once all of it is known to be sound.
pub fn completions<E: From<Error>>(
    field: &Field,
    json: &str,
    each: impl FnMut(Completion) -> Result<(), E>,
) -> Result<(), E> {
    let (tree, max_context_bytes) = (Tree::parse(json)?, 16 * json.len() + (64 << 10));
    visit_inputs::<Error>(field, &tree, max_context_bytes, |_| Ok(()))?;
    visit_inputs(field, &tree, max_context_bytes, each)
}

fn visit_inputs<E: From<Error>>(
    field: &Field,
    tree: &Tree,
    max_context_bytes: usize,
    mut each: impl FnMut(Completion) -> Result<(), E>,
) -> Result<(), E> {
    let needs_contexts = contexts_of(field).next().is_some() && contexts_of(field).all(|(_, path)| path.is_none());
    let max_chars = max_input_length(field) as usize;
    for item in tree.items() {
        let Entry { inputs, weight, contexts } = Entry::of(field, item)?;
        if contexts.is_empty() && needs_contexts {
            return Err(invalid("contexts are mandatory in a completion field that has them".into()).into());
        }
        let context_bytes: usize = contexts.iter().map(|(name, value)| name.len() + value.len()).sum();
        if inputs.items().count() * context_bytes > max_context_bytes {
            return Err(invalid("it has too many inputs for its contexts".into()).into());
        }
        let mut repeats_contexts = false;
        for input in inputs.items() {
            let input = input.text()?;
            if input.contains(['\0', SEPARATOR, GAP]) {
                return Err(invalid("an input may not have the characters 0x00, 0x1e or 0x1f".into()).into());
            }
            let input = &input[..input.char_indices().nth(max_chars).map_or(input.len(), |(end, _)| end)];
            if !input.trim().is_empty() {
                each(Completion { input, weight, contexts: &contexts, repeats_contexts })?;
                repeats_contexts = true;
            }
        }
    }
    Ok(())
}

/// Some inputs, with what they share.
struct Entry<'a> {
    inputs: &'a Tree,
    weight: u32,
    contexts: Vec<(&'a str, &'a str)>,
}

impl<'a> Entry<'a> {
    fn of(field: &Field, item: &'a Tree) -> Result<Entry<'a>, Error> {
        let mut entry = Entry { inputs: item, weight: 1, contexts: Vec::new() };
        let Tree::Object(members) = item else { return Ok(entry) };
        if let Some((key, _)) = members.iter().find(|(key, _)| !["input", "weight", "contexts"].contains(&&**key)) {
            return Err(invalid(format!(
                "unknown field name [{}], must be one of [input, weight, contexts]",
                excerpt(key)
            )));
        }
        entry.inputs = item.get("input").unwrap_or(&Tree::Null);
        if let Some(given) = item.get("weight") {
            let number = given.text()?.parse::<i32>().ok().and_then(|number| u32::try_from(number).ok());
            entry.weight =
                number.ok_or_else(|| invalid("[weight] must be a whole number from 0 to 2147483647".into()))?;
        }
        let contexts = match item.get("contexts") {
            Some(Tree::Object(contexts)) => contexts,
            Some(other) => return crate::mapping::as_object(&other.sample(), "contexts").map(|_| entry),
            None => return Ok(entry),
        };
        entry.contexts.reserve_exact(contexts.iter().map(|(_, values)| values.items().count()).sum());
        for (name, values) in contexts {
            if !contexts_of(field).any(|(known, _)| known == &**name) {
                return Err(invalid(format!("unknown context name [{}]", excerpt(name))));
            }
            values.items().try_for_each(|value| value.text().map(|value| entry.contexts.push((name, value))))?;
        }
        Ok(entry)
    }
}

/// The names of a completion's contexts, each with the path that it is taken from.
pub fn contexts_of(field: &Field) -> impl Iterator<Item = (&str, Option<&str>)> {
    field.options.iter().filter_map(|option| match option {
        FieldOption::Context(name, path) => Some((name.as_str(), path.as_deref())),
        _ => None,
    })
}

/// The term of the documents that have an input in this context.
pub fn context_term(name: &str, value: &str) -> String {
    format!("\0{name}\0{value}")
}

pub(crate) fn max_input_length(field: &Field) -> u32 {
    let given = field.options.iter().find_map(|option| match option {
        FieldOption::MaxInputLength(length) => Some(*length),
        _ => None,
    });
    given.unwrap_or(USUAL_INPUT_LENGTH)
}

/// The keys of an input, or of what has been typed of one.
pub fn completion_keys(field: &Field, analyzer: Analyzer, text: &str, meter: &CostMeter) -> Result<Vec<String>, Error> {
    // Each with the position at which it goes on.
    let mut keys: Vec<(String, u32)> = vec![(String::new(), 0)];
    let (mut open, mut position) = (Vec::new(), None);
    analyzer.run(text, meter, &mut |token| {
        if position.replace(token.position) != Some(token.position) {
            open = keys.extract_if(.., |(_, next)| *next <= token.position).collect();
        }
        for (start, next) in open.iter().take(MAX_KEYS.saturating_sub(keys.len())) {
            let mut key = start.clone();
            let gaps = if field.has(&FieldOption::NoGaps) { 0 } else { (token.position - next) as usize };
            for piece in std::iter::repeat_n(GAP.encode_utf8(&mut [0; 4]) as &str, gaps).chain([token.word]) {
                key.extend((!key.is_empty() && !field.has(&FieldOption::NoSeparators)).then_some(SEPARATOR));
                key.push_str(piece);
            }
            meter.charge(KEY_BYTE_COST * key.len())?;
            key.truncate(key.char_indices().nth(MAX_KEY_CHARS).map_or(key.len(), |(end, _)| end));
            keys.push((key, token.position + token.positions()));
        }
        Ok(())
    })?;
    Ok(keys.into_iter().map(|(key, _)| key).collect())
}

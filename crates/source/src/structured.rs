//! The values that are read as one piece of JSON: features, and the inputs of completions.
//!
//! An input is analyzed into *keys*, one for each way to read it. Every beginning of a key is a term, so the inputs that
//! complete a text are one posting list, which is ranked by the column of their weights.
use crate::mapping::invalid;
use crate::{Analyzer, excerpt, parse_keyword};
use epochal_model::cost::CostMeter;
use epochal_model::{Error, Field, FieldOption, Schema, Variety, feature};
use serde_json::Value as Json;

/// A tree of JSON takes this much for a byte of its text.
const TREE_BYTE_COST: usize = 40;
const KEY_BYTE_COST: usize = 8;
const USUAL_INPUT_LENGTH: u32 = 50;
/// Synonyms multiply them.
const MAX_KEYS: usize = 64;
const MAX_KEY_CHARS: usize = 255;
const MAX_NAME_BYTES: usize = 1024;
const SEPARATOR: char = '\u{1f}';
const GAP: char = '\u{1e}';

/// One text that a `completion` field can suggest.
pub struct Completion {
    /// As it was given.
    pub input: String,
    /// The higher, the sooner.
    pub weight: u32,
    /// The name and the value of each.
    pub contexts: Vec<(String, String)>,
}

/// What a structured value adds to its document.
pub(crate) enum Part<'a> {
    Term(&'a str),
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
    meter.charge(TREE_BYTE_COST * json.len())?;
    if field.variety() != Some(Variety::Completion) {
        return features(field, &tree(json)?, each);
    }
    let analyzer = Analyzer::of_documents(schema, field);
    for Completion { input, weight, contexts } in completions(field, json)? {
        each(Part::Number(weight.into()))?;
        contexts.iter().try_for_each(|(name, value)| each(Part::Term(&context_term(name, value))))?;
        for key in completion_keys(field, analyzer, &input, meter)? {
            key.char_indices().try_for_each(|(at, last)| each(Part::Term(&key[..at + last.len_utf8()])))?;
        }
    }
    Ok(())
}

fn tree(json: &str) -> Result<Json, Error> {
    serde_json::from_slice(&crate::without_lone_surrogates(json.as_bytes())).map_err(|error| invalid(error.to_string()))
}

fn items(json: &Json) -> impl Iterator<Item = &Json> + Clone {
    json.as_array().map_or(std::slice::from_ref(json), Vec::as_slice).iter().filter(|item| !item.is_null())
}

fn features(field: &Field, json: &Json, each: &mut dyn FnMut(Part) -> Result<(), Error>) -> Result<(), Error> {
    let mut add = |name: &str, given: &Json| {
        let value = parse_keyword(given).ok().and_then(|text| text.parse::<f32>().ok());
        let value = value.map(|value| if field.has(&FieldOption::NegativeImpact) { 1.0 / value } else { value });
        let Some(value) = value.filter(|value| value.is_normal() && *value > 0.0 && name.len() <= MAX_NAME_BYTES)
        else {
            return Err(invalid(format!(
                "a feature needs a short name and a positive number, not [{}]",
                excerpt(&given.to_string())
            )));
        };
        each(Part::Code(name, feature::code(value)))?;
        each(Part::Term(name))?;
        each(Part::Number(feature::base(name) + i64::from(feature::code(value))))
    };
    items(json).try_for_each(|item| match item {
        _ if field.variety() == Some(Variety::RankFeature) => add("", item),
        Json::Object(members) => {
            members.iter().filter(|(_, it)| !it.is_null()).try_for_each(|(name, it)| add(name, it))
        }
        _ => Err(invalid("it must be an object of names and numbers".into())),
    })
}

/// Reads a value of a `completion` field.
pub fn completions(field: &Field, json: &str) -> Result<Vec<Completion>, Error> {
    let names = Vec::from_iter(contexts_of(field));
    let text = |json: &Json| parse_keyword(json).map(String::from);
    let mut all = Vec::new();
    for item in items(&tree(json)?) {
        let (mut inputs, mut weight, mut contexts) = (item, 1, Vec::new());
        if let Json::Object(members) = item {
            if let Some(key) = members.keys().find(|key| !["input", "weight", "contexts"].contains(&key.as_str())) {
                return Err(invalid(format!(
                    "unknown field name [{}], must be one of [input, weight, contexts]",
                    excerpt(key)
                )));
            }
            inputs = &item["input"];
            if let Some(given) = members.get("weight") {
                let number = text(given)?.parse::<i32>().ok().and_then(|number| u32::try_from(number).ok());
                weight =
                    number.ok_or_else(|| invalid("[weight] must be a whole number from 0 to 2147483647".into()))?;
            }
            for (name, values) in members
                .get("contexts")
                .map(|it| crate::mapping::as_object(it, "contexts"))
                .transpose()?
                .into_iter()
                .flatten()
            {
                if !names.iter().any(|(known, _)| known == name) {
                    return Err(invalid(format!("unknown context name [{}]", excerpt(name))));
                }
                items(values).try_for_each(|value| text(value).map(|value| contexts.push((name.clone(), value))))?;
            }
        }
        if contexts.is_empty() && !names.is_empty() && names.iter().all(|(_, path)| path.is_none()) {
            return Err(invalid("contexts are mandatory in a completion field that has them".into()));
        }
        // Each input has a copy of the contexts.
        if items(inputs).count() * contexts.iter().map(|(name, value)| name.len() + value.len()).sum::<usize>()
            > 16 * json.len() + (64 << 10)
        {
            return Err(invalid("it has too many inputs for its contexts".into()));
        }
        for input in items(inputs) {
            let input = text(input)?;
            if input.contains(['\0', SEPARATOR, GAP]) {
                return Err(invalid("an input may not have the characters 0x00, 0x1e or 0x1f".into()));
            }
            let input = String::from_iter(input.chars().take(max_input_length(field) as usize));
            all.extend((!input.trim().is_empty()).then(|| Completion { input, weight, contexts: contexts.clone() }));
        }
    }
    Ok(all)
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

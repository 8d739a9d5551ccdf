//! `_analyze`: what an analyzer makes of some texts.

use super::pattern::Regex;
use super::settings::{Options, parse_unnamed};
use super::{Analyzer, MAX_SEARCH_COST, Token};
use crate::excerpt;
use crate::mapping::{as_object, invalid};
use epochal_model::cost::CostMeter;
use epochal_model::{AnalysisRules, Error, FieldKind, Pipeline, Schema};
use serde_json::{Value as Json, json};

const MAX_TOKENS: usize = 10_000;
const MAX_TEXT_BYTES: usize = 1 << 20;
/// So many positions lie between two values of a field.
const POSITION_GAP: u32 = 100;

/// Answers the body of an `_analyze` request, about an index if it has a schema. That takes a few milliseconds and
/// megabytes at most, beside reading the definitions in the request. Those follow `rules`, unless the index has its own.
pub fn inspect_analysis(schema: Option<&Schema>, request: &Json, rules: AnalysisRules) -> Result<Json, Error> {
    let options = Options::new("_analyze", as_object(request, "_analyze")?);
    let texts = options.strings("text")?.filter(|texts| !texts.is_empty());
    let texts = texts.ok_or_else(|| invalid("[text] is missing".into()))?;
    if texts.iter().map(|text| text.len() + 1).sum::<usize>() > MAX_TEXT_BYTES {
        return Err(invalid(format!("[text] is limited to {MAX_TEXT_BYTES} bytes")));
    }
    if options.flag("explain", false)? {
        return Err(invalid("[explain] is not supported in [_analyze]".into()));
    }
    let no_index = Schema::default();
    let has_index = schema.is_some();
    let schema = schema.unwrap_or(&no_index);
    let unnamed = parse_unnamed(&schema.analyzers, &options, rules)?;
    let _automata = Vec::from_iter(unnamed.iter().flat_map(Pipeline::patterns).map(Regex::lend));
    let names = (options.text("analyzer")?, options.text("normalizer")?, options.text("field")?);
    options.finish()?;

    let unknown = |what, name: &str| invalid(format!("failed to find {what} [{}]", excerpt(name)));
    let analyzer = match (&unnamed, names) {
        (Some(pipeline), (None, None, _)) => pipeline.into(),
        (Some(_), _) => return Err(invalid("an analyzer that has a name cannot be given other stages".into())),
        (None, (Some(name), ..)) => Analyzer::named(schema, &name).ok_or_else(|| unknown("analyzer", &name))?,
        (None, (_, Some(name), _)) => {
            Analyzer::normalizer(schema, &name).ok_or_else(|| unknown("normalizer", &name))?
        }
        (None, (_, _, Some(_))) if !has_index => return Err(invalid("analysis by [field] needs an index".into())),
        (None, (_, _, name)) => match name.and_then(|name| schema.find(&name)).map(|(_, field)| field) {
            None => Analyzer::named(schema, "default").unwrap_or(Analyzer::STANDARD),
            Some(field) if field.kind == FieldKind::Text => Analyzer::of_documents(schema, field),
            Some(field) if field.kind == FieldKind::Keyword => {
                Analyzer::of_keywords(schema, field).unwrap_or(Analyzer::KEYWORD)
            }
            Some(field) => return Err(invalid(format!("field [{}] is neither a text nor a keyword", field.name))),
        },
    };
    let gap = if has_index || unnamed.is_some() { POSITION_GAP } else { 0 };
    Ok(json!({"tokens": tokens(analyzer, &texts, gap)?}))
}

fn tokens(analyzer: Analyzer, texts: &[String], gap: u32) -> Result<Vec<Json>, Error> {
    let analyzer = Analyzer { has_wide_synonyms: analyzer.shingles == 0, ..analyzer };
    let meter = CostMeter::new(MAX_SEARCH_COST);
    let mut shown = Vec::new();
    let mut first_position = 0;
    let mut first_offset = 0;
    for text in texts {
        let offsets = utf16_offsets(text);
        let mut show = |token: Token| {
            if shown.len() == MAX_TOKENS {
                return Err(invalid(format!("[_analyze] is limited to {MAX_TOKENS} tokens")));
            }
            let mut json = json!({
                "token": token.word,
                "start_offset": first_offset + offsets[token.span.start],
                "end_offset": first_offset + offsets[token.span.end],
                "type": token.kind.name(),
                "position": first_position + token.position,
            });
            if token.positions > 1 {
                json["positionLength"] = token.positions.into();
            }
            shown.push(json);
            Ok(())
        };
        let positions = analyzer.run(text, &meter, &mut show).map_err(|error| match meter.is_over() {
            true => invalid("[text] is too costly to analyze; make it shorter".into()),
            false => error,
        })?;
        first_position += positions + gap;
        first_offset += offsets[text.len()] + 1;
    }
    Ok(shown)
}

/// For each offset in bytes, the one that Java would give.
fn utf16_offsets(text: &str) -> Vec<u32> {
    let mut offsets = Vec::with_capacity(text.len() + 1);
    let mut units = 0;
    for character in text.chars() {
        offsets.extend(std::iter::repeat_n(units, character.len_utf8()));
        units += character.len_utf16() as u32;
    }
    offsets.push(units);
    offsets
}

//! The `script` of a request: its source or the id of a stored one, and its parameters.

use crate::failure::{Failure, Result};
use crate::json::{self, Object};
use crate::meter::Meter;
use crate::numerals;
use epochal_compat::ClusterVersion;
use epochal_json::Raw;
use epochal_model::{Error, ErrorKind, OnFailure, Schema, ScriptResult, ScriptUse, SearchScript, WallTime};
use epochal_script::Runner;
use serde::Deserialize;
use serde_json::Value as Json;
use std::sync::Arc;

/// Every group that a search asks reads them.
const MAX_PARAMETER_BYTES: usize = 1 << 20;

/// Painless has no `options`, but clients send an empty object of them.
#[derive(Deserialize)]
#[serde(deny_unknown_fields, expecting = "an empty object")]
struct NoOptions {}

/// The script of a write. Its parameters are as they were written, since they may become part of documents.
pub struct Script<'a> {
    /// An error is that of its item alone.
    pub source: std::result::Result<String, Error>,
    /// The JSON of an object.
    pub params: &'a str,
}

impl<'a> Script<'a> {
    /// Also compiles it. One that is stored needs a meter that [has those](Meter::stored_scripts).
    pub fn of_write(text: Raw<'a>, meter: Meter) -> Result<Script<'a>> {
        #[derive(Default, Deserialize)]
        #[serde(deny_unknown_fields)]
        struct Parts<'a> {
            #[serde(alias = "inline")]
            source: Option<String>,
            id: Option<String>,
            lang: Option<String>,
            #[serde(borrow)]
            params: Option<Raw<'a>>,
            #[serde(rename = "options")]
            _options: Option<NoOptions>,
        }
        let parts = match text.get().starts_with('{') {
            true => epochal_json::from_str(text.get()),
            false => serde_json::from_str(text.get()).map(|source| Parts { source: Some(source), ..Parts::default() }),
        };
        let Parts { source, id, lang, params, .. } =
            parts.map_err(|error| Failure::malformed(format!("[script]: {error}")))?;
        let params = params.map_or("{}", Raw::get);
        if !params.starts_with('{') {
            return Err(Failure::malformed("the [params] of a [script] must be an object"));
        }
        let source = resolve(source, id, lang, meter)?.and_then(|source| {
            let program = epochal_script::compile(&source)?;
            program.check_variables(&["ctx"])?;
            if program.compares_vectors() {
                return Err(ErrorKind::Script.because("only the script of a search can compare vectors"));
            }
            Ok(source)
        });
        Ok(Script { source, params })
    }
}

/// The outer error is one of the request's form.
fn resolve(
    source: Option<String>,
    id: Option<String>,
    lang: Option<String>,
    meter: Meter,
) -> Result<std::result::Result<String, Error>> {
    check_language(lang.as_deref())?;
    let source = match (source, id) {
        (Some(source), None) => source,
        (None, Some(id)) => match meter.stored_scripts.ok_or_else(Failure::needs_stored_scripts)?.get(&id) {
            Some(source) if crate::pipeline::name_in(&id).is_none() => source.to_string(),
            _ => return Ok(Err(ErrorKind::ScriptMissing.because(format!("unable to find script [{id}]")))),
        },
        _ => return Err(Failure::illegal("a [script] needs either a [source] or an [id]")),
    };
    meter.spend(source.len()).map(|()| Ok(source))
}

/// Refuses all but Painless.
pub fn check_language(lang: Option<&str>) -> Result<()> {
    let other = lang.filter(|&lang| lang != "painless");
    other.map_or(Ok(()), |lang| Err(Failure::illegal(format!("the [lang] [{lang}] is not supported; use [painless]"))))
}

/// The script of a search, which may use these variables beside `params`.
pub fn of_search(script: Json, variables: &[&str], schema: &Schema, meter: Meter) -> Result<Arc<SearchScript>> {
    let mut script = Object::or_shorthand("script", "source", script)?;
    let source =
        script.read("source", json::string)?.map_or_else(|| script.read("inline", json::string), |it| Ok(Some(it)))?;
    let (id, lang) = (script.read("id", json::string)?, script.read("lang", json::string)?);
    let params = script.take("params").filter(|params| !params.is_null() && *params != Json::Array(Vec::new()));
    let mut params = Json::from(params.map(|params| json::members("params", params)).transpose()?.unwrap_or_default());
    if meter.cluster_version < ClusterVersion::V10 {
        numerals::make_strings(&mut params);
    }
    let params = numerals::write(&params);
    serde_json::from_value::<Option<NoOptions>>(script.take("options").unwrap_or_default())
        .map_err(|_| Failure::illegal("the [options] of a [script] must be empty"))?;
    script.finish()?;
    if params.len() > MAX_PARAMETER_BYTES {
        return Err(Failure::illegal("the [params] of a search's [script] are limited to 1 MB"));
    }
    let source = resolve(source, id, lang, meter)??;
    meter.spend(Runner::idle_bytes(&source, &params))?;
    if meter.cluster_version < ClusterVersion::V10 && epochal_script::compile(&source)?.compares_vectors() {
        return Err(Failure::needs_vectors("a function of vectors"));
    }
    let mut script = epochal_script::bind(&source, params, variables, schema, WallTime(meter.now()))?;
    if meter.hides_fields && script.fields.iter().any(|field| field.is_vector.0) {
        keep_from_vectors_left_out(&mut script, schema)?;
    }
    if script.reads_vectors.0 && !script.fields.iter().any(|field| field.is_vector.0) {
        return Err(ErrorKind::Script.because("a function of vectors needs a field of type [knn_vector]").into());
    }
    let program = epochal_script::compile(&source)?;
    let mut nested_vectors = script.fields.iter().filter(|field| field.is_vector.0 && schema.is_nested(field.id));
    if nested_vectors.any(|field| program.may_read(&field.name, &script.params)) {
        return Err(ErrorKind::Script
            .because("a script cannot read the vectors of nested objects; use a [knn]")
            .into());
    }
    meter.spend(script.fields.iter().map(|field| 4 * (size_of_val(field) + field.name.len())).sum())?;
    Ok(script.into())
}

/// A script could give all of a vector's values, which no sort or aggregation does.
fn keep_from_vectors_left_out(script: &mut SearchScript, schema: &Schema) -> Result<()> {
    let left_out = epochal_source::fields_left_out(schema);
    script.fields.retain(|field| !field.is_vector.0 || left_out.binary_search(&field.id).is_err());
    if script.reads_vectors.0 && !script.fields.iter().any(|field| field.is_vector.0) {
        let reason =
            "a [script] of this API key cannot read a vector that is left out of [_source]; use a [knn] or [knn_score]";
        return Err(ErrorKind::Forbidden.because(reason).into());
    }
    Ok(())
}

/// One that the engine is to run.
pub fn for_engine(script: Json, result: ScriptResult, schema: &Schema, meter: Meter) -> Result<Arc<ScriptUse>> {
    let variables = if result == ScriptResult::Match { &["doc"][..] } else { &["doc", "_score"] };
    let script = of_search(script, variables, schema, meter)?;
    if script.reads_documents && matches!(result, ScriptResult::Match | ScriptResult::Score) {
        let reason =
            "only the scripts of sorts and of [script_fields] can read [_id] or [_source]; use a field's doc values";
        return Err(ErrorKind::Script.because(reason).into());
    }
    let reads_vectors = script.reads_vectors.0;
    if reads_vectors && result == ScriptResult::Match {
        let reason = "a script that filters cannot read a vector; use [exists], or a [script_score] with a [min_score]";
        return Err(ErrorKind::Script.because(reason).into());
    }
    // A group may run it before the key's filter is decided. It could then tell of a hidden document by running out of steps.
    let runs_on_hits =
        matches!(result, ScriptResult::Number | ScriptResult::Text) && (script.reads_documents || script.reads_score);
    if meter.hides_documents && !runs_on_hits && !reads_vectors {
        let reason = "a [script] that filters, scores or sorts by doc values is refused to an API key with a filter";
        return Err(ErrorKind::Forbidden.because(reason).into());
    }
    Ok(ScriptUse::new(script, result, OnFailure::Stop))
}

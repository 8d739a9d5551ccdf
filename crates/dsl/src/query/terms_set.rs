//! `terms_set`: so many of some terms as a field of the document says, or a script.

use super::leaves::{Searched, between};
use super::scripts::CLAUSES_FOR_A_SCRIPT;
use super::{COPIES_OF_A_KEYWORD, Compiler, NO_CHOICE};
use crate::failure::{Failure, Result};
use crate::json::{self, Object};
use epochal_compat::ClusterVersion;
use epochal_model::{
    Bool, BoostMode, FieldId, FieldKind, Function, FunctionScore, Query, ScriptResult, ScriptUse, WeightedFunction,
};
use epochal_script::Runner;
use serde_json::json;
use std::sync::Arc;

/// How many of the terms a document must have. That is at least one, whatever this says.
enum Required {
    Field(FieldId),
    Script(Arc<ScriptUse>),
    /// What a script gives that reads no document.
    Always(usize),
}

impl Compiler<'_> {
    /// For each count of the terms, a document matches if it has so many and asks for no more.
    pub(super) fn terms_set(&mut self, name: &str, options: &mut Object) -> Result<Query> {
        let values = json::array("terms", options.require("terms")?)?;
        let required = self.required(options, values.len())?;
        let copies = if matches!(required, Required::Always(_)) { 1 } else { values.len() + 2 };
        self.add_clauses(values.len().saturating_mul(copies))?;
        let searched = self.look_up(name)?;
        let terms = values.iter().map(|value| {
            self.meter.spend(COPIES_OF_A_KEYWORD * copies * (name.len() + self.text(name, value)?.len()))?;
            self.equal_to(name, searched, value)
        });
        let terms: Vec<Query> = terms.collect::<Result<_>>()?;
        let having = |count| Bool { should: terms.clone(), minimum_should_match: count, ..Bool::default() };
        let at_least = |count: usize| match &required {
            Required::Field(counter) => {
                Bool { filter: vec![between(*counter, i64::MIN..=count as i64)], ..having(count) }
            }
            Required::Script(script) => Bool { must_not: vec![reaching(script, count + 1)], ..having(count) },
            Required::Always(_) => having(count),
        };
        Ok(match required {
            _ if terms.is_empty() => NO_CHOICE,
            Required::Always(count) if count > terms.len() => {
                Query::Bool(Bool { filter: vec![NO_CHOICE], ..having(1) })
            }
            Required::Always(count) => Query::Bool(having(count.max(1))),
            _ => {
                let should = (1..=terms.len()).map(at_least).map(Query::Bool).collect();
                let enough = Bool { should, minimum_should_match: 1, ..Bool::default() };
                Query::Bool(Bool { filter: vec![Query::Bool(enough)], ..having(1) })
            }
        })
    }

    fn required(&mut self, options: &mut Object, terms: usize) -> Result<Required> {
        let Some(script) = options.take("minimum_should_match_script") else {
            let name = json::string("minimum_should_match_field", options.require("minimum_should_match_field")?)?;
            let Searched::Number(counter, FieldKind::Integer | FieldKind::Long) = self.look_up(&name)? else {
                return Err(Failure::against_mapping(format!("[terms_set] needs [{name}] to be mapped as an integer")));
            };
            return Ok(Required::Field(counter));
        };
        if self.meter.cluster_version < ClusterVersion::V11 {
            return Err(Failure::malformed(
                "[minimum_should_match_script] needs cluster version 11; finish the upgrade",
            ));
        } else if options.take("minimum_should_match_field").is_some() {
            return Err(Failure::illegal("[terms_set] takes a field or a script for its minimum, and not both"));
        }
        let mut script = if script.is_object() { script } else { json!({"source": script}) };
        let params = Some(script["params"].take()).filter(|it| !it.is_null() && *it != json!([]));
        let mut params = params.map(|params| json::members("params", params)).transpose()?.unwrap_or_default();
        params.insert("num_terms".into(), terms.into());
        script["params"] = params.into();

        let bound = crate::script::of_search(script.clone(), &["doc"], self.schema, self.meter)?;
        let idle_bytes = Runner::idle_bytes(&bound.source, &bound.params);
        if bound.reads_vectors.0 {
            return Err(Failure::illegal("the script of a [terms_set] cannot read a vector"));
        } else if bound.fields.is_empty()
            && !bound.reads_documents
            && let Some(Ok(Some(count))) = Runner::new(bound)?.briefly(|it| it.number_of_bucket(Vec::new()))
        {
            return Ok(Required::Always(count as usize));
        }
        // Each count takes a script of its own.
        self.add_clauses(terms.saturating_sub(1).saturating_mul(CLAUSES_FOR_A_SCRIPT))?;
        self.meter.spend(terms * idle_bytes)?;
        self.compile_script(script, ScriptResult::Score).map(Required::Script)
    }
}

/// The documents for which a script gives at least so much.
fn reaching(script: &ScriptUse, least: usize) -> Query {
    let function = Function::Script(script.again(script.on_failure));
    Query::from(FunctionScore {
        functions: vec![WeightedFunction { filter: Query::All, function, weight: 1.0 }],
        boost_mode: BoostMode::Replace,
        min_score: Some(least as f32),
        ..FunctionScore::of(Query::All)
    })
}

//! Runs scripts on candidates' rows.
//!
//! Evaluating cannot fail in the middle of a scan, so a failure is kept with its script, and the pass ends with it. The
//! candidate may not even have been a match, which is for the [gateway](crate::gateway) to find out.

use super::candidates::{Candidates, Values};
use crate::functions::usable;
use crate::step::Pass;
use epochal_model::{Error, FieldId, OnFailure, ScriptResult, ScriptUse, ScriptedValues, SearchScript, Value};
use epochal_script::{DocValues, Runner};
use std::cell::Cell;

/// Of scripts, for the work of reading one row.
const COST_OF_A_ROW: u64 = 50;
/// No account is charged for their values.
const MAX_GATHERED_COLUMNS: usize = 8;

thread_local!(static SPENT: Cell<u64> = const { Cell::new(0) });

/// The work that scripts have done on this thread since it was last asked, in rows.
#[inline]
pub fn take_work() -> u64 {
    SPENT.take() / COST_OF_A_ROW
}

/// Counts the cost of a run, and abandons the step if its time is up.
#[inline]
fn spend(cost: u64) {
    SPENT.set(SPENT.get() + cost);
    epochal_store::count_values((cost / COST_OF_A_ROW) as usize);
}

/// The most that the interpreters of a pass hold between their runs.
pub fn idle_bytes(pass: &Pass) -> usize {
    let of = |script: &SearchScript| Runner::idle_bytes(&script.source, &script.params);
    let scripted = pass.goal.aggregations.iter().filter_map(|it| it.script.0.as_ref());
    let mut bytes = scripted.map(|it| of(&it.script)).sum();
    crate::scripts::any(&pass.condition, &pass.score, &pass.goal.sort, &mut |it| {
        bytes += of(&it.script);
        false
    });
    bytes
}

/// Fails if a script of the pass has.
pub fn check(pass: &Pass) -> Result<(), Error> {
    let mut failure = None;
    crate::scripts::any(&pass.condition, &pass.score, &pass.goal.sort, &mut |script| {
        failure = script.failure.get();
        failure.is_some()
    });
    failure.cloned().map_or(Ok(()), Err)
}

/// Whether each candidate matches.
pub fn test(script: &ScriptUse, of: &Candidates) -> Vec<bool> {
    let results = map(script, of, |runner, row, _| match script.result {
        ScriptResult::Match => runner.test(row),
        ScriptResult::Text => runner.string(row, 0.0).map(|_| true),
        ScriptResult::Score | ScriptResult::Number => runner.number(row, 0.0).map(|_| true),
    });
    results
        .into_iter()
        .map(|it| if script.on_failure == OnFailure::Match { it.is_none() } else { it == Some(true) })
        .collect()
}

/// A script need not rise with the score, so while that is open, nothing bounds its value.
pub fn scores(script: &ScriptUse, of: &Candidates, scores: &Values<f64>, are_open: &Values<bool>) -> Vec<f64> {
    let results = map(script, of, |runner, row, place| match are_open.get(place) {
        true => Ok(f64::INFINITY),
        false => runner.score(row, (scores.get(place) as f32).into()),
    });
    let value = |(place, result): (usize, Option<f64>)| match script.on_failure {
        OnFailure::Match => f64::from(result.is_none() || are_open.get(place)),
        _ => usable(result.unwrap_or(0.0)),
    };
    results.into_iter().enumerate().map(value).collect()
}

/// Each candidate's sort value.
pub fn values(script: &ScriptUse, of: &Candidates) -> Vec<Option<Value>> {
    map(script, of, |runner, row, _| runner.sort_value(row, 0.0, script.result))
}

/// Visits the values that an aggregation's script gives for each match, for as long as `each` wants more.
pub fn each_values(
    runner: &mut Runner,
    wanted: &ScriptedValues,
    matches: &Candidates,
    mut each: impl FnMut(&mut Vec<Value>) -> bool,
) -> Result<(), Error> {
    let (mut row, mut values) = (Row::new(matches), Vec::new());
    for place in 0..matches.len() {
        row.place = place;
        values.clear();
        spend(runner.values(&mut row, wanted, &mut values)?);
        if !each(&mut values) {
            break;
        }
    }
    Ok(())
}

/// `None` where the script fails.
fn map<T>(
    script: &ScriptUse,
    of: &Candidates,
    mut run: impl FnMut(&mut Runner, &mut Row, usize) -> Result<T, Error>,
) -> Vec<Option<T>> {
    let idle = script.idle.lock().ok().and_then(|mut idle| idle.pop()?.downcast::<Runner>().ok());
    let runner =
        idle.map_or_else(|| Runner::new(script.script.clone()).inspect(|it| spend(it.cost())).map(Box::new), Ok);
    let mut runner = runner.map_err(|error| script.failure.set(error)).ok();
    let mut row = Row::new(of);
    let results = (0..of.len()).map(|place| {
        let runner = runner.as_mut().filter(|_| script.failure.get().is_none())?;
        row.place = place;
        let is_limited_by_document = script.is_limited_by_document.0;
        if is_limited_by_document {
            runner.renew_credit();
        }
        let result = run(runner, &mut row, place);
        spend(runner.cost());
        let ends_pass = script.on_failure == OnFailure::Stop || runner.is_exhausted() && !is_limited_by_document;
        result.map_err(|error| ends_pass.then(|| script.failure.set(error))).ok()
    });
    let results = results.collect();
    if let (Ok(mut idle), Some(runner)) = (script.idle.lock(), runner) {
        idle.push(runner);
    }
    results
}

struct Row<'c, 'a> {
    of: &'c Candidates<'a>,
    place: usize,
    /// The first few that the script has read, for all the candidates.
    columns: Vec<(FieldId, Vec<Option<i64>>)>,
    keyword: Vec<u8>,
}

impl<'c, 'a> Row<'c, 'a> {
    fn new(of: &'c Candidates<'a>) -> Row<'c, 'a> {
        Row { of, place: 0, columns: Vec::new(), keyword: Vec::new() }
    }

    #[cold]
    fn read_numbers(&mut self, field: FieldId, each: &mut dyn FnMut(i64)) {
        let Some(numbers) = self.of.part.numbers(field.column()) else { return };
        if numbers.is_multi_valued() || self.columns.len() == MAX_GATHERED_COLUMNS {
            return numbers.each(&[self.of.rows()[self.place]], |_, number| each(number));
        }
        self.columns.push((field, super::columns::pick(numbers, epochal_model::SortMode::Min, self.of)));
        self.numbers(field, each);
    }
}

impl DocValues for Row<'_, '_> {
    #[inline]
    fn numbers(&mut self, field: FieldId, each: &mut dyn FnMut(i64)) {
        match self.columns.iter().find(|(own, _)| *own == field) {
            Some((_, values)) => values[self.place].into_iter().for_each(each),
            None => self.read_numbers(field, each),
        }
    }

    fn keywords(&mut self, field: FieldId, each: &mut dyn FnMut(&[u8])) {
        let Some(keywords) = self.of.part.keywords(field.column()) else { return };
        let mut ordinals = smallvec::SmallVec::<[u32; 8]>::new();
        keywords.ordinals().each(&[self.of.rows()[self.place]], |_, ordinal| ordinals.push(ordinal as u32));
        for ordinal in ordinals {
            self.keyword.clear();
            keywords.keyword(ordinal, &mut self.keyword);
            each(&self.keyword);
        }
    }
}

//! Scripts that read one document after another, by way of `doc`.

use crate::dates::Class;
use crate::formula::Formula;
use crate::heap::{ELEMENT, Heap, MAX_IDLE_BYTES, Outcome, Span, Value};
use crate::machine::Machine;
use crate::tree::{Method as M, Type};
use crate::{Fault, MAX_RUN_COST, Program, compile};
use epochal_compat::Since;
use epochal_model::{
    Error, ErrorKind, FieldId, FieldKind, GeoPoint, Schema, ScriptField, ScriptResult, ScriptedValues, SearchScript,
    WallTime, number,
};
use std::sync::Arc;

/// What one document may cost on average, which is about 50 µs,
const COST_OF_A_DOCUMENT: u64 = 50_000;
/// and what some may cost beyond that.
const MAX_CREDIT: u64 = 10_000_000;
/// Thousands are held at once.
const MAX_SORT_BYTES: usize = 4096;
/// For each byte of a source that a script reads.
const CREDIT_FOR_A_BYTE: u64 = 100;
/// Each byte of a script may be a node.
const TREE_BYTES_FOR_A_BYTE: usize = 64;

/// One document, as a script reads it.
pub trait DocValues {
    /// Gives a field's encoded numbers, which ascend.
    fn numbers(&mut self, field: FieldId, each: &mut dyn FnMut(i64));

    /// The first of those.
    fn first_number(&mut self, field: FieldId) -> Option<i64> {
        let mut first = None;
        self.numbers(field, &mut |number| first = first.or(Some(number)));
        first
    }

    /// How many they are.
    fn count_numbers(&mut self, field: FieldId) -> usize {
        let mut count = 0;
        self.numbers(field, &mut |_| count += 1);
        count
    }

    /// Gives a field's distinct keywords, in any order.
    fn keywords(&mut self, field: FieldId, each: &mut dyn FnMut(&[u8]));

    /// Its vector in a field, which is empty if it has none. `None` where vectors cannot be read.
    fn vector(&mut self, _: FieldId) -> Option<&[f32]> {
        None
    }

    /// Its id and its source, if the script [reads those](SearchScript::reads_documents).
    fn stored(&self) -> Option<(&str, &[u8])> {
        None
    }
}

/// Compiles the script of a search, and finds the fields that it can reach. `params` is the JSON of an object.
pub fn bind(
    source: &str,
    params: String,
    variables: &[&str],
    schema: &Schema,
    now: WallTime,
) -> Result<SearchScript, Error> {
    let program = compile(source)?;
    program.check_variables(variables)?;
    program.check_flaws()?;
    let names = program.names().map(std::collections::BTreeSet::from_iter);
    let reachable = schema.iter().filter(|(_, field)| names.as_ref().is_none_or(|names| names.contains(&field.name)));
    let mut fields = Vec::from_iter(reachable.map(|(id, field)| ScriptField {
        name: field.name.clone(),
        id,
        kind: (field.doc_values && !field.flat).then_some(field.kind),
        is_nested: schema.nested_around(&field.name).is_some(),
        is_vector: Since(field.vector().is_some()),
    }));
    fields.sort_by(|a, b| a.name.cmp(&b.name));
    let reads_id =
        program.first_uses[2].is_some() && (program.mentions_id || names.is_none() && params.contains(r#""_id""#));
    let reaches_vector = fields.iter().any(|it| it.is_vector.0 && program.may_read(&it.name, &params));
    Ok(SearchScript {
        reads_vectors: Since(program.compares_vectors || reaches_vector),
        source: source.into(),
        params,
        now,
        fields,
        reads_score: program.first_uses[3].is_some(),
        reads_documents: reads_id || program.mentions_source,
        reads_source: program.mentions_source,
        has_rules_of_9: Since(true),
    })
}

/// Runs a search's script on any number of documents.
pub struct Runner {
    program: Arc<Program>,
    script: Arc<SearchScript>,
    heap: Heap,
    params: Value,
    formula: Option<Formula>,
    credit: u64,
    max_cost: u64,
    is_exhausted: bool,
    /// The `_value` of the next run, as a field of this kind has it.
    value: Option<(FieldKind, epochal_model::Value)>,
    /// What the next run has among its `params` too.
    metrics: Vec<(String, Option<f64>)>,
}

/// For a script that reads none.
struct NoDocument;

impl DocValues for NoDocument {
    fn numbers(&mut self, _: FieldId, _: &mut dyn FnMut(i64)) {}

    fn keywords(&mut self, _: FieldId, _: &mut dyn FnMut(&[u8])) {}
}

pub struct Document<'a> {
    fields: &'a [ScriptField],
    values: &'a mut dyn DocValues,
    /// The field that was read last, which is as a rule the next one too.
    last: Option<(Span, Value)>,
}

impl Runner {
    /// The most that a [brief](Runner::briefly) run costs.
    pub const BRIEF: u64 = 2 * COST_OF_A_DOCUMENT;

    /// The most that one holds between its runs, with its script's tree and its parameters.
    pub fn idle_bytes(source: &str, params: &str) -> usize {
        let expansion = |byte| match byte {
            b'[' | b'{' | b':' => 200,
            b',' => ELEMENT,
            _ => 4,
        };
        MAX_IDLE_BYTES + TREE_BYTES_FOR_A_BYTE * source.len() + params.bytes().map(expansion).sum::<usize>()
    }

    /// The most that a run may cost, on a document whose source has so many bytes.
    pub fn max_cost(&self, source_bytes: usize) -> u64 {
        MAX_RUN_COST
            .min(MAX_CREDIT + if self.script.reads_source { CREDIT_FOR_A_BYTE * source_bytes as u64 } else { 0 })
    }

    /// Makes one run if that is brief. Otherwise it is as if none had been tried.
    pub fn briefly<T>(&mut self, run: impl FnOnce(&mut Runner) -> T) -> Option<T> {
        let credit = self.credit;
        self.max_cost = Runner::BRIEF;
        let outcome = run(self);
        self.max_cost = MAX_RUN_COST;
        if self.is_exhausted {
            self.credit = credit;
            return None;
        }
        Some(outcome)
    }

    /// Reads the parameters.
    pub fn new(script: Arc<SearchScript>) -> Result<Runner, Error> {
        if !script.has_rules_of_9.0 {
            let reason =
                "this point in time is from before the last upgrade, and its scripts cannot be run; open another";
            return Err(ErrorKind::Script.because(reason));
        }
        let program = compile(&script.source)?;
        let mut heap = Heap::new(&program.text, script.params.len(), MAX_RUN_COST);
        let params = heap.read_json(script.params.as_bytes()).map_err(|fault| fault.into_error("runtime", ""))?;
        heap.keep();
        let formula =
            (!script.reads_source).then(|| Formula::of(&program, &script.fields, &mut heap, params)).flatten();
        Ok(Runner {
            program,
            script,
            heap,
            params,
            formula,
            credit: MAX_CREDIT,
            max_cost: MAX_RUN_COST,
            is_exhausted: false,
            value: None,
            metrics: Vec::new(),
        })
    }

    /// What the last run has cost, or else reading the parameters.
    pub fn cost(&self) -> u64 {
        self.heap.spent
    }

    /// Whether the last run failed for its cost, which the earlier ones have a part in.
    pub fn is_exhausted(&self) -> bool {
        self.is_exhausted
    }

    /// Gives the next run the limit of a first one, whatever the earlier ones have cost.
    pub fn renew_credit(&mut self) {
        self.credit = MAX_CREDIT;
    }

    /// For a filter.
    pub fn test(&mut self, of: &mut dyn DocValues) -> Result<bool, Error> {
        self.run(of, 0.0, |_, value| if value == Value::Void { Ok(false) } else { value.to_boolean() })
    }

    /// For a score, or a sort by numbers.
    pub fn number(&mut self, of: &mut dyn DocValues, score: f64) -> Result<f64, Error> {
        self.run(
            of,
            score,
            |heap, value| if value == Value::Void { Ok(0.0) } else { rounded(heap, value)?.to_double() },
        )
    }

    /// For a sort of either kind.
    pub fn sort_value(
        &mut self,
        of: &mut dyn DocValues,
        score: f64,
        kind: ScriptResult,
    ) -> Result<epochal_model::Value, Error> {
        if kind == ScriptResult::Text {
            return self.string(of, score).map(epochal_model::Value::Keyword);
        }
        // The sign of a NaN depends on the processor.
        self.number(of, score)
            .map(|it| epochal_model::Value::Number(number::from_f64(if it.is_nan() { f64::NAN } else { it })))
    }

    /// For a sort by strings.
    pub fn string(&mut self, of: &mut dyn DocValues, score: f64) -> Result<String, Error> {
        self.run(of, score, |heap, value| match value {
            Value::Null | Value::Void => Err(Fault::cast(value, "String")),
            _ => heap.printed(value).and_then(|text| match text.len() {
                ..=MAX_SORT_BYTES => Ok(text),
                _ => Err(Fault::new(format!("a string to sort by is limited to {MAX_SORT_BYTES} bytes"))),
            }),
        })
    }

    /// For a field of a hit: a JSON array of its values.
    pub fn json(&mut self, of: &mut dyn DocValues) -> Result<Vec<u8>, Error> {
        self.run(of, 0.0, |heap, value| {
            let is_list = matches!(value, Value::List(_) | Value::View(..) | Value::Field(_));
            let (list, mut out) = (if is_list { value } else { Value::List(heap.new_list(vec![value])?) }, Vec::new());
            heap.write_json(list, &mut out, 0).map(|()| out)
        })
    }

    /// For an aggregation: appends a document's values, and gives what they have cost.
    pub fn values(
        &mut self,
        of: &mut dyn DocValues,
        wanted: &ScriptedValues,
        out: &mut Vec<epochal_model::Value>,
    ) -> Result<u64, Error> {
        use epochal_model::Value::{Keyword, Number};
        let mut append = |heap: &mut Heap, given: Value| {
            let is_list = matches!(given, Value::List(_) | Value::View(..) | Value::Field(_));
            let items = if is_list { &heap.items(given)?[..] } else { &[given] };
            for &item in items.iter().filter(|item| !matches!(item, Value::Null | Value::Void)) {
                out.push(match (wanted.kind, item) {
                    (FieldKind::Keyword, _) => Keyword(heap.printed(item)?),
                    (FieldKind::Long, Value::Long(whole) | Value::Date(whole, ..)) => Number(whole),
                    (FieldKind::Long, _) => Number(as_metric(rounded(heap, item)?)? as i64),
                    _ => Number(number::from_f64(as_metric(rounded(heap, item)?)?)),
                });
            }
            Ok(())
        };
        let Some((field, kind)) = wanted.field else { return self.run(of, 0.0, append).map(|()| self.cost()) };
        let (mut own, mut cost) = (Vec::new(), 0);
        match kind {
            FieldKind::Keyword => of.keywords(field, &mut |it| own.push(Keyword(String::from_utf8_lossy(it).into()))),
            _ => of.numbers(field, &mut |it| own.push(Number(it))),
        }
        for value in own {
            self.value = Some((kind, value));
            self.run(of, 0.0, &mut append)?;
            cost += self.cost();
            if cost > MAX_CREDIT {
                return Err(ErrorKind::Script.because("a script is too costly for all the values of one document"));
            }
        }
        Ok(cost)
    }

    /// For a `bucket_script`, whose `params` also have some of a bucket's metrics.
    pub fn number_of_bucket(&mut self, metrics: Vec<(String, Option<f64>)>) -> Result<Option<f64>, Error> {
        self.metrics = metrics;
        self.run(&mut NoDocument, 0.0, |_, it| {
            (!matches!(it, Value::Null | Value::Void)).then(|| it.to_double()).transpose()
        })
    }

    /// Likewise for a `bucket_selector`.
    pub fn test_bucket(&mut self, metrics: Vec<(String, Option<f64>)>) -> Result<bool, Error> {
        self.metrics = metrics;
        self.test(&mut NoDocument)
    }

    fn run<T>(
        &mut self,
        values: &mut dyn DocValues,
        score: f64,
        finish: impl FnOnce(&mut Heap, Value) -> Outcome<T>,
    ) -> Result<T, Error> {
        let Runner { program, script, heap, credit, value, metrics, .. } = self;
        if let Some(formula) = self.formula.as_ref().filter(|_| metrics.is_empty())
            && let Some(result) = formula.value(values, score)
            // To print a list of the parameters, say, may cost any amount.
            && (result.as_double().is_some() || matches!(result, Value::Boolean(_)))
        {
            heap.begin(COST_OF_A_DOCUMENT);
            (heap.spent, self.is_exhausted) = (formula.cost, false);
            let result = finish(heap, result);
            if heap.spent > formula.cost {
                heap.release();
            }
            return result.map_err(|fault| fault.into_error("runtime", &program.source));
        }
        let source = values.stored().map(|(_, source)| source).filter(|_| script.reads_source);
        *credit = MAX_CREDIT.min(*credit + COST_OF_A_DOCUMENT);
        *credit += CREDIT_FOR_A_BYTE * source.map_or(0, |it| it.len() as u64);
        heap.begin(self.max_cost.min(*credit));
        let params = source.map_or(Ok(self.params), |source| {
            let (params, key, source) = (heap.new_map()?, heap.string("_source")?, heap.read_json(source)?);
            heap.of_collection(Value::Map(params), M::putAll, &[self.params])?;
            heap.put(params, key, source).map(|_| Value::Map(params))
        });
        let result = heap.run(|heap| {
            let params = params?;
            let params = if metrics.is_empty() { params } else { with_metrics(heap, params, std::mem::take(metrics))? };
            let value = match value.take() {
                None => Value::Null,
                Some((_, epochal_model::Value::Keyword(keyword))) => heap.string(&keyword)?,
                Some((kind, epochal_model::Value::Number(encoded))) => Value::double(number::decode(kind, encoded)),
            };
            let document = Document { fields: &script.fields, values, last: None };
            let globals = [params, value, Value::Doc, Value::double(score)];
            let value = Machine::new(program, heap, Some(document), script.now.0).run(globals)?;
            finish(heap, value)
        });
        heap.release();
        *credit = credit.saturating_sub(heap.spent);
        self.is_exhausted = heap.spent > heap.limit;
        result.map_err(|fault| fault.into_error("runtime", &program.source))
    }

    /// For a score, which OpenSearch refuses unless it is a number that is not negative.
    pub fn score(&mut self, of: &mut dyn DocValues, score: f64) -> Result<f64, Error> {
        let score = self.number(of, score)?;
        let reason = || format!("a script must not give a negative or undefined score, but gave [{score}]");
        if score >= 0.0 { Ok(score) } else { Err(ErrorKind::Script.because(reason())) }
    }
}

impl Machine<'_> {
    /// `doc[name]`.
    pub fn field(&mut self, name: Value) -> Outcome<Value> {
        let (Value::Text(name, _), Some(document)) = (name, &mut self.document) else {
            return Err(Fault::cast(name, "String"));
        };
        let heap = &mut *self.heap;
        heap.charge(40 + name.len as usize)?;
        if let Some((_, field)) = document.last.filter(|&(last, _)| heap.str(last) == heap.str(name)) {
            return Ok(field);
        }
        let (start, text_before) = (heap.doc_values.len(), heap.text.len());
        match document.find(heap.str(name)) {
            Some(ScriptField { is_nested: true, .. }) => {}
            Some(&ScriptField { id, is_vector: Since(true), .. }) => {
                heap.doc_values.extend((!document.vector(id)?.is_empty()).then_some(Value::Vector(id)));
            }
            Some(&ScriptField { id, kind: Some(FieldKind::Keyword), .. }) => {
                document.values.keywords(id, &mut |keyword| push_keyword(heap, &String::from_utf8_lossy(keyword)));
                let text = |it: &Value| if let Value::Text(span, _) = it { &heap.text[span.range()] } else { "" };
                heap.doc_values[start..].sort_unstable_by(|a, b| text(a).cmp(text(b)));
            }
            Some(&ScriptField { id, kind: Some(kind), .. }) => document.values.numbers(id, &mut |it| {
                let value = match decode(kind, it) {
                    _ if kind == FieldKind::Date => Value::Date(it, 0, Class::Zoned),
                    Some(value) => value,
                    None => {
                        // The spaces set its spelling apart from the text around it.
                        let spelled = push_text(heap, &format!(" {} ", number::to_u64(it)));
                        Value::Double(number::decode(kind, it), spelled.start + 1)
                    }
                };
                heap.doc_values.push(value);
            }),
            Some(ScriptField { name, .. }) => {
                return Err(Fault::new(format!("[{name}] has no doc_values; use a keyword or a number")));
            }
            None => match document.values.stored().filter(|_| heap.str(name) == "_id") {
                Some((id, _)) => push_keyword(heap, id),
                None => return Err(Fault::new(format!("No field found for [{}] in mapping", heap.str(name)))),
            },
        }
        let len = heap.doc_values.len() - start;
        heap.charge(60 + 40 * len + 2 * (heap.text.len() - text_before))?;
        let field = Value::Field(Span { start: start as u32, len: len as u32 });
        document.last = Some((name, field));
        Ok(field)
    }

    pub fn of_document(&mut self, owner: Value, method: M, arguments: &[Value]) -> Outcome<Option<Value>> {
        let missing = || {
            Fault::new(
                "A document doesn't have a value for a field! Use doc[<field>].size()==0 to check if a document is missing a field!",
            )
        };
        let first = self.heap.slice(owner).and_then(|values| values.first().copied());
        let first = || first.ok_or_else(missing);
        Ok(Some(match (owner, method, arguments) {
            (Value::Doc, M::get, &[name]) => self.field(name)?,
            (Value::Doc, M::containsKey, &[Value::Text(name, _)]) => {
                self.heap.charge(40 + name.len as usize)?;
                let name = self.heap.str(name);
                Value::Boolean(name == "_id" || self.document.as_ref().is_some_and(|it| it.find(name).is_some()))
            }
            (_, M::getValue, []) => match first()? {
                Value::Vector(field) => self.values_of_vector(field)?,
                value => value,
            },
            (_, M::getLat | M::getLon, []) => self.call(first()?, method, &[])?,
            (_, M::arcDistance, [lat, lon]) => {
                let Value::Point(point) = first()? else { return Ok(None) };
                Value::double(
                    GeoPoint::decode(point).distance_to(GeoPoint { lat: lat.to_double()?, lon: lon.to_double()? }),
                )
            }
            _ => return self.heap.of_collection(owner, method, arguments),
        }))
    }
}

impl<'a> Document<'a> {
    /// It is empty if the document has none.
    pub fn vector(&mut self, field: FieldId) -> Outcome<&[f32]> {
        let elsewhere = || Fault::new("only the scripts of scores, of sorts and of [script_fields] can read a vector");
        self.values.vector(field).ok_or_else(elsewhere)
    }

    fn find(&self, name: &str) -> Option<&'a ScriptField> {
        self.fields.binary_search_by(|field| field.name.as_str().cmp(name)).ok().map(|place| &self.fields[place])
    }
}

fn with_metrics(heap: &mut Heap, params: Value, metrics: Vec<(String, Option<f64>)>) -> Outcome<Value> {
    let all = heap.new_map()?;
    heap.of_collection(Value::Map(all), M::putAll, &[params])?;
    for (name, metric) in metrics {
        let name = heap.string(&name)?;
        heap.put(all, name, metric.map_or(Value::Null, Value::double))?;
    }
    Ok(Value::Map(all))
}

/// Sums are exact, which they can be only of finite numbers.
fn as_metric(value: Value) -> Outcome<f64> {
    let number = match value {
        Value::Date(millis, ..) => millis as f64,
        Value::Boolean(flag) => f64::from(flag),
        _ => value.to_double()?,
    };
    if number.is_finite() {
        Ok(number)
    } else {
        Err(Fault::new("an infinite or undefined number cannot be aggregated"))
    }
}

fn push_keyword(heap: &mut Heap, keyword: &str) {
    let keyword = push_text(heap, keyword);
    heap.doc_values.push(Value::Text(keyword, 0));
}

fn push_text(heap: &mut Heap, text: &str) -> Span {
    let span = Span { start: heap.text.len() as u32, len: text.len() as u32 };
    heap.text.push_str(text);
    span
}

/// A result that is wanted as a double may be a whole number of any size.
fn rounded(heap: &mut Heap, value: Value) -> Outcome<Value> {
    if let Value::BigInteger(digits) = value { heap.parse_number(Type::double, digits) } else { Ok(value) }
}

/// `None` for a whole number that no `long` can hold.
#[inline]
pub fn decode(kind: FieldKind, encoded: i64) -> Option<Value> {
    Some(match kind {
        FieldKind::Float | FieldKind::Double => Value::double(number::to_f64(encoded)),
        FieldKind::UnsignedLong => Value::Long(number::to_u64(encoded).try_into().ok()?),
        FieldKind::Date => Value::Date(encoded, 0, Class::Zoned),
        FieldKind::Boolean => Value::Boolean(encoded != 0),
        FieldKind::GeoPoint => Value::Point(encoded),
        _ => Value::Long(encoded),
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    const FIELDS: [(&str, FieldKind); 4] =
        [("at", FieldKind::Date), ("on", FieldKind::Boolean), ("p", FieldKind::Integer), ("r", FieldKind::Double)];

    struct Numbers([Vec<i64>; 4]);

    impl DocValues for Numbers {
        fn numbers(&mut self, field: FieldId, each: &mut dyn FnMut(i64)) {
            self.0[usize::from(field.0)].iter().copied().for_each(each);
        }

        fn keywords(&mut self, _: FieldId, _: &mut dyn FnMut(&[u8])) {}
    }

    fn expression(rng: &mut fastrand::Rng, depth: u32) -> String {
        const LEAVES: &str = "doc['p'].value doc['r'].value doc['on'].value doc['at'].value.millis doc['at'].value \
            doc[params.f].getValue() doc['p'].size() doc['r'].empty doc['at'].value.toInstant().toEpochMilli() _score \
            params.n params['x'] params.m.n params.none params.f 0 3 2L 1.5f 0.1 true null";
        const FORMS: &str = "(#+#) (#-#) (#*#) (#/#) (#%#) (#<#) (#==#) (#!=#) (#&&#) (#||#) (#&#) (#<<#) !(#) -(#) \
            (#?#:#) (int)(#) (float)(#) Math.log(#) Math.max(#,#) Math.round(#) saturation(#,#)";
        let forms = Vec::from_iter(if depth == 0 || rng.u8(..4) == 0 { LEAVES } else { FORMS }.split_whitespace());
        let mut pieces = rng.choice(forms).unwrap().split('#');
        let first = pieces.next().unwrap().to_owned();
        pieces.fold(first, |text, piece| text + &expression(rng, depth - 1) + piece)
    }

    #[test]
    fn a_formula_gives_what_the_machine_gives() {
        let (mut rng, mut calculated) = (fastrand::Rng::with_seed(1), 0);
        let field = |(id, (name, kind)): (u16, (&str, _))| ScriptField {
            name: name.into(),
            id: FieldId(id),
            kind: Some(kind),
            is_nested: false,
            is_vector: Since(false),
        };
        for _ in 0..10_000 {
            let [a, b, c] = [2, 1, 1].map(|depth| expression(&mut rng, depth));
            let script = Arc::new(SearchScript {
                source: match rng.u8(..4) {
                    0 => format!("def a = {a}; if (doc['on'].value) {{ a = {b} }} return a * {c}"),
                    1 => format!("double a = {a}; if ({b} > 2) {{ return a }} else if (a < {c}) {{ return 1 }}"),
                    _ => a,
                },
                params: r#"{"f":"p","n":7,"x":2.50,"m":{"n":-4000000000}}"#.into(),
                now: WallTime(0),
                fields: (0..).zip(FIELDS).map(field).collect(),
                reads_score: true,
                reads_documents: false,
                reads_source: false,
                has_rules_of_9: Since(true),
                reads_vectors: Since(false),
            });
            let Ok(mut runner) = Runner::new(script.clone()) else { continue };
            let mut machine = Runner { formula: None, ..Runner::new(script.clone()).unwrap() };
            for len in [0, 1, 1, 2] {
                let ranges = [0..1 << 41, 0..2, -3..9, number::from_f64(0.5)..number::from_f64(5.0)];
                let mut document = Numbers(ranges.map(|range| vec![rng.i64(range); len]));
                assert_eq!(runner.json(&mut document), machine.json(&mut document), "{}", script.source);
                let [ours, theirs] = [&mut runner, &mut machine].map(|it| it.string(&mut document, 1.25));
                assert_eq!(ours, theirs, "{}", script.source);
                calculated += runner.formula.iter().filter_map(|it| it.value(&mut document, 0.0)).count();
            }
        }
        assert!(calculated > 5000, "{calculated}");
    }
}

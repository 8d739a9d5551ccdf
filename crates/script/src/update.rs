//! Scripts that edit a document, by way of `ctx`.

use crate::heap::{Heap, Outcome, Value};
use crate::machine::Machine;
use crate::{Fault, MAX_RUN_COST, Program, compile};
use epochal_events::{Event, emit};
use epochal_model::cost::CostMeter;
use epochal_model::{Error, ErrorKind, ScriptedUpdate};

/// For each byte of a script. It is charged whether or not the cache has it, in which replicas differ.
const COMPILING: usize = 100;

/// What a script finds in `ctx`.
#[derive(Clone, Copy, Default)]
pub struct Context<'a> {
    /// The document's JSON.
    pub source: &'a [u8],
    /// The name of its index.
    pub index: &'a str,
    /// Its id.
    pub id: &'a str,
    /// Its routing.
    pub routing: Option<&'a str>,
    /// `None` if it is being created.
    pub version: Option<u64>,
    /// The request's time, in milliseconds since 1970.
    pub now: i64,
}

/// What a script has decided.
#[derive(Debug, PartialEq)]
pub enum Edit {
    /// The document gets this source.
    Store(Vec<u8>),
    /// It stays as it is.
    Leave,
    /// It is deleted.
    Delete,
}

/// What a script has made of `ctx`.
#[derive(Debug)]
pub struct Edited {
    /// By `ctx.op`.
    pub edit: Edit,
    /// The `_index`, `_id` and `_routing`, if it has changed any of them.
    pub address: Option<[Option<String>; 3]>,
}

/// Runs a script on a document. If the meter is over its limit afterwards, the outcome says nothing of the script.
pub fn update(script: &str, params: &[u8], context: Context, meter: &CostMeter) -> Result<Edited, Error> {
    meter.charge(COMPILING * script.len().min(crate::MAX_SCRIPT_BYTES))?;
    let program = compile(script)?;
    program.check_variables(&["ctx"])?;
    let mut heap = Heap::new(&program.text, params.len() + context.source.len() + 256, MAX_RUN_COST.min(meter.left()));
    program.check_flaws()?;
    let edited = heap.run(|heap| edit(&program, heap, params, context).inspect(|_| emit(Event::ScriptRan)));
    meter.charge(heap.spent.min(MAX_RUN_COST + 1) as usize)?;
    edited.map_err(|fault| fault.into_error("runtime", script))
}

/// Does the script of an `_update`, to the source in `context` if that has a version, and otherwise to the `upsert`.
pub fn run_update(of: &ScriptedUpdate<impl AsRef<[u8]>>, context: Context, meter: &CostMeter) -> Result<Edit, Error> {
    let source = match (context.version, &of.upsert) {
        (Some(_), _) => context.source,
        (None, Some(upsert)) if of.runs_on_upsert => upsert.as_ref(),
        (None, Some(upsert)) => return Ok(Edit::Store(upsert.as_ref().into())),
        (None, None) => return Err(ErrorKind::DocumentMissing.because(format!("[{}]: document missing", context.id))),
    };
    let script = String::from_utf8_lossy(of.script.as_ref());
    match update(&script, of.params.as_ref(), Context { source, now: of.now.0, ..context }, meter)? {
        Edited { address: Some(_), .. } => {
            Err(ErrorKind::Script.because("an update cannot change [_index], [_id] or [_routing]"))
        }
        Edited { edit: Edit::Delete, .. } if context.version.is_none() => Ok(Edit::Leave),
        Edited { edit, .. } => Ok(edit),
    }
}

fn edit(program: &Program, heap: &mut Heap, params: &[u8], context: Context) -> Outcome<Edited> {
    let (params, source, ctx) = (heap.read_json(params)?, heap.read_json(context.source)?, heap.new_map()?);
    let mut keys = [Value::Null; 7];
    let version = context.version.map_or(Value::Null, |it| Value::Long(it as i64));
    let address = [
        heap.string(context.index)?,
        heap.string(context.id)?,
        context.routing.map_or(Ok(Value::Null), |it| heap.string(it))?,
    ];
    let first_op = if context.version.is_some() { "index" } else { "create" };
    let members = [
        ("op", heap.string(first_op)?),
        ("_source", source),
        ("_index", address[0]),
        ("_id", address[1]),
        ("_routing", address[2]),
        ("_version", version),
        ("_now", Value::Long(context.now)),
    ];
    for (key, (name, value)) in keys.iter_mut().zip(members) {
        *key = heap.string(name)?;
        heap.put(ctx, *key, value)?;
    }
    Machine::new(program, heap, None, context.now).run([params, Value::Map(ctx), Value::Null, Value::Null])?;

    let mut after = [Value::Null; 7];
    for (value, key) in after.iter_mut().zip(keys) {
        *value = heap.get(ctx, key)?.unwrap_or(Value::Null);
    }
    if heap.len(Value::Map(ctx)) > Some(keys.len()) || after[5] != version {
        return Err(Fault::new("the script has added to [ctx] or changed its [_version]; fields are in [ctx._source]"));
    }
    let edit = match (heap.printed(after[0])?.as_str(), after[1]) {
        ("none" | "noop", _) => Edit::Leave,
        ("delete", _) => Edit::Delete,
        // OpenSearch would pass over the write in silence.
        (op @ ("index" | "create"), _) if op != first_op => {
            return Err(Fault::new(format!("[ctx.op] is [{first_op}] for this document, and cannot become [{op}]")));
        }
        ("index" | "create", source @ Value::Map(_)) => {
            let mut out = Vec::with_capacity(context.source.len() + 32);
            heap.write_json(source, &mut out, 0).map(|()| Edit::Store(out))?
        }
        ("index" | "create", _) => return Err(Fault::new("[ctx._source] must be a map")),
        (op, _) => {
            return Err(Fault::new(format!(
                "[ctx.op] must be [index], [create], [delete], [none] or [noop], not [{op}]"
            )));
        }
    };
    if after[2..5] == address {
        return Ok(Edited { edit, address: None });
    }
    let mut text = |value| (value != Value::Null).then(|| heap.printed(value)).transpose();
    let new = [text(after[2])?, text(after[3])?, text(after[4])?];
    let is_same = new.each_ref().map(Option::as_deref) == [Some(context.index), Some(context.id), context.routing];
    Ok(Edited { edit, address: (!is_same).then_some(new) })
}

//! Painless, the language of OpenSearch's scripts, as far as shop programs use it.
//!
//! A script is compiled once, to a tree whose variables are slots, and kept in a cache. [`update`] runs one on a document's
//! source, and a [`Runner`] on the doc values of one document after another.
//!
//! Every replica runs an update while it applies an epoch. So a run is a pure function of its input, on any processor, and
//! no input makes it recurse without bound. A panic is that run's error. Its [cost](epochal_model::cost) bounds both its time and its memory.
//! **What a script does, what it costs and the words of its errors are rules of an epoch,** which change only with the cluster version.
//!
//! ```
//! use epochal_script::{Context, Edit, update};
//!
//! let meter = epochal_model::cost::CostMeter::unlimited();
//! let context = Context { source: br#"{"stock":3,"price":1.10}"#, id: "1", ..Context::default() };
//! let edited = update("ctx._source.stock -= params.sold", br#"{"sold":2}"#, context, &meter)?;
//! assert_eq!(edited.edit, Edit::Store(br#"{"stock":1,"price":1.10}"#.into()));
//! # Ok::<(), epochal_model::Error>(())
//! ```

mod collections;
mod dates;
mod enlarging;
mod formula;
mod halves;
mod heap;
mod iteration;
mod json;
mod lexer;
mod lists;
mod machine;
mod numbers;
mod parser;
mod reach;
mod runner;
mod sort;
mod statics;
mod streams;
mod strings;
#[cfg(test)]
mod tests;
mod tree;
mod update;
mod vectors;

pub use reach::reaches_only;
pub use runner::{DocValues, Runner, bind};
pub use update::{Context, Edit, Edited, run_update, update};

use epochal_model::{Error, ErrorKind};
use hashbrown::HashMap;
use heap::Value;
use parking_lot::RwLock;
use std::sync::{Arc, LazyLock};

/// The longest script, as in OpenSearch.
pub const MAX_SCRIPT_BYTES: usize = 65_535;
/// The most that one run may cost, with reading and writing its document.
pub const MAX_RUN_COST: u64 = epochal_model::cost::MAX_DOCUMENT_COST / 2;
/// Of the sources in the cache. Their trees take some tens of times as much.
const MAX_CACHED_BYTES: usize = 512 << 10;

/// A compiled script.
#[derive(Default)]
pub struct Program {
    source: String,
    /// Its strings, with which each run's heap begins.
    text: String,
    /// The last is the script itself.
    functions: Vec<tree::Function>,
    /// Where each of the [`tree::GLOBALS`] is first used.
    first_uses: [Option<u32>; 4],
    first_use_of_value: Option<u32>,
    /// The members of `ctx._source` or `doc` that it spells out.
    names: Vec<String>,
    has_computed_names: bool,
    mentions_id: bool,
    mentions_source: bool,
    compares_vectors: bool,
    /// The first thing in it that Painless does not compile, and where.
    flaw: Option<(u32, &'static str)>,
}

/// Compiles a script, or finds it in the cache.
pub fn compile(source: &str) -> Result<Arc<Program>, Error> {
    type Cache = (HashMap<String, Arc<Program>>, usize);
    static CACHE: LazyLock<RwLock<Cache>> = LazyLock::new(RwLock::default);

    if source.len() > MAX_SCRIPT_BYTES {
        return Err(ErrorKind::Script.because(format!("a script is limited to {MAX_SCRIPT_BYTES} bytes")));
    } else if let Some(program) = CACHE.read().0.get(source) {
        return Ok(program.clone());
    }
    let program = Arc::new(guarded(|| parser::parse(source)).map_err(|fault| fault.into_error("compile", source))?);
    let (programs, bytes) = &mut *CACHE.write();
    *bytes += source.len() + 32;
    if *bytes > MAX_CACHED_BYTES {
        (*programs, *bytes) = (Default::default(), source.len());
    }
    programs.insert(source.into(), program.clone());
    Ok(program)
}

impl Program {
    /// The members of `ctx._source`, or the fields of `doc`, that it can reach. `None` if it may reach any.
    pub fn names(&self) -> Option<&[String]> {
        (!self.has_computed_names).then_some(&self.names)
    }

    /// Whether it spells out a field of `doc`, or computes a name and has that one among its strings or in the JSON of its parameters.
    /// It reads no field that it only asks `containsKey` for.
    pub fn may_read(&self, field: &str, params: &str) -> bool {
        let is_a_string = |quote: char| {
            let literal = format!("{quote}{field}{quote}");
            let mut places = self.source.match_indices(&literal);
            places.any(|(at, _)| !self.source[..at].trim_end_matches([' ', '(']).ends_with("containsKey"))
        };
        let may_compute = || params.contains(&format!("\"{field}\"")) || is_a_string('\'') || is_a_string('"');
        self.first_uses[2].is_some()
            && (self.names.iter().any(|name| name == field) || self.has_computed_names && may_compute())
    }

    /// Whether it calls any of the functions of vectors, which only the scripts of searches have.
    pub fn compares_vectors(&self) -> bool {
        self.compares_vectors
    }

    fn check_flaws(&self) -> Result<(), Error> {
        self.flaw.map_or(Ok(()), |(at, reason)| Err(Fault::new(reason).at(at).into_error("compile", &self.source)))
    }

    /// Refuses it if it uses one of `ctx`, `doc`, `_score` and `_value` that is not among these.
    pub fn check_variables(&self, given: &[&str]) -> Result<(), Error> {
        let mut uses = tree::GLOBALS.iter().zip(self.first_uses).skip(1).chain([(&"_value", self.first_use_of_value)]);
        uses.find_map(|(name, at)| at.filter(|_| !given.contains(name)).map(|at| (name, at))).map_or(
            Ok(()),
            |(name, at)| {
                Err(Fault::new(format!("cannot resolve symbol [{name}] in this kind of script"))
                    .at(at)
                    .into_error("compile", &self.source))
            },
        )
    }
}

/// Makes a fault of a panic, in words that are the same in every build.
#[inline]
fn guarded<T>(work: impl FnOnce() -> heap::Outcome<T>) -> heap::Outcome<T> {
    let reason = "the script met a bug in Epochal, which the nodes' logs describe";
    epochal_model::unless_it_panics(work).unwrap_or_else(|| Err(Fault::new(reason)))
}

/// Why a script failed, and where.
#[derive(Debug)]
struct Fault {
    at: Option<u32>,
    reason: String,
}

impl Fault {
    #[cold]
    fn new(reason: impl Into<String>) -> Box<Fault> {
        Box::new(Fault { at: None, reason: reason.into() })
    }

    #[cold]
    fn cast(value: Value, to: &str) -> Box<Fault> {
        Fault::new(format!("cannot cast [{}] to [{to}]", value.type_name()))
    }

    #[cold]
    fn no_method(owner: &str, method: tree::Method) -> Box<Fault> {
        Fault::new(format!("[{owner}] has no method [{method:?}] for these arguments, or it is not supported"))
    }

    /// The innermost place counts.
    fn at(mut self: Box<Fault>, at: u32) -> Box<Fault> {
        self.at.get_or_insert(at);
        self
    }

    fn into_error(self, phase: &str, source: &str) -> Error {
        let place = self.at.and_then(|at| source.split_at_checked(at as usize)).map(|(before, after)| {
            let (line, column) =
                (before.split('\n').count(), before.chars().rev().take_while(|&it| it != '\n').count());
            let near: String = after.chars().take_while(|&it| it != '\n').take(40).collect();
            format!(" at line {line}, column {}, near [{near}]", column + 1)
        });
        let reason: String = self.reason.chars().take(300).collect();
        ErrorKind::Script.because(format!("{phase} error{}: {reason}", place.unwrap_or_default()))
    }
}

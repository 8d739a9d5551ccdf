//! The queries that cannot be compiled from a mapping alone, since they read documents, frequencies or names.
//!
//! Compiling does no I/O. So a first compilation only notes what it lacks. The caller looks that up at the epoch of the
//! search, and compiles again.
use epochal_model::Query;
use serde_json::Value as Json;
use std::sync::Mutex;

/// One query that needs a look at the cluster.
#[derive(Clone, PartialEq)]
pub enum Lookup {
    /// The options of a `more_like_this`.
    Likeness(Json),
    /// A `terms` on this field whose values are in a document, with the options that say where.
    Terms(String, Json),
    /// Whether the index, or an alias of it, fits any of these patterns.
    IndexName(Vec<String>),
}

/// What stands for a [`Lookup`].
#[derive(Clone)]
pub enum LookedUp {
    /// Ready.
    Query(Query),
    /// The values of a `terms`.
    Values(Vec<Json>),
}

/// Those of one search, each with its answer once it has one.
#[derive(Default)]
pub struct Lookups(Mutex<Vec<(Lookup, Option<LookedUp>)>>);

impl Lookups {
    /// In one search.
    pub const MAX: usize = 32;

    /// The answer. If there is none yet, it is noted as wanted. Fails if too many are.
    pub(crate) fn ask(&self, lookup: Lookup) -> Result<Option<LookedUp>, ()> {
        let mut all = self.all();
        match all.iter().find(|(known, _)| *known == lookup) {
            Some((_, answer)) => return Ok(answer.clone()),
            None if all.len() == Lookups::MAX => return Err(()),
            None => all.push((lookup, None)),
        }
        Ok(None)
    }

    /// The first that has no answer.
    pub fn wanted(&self) -> Option<Lookup> {
        self.all().iter().find(|(_, answer)| answer.is_none()).map(|(lookup, _)| lookup.clone())
    }

    /// Answers that one.
    pub fn answer(&self, found: LookedUp) {
        if let Some((_, answer)) = self.all().iter_mut().find(|(_, answer)| answer.is_none()) {
            *answer = Some(found);
        }
    }

    fn all(&self) -> std::sync::MutexGuard<'_, Vec<(Lookup, Option<LookedUp>)>> {
        self.0.lock().expect("nothing panics under this lock")
    }
}

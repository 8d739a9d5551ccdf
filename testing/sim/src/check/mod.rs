//! Holds all that clients were told against the promises.

/// Panics, naming a call, unless something is true of it.
macro_rules! promise {
    ($holds:expr, $number:expr, $call:expr, $($broken:tt)*) => {
        assert!($holds, "{}\ncall {}: {:.2000}", format_args!($($broken)*), $number, format!("{:?}", $call))
    };
}

mod committed;
mod contents;
mod order;
mod pins;
mod timing;

pub(crate) use committed::CommittedLog;

use crate::Simulation;
use epochal_model::Document;

/// `documents` are those of the main index at the end of the run.
pub(crate) fn check(simulation: &Simulation, documents: &[Document]) {
    let history = simulation.history.lock();
    timing::check(&history, &simulation.cluster);
    pins::check(&history);
    if let Some(from) = *simulation.observer.has_lifetimes_from.lock() {
        order::check(&history, documents, from);
    }
    contents::check(&history, documents, &simulation.observer.reissues.lock(), &simulation.observer.seals.lock());
}

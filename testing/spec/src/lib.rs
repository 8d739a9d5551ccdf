//! Small models of Epochal's protocol, each checked in every state that it can reach. The crate is only tests.
//!
//! | Model | Its promise |
//! | --- | --- |
//! | `restarting` | The coordinator's log keeps what it has acknowledged, though a member goes back to an older disk. |
//! | `vacating` | And though two members vacate the third's seat, and then recover from each other alone. |
//! | `succession` | One process at a time has a seat, though a replaced machine still runs, and the members go on. |
//! | `vetting` | With all of those together, and the disks of copies, no member gives up a committed entry. |
//! | `copying` | No process works with one of a copy of its cluster, whatever an address on record leads to. |
//! | `sealing` | A sealed batch has its slice somewhere, is applied once, and was not refused. |
//! | `lifetimes` | A write that was given up never takes effect after a later one, whatever is held up and whoever leads. |
//! | `keys` | A request with an idempotency key is applied once, and a retry finds its result. |
//! | `inheriting` | A successor applies the retry of a keyed write unless one of its tries was decided at the source. |
//! | `instalments` | Each item of a bulk in instalments is applied once, in the index that its name first led to, or is refused. |
//! | `watermark` | A majority of every replica set has every visible epoch on disk, whole. |
//! | `rejoining` | That stays so as disks are lost and logs trimmed, and no replica is ever stuck. |
//! | `moving` | And as a replica is handed over, though some go by the old roster. |
//! | `standstill` | Before a poison epoch, what restarts may count without it only if no client has seen it. |
//! | `regrouping` | Every epoch that can be read is whole in the groups it is searched in, as new ones succeed the old. |
//! | `repartitioning` | And in the partitions that own it, as new ones succeed the old. |
//! | `freshness` | A read sees all that any client was shown before it, whichever members restart. |
//! | `staleness` | A gateway that is cut off gives no answer that is too old. |
//! | `catalog` | A gateway knows the indexes of the epoch that it reads. |
//! | `collection` | A replica answers exactly or not at all, and keeps what is recent or pinned. |
//! | `promotion` | A source has one successor, which has all that was saved, and is fenced whenever it can read. |
//!
//! Each model has an enum of the *safeguards* that its promise rests on, and each of those names the code that it
//! stands for. One test shows that the promise holds with all of them, and one for each shows it broken without.
//! To read the counterexamples: `cargo test -p epochal-spec -- --nocapture`.
//!
//! Any step may be put off for ever, which covers pauses, cuts and lost messages. But for `restarting`, `vacating` and `vetting`, Raft is taken on
//! trust, as one log of committed entries. The models are written by hand, so they vouch for the design and not for the
//! code: change one when the other changes.

#![cfg(test)]

mod catalog;
mod collection;
mod copying;
mod freshness;
mod inheriting;
mod instalments;
mod keys;
mod lifetimes;
mod log;
mod moving;
mod promotion;
mod regrouping;
mod rejoining;
mod repartitioning;
mod restarting;
mod sealing;
mod staleness;
mod standstill;
mod succession;
mod vacating;
mod vetting;
mod watermark;

use stateright::{Checker, CheckerBuilder, HasDiscoveries, Model};
use std::{fmt::Debug, hash::Hash};

type Epoch = u8;

/// The replicas of a set, or the members of the coordinator.
const THREE: [usize; 3] = [0, 1, 2];

/// Rules a step out, unless the condition holds.
fn require(condition: bool) -> Option<()> {
    condition.then_some(())
}

/// The highest epoch that two of three have reached.
fn second_highest(mut epochs: [Epoch; 3]) -> Epoch {
    epochs.sort_unstable();
    epochs[1]
}

/// Visits every state. The `always` properties must hold in all, and each `sometimes` property in at least one, which
/// shows that the model does get as far as the cases that matter.
fn assert_holds<M>(builder: CheckerBuilder<M>)
where
    M: Model<State: Debug + Hash + Send + Sync + Clone + PartialEq, Action: Debug + Clone + PartialEq>,
    M: Send + Sync + 'static,
{
    let checker = builder.spawn_dfs().join();
    println!("{} states", checker.unique_state_count());
    checker.assert_properties();
}

/// Finds and prints a short history that breaks a promise.
fn assert_breaks<M>(model: M, promise: &'static str)
where
    M: Model<State: Debug + Hash + Send + Sync + Clone + PartialEq, Action: Debug + Clone + PartialEq>,
    M: Debug + Send + Sync + 'static,
{
    let checker = model.checker().finish_when(HasDiscoveries::AllOf([promise].into())).spawn_bfs().join();
    let history = checker.assert_any_discovery(promise).into_actions();
    println!("{:?} breaks \"{promise}\": {history:?}", checker.model());
}

//! What a cluster may still have from the versions before those that this build serves.
//!
//! A finished upgrade does not end the earlier rules at once. Logs are replayed, pins are read and jobs go on by them. This
//! build lacks those rules, so it takes no part until the last release has seen the last of that.
//!
//! A member goes by its snapshot, where every replay begins. Once that has no leftovers, no later state has any.

use crate::state::State;
use crate::{Catalog, Followed, JobId, Pin, PinInfo};
use epochal_compat::Supported;
use epochal_model::{Epoch, IndexId};
use epochal_platform::Dir;
use std::{fmt, io};

/// One kind of them.
#[derive(Clone, Debug, PartialEq)]
pub enum Leftover {
    /// A replay of the coordinator's log would meet such commands, or hand out such epochs.
    Commands,
    /// Likewise for the log of the replica of this name.
    Epochs(String),
    /// So many are open.
    Pins(usize),
    /// These are running.
    Jobs(Vec<JobId>),
    /// Those of the indexes of these names have not ended.
    Conversions(Vec<String>),
}

impl Leftover {
    /// Whether it lasts until a client or an operator acts, or for hours.
    pub fn is_lasting(&self) -> bool {
        !matches!(self, Leftover::Commands | Leftover::Epochs(_))
    }

    /// Says what there is, and what to do, unless there is nothing.
    pub fn objection(what: &str, all: &[Leftover]) -> Option<String> {
        let listed = Vec::from_iter(all.iter().map(Leftover::to_string)).join("; ");
        (!all.is_empty()).then(|| {
            format!(
                "{what} still has leftovers from before cluster version {}, whose rules this build lacks: {listed}. \
                 Keep release 0.9 running on that node, or start it again, and meanwhile run this build's \
                 `epochal prepare-upgrade DIRECTORY` there. See docs/upgrading.md",
                Supported::BUILD.oldest
            )
        })
    }
}

impl fmt::Display for Leftover {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Leftover::Commands => write!(f, "commands in the coordinator's log"),
            Leftover::Epochs(replica) => write!(f, "epochs in the log of {replica}"),
            Leftover::Pins(count) => write!(
                f,
                "points in time or scrolls, {count} in all (let them expire, or DELETE /_search/point_in_time/_all)"
            ),
            Leftover::Jobs(ids) => {
                let numbers = Vec::from_iter(ids.iter().map(|id| id.0.to_string())).join(", ");
                write!(f, "the tasks with the numbers {numbers} (let them end, or see `epochal tasks cancel`)")
            }
            Leftover::Conversions(indexes) => write!(
                f,
                "the conversion of [{}] (let it end, which that release's `epochal status` shows)",
                indexes.join(", ")
            ),
        }
    }
}

/// The leftovers of the member whose data directory this is, and the last epoch of its snapshot. It changes nothing. Blocks.
pub fn leftovers_in(data: &Dir) -> io::Result<(Vec<Leftover>, Epoch)> {
    let (snapshot, commands) = epochal_consensus::beginning_of_log(data)?;
    let state = State::registered_by(&snapshot, commands.into_iter()).unwrap_or_default();
    Ok((state.leftovers(), state.sealed))
}

impl State {
    pub(crate) fn leftovers(&self) -> Vec<Leftover> {
        let Some(founding) = self.founding else { return Vec::new() };
        let first = self.catalog.first_served_epoch().unwrap_or(self.sealed.next());
        if self.roster.cluster_version < Supported::BUILD.oldest {
            return vec![Leftover::Commands];
        } else if first == founding.size.origin.next() {
            return Vec::new();
        }
        // A continuous backup never ends, and goes by the rules of the epoch that it saves.
        let jobs = self.jobs_begun_before(first).filter(|(_, follows)| !matches!(follows, Some(Followed::All)));
        let jobs = Vec::from_iter(jobs.map(|(id, _)| id));
        let mut all = self.catalog.leftovers();
        all.extend((!jobs.is_empty()).then_some(Leftover::Jobs(jobs)));
        all.extend((self.horizon < first).then_some(Leftover::Commands));
        all
    }
}

impl Catalog {
    fn first_served_epoch(&self) -> Option<Epoch> {
        self.first_epochs.0.iter().find(|&&(_, version)| version >= Supported::BUILD.oldest).map(|&(first, _)| first)
    }

    fn is_older_than_served(&self, epoch: Epoch) -> bool {
        self.first_served_epoch().is_none_or(|first| epoch < first)
    }

    /// Those that a gateway can see.
    pub fn leftovers(&self) -> Vec<Leftover> {
        // The slices of an older index may have inherited their rule from an older pin.
        let has_older_index = self.entries.first().is_some_and(|entry| self.is_older_than_served(entry.created));
        let has_old_slices = |info: &PinInfo| info.is_clients() && Pin::OLD_SLICES.contains(&(info.pin.token as u8));
        let is_old =
            |info: &&PinInfo| self.is_older_than_served(info.pin.epoch) || has_older_index && has_old_slices(info);
        let pins = self.pins.iter().filter(is_old).count();
        let converted = self.conversions.0.keys().filter_map(|&id| self.entry(id).filter(|it| it.deleted.is_none()));
        let converted = Vec::from_iter(converted.map(|entry| entry.index.name.clone()));
        let pins = (pins > 0).then_some(Leftover::Pins(pins));
        pins.into_iter().chain((!converted.is_empty()).then_some(Leftover::Conversions(converted))).collect()
    }

    /// Whether gateways of the last release take it that an unfinished export of this index may go by `_seq_no`.
    pub fn may_have_old_slices(&self, id: IndexId) -> bool {
        self.entry(id).is_some_and(|entry| self.is_older_than_served(entry.created))
            && !self.sliced_by_id.0.contains(&id)
    }
}

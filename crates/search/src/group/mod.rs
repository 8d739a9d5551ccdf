//! The group's side of a search: one step against one snapshot.

mod candidates;
mod collect;
mod columns;
mod deferred;
mod dictionary;
mod evaluate;
mod factors;
mod fetched;
mod filter_cache;
mod first_guess;
mod gather;
mod guesses;
mod impacts;
mod nearest;
mod newest;
mod occurrences;
mod pass;
mod patterns;
mod positions;
mod prefilter;
mod probe;
mod pruning;
mod ranges;
mod rare;
mod scan;
mod score_bounds;
mod scripts;
mod spell;
mod sweep;
mod tallies;
mod ties;
mod verify;
mod warming;
mod window;

pub use filter_cache::FilterCache;

use crate::packing::PackedSeqs;
use crate::step::{Answer, Reply, Request, Step};
use epochal_compat::ClusterVersion;
use epochal_model::{Account, Error, GroupId, IndexId};
use epochal_store::Snapshot;

/// The surroundings of a replica that runs a pass.
pub trait Peers: Sync {
    /// Has some replica of a group [`answer`] a step at the same epoch. It may be the caller's own group.
    fn ask(&self, group: GroupId, step: Step) -> impl Future<Output = Result<Answer, Error>> + Send;

    /// What the step's results are charged to.
    fn account(&self) -> &Account;

    /// The index that the step is of.
    fn index(&self) -> IndexId;

    /// Every node can answer the steps of this version.
    fn cluster_version(&self) -> ClusterVersion {
        ClusterVersion::NEWEST
    }

    /// The node's copies of other groups' lists.
    fn filters(&self) -> &FilterCache;

    /// Whether all the ranges that the step has asked for went to this very node, and so took no round trip.
    fn has_kept_its_ranges(&self) -> bool {
        false
    }

    /// Is awaited after about every quarter of a millisecond of work, to let other work run.
    fn pause(&self) -> impl Future<Output = ()> + Send;
}

/// Does one step of a search, on a replica of this group.
pub async fn answer(snapshot: &Snapshot, group: GroupId, step: &Step, peers: &impl Peers) -> Result<Answer, Error> {
    Ok(Answer(match &step.0 {
        Request::Measure { lists, fields } => Reply::Measured {
            lists: lists.iter().map(|(id, terms)| dictionary::measure(snapshot, group, *id, terms)).collect(),
            fields: fields.iter().map(|&field| (field, dictionary::field_statistics(snapshot, field))).collect(),
        },
        Request::Expand(expansion) => dictionary::expand(snapshot, expansion),
        Request::Probe(probes) => probe::answer(snapshot, group, probes)?,
        Request::List { term, seqs, max } => filter_cache::postings_in(snapshot, term, seqs, *max as usize),
        Request::Excerpt { term, seqs, max } => fetched::excerpt(snapshot, term, seqs, *max as usize),
        Request::HasPositions(field) => positions::survey(snapshot, *field),
        Request::Positions(wanted) => positions::answer(snapshot, wanted)?,
        Request::Survey(pattern) => patterns::survey(snapshot, pattern),
        Request::ScoreAll { terms, max } => rare::score_all(snapshot, terms, *max),
        Request::Occurrences { terms, max } => occurrences::count(snapshot, terms, *max as usize),
        Request::Spell(wanted) => spell::answer(snapshot, wanted)?,
        Request::Sweep(wanted) => Box::pin(sweep::answer(snapshot, group, wanted, peers)).await?,
        Request::Gather(all) => Reply::Gathered(all.iter().map(|it| gather::gather(snapshot, it).ok()).collect()),
        Request::Sift(all) => {
            let sift = |(pattern, seqs): &(_, PackedSeqs)| Ok(gather::sift(snapshot, pattern, &seqs.unpack()?).ok());
            Reply::Sifted(all.iter().map(sift).collect::<Result<_, Error>>()?)
        }
        Request::Newest(wanted) => Reply::Newest(newest::newest(snapshot, wanted).ok()),
        // Its state is large, and the other steps should not have to make room for it.
        Request::Pass(pass) => Box::pin(pass::answer(snapshot, group, pass, peers)).await?,
    }))
}

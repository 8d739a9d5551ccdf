//! Counts the rare things that a run comes across, since a check proves nothing about paths that were never taken.

use crate::reference::{Seal, Seals};
use crate::splits::{Reissue, Reissues};
use epochal_compat::{ClusterVersion, take_newest_written};
use epochal_model::{Epoch, LogTime};
use epochal_platform::sim::World;
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::fmt::{self, Debug};
use std::sync::Arc;
use tracing::field::Field;
use tracing::subscriber::DefaultGuard;
use tracing::{Event, Subscriber};
use tracing_subscriber::fmt::{format::Writer, time::FormatTime};
use tracing_subscriber::layer::{Context, Layer, SubscriberExt};

macro_rules! landmarks {
    ($($name:ident => $words:literal,)*) => {
        /// Something worth coming across. Each is known by some words in the log.
        #[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
        pub enum Landmark {
            $(#[doc = $words] $name,)*
        }

        const LANDMARKS: &[(Landmark, &str)] = &[$((Landmark::$name, $words),)*];
    };
}

landmarks! {
    Sealed => "sealed an epoch",
    VersionSet => "the cluster version is set",
    Checkpoint => "saved a checkpoint",
    Merge => "merged segments",
    LogTrimmed => "trimmed a log",
    TornLog => "dropping the torn tail",
    SlicesExpired => "dropped staged slices",
    Unstaged => "dropping the slice of an abandoned batch",
    CoordinatorSnapshot => "took a snapshot",
    CoordinatorDamaged => "the coordinator's files are damaged",
    ReplicaDamaged => "is damaged, and must be copied",
    DamageRead => "a read has met damage",
    StagingMended => "the staged slices will be written anew",
    CoordinatorMended => "will be written anew from memory",
    CheckpointCopied => "copied a checkpoint",
    AppliedAgain => "so it applies that again",
    RecordSpoilt => "has been spoilt on its way",
    CopyResumed => "of the copy are here already",
    LogFetchedAgain => "fetches its log again",
    PinCopied => "copied pin-",
    DiskFailed => "no longer counts as a replica",
    DisksFull => "checked a write that found the disks full",
    MergePutOff => "put off for want of room",
    Resubmitted => "was decided before",
    StagerRestarted => "a stager has restarted",
    TargetsChanged => "its targets have changed",
    Migration => "checked a migration",
    WriteAcknowledged => "checked an acknowledged write",
    WriteRefused => "checked a refused write",
    UnknownApplied => "checked an unanswered write that was applied",
    UnknownDropped => "checked an unanswered write that was not applied",
    KeyRepeated => "checked a repeated key",
    KeyReused => "reused an expired key",
    FreshRead => "checked a fresh read",
    StaleRead => "checked a stale read",
    PinnedRead => "checked a pinned read",
    MinorityCall => "checked a call on the minority side",
    ServedDespiteFault => "checked a call that had to succeed despite a fault",
    LeftoversCollected => "checked that leftovers are collected",
    TermPlaced => "placed a term",
    Reissued => "reissued a document",
    TermSettled => "settled the placement of",
    SplitRead => "checked a search among split terms",
    PinnedSplitRead => "checked a pinned search among unsettled terms",
    TermsSettled => "checked that every placement settles",
    GroupProbed => "a pass asks another group",
    ListCopied => "copied a chunk of a filter's list",
    StepOverdue => "a silent replica held up a request to its group",
    TakenOver => "asks to take over",
    MovedAway => "no longer needed here",
    StagerMoved => "a partition has moved",
    NodeLost => "has fallen silent for too long",
    NodeRemoved => "has left, and is switched off",
    Settled => "checked that the cluster has settled",
    GroupsChosen => "the terms will be shared among",
    RegroupingPutOff => "the regrouping of",
    GroupsSwitched => "is now searched in",
    ReadWhileRegrouping => "checked a search while other groups were filled",
    ReadInNewGroups => "checked a search in new groups",
    ReadInFormerGroups => "checked a pinned search in groups that had been left",
    GroupsDeleted => "checked that old groups are deleted",
    PartitionsChosen => "the documents will be shared among",
    TransferPutOff => "the transfer to",
    ParcelSpoilt => "a parcel is spoilt",
    PartitionsSwitched => "the documents are now kept in",
    SlicedForFormerPartitions => "it was sliced for former partitions",
    FormerOwnersAsked => "partitions that no longer own the epoch",
    PartitionsDeleted => "checked that old partitions are deleted",
}

impl Landmark {
    /// Those that only a cluster which changes comes across.
    pub const OF_MOVES: [Landmark; 6] = {
        use Landmark::*;
        [TakenOver, MovedAway, StagerMoved, NodeLost, NodeRemoved, Settled]
    };

    /// Those that only a cluster whose partitions change comes across.
    pub const OF_REPARTITIONING: [Landmark; 7] = {
        use Landmark::*;
        [
            PartitionsChosen,
            TransferPutOff,
            ParcelSpoilt,
            PartitionsSwitched,
            SlicedForFormerPartitions,
            FormerOwnersAsked,
            PartitionsDeleted,
        ]
    };

    /// Those that only a cluster whose groups change comes across.
    pub const OF_REGROUPING: [Landmark; 7] = {
        use Landmark::*;
        [
            GroupsChosen,
            RegroupingPutOff,
            GroupsSwitched,
            ReadWhileRegrouping,
            ReadInNewGroups,
            ReadInFormerGroups,
            GroupsDeleted,
        ]
    };
}

/// How often each [`Landmark`] was seen.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Coverage(BTreeMap<Landmark, u64>);

impl Coverage {
    /// How often one was seen.
    pub fn of(&self, landmark: Landmark) -> u64 {
        self.0.get(&landmark).copied().unwrap_or(0)
    }

    /// Every landmark, seen or not, with its count.
    pub fn counts(&self) -> impl Iterator<Item = (Landmark, u64)> {
        LANDMARKS.iter().map(|&(landmark, _)| (landmark, self.of(landmark)))
    }

    pub(crate) fn add(&mut self, other: &Coverage) {
        other.0.iter().for_each(|(&landmark, count)| *self.0.entry(landmark).or_default() += count);
    }
}

/// Reads the log of one thread.
#[derive(Clone)]
pub(crate) struct Lookout {
    world: World,
    coverage: Arc<Mutex<Coverage>>,
    cluster_version: Arc<Mutex<Option<ClusterVersion>>>,
    pub reissues: Arc<Mutex<Reissues>>,
    pub seals: Arc<Mutex<Seals>>,
    /// For each overdue step, the addresses of the node that sent it and of the one that was silent.
    pub overdue_steps: Arc<Mutex<Vec<[String; 2]>>>,
}

impl Lookout {
    /// Reads for as long as the guard is held, and if `print` passes the log on to standard output.
    pub fn start(world: &World, print: bool) -> (Lookout, DefaultGuard) {
        let (coverage, cluster_version, reissues, seals, overdue_steps) = Default::default();
        let lookout = Lookout { world: world.clone(), coverage, cluster_version, reissues, seals, overdue_steps };
        let printer = print.then(|| tracing_subscriber::fmt::layer().with_timer(SimulatedTime(world.clone())));
        let subscriber = tracing_subscriber::registry().with(lookout.clone()).with(printer);
        (lookout, tracing::subscriber::set_default(subscriber))
    }

    pub fn coverage(&self) -> Coverage {
        self.coverage.lock().clone()
    }

    /// Until the first member raises the version, any node may go back to a build that cannot read the next.
    fn note_version(&self, event: &Event) {
        let version = ClusterVersion(fields_of(event)["version"].parse().expect("it is a number"));
        let mut known = self.cluster_version.lock();
        if *known < Some(version) {
            let written = take_newest_written();
            assert!(known.is_none_or(|known| written <= known), "version {written} was written before its time");
            *known = Some(version);
        }
    }

    /// Each member tells of an epoch, and does so again whenever it replays its log.
    fn note_seal(&self, event: &Event) {
        let fields = fields_of(event);
        let number = |name| fields[name].parse().expect("it is a number");
        let seal = Seal { epoch: Epoch(number("epoch")), time: LogTime(number("time")), at: self.world.elapsed() };
        let first = *self.seals.lock().entry(seal.epoch).or_insert(seal);
        assert_eq!(first.time, seal.time, "members differ about the time of epoch {}", seal.epoch);
    }
}

pub(crate) fn fields_of(event: &Event) -> BTreeMap<&'static str, String> {
    let mut fields = BTreeMap::new();
    event.record(&mut |field: &Field, value: &dyn Debug| {
        fields.insert(field.name(), format!("{value:?}").trim_matches('"').to_owned());
    });
    fields
}

impl<S: Subscriber> Layer<S> for Lookout {
    fn on_event(&self, event: &Event<'_>, _: Context<'_, S>) {
        event.record(&mut |field: &Field, value: &dyn Debug| {
            let message = if field.name() == "message" { format!("{value:?}") } else { return };
            if let Some(&(landmark, _)) = LANDMARKS.iter().find(|(_, words)| message.contains(words)) {
                *self.coverage.lock().0.entry(landmark).or_default() += 1;
                match landmark {
                    Landmark::VersionSet => self.note_version(event),
                    Landmark::Sealed => self.note_seal(event),
                    Landmark::Reissued => self.reissues.lock().extend(Reissue::of_main_index(event)),
                    Landmark::StepOverdue => {
                        let fields = fields_of(event);
                        self.overdue_steps.lock().push(["asker", "replica"].map(|name| fields[name].clone()));
                    }
                    _ => {}
                }
            }
        });
    }
}

struct SimulatedTime(World);

impl FormatTime for SimulatedTime {
    fn format_time(&self, out: &mut Writer<'_>) -> fmt::Result {
        write!(out, "{:8.3}", self.0.elapsed().as_secs_f64())
    }
}

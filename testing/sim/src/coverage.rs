//! Counts the rare things that a run comes across, since a check proves nothing about paths that were never taken.

use crate::check::CommittedLog;
use crate::listing::MAIN_INDEX;
use crate::reference::{Reissue, Reissues, Seal, Seals};
use epochal_compat::{ClusterVersion, take_newest_written};
use epochal_events::{Event, Observing};
use epochal_model::{Epoch, LogTime};
use epochal_platform::sim::World;
use parking_lot::Mutex;
use std::cell::RefCell;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::{fmt, io};
use tracing::subscriber::DefaultGuard;
use tracing_subscriber::fmt::{FormattedFields, format::DefaultFields};
use tracing_subscriber::fmt::{format::Writer, time::FormatTime, writer::BoxMakeWriter};
use tracing_subscriber::layer::SubscriberExt;
use tracing_subscriber::registry::{LookupSpan, Registry};

/// Makes [`Landmark`] from the events of nodes, and from what the simulator itself does. An event that is left out
/// does not compile.
macro_rules! landmarks {
    (events: { $($event:ident,)* } own: { $(#[doc = $doc:literal] $own:ident,)* }) => {
        /// Something worth coming across.
        #[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
        pub enum Landmark {
            $(#[doc = concat!("See [`Event::", stringify!($event), "`].")] $event,)*
            /// A pinned snapshot's file has been copied from a peer.
            PinCopied,
            $(#[doc = $doc] $own,)*
        }

        impl Landmark {
            const ALL: &[Landmark] = &[$(Landmark::$event,)* Landmark::PinCopied, $(Landmark::$own,)*];

            fn of(event: Event) -> Option<Landmark> {
                match event {
                    $(Event::$event { .. } => Some(Landmark::$event),)*
                    Event::FileCopied(name) => name.starts_with("pin-").then_some(Landmark::PinCopied),
                    Event::Committed { .. } | Event::LogReplaced { .. } => None,
                    Event::ScriptRan | Event::ScriptHeeded | Event::Filed { .. } | Event::Revised { .. } => None,
                }
            }
        }
    };
}

landmarks! {
    events: {
        Sealed,
        VersionSet,
        Reissued,
        StepOverdue,
        Checkpoint,
        Merge,
        MergePutOff,
        DamageRead,
        LogTrimmed,
        TornLog,
        CoordinatorSnapshot,
        CoordinatorDamaged,
        CoordinatorMended,
        Resubmitted,
        StagerRestarted,
        StagerMoved,
        TargetsChanged,
        SlicedForFormerPartitions,
        NodeLost,
        PartitionsSwitched,
        SlicesExpired,
        Unstaged,
        StagingMended,
        ReplicaDamaged,
        CheckpointCopied,
        CopyResumed,
        LogFetchedAgain,
        AppliedAgain,
        RecordSpoilt,
        ParcelSpoilt,
        FormerOwnersAsked,
        TakenOver,
        MovedAway,
        DiskFailed,
        VocabularyCrowded,
        GroupProbed,
        ListCopied,
        TermSettled,
        GroupsChosen,
        RegroupingPutOff,
        GroupsSwitched,
        PartitionsChosen,
        TransferPutOff,
    }
    own: {
        /// Checked a write that found the disks full.
        DisksFull,
        /// Checked a migration.
        Migration,
        /// Checked an acknowledged write.
        WriteAcknowledged,
        /// Checked a refused write.
        WriteRefused,
        /// Checked an unanswered write that was applied.
        UnknownApplied,
        /// Checked an unanswered write that was not applied.
        UnknownDropped,
        /// Checked a repeated key.
        KeyRepeated,
        /// A client reused an expired key.
        KeyReused,
        /// Checked a fresh read.
        FreshRead,
        /// Checked a stale read.
        StaleRead,
        /// Checked a pinned read.
        PinnedRead,
        /// Checked a call on the minority side.
        MinorityCall,
        /// Checked a call that had to succeed despite a fault.
        ServedDespiteFault,
        /// Checked that leftovers are collected.
        LeftoversCollected,
        /// A client placed a term.
        TermPlaced,
        /// Checked a search among split terms.
        SplitRead,
        /// Checked a pinned search among unsettled terms.
        PinnedSplitRead,
        /// Checked that every placement settles.
        TermsSettled,
        /// A node that has left was switched off.
        NodeRemoved,
        /// Checked that the cluster has settled.
        Settled,
        /// Checked a search while other groups were filled.
        ReadWhileRegrouping,
        /// Checked a search in new groups.
        ReadInNewGroups,
        /// Checked a pinned search in groups that had been left.
        ReadInFormerGroups,
        /// Checked that old groups are deleted.
        GroupsDeleted,
        /// Checked that old partitions are deleted.
        PartitionsDeleted,
    }
}

impl Landmark {
    /// Those that only a cluster which changes comes across.
    pub const OF_MOVES: [Landmark; 6] = {
        use Landmark::*;
        [TakenOver, MovedAway, StagerMoved, NodeLost, NodeRemoved, Settled]
    };

    /// Those that only runs [with varied titles](crate::Shape::with_varied_titles) come across.
    pub const OF_VARIED_TITLES: [Landmark; 1] = [Landmark::VocabularyCrowded];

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
        Landmark::ALL.iter().map(|&landmark| (landmark, self.of(landmark)))
    }

    pub(crate) fn add(&mut self, other: &Coverage) {
        other.0.iter().for_each(|(&landmark, count)| *self.0.entry(landmark).or_default() += count);
    }
}

thread_local! {
    /// Of the run that is on this thread.
    static COVERAGE: RefCell<Coverage> = RefCell::default();
}

/// Counts a landmark for the run that is on this thread.
pub(crate) fn note(landmark: Landmark) {
    COVERAGE.with_borrow_mut(|coverage| *coverage.0.entry(landmark).or_default() += 1);
}

/// Listens to the events of one run, and keeps those that the checks need.
#[derive(Clone)]
pub(crate) struct Observer {
    world: World,
    cluster_version: Arc<Mutex<Option<ClusterVersion>>>,
    committed: Arc<Mutex<CommittedLog>>,
    /// When the cluster reached the version from which a proposal dies with its request.
    pub has_lifetimes_from: Arc<Mutex<Option<std::time::Duration>>>,
    pub reissues: Arc<Mutex<Reissues>>,
    pub seals: Arc<Mutex<Seals>>,
    /// For each overdue step, the addresses of the node that sent it and of the one that was silent.
    pub overdue_steps: Arc<Mutex<Vec<[String; 2]>>>,
}

impl Observer {
    /// Listens for as long as the guards are held. With `print`, the log and the events go to standard output.
    pub fn start(world: &World, print: bool) -> (Observer, (Observing, DefaultGuard)) {
        COVERAGE.take();
        crate::CellHistory::forget_all();
        let observer = Observer {
            world: world.clone(),
            cluster_version: Arc::default(),
            committed: Arc::default(),
            has_lifetimes_from: Arc::default(),
            reissues: Arc::default(),
            seals: Arc::default(),
            overdue_steps: Arc::default(),
        };
        let listener = observer.clone();
        let observing = epochal_events::observe(move |event| {
            if print {
                tracing::trace!("{event:?}");
            }
            listener.on_event(event);
        });

        // The log is formatted even if nobody reads it, since that is code which could panic too.
        let writer = if print { BoxMakeWriter::new(io::stdout) } else { BoxMakeWriter::new(io::sink) };
        let log = tracing_subscriber::fmt::layer().with_timer(SimulatedTime(world.clone())).with_writer(writer);
        let logging = tracing::subscriber::set_default(tracing_subscriber::registry().with(log));
        (observer, (observing, logging))
    }

    pub fn coverage(&self) -> Coverage {
        COVERAGE.with_borrow(Coverage::clone)
    }

    fn on_event(&self, event: Event) {
        if let Some(landmark) = Landmark::of(event) {
            note(landmark);
        }
        match event {
            Event::VersionSet(version) => self.note_version(ClusterVersion(version)),
            Event::Sealed { epoch, time } if !is_on_a_neighbour() => self.note_seal(Epoch(epoch), LogTime(time)),
            Event::Committed { term, index } if !is_on_a_neighbour() => self.committed.lock().note(term, index),
            Event::LogReplaced { before, after } if !is_on_a_neighbour() => {
                self.committed.lock().assert_kept(before, after);
            }
            Event::Reissued { index, epoch, seq, id } if index == MAIN_INDEX && !is_on_a_neighbour() => {
                self.reissues.lock().insert(Reissue { epoch: Epoch(epoch), seq, id: id.into() });
            }
            Event::Filed { .. } | Event::Revised { .. } if !is_on_a_neighbour() => crate::CellHistory::note(event),
            Event::StepOverdue { asker, replica } => self.overdue_steps.lock().push([asker.into(), replica.into()]),
            _ => {}
        }
    }

    /// Until the first member raises the version, any node may go back to a build that cannot read the next.
    fn note_version(&self, version: ClusterVersion) {
        let mut known = self.cluster_version.lock();
        if *known < Some(version) {
            let written = take_newest_written();
            assert!(known.is_none_or(|known| written <= known), "version {written} was written before its time");
            *known = Some(version);
            if version >= ClusterVersion::V11 {
                self.has_lifetimes_from.lock().get_or_insert(self.world.elapsed());
            }
        }
    }

    /// Each member tells of an epoch, and does so again whenever it replays its log.
    fn note_seal(&self, epoch: Epoch, time: LogTime) {
        let first = *self.seals.lock().entry(epoch).or_insert(Seal { epoch, time, at: self.world.elapsed() });
        assert_eq!(first.time, time, "members differ about the time of epoch {epoch}");
    }
}

/// Whether the code that is running is a [neighbour's](crate::Cluster::with_neighbour). Only its span names its machine.
fn is_on_a_neighbour() -> bool {
    let found = tracing::Span::current().with_subscriber(|(id, subscriber)| {
        let machine = subscriber.downcast_ref::<Registry>()?.span(id)?.scope().last()?;
        Some(machine.extensions().get::<FormattedFields<DefaultFields>>()?.contains(crate::cluster::NEIGHBOURS))
    });
    found == Some(Some(true))
}

struct SimulatedTime(World);

impl FormatTime for SimulatedTime {
    fn format_time(&self, out: &mut Writer<'_>) -> fmt::Result {
        write!(out, "{:8.3}", self.0.elapsed().as_secs_f64())
    }
}

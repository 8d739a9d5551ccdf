//! What a node tells the simulator of its own doings.
//!
//! The simulator must know two things that no client is told: a few facts that its checks rest on, such as an epoch's
//! time, and which rare paths a run has taken. The code [`emit`]s an [`Event`] for each. On a real node nobody
//! listens, and that costs one look at a thread-local. The log is for operators, and its wording is free to change.
//!
//! ```
//! use epochal_events::{Event, emit, observe};
//!
//! let observing = observe(|event| assert_eq!(event, Event::Merge));
//! emit(Event::Merge);
//! drop(observing);
//! emit(Event::Checkpoint);
//! ```

use std::cell::RefCell;
use std::marker::PhantomData;

/// Something that has just happened. Numbers are bare, so that this crate depends on no other.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Event<'a> {
    /// A member of the coordinator has sealed an epoch, or has replayed its sealing.
    Sealed {
        /// The epoch.
        epoch: u64,
        /// Its log time.
        time: u64,
    },
    /// A member has applied this entry of the coordinator's log.
    Committed {
        /// Its Raft term.
        term: u64,
        /// Its index.
        index: u64,
    },
    /// A member puts another log in the place of its own. Each is given by the term and the index of its last entry in every term.
    LogReplaced {
        /// What its disk had.
        before: &'a [(u64, u64)],
        /// What its disk is to have.
        after: &'a [(u64, u64)],
    },
    /// A member has set the cluster version to this.
    VersionSet(u16),
    /// A partition has given a document a new version, which clients cannot tell from the old.
    Reissued {
        /// The name of its index.
        index: &'a str,
        /// The epoch that did it.
        epoch: u64,
        /// The new version.
        seq: u64,
        /// The document.
        id: &'a str,
    },
    /// A partition has made a version of a document, one of whose vectors is in this cell.
    Filed {
        /// The name of its index.
        index: &'a str,
        /// The epoch that did it.
        epoch: u64,
        /// The document.
        id: &'a str,
        /// The new version.
        seq: u64,
        /// That of the vector among the version's.
        place: usize,
        /// The cell.
        cell: u32,
    },
    /// A partition has taken a revision of a codebook.
    Revised {
        /// The name of its index.
        index: &'a str,
        /// The epoch that did it.
        epoch: u64,
        /// That of its row.
        seq: u64,
        /// The revision.
        encoded: &'a [u8],
    },
    /// A request to a group was answered by a second replica, after the first had kept silent.
    StepOverdue {
        /// The address of the node that asked.
        asker: &'a str,
        /// The address of the silent one.
        replica: &'a str,
    },
    /// The file of this name has arrived from a peer's checkpoint, and is sound.
    FileCopied(&'a str),
    /// A store has saved a checkpoint.
    Checkpoint,
    /// A store has merged segments.
    Merge,
    /// A merge waits for room on the disk.
    MergePutOff,
    /// A read of a store has met damage.
    DamageRead,
    /// A write-ahead log has removed its oldest file.
    LogTrimmed,
    /// A write-ahead log has dropped the torn tail that a crash left.
    TornLog,
    /// A member of the coordinator has taken a snapshot.
    CoordinatorSnapshot,
    /// A member has found its files damaged at its start, and recovers from its peers.
    CoordinatorDamaged,
    /// A member writes its damaged files anew from memory.
    CoordinatorMended,
    /// A proposal that had been decided has come again.
    Resubmitted,
    /// A batch was turned away, as a replica that staged it has restarted.
    StagerRestarted,
    /// A batch was turned away, as a partition has moved.
    StagerMoved,
    /// A batch was turned away, as its names now stand for other indexes.
    TargetsChanged,
    /// A batch was turned away, as the number of partitions has changed.
    SlicedForFormerPartitions,
    /// A node has been silent for so long that its replicas are rebuilt elsewhere.
    NodeLost,
    /// New partitions own the epochs from the next one on.
    PartitionsSwitched,
    /// Staged slices were dropped at their deadline.
    SlicesExpired,
    /// The slice of an abandoned batch was dropped.
    Unstaged,
    /// A damaged log of staged slices is written anew.
    StagingMended,
    /// A replica is damaged or outvoted, and must be copied.
    ReplicaDamaged,
    /// A replica has copied a peer's checkpoint.
    CheckpointCopied,
    /// Some files of a copy were there already.
    CopyResumed,
    /// A replica keeps its store, and replaces its damaged log.
    LogFetchedAgain,
    /// A replica applies an epoch again, as no peer got the same result.
    AppliedAgain,
    /// A group's record failed its checksum on arrival.
    RecordSpoilt,
    /// Rows for a new partition failed their checksum on arrival.
    ParcelSpoilt,
    /// A group has asked partitions that no longer own the epoch.
    FormerOwnersAsked,
    /// A replica that is being moved has caught up, and asks for the hand-over.
    TakenOver,
    /// A node deletes a replica that it no longer holds.
    MovedAway,
    /// A node's incarnation has ended, as a rule because its disk failed.
    DiskFailed,
    /// A vocabulary has so little room left that only common words get numbers.
    VocabularyCrowded,
    /// A pass has sent a step to another group.
    GroupProbed,
    /// A node has copied part of a filter's list.
    ListCopied,
    /// A term's superseded placements have been forgotten.
    TermSettled,
    /// New groups have been added.
    GroupsChosen,
    /// Filling new groups has failed, and will be tried again.
    RegroupingPutOff,
    /// An index is now searched in its new groups.
    GroupsSwitched,
    /// New partitions have been added.
    PartitionsChosen,
    /// Filling new partitions has failed, and will be tried again.
    TransferPutOff,
    /// An update's script has run to its end. An observer that panics here stands for a bug in the interpreter.
    ScriptRan,
    /// A partition has taken what such a script made. An observer that panics here stands for a bug in the editor.
    ScriptHeeded,
}

type Observer = Box<dyn Fn(Event)>;

thread_local! {
    static OBSERVER: RefCell<Option<Observer>> = const { RefCell::new(None) };
}

/// Tells this thread's observer of an event, if there is one.
pub fn emit(event: Event) {
    // A thread that is ending has no observer any more.
    let _ = OBSERVER.try_with(|observer| {
        if let Some(observer) = &*observer.borrow() {
            observer(event);
        }
    });
}

/// Does work whose events are not the cluster's, and tells nobody of them.
pub fn unobserved<T>(work: impl FnOnce() -> T) -> T {
    let observer = OBSERVER.take();
    let result = work();
    OBSERVER.set(observer);
    result
}

/// Shows `observer` every event of this thread, until the result is dropped. A simulated cluster runs on one thread.
pub fn observe(observer: impl Fn(Event) + 'static) -> Observing {
    let earlier = OBSERVER.replace(Some(Box::new(observer)));
    assert!(earlier.is_none(), "a thread has one observer at a time");
    Observing(PhantomData)
}

/// The guard that [`observe`] returns. It stays on its thread.
#[must_use]
pub struct Observing(PhantomData<*const ()>);

impl Drop for Observing {
    fn drop(&mut self) {
        OBSERVER.set(None);
    }
}

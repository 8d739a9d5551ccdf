//! The requests that a member answers.

use crate::lifetime::{Lifetime, Reading};
use crate::packed::Packed;
use crate::proposal::{Admission, Registration};
use crate::roster::Change;
use crate::tuning::client::LARGE_PROPOSAL_BYTES;
use crate::{Catalog, Fingerprint, Incarnation, Pin, Proposal, Roster, Sealed, Verdict};
use crate::{Intent, JobId, JobInfo, JobRequest, Omitted};
use epochal_compat::Since;
use epochal_model::{Epoch, IdempotencyKey, Index, IndexId, LogTime, NodeId, Progress, ReplicaSet, WallTime};
use epochal_platform::requests;
use serde::{Deserialize, Serialize};
use std::{collections::BTreeSet, sync::Arc, time::Duration};

requests! {
    200 => LeaderRequest -> LeaderReply,
    201 => Follow -> Followed,
    270 => FollowAbridged -> Option<Vec<Arc<AbridgedEpoch>>>,
    271 => ReadCarried -> Option<Packed>,
    272 => DownloadCatalog -> Option<Packed>,
    202 => Report -> Receipt,
    230 => Reports -> (),
    231 => ReadLaidOut -> Option<Arc<Roster>>,
    203 => ReadWatermark -> Option<Watermark>,
    204 => ReadOverview -> Overview,
    225 => HoldRenewal -> bool,
    226 => ConfirmExpiry -> bool,
    229 => ReadRenewals -> Vec<(Pin, Duration)>,
    227 => ShareHeadroom -> Option<Headroom>,
    228 => ReadIndexes -> (u64, Vec<Arc<Index>>),
    232 => ReadAttachment -> Option<Option<Arc<str>>>,
    240 => ReadJobs -> Option<Vec<JobInfo>>,
    241 => ReadJobRequest -> Option<Option<(Arc<JobRequest>, IdempotencyKey)>>,
    247 => ReadHistory -> Option<crate::RecentHistory>,
    249 => ReadKeys -> Option<crate::KeyPage>,
    248 => ReadClock -> WallTime,
    260 => CallBack -> Option<Process>,
    261 => Identify -> Process,
    262 => CheckStamp -> StampCheck,
    263 => CheckHistory -> Option<History>,
    220 => CheckIn -> (Epoch, Option<Arc<Roster>>),
}

/// Asks for a [`Watermark`] with the catalog that was withheld. From cluster version 10.
#[derive(Serialize, Deserialize)]
pub(crate) struct DownloadCatalog(pub ReadWatermark);

/// Something that only the leader can grant. Any member will pass it on, for the sender may not reach the leader.
#[derive(Serialize, Deserialize)]
pub(crate) struct LeaderRequest {
    pub operation: Operation,
    /// The watermark of the member that passed it on, if one did. A leader that is cut off from the replicas has no
    /// other way to learn it, and would stop sealing.
    pub forwarded: Option<Epoch>,
    /// That of a proposal.
    pub lifetime: Since<11, Option<Lifetime>>,
}

impl LeaderRequest {
    pub fn of(operation: Operation) -> LeaderRequest {
        LeaderRequest { operation, forwarded: None, lifetime: Since(None) }
    }

    /// About its size, if it is so large that heartbeats and rounds must not queue behind it.
    pub fn bytes_if_large(&self) -> Option<usize> {
        let Operation::Proposal(Proposal { intent, .. }) = &self.operation else { return None };
        let is_small = matches!(intent, Intent::Write(batch) if batch.growth.0.is_none());
        let bytes = if is_small { 0 } else { epochal_compat::encode(intent).len() };
        (bytes >= LARGE_PROPOSAL_BYTES).then_some(bytes)
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) enum Operation {
    Registration(Registration),
    Renewal(Pin, Duration),
    Change(Change),
    Proposal(Proposal),
    /// A batch of reissues, or of a restore or a live reindex, for which no client waits.
    Reissues(Proposal),
    /// From cluster version 10.
    RenewStamp(Incarnation),
}

#[derive(Serialize, Deserialize)]
pub(crate) struct LeaderReply {
    pub answer: Answer,
    /// The member to ask next time.
    pub leader: Option<usize>,
    /// How long the leader means to wait before it seals another epoch.
    pub pause_left: Duration,
    /// Whether it is in [haste](crate::Client::is_hasty).
    pub is_hasty: Since<8, bool>,
    /// The clock of the member that has answered. One that passes a reply on leaves it.
    pub reading: Since<11, Option<Reading>>,
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Answer {
    Admission(Admission),
    /// Whether the pin was still open.
    Renewed(bool),
    Changed(Result<Arc<Roster>, String>),
    Verdict(Verdict),
    /// This attempt is certainly not in the log.
    NotTaken,
    /// This attempt may be in the log.
    Unknown,
    /// This attempt is certainly not in the log, and none will be taken for so long. Only a second try is told so, and from
    /// cluster version 10 the bulks that a live reindex cannot keep up with.
    PutOff(Duration),
    /// The order was for an earlier roster than this, and had no effect.
    Outdated(Arc<Roster>),
    Stamped(Option<crate::Stamp>),
}

/// Asks a member to see to it that a pin is renewed, and whether it will.
#[derive(Serialize, Deserialize)]
pub(crate) struct HoldRenewal {
    pub pin: Pin,
    pub keep_alive: Duration,
}

/// Asks a member whether it has got to this epoch, and holds no renewal of a pin that was overdue by then.
#[derive(Serialize, Deserialize)]
pub(crate) struct ConfirmExpiry(pub Epoch);

/// Asks a member which renewals it holds. From cluster version 10.
#[derive(Serialize, Deserialize)]
pub(crate) struct ReadRenewals;

/// Asks for the sealed epochs from `first` on, and waits a while for that one.
#[derive(Serialize, Deserialize)]
pub(crate) struct Follow {
    pub first: Epoch,
    /// Hardly more than the caller knows of. A member that was behind gets to thousands of requests that others have
    /// long answered, and must not answer each with all that has been sealed since.
    pub most: u64,
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Followed {
    /// Empty if nothing came in time.
    Epochs(Vec<Arc<Sealed>>),
    BelowHorizon,
}

/// The same for epochs without their mappings. The answer is `None` below the horizon. From cluster version 10.
#[derive(Serialize, Deserialize)]
pub(crate) struct FollowAbridged(pub Follow);

#[derive(Serialize, Deserialize)]
pub(crate) struct AbridgedEpoch {
    /// Of its indexes it has only small ones that have just changed.
    pub sealed: Sealed,
    /// All of them, in order. Each has been the same in every epoch that has carried it, from the one that is given on.
    pub unchanged_since: Vec<(IndexId, Epoch)>,
}

/// Asks for some of the indexes that an epoch carries. The answer is `None` if the member does not get to the epoch soon, and
/// has `None` if that is below the horizon. From cluster version 10.
#[derive(Serialize, Deserialize)]
pub(crate) struct ReadCarried {
    pub epoch: Epoch,
    pub indexes: BTreeSet<IndexId>,
}

/// A replica tells how far it has got.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Report {
    /// What it is a replica of.
    pub set: ReplicaSet,
    /// Who it is.
    pub from: Incarnation,
    /// Every epoch up to this is on its disk. `None` until it has caught up.
    pub durable: Option<Epoch>,
    /// By what its disk says, none of its incarnations has reported a later epoch.
    pub max_reported: Epoch,
    /// An epoch that it cannot apply.
    pub poison: Option<Epoch>,
    /// As in the last [`Receipt`] from the same member. It proves that the report was made after those.
    pub registrations: u64,
    /// The version of the roster that it has.
    pub roster: u64,
    /// The last epoch that it has applied, if it is a partition.
    pub applied: Since<7, Option<(Epoch, Fingerprint)>>,
}

/// Reports that another node passes on.
#[derive(Serialize, Deserialize)]
pub(crate) struct Reports(pub Vec<Report>);

/// The answer to a [`Report`].
#[derive(Serialize, Deserialize)]
pub struct Receipt {
    pub(crate) sealed: Epoch,
    /// Whether the node has registered again since.
    pub superseded: bool,
    /// The next epoch is poison, and the watermark has never been above this one. Holding it is catching up enough.
    pub ceiling: Option<Epoch>,
    /// How many registrations the member has applied, of all nodes together.
    pub registrations: u64,
    /// Only if it is newer.
    pub(crate) roster: Option<Arc<Roster>>,
}

/// A data node says that it is alive. It is told the last sealed epoch, and the roster if there is a newer one.
#[derive(Serialize, Deserialize)]
pub(crate) struct CheckIn {
    pub node: NodeId,
    pub roster: u64,
}

/// A node tells how many bytes writes may still take on its disk. It is told the same of the feeds of all partitions
/// together, if the member knows.
#[derive(Serialize, Deserialize)]
pub(crate) struct ShareHeadroom {
    pub node: NodeId,
    pub bytes: u64,
}

/// The room that the groups' disks have for the feeds of all partitions together.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Headroom {
    /// How much.
    pub bytes: u64,
    /// Whether it might be more if every node were in action.
    pub lacks_a_node: bool,
}

/// Asks for the version of a member's catalog, and for those of these indexes that it has.
#[derive(Serialize, Deserialize)]
pub(crate) struct ReadIndexes(pub BTreeSet<IndexId>);

/// Asks for what is [attached](Intent::Attach) to a pin. The answer is `None` if the member does not get to the epoch
/// soon.
#[derive(Serialize, Deserialize)]
pub(crate) struct ReadAttachment {
    pub pin: Pin,
    /// Its length. One of any other is not sent, as the asker has paid only for this.
    pub bytes: usize,
    /// It was attached by then.
    pub epoch: Epoch,
}

/// Asks for one job, or for all that are running. The answer is `None` if the member does not get to the epoch soon.
#[derive(Serialize, Deserialize)]
pub(crate) struct ReadJobs(pub Option<JobId>, pub Epoch);

/// Likewise, for what it takes to resume a job.
#[derive(Serialize, Deserialize)]
pub(crate) struct ReadJobRequest(pub JobId, pub Epoch);

/// Likewise, for the idempotency keys from a number on that were claimed between two epochs. From cluster version 10.
#[derive(Serialize, Deserialize)]
pub(crate) struct ReadKeys {
    pub after: Option<Epoch>,
    pub through: Epoch,
    pub from: u64,
    /// Claims that are left out.
    pub except: Since<11, BTreeSet<(Epoch, epochal_model::KeyTag)>>,
}

/// Likewise, for what has happened after an earlier epoch.
#[derive(Serialize, Deserialize)]
pub(crate) struct ReadHistory {
    pub after: Epoch,
    pub epoch: Epoch,
    /// The member must have got this far too.
    pub catalog_version: u64,
}

/// Asks one member what its wall clock shows. It is sent from version 10 on.
#[derive(Serialize, Deserialize)]
pub(crate) struct ReadClock;

/// Asks one member for its watermark. The answer is `None` if it cannot give one soon.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct ReadWatermark {
    /// A watermark that another member gave. This one adopts it before it answers.
    pub known: Epoch,
    /// Answer only with this epoch or a later one.
    pub wait_for: Epoch,
    /// The version of the roster that the asker has.
    pub roster: u64,
    /// The version of the catalog that the asker has.
    pub catalog: u64,
    /// For how long the asker would like each epoch to be announced before it becomes the watermark.
    pub notice: Since<6, Duration>,
    /// Whether a newer catalog may lack what the asker's has too.
    pub may_omit: Since<7, bool>,
    /// Unused.
    pub expired: Since<7, Epoch>,
    /// Whether a [large](Catalog::is_large) catalog is to be left out, so that it can be downloaded from just one member.
    pub may_withhold: Since<10, bool>,
}

/// No member announces an epoch for longer, since its writes wait meanwhile.
pub const MAX_NOTICE: Duration = Duration::from_millis(15);

/// One member's watermark. It will never answer with a lower one, even after a restart.
#[derive(Serialize, Deserialize)]
pub struct Watermark {
    /// The watermark.
    pub epoch: Epoch,
    /// The newest epoch that the member has seen sealed. It is lower than the watermark if it is behind with the log.
    pub sealed: Epoch,
    /// The time of that epoch.
    pub time: LogTime,
    /// Only if it is newer than the asker's.
    pub roster: Option<Arc<Roster>>,
    /// Only if it is newer than the asker's. Either way, the asker's then covers `sealed`.
    pub catalog: Option<Arc<Catalog>>,
    /// What the watermark is about to be, if the asker wants notice. No client may be shown it on that ground.
    pub announced: Since<6, Epoch>,
    /// What is needed to [complete](Catalog::complete) the catalog.
    pub omitted: Since<7, Omitted>,
    /// No longer used.
    pub times_of_day: Since<7, Vec<(Epoch, WallTime)>>,
    /// Unused, like [`ReadWatermark::expired`].
    pub expired: Since<7, Epoch>,
    /// Whose answers it may be counted with.
    pub tenures: Since<9, crate::Tenures>,
    /// Whether the member has a newer catalog after all, and the asker's may not cover `sealed`.
    pub withholds_catalog: Since<10, bool>,
}

/// Has a member call a node, and say which process has answered.
#[derive(Serialize, Deserialize)]
pub(crate) struct CallBack {
    pub name: String,
    pub address: String,
}

/// A member that has just started shows its peers its name and its directory's stamp. From cluster version 10.
#[derive(Serialize, Deserialize)]
pub(crate) struct CheckStamp(pub String, pub crate::Stamp);

#[derive(PartialEq, Serialize, Deserialize)]
pub(crate) enum StampCheck {
    Known,
    /// The leader's log lacks it.
    Foreign,
    AskTheLeader,
    NoLeader,
}

/// A replica that has been opened shows its last epoch. A member that does not lead may be unable to say. From cluster version 10.
#[derive(Serialize, Deserialize)]
pub(crate) struct CheckHistory(pub Epoch, pub epochal_model::Era);

/// Whose history a replica holds.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum History {
    /// The log has its last epoch.
    Ours,
    /// The log lacks that, and a majority of every set has gone on without it.
    Foreign,
    /// The log lacks that, but it may be the log that has lost its end.
    InDoubt,
}

/// The call that it makes, which any node answers.
#[derive(Serialize, Deserialize)]
pub(crate) struct Identify;

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct Process {
    /// Chosen at random when it starts.
    pub id: u64,
    /// Whether its incarnation is the node's latest, for all that it knows.
    pub is_registered: bool,
}

/// Asks for the roster, if it is newer than this version and has a layout. Until then it changes with each founding
/// node, and is of no use to them.
#[derive(Serialize, Deserialize)]
pub(crate) struct ReadLaidOut(pub u64);

/// Asks for whatever a member knows. It holds the version of the asker's roster.
#[derive(Serialize, Deserialize)]
pub(crate) struct ReadOverview(pub u64);

/// What one member knows, with no promise that it is up to date.
#[derive(Serialize, Deserialize)]
pub struct Overview {
    /// Its watermark, and the reports behind it.
    pub progress: Progress,
    /// Whether it takes itself for the leader.
    pub leading: bool,
    /// Why it takes no part and what cures that, if it has been waiting for a while.
    pub obstacle: Option<String>,
    /// The seat that is vacant by its log.
    pub vacant_seat: Since<8, Option<usize>>,
    pub(crate) roster: Option<Arc<Roster>>,
}

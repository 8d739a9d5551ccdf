//! Values that were fitted by measurement, and that another machine or load might want otherwise.
//!
//! A bad one makes requests slow or refused, and never an answer wrong. The bounds that safety rests on are beside
//! the code that relies on them. Raft is safe at any timing.

use std::time::Duration;

pub const TICK: Duration = Duration::from_millis(25);
pub const HEARTBEAT_TICKS: usize = 2;
/// A follower stays loyal for this long after it last heard from the leader, and a leader that has heard from nobody
/// for this long steps down.
pub const LEASE_TICKS: usize = 12;
/// The first in line campaigns this long after it last heard from the leader, by when the other's lease is over...
pub const ELECTION_TICKS: usize = LEASE_TICKS + 2;
/// ...and each of the others this much later than the one before, so that votes are rarely split.
pub const STAGGER_TICKS: usize = 3;
/// A candidate waits this many times longer, as the vote that it needs must first be synced.
pub const CANDIDATE_TIMEOUT: usize = 3;
/// Followers greet each other this often.
pub const GREETING_TICKS: u64 = 10;
/// A peer is unfit to lead once it takes this long to answer...
pub const SLOW_LINK_TICKS: u64 = 8;
/// ...and this many times as long as the other. Where all are slow, as on a busy machine, an election would not help.
pub const SLOW_LINK_RATIO: u64 = 4;
/// A follower whose leader has answered nothing for this long tells its owner that it has none.
pub const UNREACHABLE_TICKS: u64 = 160;
/// A replica whose disk has kept a write waiting for this long tells its owner.
pub const STALLED_DISK_TICKS: u64 = 160;
/// A replica whose seat is vacant cannot stand in for another until both have given it back. So a stall should not cost it
/// its seat. But until the seat is vacant, no other replica can restart. One that cannot be connected to is not waited for.
pub const VACATE_AFTER: Duration = Duration::from_secs(3);
/// One whose process stands still, while its machine and its zone answer, keeps its seat this many times as long.
pub const FROZEN_PATIENCE: u32 = 10;
/// A process that takes longer to answer may lose its seat to another machine with its address. A member that returns from a
/// power cut waits this long.
pub const KNOCK_TIMEOUT: Duration = Duration::from_millis(250);
/// Entries kept from before a snapshot, so that a follower that is a moment behind does not need the snapshot.
pub const KEPT_ENTRIES: usize = 256;
/// Fewer if they are large, or they would be a second copy of what the snapshot has.
pub const KEPT_BYTES: usize = 16 << 20;
/// A snapshot is due once the entries since the last one outweigh both this and that snapshot. So a restart replays a
/// bounded tail, and snapshots take no more than about half of the bytes written.
pub const MIN_TAIL_BYTES: usize = 512 << 10;

//! Syncs a member's list of [tenures](crate::tenure) before it claims a seat, or grants one.
//!
//! **Nobody hears of a claim before it is on the claimant's disk,** and safety rests on that. Each claim is then above all
//! earlier ones from that disk. So whatever a member forgets at a restart, no list from before can pass for a later one.
//!
//! A grant is synced before it is answered too. But a member whose disk fails or hangs answers from memory, since its peers could
//! otherwise not start beside it. It promises nothing beyond its process by that, as its next one must make a new claim.
//!
//! The file is apart from the log, and is overwritten in place. So a member claims and grants with a full disk, or a damaged log.

use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use epochal_compat::ClusterVersion;
use epochal_platform::{Dir, is_damage};
use tokio::sync::{Mutex, OwnedMappedMutexGuard, OwnedMutexGuard};
use tokio::time::{sleep, timeout};
use tracing::{error, warn};

use crate::context::Context;
use crate::disk::{DIR, TENURES_FILE, VERIFY_EVERY};
use crate::tenure::{BEYOND_ANY_CLOCK, Holders, Tenures};
use crate::tuning::{STALLED_DISK_TICKS, TICK};

/// It is `None` until it has been read, since a save could otherwise overwrite a claim of the last process.
pub type TenureFile = Arc<Mutex<Option<Opened>>>;
/// A job on the file holds this to its end, even if nobody waits for it any more.
type Turn = OwnedMappedMutexGuard<Option<Opened>, Opened>;

pub struct Opened {
    dir: Dir,
    /// What this process has synced, unless it has since begun to write something else.
    synced: Option<Tenures>,
}

impl Context {
    /// Claims the seat, unless this process holds it. See [`Holders::claim`].
    pub async fn claim(&self, nonce: Option<u32>) -> io::Result<()> {
        let mut turn = self.take_turn().await?;
        loop {
            let before = self.holders();
            let mut claimed = before;
            claimed.claim(self.config.me, nonce, self.above_unsaved_claims());
            turn = self.save(turn, claimed.known).await?;
            // If news has come meanwhile, the claim is made again on top of that.
            let publish = |now: &mut Holders| {
                let is_unchanged = *now == before;
                if is_unchanged {
                    *now = claimed;
                }
                is_unchanged
            };
            if self.holders.send_if_modified(publish) {
                return Ok(());
            }
        }
    }

    /// A build of version 9 saves no claim, and numbers each by the wall clock's milliseconds. Ours must be above any that it has
    /// forgotten. While a member can go back to that build, whose claims need the clock to be ahead, we go no further than the clock.
    ///
    /// Afterwards the clock still counts, on top. Safety does not rest on it, but it covers the claims that an older disk has forgotten.
    fn above_unsaved_claims(&self) -> u64 {
        let can_go_back = self.rpc.cluster_version() < ClusterVersion::V10;
        let now = self.host.wall_clock().as_millis() as u64;
        if can_go_back { now } else { BEYOND_ANY_CLOCK + now % BEYOND_ANY_CLOCK }
    }

    /// What this member can vouch for to a peer that recovers.
    pub async fn synced_holders(&self) -> Holders {
        let sync = async {
            let turn = self.take_turn().await?;
            let holders = self.holders();
            self.save(turn, holders.known).await.map(|_| holders)
        };
        let max_wait =
            if self.is_disk_stalled.load(Relaxed) { Duration::ZERO } else { TICK * STALLED_DISK_TICKS as u32 };
        timeout(max_wait, sync).await.unwrap_or_else(|late| Err(late.into())).unwrap_or_else(|error| {
            warn!(%error, "this member answers a peer from memory, as it cannot save who holds the seats");
            self.holders()
        })
    }

    /// Takes in the list of the last process.
    pub async fn read_tenures(&self) -> io::Result<()> {
        self.take_turn().await.map(drop)
    }

    /// Nothing else reads the file before the next start.
    pub async fn scrub_tenures(&self) -> Infallible {
        loop {
            sleep(VERIFY_EVERY).await;
            let Ok(turn) = self.take_turn().await else { continue };
            let known = self.holders().known;
            if turn.synced.is_none() && known == Tenures::default() {
                continue;
            }
            let mend = move || (turn.dir.mend_in_place(TENURES_FILE, &known), turn);
            // Only what this process has synced is sure not to have been torn. If this fails, the next round tries again.
            if let (Ok(true), mut turn) = self.host.blocking(mend).await
                && turn.synced.replace(known).is_some()
            {
                error!("the coordinator's file of tenures was damaged, and has been written anew");
                self.host.count_damage();
            }
        }
    }

    async fn take_turn(&self) -> io::Result<Turn> {
        let mut file = self.tenure_file.clone().lock_owned().await;
        let opened = match file.take() {
            Some(opened) => opened,
            None => self.open_tenures().await?,
        };
        Ok(OwnedMutexGuard::map(file, |file| file.insert(opened)))
    }

    async fn open_tenures(&self) -> io::Result<Opened> {
        let root = self.host.dir();
        let open = move || root.subdir(DIR).map(|dir| (dir.load_in_place(TENURES_FILE), dir));
        let (loaded, dir) = self.host.blocking(open).await?;
        match loaded {
            Err(error) if is_damage(&error) => {
                // The ballot has a list too. If that is older, this is the one disk that has forgotten.
                error!(%error, "the coordinator's file of tenures will be written anew");
                self.host.count_damage();
            }
            loaded => self.learn(loaded?.unwrap_or_default()),
        }
        Ok(Opened { dir, synced: None })
    }

    async fn save(&self, mut turn: Turn, tenures: Tenures) -> io::Result<Turn> {
        if turn.synced.unwrap_or_default() == tenures {
            return Ok(turn);
        }
        let save = move || {
            turn.synced = None;
            turn.dir.save_in_place(TENURES_FILE, &tenures)?;
            turn.synced = Some(tenures);
            Ok(turn)
        };
        self.host.blocking(save).await
    }
}

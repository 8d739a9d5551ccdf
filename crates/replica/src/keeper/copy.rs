//! Rebuilding a replica from a peer's checkpoint, pins included.
//!
//! The files arrive in a directory of their own, and each is checked there. The replica's store and log stay as they
//! are until all have passed, since they may turn out to be the best that is left. Files that it has already, from an
//! interrupted copy or in its own store, are checked and not fetched again.

use crate::context::Context;
use crate::home::Home;
use crate::keeper::loans::CHUNK_BYTES;
use crate::keeper::pace::{Gap, PROBE_EVERY, Window};
use crate::messages::{BeginCopy, CopyOffer, OfferedFile, ReadCopy, ReadLogged, VerifyStore};
use bytes::Bytes;
use epochal_events::{Event, emit};
use epochal_model::{Epoch, NodeId, ReplicaSet};
use epochal_platform::{Dir, TokenBucket, is_damage, rpc::Peer};
use epochal_store::check_file;
use futures::{FutureExt, StreamExt, future::join, stream::FuturesOrdered};
use parking_lot::Mutex;
use std::collections::{BTreeMap, BTreeSet};
use std::{cmp::Reverse, convert::Infallible, future::pending, io, io::Write, time::Duration};
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep, timeout};

const TIMEOUT: Duration = Duration::from_secs(5);
/// A lender reads its whole store in order to verify it.
const VERIFY_TIMEOUT: Duration = Duration::from_secs(1800);
/// Putting a copy in place takes one more small file, before it frees anything.
const ADOPTION_BYTES: u64 = 512;
/// So many keep the link busy while the disk syncs.
const UNWRITTEN_CHUNKS: usize = 4;
/// The name of a file until it is whole and synced.
const PARTIAL: &str = "partial";

/// One step of a copy.
pub(crate) struct Chunk {
    pub bytes: usize,
    pub took: Duration,
    /// The bytes copied so far, and those in all.
    pub progress: (u64, u64),
}

/// What came of one attempt.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Attempt {
    /// The replica is to be opened again. [`Home::recover`] puts a copy in place.
    Done,
    Interrupted,
    NothingOffered,
}

/// Gets one replica a copy, in as many attempts as it takes.
pub(crate) struct Copier<'a> {
    context: &'a Context,
    set: ReplicaSet,
    me: NodeId,
    home: &'a Home,
    /// The replica holds nothing later. A lender must hold this epoch, so that nothing is lost with the old log.
    through: Epoch,
    /// An older checkpoint is not worth copying.
    min_checkpoint: Epoch,
    /// How often each lender has sent damage, or no file at all.
    failures: BTreeMap<Peer, u32>,
}

/// Why an attempt ends early.
enum CopyError {
    /// The lender is silent, or this side has to stop.
    Interrupted,
    DamagedLender,
    Disk(io::Error),
}

impl From<io::Error> for CopyError {
    fn from(error: io::Error) -> CopyError {
        CopyError::Disk(error)
    }
}

impl<'a> Copier<'a> {
    pub fn new(context: &'a Context, set: ReplicaSet, me: NodeId, home: &'a Home, through: Epoch) -> Copier<'a> {
        Copier { context, set, me, home, through, min_checkpoint: Epoch(0), failures: BTreeMap::new() }
    }

    /// Takes only a checkpoint that holds this epoch.
    pub fn reaching(self, min_checkpoint: Epoch) -> Copier<'a> {
        Copier { min_checkpoint, ..self }
    }

    /// `on_chunk` is told of each chunk, and says whether to go on.
    pub async fn attempt<Paced: Future<Output = bool>>(
        &mut self,
        on_chunk: impl Fn(Chunk) -> Paced,
    ) -> io::Result<Attempt> {
        let Some((peer, offer)) = self.best_offer().await else { return Ok(Attempt::NothingOffered) };
        let Copier { context, set, home, .. } = *self;
        context.lenders_at_work.lock().insert(set, peer.clone());
        let loan = Loan { context, set, home, peer: &peer, offer: &offer };
        let mut files_fetched = 0;
        let outcome = tokio::select! {
            biased;
            outcome = loan.copy(on_chunk, &mut files_fetched) => outcome,
            never = loan.renew() => match never {},
        };
        drop(loan);
        match outcome {
            Ok(()) => return Ok(Attempt::Done),
            Err(CopyError::Disk(error)) => return Err(error),
            Err(CopyError::Interrupted) if files_fetched > 0 => {}
            Err(CopyError::Interrupted | CopyError::DamagedLender) => *self.failures.entry(peer).or_default() += 1,
        }
        Ok(Attempt::Interrupted)
    }

    /// Sets a damaged log aside once a peer holds all that it may have had. If the store is sound and a peer's log reaches
    /// back to its checkpoint, no copy is needed.
    pub async fn drop_log(&self) -> io::Result<Attempt> {
        if self.best_offer().await.is_none() {
            return Ok(Attempt::NothingOffered);
        }
        tracing::info!("{}: keeps its store, and fetches its log again", self.set);
        emit(Event::LogFetchedAgain);
        let home = self.home.clone();
        self.context.host.blocking(move || home.set_log_aside()).await.map(|()| Attempt::Done)
    }

    /// Lenders that have failed come last. Of the others, one whose files are here in part is the best, and then the one that
    /// lends this node least. Replicas have different files, so one copy cannot come from both.
    async fn best_offer(&self) -> Option<(Peer, CopyOffer)> {
        let Context { host, rpc, .. } = self.context;
        let failures = |peer: &Peer| self.failures.get(peer).copied().unwrap_or(0);
        let request = BeginCopy { set: self.set, through: self.through };
        let mut offers = Vec::new();
        for peer in self.context.lenders(self.set, self.me) {
            // A silent peer is worth waiting for only as a last resort.
            if !offers.is_empty() && !rpc.is_responsive(&peer) {
                continue;
            }
            let Ok(Ok(Ok(offer))) = timeout(TIMEOUT, rpc.call(&peer, &request)).await else { continue };
            if offer.epoch < self.min_checkpoint {
                continue;
            }
            let home = self.home.clone();
            let files = offer.files.clone();
            let is_here = move |file: &&OfferedFile| holds(&home.copy, file) || holds(&home.store, file);
            let held = host.blocking(move || files.iter().filter(is_here).map(|file| file.length).sum::<usize>()).await;
            offers.push((peer, offer, held));
        }
        // In a set's first seconds, a peer may have nothing but its log. That is no store to give up one's own for, as
        // long as two peers carry the set, and so are about to have a checkpoint.
        let store = self.home.store.clone();
        if offers.len() > 1 && host.blocking(move || store.list().is_ok_and(|names| names.len() > 1)).await {
            offers.retain(|(_, offer, _)| !offer.files.is_empty());
        }
        // All nodes of a zone rank the other two alike, and may all need a copy at once.
        let is_a_move = !self.context.coordinator.roster().replicas(self.set).contains(&self.me);
        if self.me.0 % 2 == 1 && offers.len() > 1 && !is_a_move {
            offers.swap(0, 1);
        }
        let at_work = self.context.lenders_at_work.lock();
        let loans = |peer: &Peer| at_work.values().filter(|&lender| lender == peer).count();
        let best = offers.into_iter().min_by_key(|(peer, _, held)| (failures(peer), Reverse(*held), loans(peer)));
        best.map(|(peer, offer, _)| (peer, offer))
    }
}

/// One peer's offer, as the borrower sees it.
struct Loan<'a> {
    context: &'a Context,
    set: ReplicaSet,
    home: &'a Home,
    peer: &'a Peer,
    offer: &'a CopyOffer,
}

impl Drop for Loan<'_> {
    fn drop(&mut self) {
        self.context.lenders_at_work.lock().remove(&self.set);
    }
}

impl Loan<'_> {
    async fn copy<Paced: Future<Output = bool>>(
        &self,
        on_chunk: impl Fn(Chunk) -> Paced,
        files_fetched: &mut usize,
    ) -> Result<(), CopyError> {
        let Loan { context: Context { host, .. }, set, peer, offer, .. } = self;
        let home = self.home.clone();
        let files = offer.files.clone();
        let (arrived, kept) = host.background(move || take_stock(&home, &files)).await?;
        let is_missing = |file: &OfferedFile| !arrived.contains(&file.name) && !kept.contains(&file.name);
        let total: u64 = offer.files.iter().map(|file| file.length as u64).sum();
        let missing: u64 = offer.files.iter().filter(|file| is_missing(file)).map(|file| file.length as u64).sum();
        // Before anything is written, so that a node with too little room can have a move called off.
        if !on_chunk(Chunk { bytes: 0, took: Duration::ZERO, progress: (total - missing, total) }).await {
            return Err(CopyError::Interrupted);
        }
        self.make_room(missing, &kept).await?;
        tracing::info!("{set}: copying {missing} bytes, at epoch {}, from {peer}", offer.epoch);
        if missing < total {
            tracing::info!("{set}: {} bytes of the copy are here already", total - missing);
            emit(Event::CopyResumed);
        }

        // Fetching, writing and checking go on side by side. Where one stops short, those after it finish what they have.
        let wanted = Vec::from_iter(offer.files.iter().enumerate().filter(|(_, file)| is_missing(file)));
        let (to_write, chunks) = mpsc::channel(UNWRITTEN_CHUNKS);
        let (to_check, unchecked) = mpsc::unbounded_channel();
        let gap = Mutex::new(Gap::default());
        let written = async {
            tokio::select! {
                biased;
                written = self.write(&wanted, chunks, to_check, (total - missing, total), on_chunk) => written,
                never = self.probe(&gap) => match never {},
                never = self.fetch(&wanted, &gap, to_write).then(|()| pending::<Infallible>()) => match never {},
            }
        };
        let checked = async {
            let mut unchecked = unchecked;
            while let Some(name) = unchecked.recv().await {
                self.check_arrival(&name).await?;
                *files_fetched += 1;
            }
            Ok::<_, CopyError>(())
        };
        let (written, checked) = join(written, checked).await;
        checked.and(written)?;

        // This is the moment at which the new store takes the place of the old.
        assert_eq!(*files_fetched, wanted.len(), "every file has arrived");
        let home = self.home.clone();
        let lineage = offer.lineage.clone();
        let names = offer.files.iter().map(|file| file.name.clone()).collect();
        host.blocking(move || home.adopt_copy(lineage, names)).await?;
        tracing::info!("{set}: copied a checkpoint");
        emit(Event::CheckpointCopied);
        Ok(())
    }

    /// Sends on the chunks of some files, given with their places in the offer, in order. It stops if the lender fails.
    async fn fetch(&self, files: &[(usize, &OfferedFile)], gap: &Mutex<Gap>, to_write: mpsc::Sender<Bytes>) {
        let Loan { context: Context { host, rpc, .. }, set, peer, offer, .. } = self;
        let total: usize = files.iter().map(|(_, file)| file.length).sum();
        let mut chunks = files.iter().flat_map(|&(file, &OfferedFile { length, .. })| {
            (0..length).step_by(CHUNK_BYTES).map(move |offset| (file, offset, CHUNK_BYTES.min(length - offset)))
        });
        let (mut calls, mut window) = (FuturesOrdered::new(), Window::default());
        let (began, mut pace, mut asked_bytes) = (host.now(), TokenBucket(Instant::now()), 0);
        loop {
            // A timer is late by a millisecond, which would be a gap too.
            let wait = pace.wait(Duration::from_millis(1));
            let may_ask = asked_bytes < total && calls.len() < window.chunks();
            if may_ask && wait.is_zero() {
                let (file, offset, expected) = chunks.next().expect("some bytes are left");
                let (asked, max_wait) = (host.now(), TIMEOUT * (1 + calls.len() as u32));
                let call = timeout(max_wait, rpc.download(peer, &ReadCopy { set: *set, id: offer.id, file, offset }));
                calls.push_back(call.map(move |reply| (reply, expected, asked)));
                asked_bytes += expected;
                let gap = gap.lock().length(asked_bytes as f64 / total as f64, asked - began);
                pace.charge(gap.mul_f64(expected as f64 / CHUNK_BYTES as f64), TIMEOUT);
                continue;
            }
            let (reply, expected, asked) = tokio::select! {
                biased;
                Some(ended) = calls.next() => ended,
                () = sleep(wait), if may_ask => continue,
                else => return,
            };
            let Ok(Ok(Ok(chunk))) = reply else { return };
            if expected == CHUNK_BYTES {
                let took = host.now() - asked;
                window.observe(took);
                gap.lock().observe_chunk(took);
            }
            if chunk.len() != expected || to_write.send(chunk).await.is_err() {
                return;
            }
        }
    }

    /// Keeps telling `gap` how long the lender takes to answer.
    async fn probe(&self, gap: &Mutex<Gap>) -> Infallible {
        let Context { host, rpc, .. } = self.context;
        // This one waits in no line, so it shows up a line that never clears.
        let asked = host.now();
        if let Ok(Ok(_)) = timeout(TIMEOUT, rpc.call(self.peer, &ReadLogged(self.set))).await {
            gap.lock().observe_probe(host.now() - asked);
        }
        loop {
            let asked = host.now();
            if self.ask_for_nothing().await {
                gap.lock().observe_probe(host.now() - asked);
            }
            sleep(PROBE_EVERY).await;
        }
    }

    /// Writes those files, and sends on the name of each that is whole. It stops by itself once nobody checks them, and is
    /// never dropped, so that no job of its own outlasts it and meets the next attempt's.
    async fn write<Paced: Future<Output = bool>>(
        &self,
        files: &[(usize, &OfferedFile)],
        mut chunks: mpsc::Receiver<Bytes>,
        to_check: mpsc::UnboundedSender<String>,
        (mut copied, total): (u64, u64),
        on_chunk: impl Fn(Chunk) -> Paced,
    ) -> Result<(), CopyError> {
        let host = &self.context.host;
        for (_, file) in files {
            // A file gets its name only once it is whole and synced, so an interrupted copy can trust what it finds.
            let dir = self.home.copy.clone();
            let mut writer = host.blocking(move || dir.create(PARTIAL)).await?;
            while writer.position() < file.length as u64 {
                let began = host.now();
                let chunk = chunks.recv().await.ok_or(CopyError::Interrupted)?;
                let bytes = chunk.len();
                copied += bytes as u64;
                writer = host.blocking(move || writer.write_all(&chunk).map(|()| writer)).await?;
                let chunk = Chunk { bytes, took: host.now() - began, progress: (copied, total) };
                if to_check.is_closed() || !on_chunk(chunk).await {
                    return Err(CopyError::Interrupted);
                }
            }
            let dir = self.home.copy.clone();
            let name = file.name.clone();
            host.blocking(move || writer.sync().and_then(|()| dir.rename(PARTIAL, &name))).await?;
            let _ = to_check.send(file.name.clone());
        }
        Ok(())
    }

    /// The damage may be this node's own doing, so the lender is not condemned but asked to look for itself.
    async fn check_arrival(&self, name: &str) -> Result<(), CopyError> {
        let dir = self.home.copy.clone();
        let owned = name.to_owned();
        match self.context.host.blocking(move || check_file(&dir, &owned)).await {
            Err(error) if is_damage(&error) => {
                tracing::warn!("{}: {} has lent a damaged file, and is told so: {error}", self.set, self.peer);
                let told = timeout(VERIFY_TIMEOUT, self.context.rpc.call(self.peer, &VerifyStore(self.set)));
                self.context.host.spawn(async move { drop(told.await) }).detach();
                Err(CopyError::DamagedLender)
            }
            Err(error) => Err(error.into()),
            Ok(()) => {
                tracing::debug!("{}: copied {name}", self.set);
                emit(Event::FileCopied(name));
                Ok(())
            }
        }
    }

    /// Gives up the old store if only that makes room for the new one, and the lender has found that to be sound.
    async fn make_room(&self, missing: u64, kept: &BTreeSet<String>) -> Result<(), CopyError> {
        let host = &self.context.host;
        let set = self.set;
        let store = self.home.store.clone();
        let spared = kept.clone();
        let measure = move || {
            let old = store.list()?.into_iter().filter(|name| !spared.contains(name)).map(|name| store.len(&name));
            io::Result::Ok((store.free_bytes()?, old.sum::<io::Result<u64>>()?))
        };
        let (free, old) = host.blocking(measure).await?;
        if missing + ADOPTION_BYTES <= free {
            return Ok(());
        }
        if missing > free + old {
            tracing::warn!("{set}: a copy needs {missing} bytes, and the disk has room for only {}", free + old);
            return Err(CopyError::Interrupted);
        }
        let verified = timeout(VERIFY_TIMEOUT, self.context.rpc.call(self.peer, &VerifyStore(set))).await;
        let Ok(Ok(Ok(()))) = verified else { return Err(CopyError::Interrupted) };
        tracing::warn!("{set}: the disk has no room for two stores, so the old one goes first");
        let store = self.home.store.clone();
        let kept = kept.clone();
        Ok(host.blocking(move || store.clear_except(&kept)).await?)
    }

    /// Keeps the loan from running out while files are being checked.
    async fn renew(&self) -> Infallible {
        loop {
            sleep(TIMEOUT).await;
            self.ask_for_nothing().await;
        }
    }

    /// Tells whether the lender has answered.
    async fn ask_for_nothing(&self) -> bool {
        let offset = self.offer.files.first().map_or(0, |file| file.length);
        let nothing = ReadCopy { set: self.set, id: self.offer.id, file: 0, offset };
        matches!(timeout(TIMEOUT, self.context.rpc.call(self.peer, &nothing)).await, Ok(Ok(Ok(_))))
    }
}

/// The offered files that are sound in the copy's directory, and those that are in the store. Clears the former of all
/// else.
fn take_stock(home: &Home, files: &[OfferedFile]) -> io::Result<(BTreeSet<String>, BTreeSet<String>)> {
    let sound_in = |dir: &Dir| -> BTreeSet<String> {
        let sound = files.iter().filter(|file| holds(dir, file) && check_file(dir, &file.name).is_ok());
        sound.map(|file| file.name.clone()).collect()
    };
    let arrived = sound_in(&home.copy);
    home.copy.clear_except(&arrived)?;
    Ok((arrived, sound_in(&home.store)))
}

/// Whether a directory has what claims to be this very file. Replicas use the same names for different files.
fn holds(dir: &Dir, file: &OfferedFile) -> bool {
    dir.map(&file.name).is_ok_and(|bytes| OfferedFile::of(&file.name, &bytes) == *file)
}

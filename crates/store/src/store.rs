//! The store itself: applying epochs, and handing out snapshots.

use crate::changes::{Changes, is_wide_row, places_within};
use crate::checkpoint::{self, Checkpoint, Export, Flaws, Loaded, PinnedSnapshots, Settled};
use crate::commons::Commons;
use crate::maintain::{Maintenance, Policy};
use crate::memtable::{self, MIN_TERMS_PER_STRIPE, Memtable, Portion};
use crate::pinned::Rewind;
use crate::read::{Snapshot, TermCache};
use crate::runs::TableRun;
use crate::threads::Threads;
use crate::words::WordLists;
use bytes::Bytes;
use epochal_model::{Epoch, EpochHead, Era, IndexId, LogTime, Seq};
use epochal_platform::paging::{MemoryUse, reading_once};
use epochal_platform::{Dir, Host, is_damage};
use epochal_segment::codec::damaged;
use epochal_segment::damage::Damage;
use epochal_segment::vocabulary::Room;
use epochal_segment::{self as segment, Allowance, Format, Header, Soundness};
use parking_lot::{Mutex, RwLock};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::{Arc, OnceLock, atomic::Ordering::Relaxed};
use std::{io, ops::Range, time::Duration};
use tokio::sync::watch;

/// With no changes, the checkpoint is still moved after so many memtable ages, so that the owner can trim its log.
const IDLE_AGES: u32 = 4;
/// It is also moved once the owner has worked for one part in so many of an age, since a start has to do all of that again.
const WORK_IN_AN_AGE: u32 = 4;
const MIN_WORD_LIST_BYTES: usize = 4 << 20;

/// How a [`Store`] behaves.
#[derive(Clone, Copy, Debug)]
pub struct Options {
    /// Whether its lists are searched. If rows are only looked up, it keeps no counts, and merges less.
    pub searched: bool,
    /// The active memtables are frozen once they take this much memory together. Half as much again may go to remembering
    /// which postings of long lists are alive, another half to the numbers of words, and twice as much to word lists.
    pub memtable_bytes: usize,
    /// They are also frozen at this age, in log time.
    pub memtable_age: Duration,
}

impl Options {
    /// What is searched can be made again from what is looked up.
    pub(crate) fn has_spares(&self) -> bool {
        !self.searched
    }
}

/// Why an epoch cannot be read.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Unreadable {
    /// It has not been applied.
    #[error("the epoch has not been applied here yet")]
    NotYet,
    /// It is before the checkpoint, and not pinned.
    #[error("the epoch has been collected")]
    Collected,
    /// Damage has been found, so nothing is read any more.
    #[error("the store is damaged")]
    Damaged,
}

/// A table for each index, in one directory. It has one writer and any number of readers.
#[derive(Clone)]
pub struct Store(pub(crate) Arc<Shared>);

/// Locks are taken in this order: the manifest's (in `maintenance`), `writer`, `state`, a memtable's.
pub(crate) struct Shared {
    pub host: Host,
    pub dir: Dir,
    pub options: Options,
    pub commons: Arc<Commons>,
    pub vocabulary_room: Arc<Room>,
    pub word_lists: Arc<WordLists>,
    allowance: Arc<Allowance>,
    /// For the copies of columns and the impacts of lists, which last as long as their files and could take any amount.
    allowance_for_copies: Arc<Allowance>,
    /// Held while an epoch is applied, and while parts are replaced, so that no kill falls between the two.
    pub writer: Mutex<Writer>,
    /// Only ever held for a moment.
    pub state: RwLock<State>,
    pub maintenance: Maintenance,
    /// What has been [noted](Store::note_work) since the last generation was frozen.
    work: Mutex<Duration>,
    pub damage: OnceLock<Damage>,
    /// Signals that maintenance may have something new to do, or has done something.
    pub changed: watch::Sender<()>,
}

/// One index's parts. It is replaced as a whole, so a snapshot's never changes.
#[derive(Clone, Default)]
pub(crate) struct Table {
    pub segments: Vec<Settled>,
    pub runs: Vec<TableRun>,
    pub memtables: Vec<Arc<Memtable>>,
    pub term_cache: Arc<TermCache>,
    pub rewind: Rewind,
}

impl Table {
    pub fn new(segments: Vec<Settled>, memtables: Vec<Arc<Memtable>>) -> Table {
        Table { runs: TableRun::all_of(&segments), segments, memtables, ..Table::default() }
    }
}

pub(crate) struct State {
    pub applied: (Epoch, LogTime),
    horizon: Epoch,
    /// The newest that may be written.
    pub format: Format,
    pub checkpoint: Arc<Checkpoint>,
    pub tables: BTreeMap<IndexId, Arc<Table>>,
    /// Oldest first.
    pub frozen: VecDeque<Generation>,
    /// The bytes applied since more than one generation began to wait for its flush.
    applied_over_backlog: usize,
    /// Those of them that flushes have yet to make up for.
    unflushed_over_backlog: usize,
    /// Those that were applied though there was no room. Flushes make up for these first.
    applied_without_room: usize,
    /// The epochs that are pinned.
    pub pins: BTreeSet<Epoch>,
    /// For the pins that the checkpoint has reached. One whose pins have all ended goes with the next commit.
    pub pinned_snapshots: PinnedSnapshots,
    /// What is on disk.
    pub export: Export,
}

/// The memtables that a run of epochs filled.
#[derive(Clone, Default)]
pub(crate) struct Generation {
    /// The last of the epochs, once it is frozen.
    pub epoch: Epoch,
    pub time: LogTime,
    pub era: Era,
    pub format: Format,
    pub memtables: BTreeMap<IndexId, Vec<Arc<Memtable>>>,
    pub dropped: Vec<IndexId>,
    pub bytes: usize,
}

pub(crate) struct Writer {
    active: Generation,
    active_since: LogTime,
    /// The lowest seq that each table's next row may have.
    next_seqs: BTreeMap<IndexId, Seq>,
    /// Set while an epoch is partly applied.
    is_torn: bool,
}

impl Store {
    /// Opens the store in a directory at its last checkpoint, or at epoch 0 if it has none. Every file is checked, and
    /// those that no checkpoint names are removed.
    pub async fn open(host: &Host, dir: Dir, options: Options) -> io::Result<Store> {
        Store::open_on_node(host, dir, options, Epoch(0), Arc::default()).await
    }

    /// Like [`Store::open`], for a history that is empty at `origin`, and beside the other stores of a node.
    pub async fn open_on_node(
        host: &Host,
        dir: Dir,
        options: Options,
        origin: Epoch,
        commons: Arc<Commons>,
    ) -> io::Result<Store> {
        let room = Room::new((options.memtable_bytes / 2).max(host.limit(1 << 20)));
        let loaded = host.background({
            let (dir, room) = (dir.clone(), room.clone());
            let load = move || checkpoint::load(&dir, options.has_spares());
            let load = move || load().and_then(|it| it.load_vocabularies(&room).map(|()| it));
            move || Damage::catch(load)?
        });
        let mut loaded = loaded.await?;
        if loaded.export.files().is_empty() {
            loaded.checkpoint = Arc::new(Checkpoint { epoch: origin, ..Checkpoint::default() });
        }
        Ok(Store::of(host, dir, options, loaded, commons, room))
    }

    /// Opens what is left of a checkpoint, without its pins, and changes nothing. Without a manifest or a spare
    /// that can be read, it is empty at `origin`. Such a store can be read and applied to, but must not be maintained. Blocks.
    pub fn salvage(
        host: &Host,
        dir: Dir,
        options: Options,
        origin: Epoch,
        soundness: Soundness,
    ) -> io::Result<(Store, Flaws)> {
        let empty = |cause| (Checkpoint { epoch: origin, ..Checkpoint::default() }, Flaws { cause, gaps: Vec::new() });
        let (checkpoint, flaws) = match checkpoint::salvage(&dir, soundness) {
            Err(error) if is_damage(&error) => empty(Some(error.to_string())),
            salvaged => salvaged?.unwrap_or_else(|| empty(None)),
        };
        let loaded = Loaded { checkpoint: Arc::new(checkpoint), ..Loaded::default() };
        Ok((Store::of(host, dir, options, loaded, Arc::default(), Room::new(0)), flaws))
    }

    fn of(host: &Host, dir: Dir, options: Options, loaded: Loaded, commons: Arc<Commons>, room: Arc<Room>) -> Store {
        let Loaded { checkpoint, pins, pinned_snapshots, export, next_segment } = loaded;
        let mut tables = BTreeMap::new();
        let mut next_seqs = BTreeMap::new();
        for (&index, segments) in &checkpoint.tables {
            // A run's seqs may reach beyond those of its segments.
            let ends = segments.iter().map(|it| it.segment.rows.seqs().end.max(it.run().header.rows.seqs().end));
            next_seqs.insert(index, ends.max().unwrap_or(0));
            tables.insert(index, Table::new(segments.clone(), Vec::new()).into());
        }
        let applied = (checkpoint.epoch, checkpoint.time);
        let horizon = checkpoint.epoch;
        let state = State {
            applied,
            horizon,
            format: checkpoint.runs().map(|run| run.header.rows.format).max().unwrap_or_default(),
            checkpoint,
            tables,
            frozen: VecDeque::new(),
            applied_over_backlog: 0,
            unflushed_over_backlog: 0,
            applied_without_room: 0,
            pins,
            pinned_snapshots,
            export,
        };
        Store(Arc::new(Shared {
            host: host.clone(),
            dir,
            options,
            commons,
            vocabulary_room: room,
            word_lists: WordLists::new(options.memtable_bytes.saturating_mul(2).max(MIN_WORD_LIST_BYTES)),
            allowance: Allowance::new(options.memtable_bytes / 2),
            allowance_for_copies: Allowance::new(options.memtable_bytes),
            writer: Mutex::new(Writer {
                active: Generation::default(),
                active_since: applied.1,
                next_seqs,
                is_torn: false,
            }),
            state: RwLock::new(state),
            maintenance: Maintenance::new(next_segment),
            work: Mutex::default(),
            damage: OnceLock::new(),
            changed: watch::Sender::default(),
        }))
    }

    /// The last epoch applied, and its time.
    pub fn applied(&self) -> (Epoch, LogTime) {
        self.0.state.read().applied
    }

    /// The epoch at which the store would open. Its owner must be able to replay all later ones.
    pub fn checkpoint(&self) -> Epoch {
        self.0.state.read().checkpoint.epoch
    }

    /// That of the checkpoint's epoch.
    pub fn era_of_checkpoint(&self) -> Era {
        self.0.state.read().checkpoint.era
    }

    /// Applies the next epoch, in memory. An index may be listed several times, with seqs that ascend throughout.
    /// After an error, nothing has changed that a snapshot could show.
    pub fn apply(&self, head: &EpochHead, changes: &[(IndexId, Bytes)]) -> io::Result<()> {
        // Where rows are only looked up, nearly all of the bytes are blobs, which are no work.
        let bytes = changes.iter().filter(|_| self.0.options.searched).map(|(_, bytes)| bytes.len()).sum();
        let threads = Threads::for_changes(&self.0.host, bytes);
        let decoded = self.decode(changes, threads)?;
        let mut writer = self.0.writer.lock();
        self.check(&writer, head, &decoded)?;
        writer.is_torn = true;
        let bytes_before = writer.active.bytes;
        let mut by_index = BTreeMap::<IndexId, Vec<&Changes>>::new();
        decoded.iter().for_each(|(index, changes)| by_index.entry(*index).or_default().push(changes));
        for (index, changes) in by_index {
            self.read(|| self.insert(&mut writer, index, &changes, head.epoch, threads))?;
            // Together, so that each part is visited once. The stable sort merges what is in order already.
            let mut kills = Vec::from_iter(changes.iter().flat_map(|changes| &changes.kills).copied());
            kills.sort();
            writer.active.bytes += size_of_val(&kills[..]);
            self.read(|| self.kill(index, &kills, &changes, head.epoch))?;
        }
        let added = writer.active.bytes - bytes_before;
        self.0.maintenance.traffic.note_applied(added);
        self.publish(&mut writer, head, added);
        writer.is_torn = false;
        Ok(())
    }

    /// Is told how long its owner took to make an epoch's changes, which their size does not show.
    pub fn note_work(&self, time: Duration) {
        *self.0.work.lock() += time;
    }

    /// Whether a panic has left an epoch partly applied. The store is then good only for closing.
    pub fn is_torn(&self) -> bool {
        self.0.writer.lock().is_torn
    }

    /// Waits until flushing has made room for more epochs to be applied. It never waits for the horizon, nor for a whole
    /// backlog: all replicas have one at once, and the watermark would stand until it was gone.
    pub async fn room(&self) {
        let crowded = || self.0.is_crowded(&self.0.state.read());
        if crowded() {
            self.0.until(|| (!crowded()).then_some(())).await;
        }
    }

    /// The same for an epoch that adds [little](Self::little_bytes). Those wait only for what others like them have added,
    /// since one large epoch can take all the room, and one flush of hundreds of indexes can take seconds.
    pub async fn room_for_little(&self) {
        let crowded = || {
            let state = self.0.state.read();
            state.applied_without_room > self.little_bytes() && self.0.is_crowded(&state)
        };
        if crowded() {
            self.0.until(|| (!crowded()).then_some(())).await;
        }
    }

    /// How far epochs may get ahead of the flushes, though there is no [room](Self::room).
    pub fn little_bytes(&self) -> usize {
        self.0.options.memtable_bytes / 4
    }

    /// An index at an epoch from the checkpoint to the last applied, or at a pinned one. An unknown index is empty.
    pub fn snapshot(&self, index: IndexId, epoch: Epoch) -> Result<Snapshot, Unreadable> {
        self.0.maintenance.traffic.note_read();
        let state = self.0.state.read();
        let of_vectors = Some(index.vectors()).filter(|_| !self.0.options.searched && index.is_of_documents());
        let (table, vectors) = if self.damage().is_some() {
            return Err(Unreadable::Damaged);
        } else if epoch > state.applied.0 {
            return Err(Unreadable::NotYet);
        } else if epoch >= state.checkpoint.epoch {
            let table = state.tables.get(&index).cloned();
            let vectors = of_vectors.and_then(|it| state.tables.get(&it).cloned());
            drop(state);
            (table.unwrap_or_default(), vectors)
        } else {
            let pinned = state
                .pinned_snapshots
                .range(epoch..)
                .next()
                .filter(|_| state.pins.contains(&epoch))
                .map(|it| it.1.clone());
            drop(state);
            let table = |index| pinned.as_ref()?.table(index, epoch);
            let vectors = || of_vectors.and_then(table).filter(|it| !it.segments.is_empty());
            let both = self.read(|| Some((table(index)?, vectors())));
            both.map_err(|_| Unreadable::Damaged)?.ok_or(Unreadable::Collected)?
        };
        table.segments.iter().for_each(|settled| settled.segment.rows.allow_copies(&self.0.allowance_for_copies));
        let allowances = || [&self.0.allowance, &self.0.allowance_for_copies].map(Arc::clone);
        let of = |table| Snapshot::new(table, epoch, allowances(), (self.0.word_lists.clone(), index));
        let both = || {
            let mut snapshot = of(table);
            snapshot.vectors = vectors.map(|table| of(table).into());
            snapshot
        };
        self.read(both).map_err(|_| Unreadable::Damaged)
    }

    /// The files of the last checkpoint and of the pins before it.
    pub fn export(&self) -> Export {
        self.0.state.read().export.clone()
    }

    /// A verified copy of part of one of an export's files, for a peer. Only the checksum that ends a segment's file is
    /// left to the peer to verify.
    pub fn lend(&self, name: &str, file: &Bytes, range: Range<usize>) -> Result<Bytes, Damage> {
        self.0.maintenance.note_loan(self.0.host.now());
        reading_once(&file[range.clone()], || self.read(|| segment::copy_stored(name, file, range)))
    }

    fn decode<'a>(&self, changes: &'a [(IndexId, Bytes)], threads: Threads) -> io::Result<Vec<(IndexId, Changes<'a>)>> {
        let decode =
            |bytes| Changes::decode(bytes).map(|it| if self.0.options.searched { it.with_own_blobs() } else { it });
        let usual = threads.map(changes, |(_, bytes)| (!is_wide_row(bytes)).then(|| decode(bytes)));
        let mut decoded = Vec::<(IndexId, Changes)>::with_capacity(changes.len());
        for ((index, bytes), usual) in changes.iter().zip(usual) {
            if let Some(changes) = usual {
                decoded.push((*index, changes?));
                continue;
            }
            let row = self.read(|| self.0.commons.wide_row(bytes))??;
            let last = decoded.last_mut().filter(|(last, _)| last == index);
            last.and_then(|(_, changes)| changes.add_wide_row(row))
                .ok_or_else(|| damaged(format!("a wide row of index {} does not follow its changes", index.0)))?;
        }
        Ok(decoded)
    }

    fn check(&self, writer: &Writer, head: &EpochHead, changes: &[(IndexId, Changes<'_>)]) -> io::Result<()> {
        let epoch = head.epoch;
        let applied = self.applied().0;
        if epoch != applied.next() {
            return Err(io::Error::new(io::ErrorKind::InvalidInput, format!("epoch {epoch} cannot follow {applied}")));
        }
        let mut next_seqs = BTreeMap::new();
        for (index, changes) in changes {
            let Some((&first, &last)) = changes.seqs.first().zip(changes.seqs.last()) else { continue };
            let next = next_seqs.insert(index, last + 1).or(writer.next_seqs.get(index).copied());
            if next.is_some_and(|next| first < next) {
                return Err(damaged(format!("epoch {epoch} has seq {first} of index {} out of order", index.0)));
            }
        }
        Ok(())
    }

    fn has_counts(&self, changes: &Changes<'_>) -> bool {
        self.0.options.searched && changes.terms.len() > 0
    }

    /// The memtable that takes some changes' rows from this place on, or just their counts.
    fn memtable_for(&self, writer: &mut Writer, index: IndexId, changes: &Changes<'_>, place: usize) -> Arc<Memtable> {
        let (first, terms) = (changes.seqs.get(place).copied(), changes.terms.len());
        let is_wide = changes.wide_row_from(place).is_some_and(|wide| wide.0 == place);
        let next_seq = *writer.next_seqs.entry(index).or_default();
        let memtables = writer.active.memtables.entry(index).or_default();
        let is_full = |last: &Arc<Memtable>| {
            first.is_some_and(|first| is_wide || last.has_wide_row() || first - last.base >= memtable::SPAN)
        };
        if memtables.last().is_none_or(is_full) {
            let previous = self.0.state.read().tables.get(&index).and_then(|table| table.memtables.last().cloned());
            let previous = previous.filter(|_| !is_wide);
            // Nobody searches a partition's ids, and its own writer looks them up many at a time.
            let expected = terms.max(previous.as_ref().map_or(0, |previous| previous.terms.len()));
            let stripes = if self.0.options.searched { expected / self.0.host.limit(MIN_TERMS_PER_STRIPE) } else { 1 };
            // One that a huge epoch has stretched says nothing of the next, whose first write would wait for as much to be cleared.
            let previous = previous.filter(|it| it.bytes() / 3 < self.0.options.memtable_bytes / 2);
            let memtable = Arc::new(Memtable::new(first.unwrap_or(next_seq), stripes, previous.as_deref()));
            Arc::make_mut(self.0.state.write().tables.entry(index).or_default()).memtables.push(memtable.clone());
            memtables.push(memtable);
        }
        memtables[memtables.len() - 1].clone()
    }

    fn insert(&self, writer: &mut Writer, index: IndexId, all: &[&Changes<'_>], epoch: Epoch, threads: Threads) {
        let mut waiting = Vec::<(Arc<Memtable>, Vec<Portion>)>::new();
        let insert = |(memtable, portions): (Arc<Memtable>, Vec<Portion>)| memtable.insert(epoch, &portions, threads);
        for &changes in all {
            let mut counts = self.has_counts(changes);
            let mut done = 0;
            // One round is enough, unless the seqs run past the span of the memtable, or a row is wide.
            while counts || done < changes.seqs.len() {
                let memtable = self.memtable_for(writer, index, changes, done);
                let end = done + changes.seqs[done..].partition_point(|seq| seq - memtable.base < memtable::SPAN);
                let wide = changes.wide_row_from(done).map(|&(place, _)| place);
                let end = wide.map_or(end, |place| end.min(place.max(done + 1)));
                let portion = Portion { changes, rows: done as u32..end as u32, counts };
                match waiting.last_mut().filter(|(last, _)| Arc::ptr_eq(last, &memtable)) {
                    Some((_, portions)) => portions.push(portion),
                    None => waiting.push((memtable, vec![portion])),
                }
                // The next row must find the memtable taken.
                if wide == Some(done) {
                    writer.active.bytes += waiting.drain(..).map(insert).sum::<usize>();
                }
                writer.next_seqs.extend(changes.seqs[..end].last().map(|last| (index, last + 1)));
                counts = false;
                done = end;
            }
        }
        writer.active.bytes += waiting.into_iter().map(insert).sum::<usize>();
    }

    fn kill(&self, index: IndexId, mut seqs: &[Seq], changes: &[&Changes<'_>], epoch: Epoch) {
        let Some(table) = self.0.state.read().tables.get(&index).cloned() else { return };
        let mut take_from = |base| {
            let taken;
            (seqs, taken) = seqs.split_at(seqs.partition_point(|&seq| seq < base));
            Some(taken).filter(|taken| !taken.is_empty())
        };
        for memtable in table.memtables.iter().rev() {
            take_from(memtable.base).inspect(|seqs| memtable.kill(seqs, epoch));
        }
        let mut died = Vec::new();
        for Settled { segment, dead, .. } in table.segments.iter().rev() {
            take_from(segment.rows.seqs().start).inspect(|seqs| segment.kill(seqs, epoch, dead, &mut died));
        }
        if !self.0.options.searched {
            return;
        }
        died.sort();
        let are_named = changes.iter().all(|changes| changes.kills.is_empty() || changes.dead_terms.is_some());
        for Header { rows, live_postings, .. } in table.runs.iter().map(|it| &*it.run.header) {
            let died = &died[places_within(&died, &rows.seqs())];
            if !died.is_empty() {
                let names = || changes.iter().flat_map(|changes| changes.terms_of_kills(rows.seqs()));
                live_postings.kill(died, are_named.then(names), epoch, rows);
            }
        }
    }

    /// Makes an epoch readable, and freezes the active generation if its time has come.
    fn publish(&self, writer: &mut Writer, head: &EpochHead, added_bytes: usize) {
        let Options { memtable_bytes, memtable_age, .. } = self.0.options;
        let active = &mut writer.active;
        active.dropped.extend(&head.dropped);
        let has_vectors = |index: &&IndexId| index.is_of_documents() && writer.next_seqs.contains_key(&index.vectors());
        active.dropped.extend(head.dropped.iter().filter(has_vectors).map(|index| index.vectors()));
        let idle = active.bytes == 0 && active.dropped.is_empty();
        let due = writer.active_since + memtable_age.saturating_mul(if idle { IDLE_AGES } else { 1 });
        let is_dear = *self.0.work.lock() >= memtable_age / WORK_IN_AN_AGE;
        let freeze = active.bytes >= memtable_bytes || head.time >= due || is_dear;

        let mut state = self.0.state.write();
        let flushable = state.flushable().count();
        state.applied_without_room =
            if self.0.is_crowded(&state) { state.applied_without_room + added_bytes } else { 0 };
        state.applied_over_backlog = if flushable > 1 { state.applied_over_backlog + added_bytes } else { 0 };
        state.unflushed_over_backlog = if flushable > 1 { state.unflushed_over_backlog + added_bytes } else { 0 };
        state.applied = (head.epoch, head.time);
        state.horizon = state.horizon.max(head.horizon);
        state.format = Format::after(head);
        if freeze {
            let generation = std::mem::take(active);
            let format = state.format;
            state.frozen.push_back(Generation {
                epoch: head.epoch,
                time: head.time,
                era: head.era.0,
                format,
                ..generation
            });
            writer.active_since = head.time;
            *self.0.work.lock() = Duration::ZERO;
        }
        state.pins.extend(head.pinned.then_some(head.epoch));
        head.unpinned.iter().for_each(|epoch| _ = state.pins.remove(epoch));
        let more_to_do =
            state.flushable().count() > flushable || (!head.unpinned.is_empty() && state.has_idle_pinned_snapshot());
        drop(state);
        if more_to_do {
            self.0.changed.send_replace(());
        }
    }
}

impl Shared {
    /// Whether flushing is behind, and writes go on piling up. A backlog alone is no reason to hurry: every store has
    /// one at the same moment when the horizon jumps, or a load has just ended.
    pub fn is_pressed(&self, state: &State) -> bool {
        state.flushable().count() > 1 && state.applied_over_backlog > self.options.memtable_bytes / 4
    }

    fn is_crowded(&self, state: &State) -> bool {
        let memtable_bytes = self.options.memtable_bytes;
        state.flushable().count() > 2
            && state.flushable().map(|generation| generation.bytes).sum::<usize>() > 2 * memtable_bytes
            && state.unflushed_over_backlog > memtable_bytes / 4
    }

    /// Waits until `ready` gives something, asking again after each change.
    pub async fn until<T>(&self, mut ready: impl FnMut() -> Option<T>) -> T {
        let mut changes = self.changed.subscribe();
        loop {
            if let Some(value) = ready() {
                return value;
            }
            changes.changed().await.expect("the sender is ours");
        }
    }

    pub fn policy(&self) -> Policy {
        let mut policy = match self.options.searched {
            true if self.maintenance.traffic.is_loading() => Policy::LOADING,
            true if self.maintenance.traffic.is_catching_up(self.host.now()) => Policy::CATCHING_UP,
            true => Policy::SEARCHED,
            false => Policy::LOOKED_UP,
        };
        if self.maintenance.is_by_hand.load(Relaxed) {
            policy.leisure = 0;
        }
        // Memory that is only assumed is this store's alone, whatever else the process has mapped.
        policy.is_outgrown = self.maintenance.assumed_memory.lock().is_none() && MemoryUse::now().is_outgrown();
        policy.within(self.memory())
    }

    pub fn memory(&self) -> MemoryUse {
        self.maintenance.assumed_memory.lock().unwrap_or_else(MemoryUse::now)
    }
}

impl State {
    /// Lets go of the generation that has been flushed. Only half of its bytes make room for new ones, so that a backlog
    /// shrinks however many writes wait.
    pub fn pop_flushed(&mut self) -> Option<Generation> {
        let generation = self.frozen.pop_front()?;
        self.unflushed_over_backlog = self.unflushed_over_backlog.saturating_sub(generation.bytes / 2);
        self.applied_without_room = self.applied_without_room.saturating_sub(generation.bytes / 2);
        Some(generation)
    }

    /// Whether some pinned snapshot is of no more use.
    pub fn has_idle_pinned_snapshot(&self) -> bool {
        self.pinned_snapshots.values().any(|pinned| !pinned.is_pinned(&self.pins))
    }

    /// The frozen generations within which nobody will read any more.
    pub fn flushable(&self) -> impl Iterator<Item = &Generation> {
        self.frozen.iter().take_while(|generation| generation.epoch <= self.horizon)
    }
}

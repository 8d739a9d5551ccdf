//! Reads the documents of a partition from stopped nodes' disks, however far those had got, and however damaged they are.
//!
//! All replicas log the same records, and give each version the same seq. So their logs are pooled, each checkpoint is
//! brought to the end of those, and what the best copy cannot read is [taken from the others](crate::patchwork). A record that
//! no log has is put together again if its parts are left. Where that fails too, the later writes are
//! [uncertain](crate::uncertain).

use crate::patchwork::{Patchwork, Piece, read_rows};
use crate::uncertain::{Findings, SetAside, Uncertainty};
use crate::witness::{Case, Fate, Witnesses};
use bytes::Bytes;
use epochal_coordinator::{ProposalId, Remains};
use epochal_edits::documents::{self, Stored};
use epochal_model::{
    Action, Document, Epoch, Index, IndexId, LogTime, PartitionId, Partitioning, ReplicaSet, Seq, SourceFilter,
};
use epochal_platform::{Dir, Host};
use epochal_replica::offline::{Files, PAGE_BYTES, Record, Replay, Verdict, cluster_of, fingerprints_of, writes_of};
use epochal_routes::messages::{Page, Stage, Wanted};
use epochal_routes::{decode, encode, ids};
use epochal_store::{Damage, Flaws, Options, Snapshot, Soundness, Store, lacks_manifest};
use std::collections::{BTreeMap, BTreeSet};
use std::{cmp::Reverse, io, sync::Arc, time::Duration};

/// Nothing is flushed, so these hardly matter.
const OPTIONS: Options = Options { searched: false, memtable_bytes: 64 << 20, memtable_age: Duration::from_secs(3600) };

/// What is left of one partition, with no cluster around it. Its calls block, and it changes no file.
pub struct Survivor {
    id: PartitionId,
    origin: Epoch,
    records: BTreeMap<Epoch, Bytes>,
    /// Each different record of an epoch, and how many replicas that have not been outvoted have logged it.
    votes: BTreeMap<Epoch, Vec<(Bytes, usize)>>,
    /// The slices that were still staged.
    slices: BTreeMap<ProposalId, Bytes>,
    copies: Vec<Copy>,
    witnesses: Arc<Witnesses>,
    /// For each index that has been read, unless its best copy has all of it.
    patchworks: BTreeMap<IndexId, Option<Patchwork>>,
}

/// One replica's checkpoint.
struct Copy {
    /// Decides between equals, so that an index has the same best copy whichever was read before it.
    number: usize,
    host: Host,
    dir: Dir,
    replay: Replay,
    /// That of its checkpoint.
    time: LogTime,
    flaws: Flaws,
    is_outvoted: bool,
    is_replayed: bool,
    /// The records cannot be applied to it, so it is good only for rows that no other copy has.
    is_last_resort: bool,
    /// How far the records go without a break from its checkpoint.
    whole_through: Epoch,
    /// Some were missing from its replay.
    lacks_records: bool,
    findings: Findings,
}

impl Survivor {
    /// Of a partition that was empty at `origin`, and of which nothing has been found yet.
    pub fn new(id: PartitionId, origin: Epoch, witnesses: Arc<Witnesses>) -> Survivor {
        let (records, votes, slices, copies, patchworks) = Default::default();
        Survivor { id, origin, records, votes, slices, copies, witnesses, patchworks }
    }

    /// Takes in one node's replica, and tells what is wrong with its checkpoint, if anything. Those of directories that do
    /// not name their cluster come last.
    pub fn add(&mut self, host: &Host, names_cluster: bool, remains: &Remains) -> io::Result<Option<String>> {
        let files = Files::of(host, ReplicaSet::Partition(self.id))?;
        let (dir, verdict) = files.store()?;
        let is_outvoted = matches!(verdict, Some(Verdict::Outvoted(_)));
        let [logged, set_aside] = files.logs();
        let mut log = BTreeMap::new();
        for record in logged?.into_iter().chain(set_aside?) {
            log.entry(decode::<Record<&[u8]>>(&record)?.sealed.head.epoch).or_insert(record);
        }
        if (!names_cluster || verdict == Some(Verdict::NAMELESS)) && self.contradicts(&log, remains)? {
            return Err(io::Error::other("it has other epochs than this cluster had, so leave that directory out"));
        }
        let is_abandoned =
            |record: &Bytes| fingerprints_of(record).own.is_some_and(|it| remains.abandoned.contains(&it));
        let forked_at = log.iter().find(|(_, record)| is_abandoned(record)).map(|(&epoch, _)| epoch);
        for (epoch, record) in log.into_iter().take_while(|&(epoch, _)| Some(epoch) != forked_at) {
            self.vote(epoch, record, usize::from(!is_outvoted));
        }
        for record in files.staged()? {
            self.slices.extend(decode::<Stage>(&record).ok().map(|stage| (stage.batch, stage.slice)));
        }
        let mut copy = Copy::open(host, self.id, &dir, self.origin, Soundness::InPart)?;
        if lacks_manifest(&dir)? {
            copy.flaws.cause = Some("the store's manifest is missing".into());
        }
        let cause = copy.flaws.cause.clone();
        // The other history's records cannot be applied to such a checkpoint.
        let has_forked = forked_at.is_some_and(|epoch| epoch <= copy.replay.store().checkpoint());
        self.copies.push(Copy {
            number: self.copies.len(),
            is_outvoted: is_outvoted || has_forked,
            is_replayed: has_forked,
            is_last_resort: has_forked,
            ..copy
        });
        self.measure_copies();
        Ok(cause)
    }

    /// Whether a log names another cluster, or else differs in the last of its epochs that is known from elsewhere.
    fn contradicts(&self, log: &BTreeMap<Epoch, Bytes>, remains: &Remains) -> io::Result<bool> {
        if let Some(cluster) = log.values().next_back().and_then(|last| cluster_of(last)) {
            return Ok(cluster != remains.cluster);
        }
        let sealed_in = |record: &Bytes| decode::<Record<&[u8]>>(record).map(|record| encode(&record.sealed));
        for (epoch, record) in log.iter().rev() {
            let logged = self.records.get(epoch).map(sealed_in).transpose()?;
            let known = Vec::from_iter(logged.into_iter().chain(remains.epochs.get(epoch).map(encode)));
            if !known.is_empty() {
                return Ok(!known.contains(&sealed_in(record)?));
            }
        }
        Ok(false)
    }

    /// A replica with bad memory may have logged a wrong record, under a good checksum.
    fn vote(&mut self, epoch: Epoch, record: Bytes, weight: usize) {
        let votes = self.votes.entry(epoch).or_default();
        match votes.iter_mut().find(|(other, _)| *other == record) {
            Some((_, count)) => *count += weight,
            None => votes.push((record, weight)),
        }
        self.records
            .extend(votes.iter().min_by_key(|(_, count)| Reverse(count)).map(|(best, _)| (epoch, best.clone())));
    }

    /// Makes the missing records again, from the coordinator's epochs and the staged slices. It comes after all replicas
    /// have been added.
    pub fn fill_in(&mut self, remains: &Remains) -> io::Result<()> {
        // The end of that log may not have been committed. It was, up to any epoch that a replica has the same of.
        let mut committed = remains.horizon;
        for (epoch, record) in self.records.range(committed..) {
            let Record { sealed, .. } = decode::<Record<&[u8]>>(record)?;
            if remains.epochs.get(epoch).is_some_and(|theirs| encode(theirs) == encode(&sealed)) {
                committed = *epoch;
            }
        }
        let is_missing = |epoch: &Epoch| *epoch > self.origin && !self.records.contains_key(epoch);
        let mut made = Vec::new();
        for (&epoch, sealed) in remains.epochs.range(..=committed).filter(|(epoch, _)| is_missing(epoch)) {
            let batches = sealed.batches.iter().filter(|batch| batch.partitions.contains(&self.id));
            let slices: Option<Vec<Bytes>> = batches.map(|batch| self.slices.get(&batch.id).cloned()).collect();
            // One that does not own the epoch is sent parcels, which only its log had.
            if let Some(slices) = slices.filter(|_| sealed.partitions.place_of(self.id).is_some()) {
                made.push((epoch, encode(&Record { sealed: (**sealed).clone(), slices, parcels: Vec::new() })));
            }
        }
        self.records.extend(made);
        self.slices.clear();
        self.votes.clear();
        self.measure_copies();

        // Logs that go back to the beginning need no checkpoint.
        let is_logged = (self.origin.next().0..=self.epoch().0).all(|epoch| self.records.contains_key(&Epoch(epoch)));
        if let Some(Copy { host, .. }) = self.copies.first()
            && is_logged
            && self.epoch() > self.origin
            && !self.has_sound_copy()
        {
            let empty = Files::of(host, ReplicaSet::Partition(self.id))?.empty_store();
            self.copies.push(Copy::open(host, self.id, &empty, self.origin, Soundness::Whole)?);
            self.measure_copies();
        }
        Ok(())
    }

    fn measure_copies(&mut self) {
        for copy in &mut self.copies {
            let epochs = (copy.replay.store().checkpoint().0..).map(Epoch);
            copy.whole_through = { epochs }.find(|at| !self.records.contains_key(&at.next())).unwrap_or(self.origin);
        }
    }

    /// The last epoch through which no record is missing.
    pub fn epoch(&self) -> Epoch {
        let best = self.copies.iter().max_by_key(|copy| (!copy.is_outvoted, copy.whole_through));
        best.map_or(self.origin, |copy| copy.whole_through)
    }

    /// The last epoch of which it has anything.
    pub fn last_epoch(&self) -> Epoch {
        let checkpoints = self.copies.iter().map(|copy| copy.whole_through);
        checkpoints.chain(self.records.keys().next_back().copied()).fold(self.origin, Epoch::max)
    }

    /// Whether it may lack documents of any age: it has neither a checkpoint nor the beginning of its log, though it once
    /// had more, or else it lacks a record from before it owned any epoch, which older partitions had filled with their rows.
    pub fn lacks_old_documents(&self, since: Option<Epoch>) -> io::Result<bool> {
        let (whole, last) = (self.epoch(), self.last_epoch());
        if whole == self.origin {
            return Ok(last > whole || self.copies.iter().any(|copy| copy.flaws.cause.is_some()));
        }
        let is_filled = match (since, self.records.get(&whole)) {
            (Some(since), _) => since <= whole.next(),
            (None, Some(record)) => decode::<Record<&[u8]>>(record)?.sealed.partitions.place_of(self.id).is_some(),
            (None, None) => false,
        };
        Ok(whole < last && !is_filled)
    }

    /// The partitions that own its last epoch, unless its record is gone.
    pub fn last_owners(&self) -> io::Result<Option<Partitioning>> {
        let record = self.records.get(&self.last_epoch());
        record.map(|record| Ok(decode::<Record<&[u8]>>(record)?.sealed.partitions)).transpose()
    }

    /// The indexes that were written to after an epoch, as far as its log tells, each as of its last such write.
    pub fn indexes_after(&self, epoch: Epoch) -> io::Result<BTreeMap<IndexId, (Epoch, Arc<Index>)>> {
        let mut indexes = BTreeMap::new();
        for (&epoch, record) in self.records.range(epoch.next()..) {
            let Record { sealed, .. } = decode::<Record<&[u8]>>(record)?;
            indexes.extend(sealed.indexes.into_iter().map(|index| (index.id, (epoch, index))));
        }
        Ok(indexes)
    }

    /// The indexes of which a checkpoint has anything.
    pub fn stored_indexes(&self) -> Vec<IndexId> {
        let tables = self.copies.iter().flat_map(|copy| copy.replay.store().usage().tables);
        tables.filter(|table| table.segments > 0 && table.index.is_of_documents()).map(|table| table.index).collect()
    }

    /// Whether some of an index's rows are missing from the copy that is furthest on, and from all that are as far.
    pub fn loses_rows_of(&mut self, index: IndexId) -> io::Result<bool> {
        if self.has_sound_copy() {
            return Ok(false);
        }
        self.prepare(index)?;
        Ok(self.patchworks[&index].as_ref().is_some_and(|it| !it.is_whole))
    }

    /// Some documents, from 0 or from where the last page has ended. The first call applies the log, in memory.
    pub fn scan(&mut self, index: IndexId, from: u64) -> io::Result<Page> {
        self.prepare(index)?;
        let Some(Patchwork { rows, .. }) = &self.patchworks[&index] else { return self.copies[0].scan(index, from) };
        let snapshots = self.copies.iter().map(|copy| copy.snapshot(index)).collect::<io::Result<Vec<_>>>()?;
        let (mut documents, mut bytes) = (Vec::new(), 0);
        for (next, &(seq, place)) in (from..).zip(&rows[from as usize..]) {
            if bytes > PAGE_BYTES {
                return Ok(Page { documents, next: Some(next) });
            }
            let document = Damage::catch(|| fetch(&snapshots[place], seq))?;
            bytes += document.as_ref().map_or(0, Document::bytes);
            documents.extend(document);
        }
        Ok(Page { documents, next: None })
    }

    /// When a document was last written or deleted, if it has a row of it.
    pub fn last_written(&mut self, index: IndexId, id: &str) -> io::Result<Option<Epoch>> {
        self.prepare(index)?;
        let snapshot = self.copies[0].snapshot(index)?;
        Ok(Damage::catch(|| snapshot.find(id.as_bytes()).as_ref().map(documents::epoch)).unwrap_or(None))
    }

    /// The writes to an index that are not in what [`scan`](Self::scan) gives, in their order.
    pub fn set_aside(&mut self, index: IndexId) -> io::Result<Vec<&SetAside>> {
        let writes = self.findings(index)?.into_iter().flat_map(|findings| &findings.set_aside);
        Ok(writes.filter(|write| write.index == index).collect())
    }

    /// What would undo the writes that are in what [`scan`](Self::scan) gives, though they may have been refused. Those of
    /// one document come together, the newest first.
    pub fn undoings(&mut self, index: IndexId) -> io::Result<Vec<&SetAside>> {
        let doubtful = self.findings(index)?.and_then(|findings| findings.doubtful.get(&index));
        Ok(doubtful.into_iter().flat_map(BTreeMap::values).flat_map(|undoings| undoings.iter().rev()).collect())
    }

    /// The ids of the documents that [`scan`](Self::scan) may give another `_version` than their writes were acknowledged with.
    pub fn estimated_versions(&mut self, index: IndexId) -> io::Result<BTreeSet<&str>> {
        let estimated = self.findings(index)?.into_iter().flat_map(|findings| &findings.estimated);
        Ok(estimated.filter(|(of, _)| *of == index).map(|(_, id)| id.as_str()).collect())
    }

    /// `None` if every write comes out as it did.
    fn findings(&mut self, index: IndexId) -> io::Result<Option<&Findings>> {
        if self.epoch() == self.last_epoch() && self.has_sound_copy() {
            return Ok(None);
        }
        self.prepare(index)?;
        Ok(Some(&self.copies[0].findings))
    }

    fn has_sound_copy(&self) -> bool {
        let epoch = self.epoch();
        self.copies.iter().any(|it| it.whole_through == epoch && !it.is_outvoted && it.flaws.cause.is_none())
    }

    /// Brings the copies up to date, the best for an index first, and chooses among their rows.
    fn prepare(&mut self, index: IndexId) -> io::Result<()> {
        let rank = |copy: &Copy| {
            let flaws = (copy.has_gap(index), copy.flaws.cause.is_some());
            ((copy.is_last_resort, copy.is_outvoted), Reverse(copy.whole_through), flaws, copy.number)
        };
        // The others are needed only if the best has flaws. Replaying one may change its rank.
        self.copies.sort_by_key(rank);
        let is_sound = self.copies[0].flaws.cause.is_none();
        (0..if is_sound { 1 } else { self.copies.len() }).try_for_each(|place| self.replay(place))?;
        self.copies.sort_by_key(rank);
        if !self.patchworks.contains_key(&index) {
            let patchwork = if is_sound { None } else { self.piece_together(index)? };
            self.patchworks.insert(index, patchwork);
        }
        Ok(())
    }

    /// A document that is taken from another copy brings along all that was found out about it there.
    fn piece_together(&mut self, index: IndexId) -> io::Result<Option<Patchwork>> {
        let pieces = self.copies.iter().map(|copy| copy.piece(index)).collect::<io::Result<Vec<_>>>()?;
        let mentioned = BTreeSet::from_iter(self.copies.iter().flat_map(|copy| copy.findings.mentioned(index)));
        let mut taken = vec![BTreeSet::new(); pieces.len()];
        let note = |id: String, place: usize| {
            // What came of a rescued row is known to the replay that was given it.
            let has_rescued = |copy: &Copy| {
                copy.number == self.copies[place].number
                    && copy.findings.rescued.get(&index).is_some_and(|ids| ids.contains(&id))
            };
            let place = self.copies.iter().position(has_rescued).unwrap_or(place);
            taken[place].extend(mentioned.contains(&id).then_some(id));
        };
        let patchwork = Patchwork::of(index, &pieces, note);
        let (best, others) = self.copies.split_first_mut().expect("a partition has a copy");
        for (other, ids) in others.iter().zip(&taken[1..]) {
            best.findings.adopt(&other.findings, other.replay.store().applied().0, index, ids);
        }
        Ok(patchwork)
    }

    fn replay(&mut self, place: usize) -> io::Result<()> {
        let copy = &mut self.copies[place];
        if std::mem::replace(&mut copy.is_replayed, true) {
            return Ok(());
        }
        match copy.apply(&self.records, &self.witnesses, Uncertainty::default()) {
            // Applying cannot go around a bad line, so the segments that have one are left out. Their other rows are
            // still worth having, as they were at the checkpoint. A first replay shows which of them the log asks for.
            Err(_) if copy.replay.store().damage().is_some() => {
                let (host, dir) = (copy.host.clone(), copy.dir.clone());
                let open = |soundness| Copy::open(&host, self.id, &dir, self.origin, soundness);
                let as_it_was = Copy {
                    number: copy.number,
                    is_outvoted: copy.is_outvoted,
                    is_replayed: true,
                    is_last_resort: true,
                    ..open(Soundness::InPart)?
                };
                for _ in 0..2 {
                    Copy { replay: copy.replay, flaws: copy.flaws, .. } = open(Soundness::Whole)?;
                    let uncertainty = copy.rescue_from(&as_it_was)?;
                    copy.apply(&self.records, &self.witnesses, uncertainty)?;
                }
                self.copies.push(as_it_was);
                Ok(())
            }
            applied => applied,
        }
    }
}

impl Copy {
    fn open(host: &Host, id: PartitionId, dir: &Dir, origin: Epoch, soundness: Soundness) -> io::Result<Copy> {
        let (store, flaws) = Store::salvage(host, dir.clone(), OPTIONS, origin, soundness)?;
        Ok(Copy {
            number: usize::MAX,
            host: host.clone(),
            dir: dir.clone(),
            whole_through: store.checkpoint(),
            time: store.applied().1,
            replay: Replay::new(host, id, store, dir, origin),
            flaws,
            is_outvoted: false,
            is_replayed: false,
            is_last_resort: false,
            lacks_records: false,
            findings: Findings::default(),
        })
    }

    fn has_gap(&self, index: IndexId) -> bool {
        self.flaws.gaps.iter().any(|&(of, _)| of.owner() == index)
    }

    fn piece(&self, index: IndexId) -> io::Result<Piece<'_>> {
        let snapshot = self.snapshot(index)?;
        let gaps = self.flaws.gaps.iter().filter(|&&(of, _)| of == index).map(|&(_, gap)| {
            let parts = snapshot.parts().map(|part| part.seqs()).filter(|part| !part.is_empty());
            gap..parts.map(|part| part.start).find(|&start| start >= gap).unwrap_or(Seq::MAX)
        });
        Ok(Piece {
            gaps: gaps.collect(),
            snapshot,
            checkpoint: (self.replay.store().checkpoint(), self.time),
            whole_through: self.whole_through,
            is_outvoted: self.is_outvoted,
            findings: &self.findings,
        })
    }

    /// Takes the rows that its last replay has sought from the segments that it leaves out. It reads through them, since the
    /// terms that lead to them may be what is damaged.
    fn rescue_from(&self, as_it_was: &Copy) -> io::Result<Uncertainty> {
        let (mut uncertainty, now) = (Uncertainty::default(), self.replay.store().applied().1);
        for (&index, ids) in &self.findings.sought {
            let (own, rescued) = (self.snapshot(index)?, uncertainty.rescued.entry(index).or_default());
            let old = as_it_was.snapshot(index)?;
            read_rows(&old, |id, row| {
                if ids.contains(&id) && own.row(row.seq()).is_none_or(|it| Stored::of(it).lacks_vectors(&own)) {
                    rescued.extend(Stored::of(row).rescued_version(&old, now).map(|it| (id, it)));
                }
            });
            uncertainty.findings.rescued.insert(index, rescued.keys().cloned().collect());
        }
        Ok(uncertainty)
    }

    /// Applies all the records that follow its checkpoint. Where one is missing, that epoch changes nothing.
    fn apply(
        &mut self,
        records: &BTreeMap<Epoch, Bytes>,
        witnesses: &Witnesses,
        mut uncertainty: Uncertainty,
    ) -> io::Result<()> {
        uncertainty.incomplete_indexes.extend(self.flaws.gaps.iter().map(|&(table, _)| table.owner()));
        for (&epoch, record) in records.range(self.replay.store().checkpoint().next()..) {
            let first_missing = self.replay.store().applied().0.next();
            if first_missing < epoch {
                self.replay.skip_to(epoch)?;
                uncertainty.missing_epoch = Some(self.replay.store().applied().0);
                uncertainty.numbering.gaps.push(witnesses.lost_versions((first_missing.0..epoch.0).map(Epoch)));
                self.lacks_records = true;
            }
            note_fates(&self.replay, record, witnesses, &mut uncertainty)?;
            let record = if self.lacks_records { &without_deleted_indexes(record)? } else { record };
            self.replay.apply(record, &mut uncertainty)?;
        }
        self.findings = uncertainty.findings;
        Ok(())
    }

    fn snapshot(&self, index: IndexId) -> io::Result<Snapshot> {
        self.replay.store().snapshot(index, self.replay.store().applied().0).map_err(io::Error::other)
    }

    /// The first documents from a seq on, of an index that it can read throughout.
    fn scan(&self, index: IndexId, from: Seq) -> io::Result<Page> {
        let snapshot = self.snapshot(index)?;
        // A lost record may have killed a row that was transferred, whose successor has come since.
        let is_newest = |id: &str, seq| {
            let newest = || snapshot.find(id.as_bytes()).map(|row| row.seq());
            !self.lacks_records || Damage::catch(newest).ok().flatten().is_none_or(|newest| newest == seq)
        };
        Ok(Damage::catch(|| documents::scan_where(&snapshot, from..Seq::MAX, PAGE_BYTES, is_newest))?)
    }
}

/// The record, but that it drops no index. One may have been deleted only because it was copied, in records that are lost.
fn without_deleted_indexes(bytes: &Bytes) -> io::Result<Bytes> {
    let mut record = decode::<Record<&[u8]>>(bytes)?;
    let spared = record.sealed.head.dropped.extract_if(.., |table| table.is_of_documents()).count();
    Ok(if spared > 0 { encode(&record) } else { bytes.clone() })
}

fn fetch(snapshot: &Snapshot, seq: Seq) -> Option<Document> {
    documents::fetch(snapshot, &[Wanted::Seq(seq)], &SourceFilter::All, None).remove(0)
}

/// Finds out what came of a record's writes, unless they are sure to come out the same again.
fn note_fates(replay: &Replay, record: &[u8], witnesses: &Witnesses, uncertainty: &mut Uncertainty) -> io::Result<()> {
    let record = decode::<Record<&[u8]>>(record)?;
    let (sealed, batches) = (&record.sealed, replay.requests(&record)?);
    let writes = writes_of(sealed, &batches);
    uncertainty.fates.clear();
    uncertainty.made_up_ids.clear();
    // An epoch has one budget, so the writes to one index decide what is left for those to the others.
    if !sealed.indexes.iter().any(|index| writes.contains_key(&index.id) && uncertainty.affects(index.id)) {
        return Ok(());
    }
    for index in &sealed.indexes {
        let Some((first_seq, items)) = replay.first_seq(sealed, index.id).zip(writes.get(&index.id)) else {
            continue;
        };
        items.iter().for_each(|(item, _)| uncertainty.numbering.count_lost(index, item));
        let items = items.iter().map(|&(item, _)| item).collect();
        let may_ask_checkpoints = uncertainty.is_incomplete(index.id);
        let case = Case { head: &sealed.head, index, first_seq, items, may_ask_checkpoints };
        uncertainty.fates.insert(index.id, witnesses.fates(&case));
    }

    let mut fates = uncertainty.fates.clone();
    for (batch, requests) in &batches {
        for request in requests {
            let creates = request.items.iter().filter(|item| {
                let fate = fates.get_mut(&item.index).and_then(|fates| fates.pop_front());
                fate == Some(Fate::Unknown) && matches!(item.action, Action::Create(_))
            });
            let made_up = ids::made_up(*batch, creates.map(|item| (item.position, item.id)));
            uncertainty.made_up_ids.extend(made_up.into_iter().map(String::from));
        }
    }
    Ok(())
}

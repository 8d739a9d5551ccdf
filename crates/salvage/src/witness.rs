//! Asks the groups what came of the writes that a salvage replays.
//!
//! A partition's log has the writes, but not their outcomes, and those cannot be worked out again once something earlier is
//! lost. But each version that was made gave its id a posting in one group, and each that was deleted lost it there.

use bytes::Bytes;
use epochal_model::{Action, Epoch, EpochHead, GroupId, Index, IndexId, ReplicaSet, Seq, Term};
use epochal_platform::Host;
use epochal_replica::offline::{Files, GroupRecord};
use epochal_routes::decode;
use epochal_routes::messages::ItemRef;
use epochal_store::{Damage, Options, Soundness, Store, trace_terms};
use hashbrown::HashMap;
use std::collections::{BTreeMap, VecDeque};
use std::{io, sync::OnceLock, time::Duration};

/// Nothing is applied, so these hardly matter.
const OPTIONS: Options = Options { searched: true, memtable_bytes: 1 << 20, memtable_age: Duration::from_secs(3600) };

/// What came of a write at the time.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Fate {
    Made,
    /// It was refused or changed nothing, or else no trace of its version is left.
    NotMade,
    /// Some of its epoch's writes to the document were made and some were not, and nothing tells which.
    Contested,
    Unknown,
}

/// What is left of the groups on stopped nodes' disks. Nothing is read until it is needed, and what cannot be read is silent.
#[derive(Default)]
pub struct Witnesses(BTreeMap<GroupId, Group>);

#[derive(Default)]
struct Group {
    hosts: Vec<Host>,
    records: OnceLock<BTreeMap<Epoch, Bytes>>,
    /// The sound ones, oldest first, each with the indexes that it has.
    checkpoints: OnceLock<Vec<(Store, Vec<IndexId>)>>,
}

/// What one epoch did to one document.
#[derive(Clone, Copy)]
struct Testimony {
    /// How many versions it made, if that is known.
    versions: Option<usize>,
    /// Whether it ends with a delete that was made.
    is_deleted: bool,
}

/// For each group that has logged all of some epochs, how many versions those made, by index and by the term of the id.
pub(crate) struct LostVersions(BTreeMap<GroupId, HashMap<(IndexId, Term), u64>>);

impl LostVersions {
    /// `None` unless the document's group tells. A delete is a version too.
    pub fn of(&self, index: &Index, id: &str) -> Option<u64> {
        let term = Term::id(id);
        Some(self.0.get(&index.group_of(&term))?.get(&(index.id, term)).copied().unwrap_or(0))
    }
}

/// One epoch's writes to one index in one partition.
pub(crate) struct Case<'a> {
    pub head: &'a EpochHead,
    pub index: &'a Index,
    pub first_seq: Seq,
    pub items: Vec<&'a ItemRef<'a>>,
    /// A checkpoint does not tell a write that was refused from one that has been deleted since. That leaves the same
    /// documents, but other seqs.
    pub may_ask_checkpoints: bool,
}

impl Witnesses {
    /// Takes in one node's replica of a group.
    pub fn add(&mut self, id: GroupId, host: &Host) {
        self.0.entry(id).or_default().hosts.push(host.clone());
    }

    /// What some epochs did, whose records a partition has lost.
    pub(crate) fn lost_versions(&self, epochs: impl Iterator<Item = Epoch> + Clone) -> LostVersions {
        let counts = self.0.iter().filter_map(|(&id, group)| Some((id, group.count_versions(id, epochs.clone())?)));
        LostVersions(counts.collect())
    }

    /// One for each item, in their order.
    pub(crate) fn fates(&self, case: &Case) -> VecDeque<Fate> {
        let may_store = |item: &ItemRef| !matches!(item.action, Action::Delete | Action::Refuse(_));
        let mut attempts = HashMap::<&str, usize>::new();
        let mut by_group = BTreeMap::<GroupId, HashMap<Vec<u8>, &str>>::new();
        for item in &case.items {
            *attempts.entry(item.id).or_default() += usize::from(may_store(item));
            let term = Term::id(item.id);
            by_group.entry(case.index.group_of(&term)).or_default().insert(term.as_bytes().into(), item.id);
        }
        let mut testimonies = HashMap::new();
        for (id, terms) in &by_group {
            let Some(group) = self.0.get(id) else { continue };
            let from_checkpoint = || group.ask_checkpoint(*id, case, terms, &attempts);
            testimonies.extend(group.ask_log(*id, case, terms).or_else(from_checkpoint).unwrap_or_default());
        }

        let mut left = attempts.clone();
        let fate = |item: &&ItemRef| {
            let left = left.get_mut(item.id).expect("all were counted");
            *left -= usize::from(may_store(item));
            let Some(&Testimony { versions, is_deleted }) = testimonies.get(item.id) else { return Fate::Unknown };
            match versions {
                _ if is_deleted && item.action == Action::Delete => Fate::Made,
                None => Fate::Unknown,
                Some(0) => Fate::NotMade,
                Some(versions) if versions != attempts[item.id] => Fate::Contested,
                Some(_) if may_store(item) => Fate::Made,
                // The next version would have replaced the old one just as well.
                Some(_) if *left > 0 => Fate::Unknown,
                Some(_) => Fate::NotMade,
            }
        };
        case.items.iter().map(fate).collect()
    }
}

impl Group {
    fn files(&self, id: GroupId) -> impl Iterator<Item = (&Host, Files)> {
        self.hosts.iter().filter_map(move |host| Some((host, Files::of(host, ReplicaSet::Group(id)).ok()?)))
    }

    fn record(&self, id: GroupId, epoch: Epoch) -> Option<GroupRecord<Bytes>> {
        let records = self.records.get_or_init(|| {
            let logs = self.files(id).filter(|(_, files)| files.store().is_ok_and(|(_, verdict)| verdict.is_none()));
            let records = logs.flat_map(|(_, files)| files.logs().into_iter().rev()).flatten().flatten();
            let numbered = |record: Bytes| {
                let GroupRecord::<&[u8]> { head, changes, .. } = decode(&record).ok()?;
                changes.is_intact().then(|| (head.epoch, record.clone()))
            };
            records.filter_map(numbered).collect()
        });
        decode(records.get(&epoch)?).ok()
    }

    fn count_versions(
        &self,
        id: GroupId,
        epochs: impl Iterator<Item = Epoch>,
    ) -> Option<HashMap<(IndexId, Term), u64>> {
        let prefix_of_ids = Term::id("");
        let mut versions = HashMap::new();
        for epoch in epochs {
            for (index, changes) in &self.record(id, epoch)?.changes.by_index {
                let count = |term: &[u8], rows, is_deleted| {
                    if term.starts_with(prefix_of_ids.as_bytes()) {
                        *versions.entry((*index, Term::from_bytes(term))).or_default() +=
                            rows as u64 + u64::from(is_deleted);
                    }
                };
                trace_terms(changes, count).ok()?;
            }
        }
        Some(versions)
    }

    fn ask_log<'a>(
        &self,
        id: GroupId,
        case: &Case,
        terms: &HashMap<Vec<u8>, &'a str>,
    ) -> Option<HashMap<&'a str, Testimony>> {
        let GroupRecord { head, changes, .. } = self.record(id, case.head.epoch)?;
        // An epoch that was lost may have been sealed again.
        if head != *case.head {
            return None;
        }
        let untouched = Testimony { versions: Some(0), is_deleted: false };
        let mut testimonies = HashMap::from_iter(terms.values().map(|&id| (id, untouched)));
        for (_, changes) in changes.by_index.iter().filter(|(index, _)| *index == case.index.id) {
            let note = |term: &[u8], rows, is_deleted| {
                testimonies.extend(terms.get(term).map(|&id| (id, Testimony { versions: Some(rows), is_deleted })));
            };
            trace_terms(changes, note).ok()?;
        }
        Some(testimonies)
    }

    /// For an epoch that the log has let go of. The seq of a document's last version tells when that was made.
    fn ask_checkpoint<'a>(
        &self,
        id: GroupId,
        case: &Case,
        terms: &HashMap<Vec<u8>, &'a str>,
        attempts: &HashMap<&str, usize>,
    ) -> Option<HashMap<&'a str, Testimony>> {
        if !case.may_ask_checkpoints {
            return None;
        }
        let checkpoints = self.checkpoints.get_or_init(|| {
            let mut sound =
                Vec::from_iter(self.files(id).filter_map(|(host, files)| open(host, &files).ok().flatten()));
            sound.sort_by_key(|(store, _)| store.checkpoint());
            sound
        });
        let index = case.index.id;
        let (store, _) =
            checkpoints.iter().find(|(it, has)| it.checkpoint() >= case.head.epoch && has.contains(&index))?;
        let snapshot = store.snapshot(index, store.checkpoint()).ok()?;
        let own_seqs = case.first_seq..case.first_seq + case.items.len() as Seq;
        let testify = |(term, &id): (&Vec<u8>, &&'a str)| {
            let last = snapshot.find(term).map(|row| row.seq());
            let versions = match last {
                Some(seq) if own_seqs.contains(&seq) => (attempts[id] == 1).then_some(1),
                Some(seq) if seq >= own_seqs.end => None,
                _ => Some(0),
            };
            (id, Testimony { versions, is_deleted: last.is_none() })
        };
        Damage::catch(|| terms.iter().map(testify).collect()).ok()
    }
}

/// `None` unless it is sound, since a row that it lacked would pass for one that never was.
fn open(host: &Host, files: &Files) -> io::Result<Option<(Store, Vec<IndexId>)>> {
    let (dir, verdict) = files.store()?;
    let (store, flaws) = Store::salvage(host, dir, OPTIONS, Epoch(0), Soundness::Whole)?;
    let indexes = store.usage().tables.iter().filter(|table| table.segments > 0).map(|table| table.index).collect();
    Ok((verdict.is_none() && flaws.cause.is_none()).then_some((store, indexes)))
}

//! Chooses which of the surviving partitions a salvage takes each slot's documents from.
//!
//! Around a change of their number there are old partitions and new ones, and the coordinator's log may be ahead of
//! either or know of neither. A slot comes from the newest partition that had been filled, as far as its own disk goes.
//! If that may lack old documents, the slot comes from an older partition as well, and each document from where it is newer.

use anyhow::{Context, Result};
use epochal_coordinator::Remains;
use epochal_model::{Epoch, GroupId, IndexId, PartitionId, Partitioning, ReplicaSet, Seq, Slot};
use epochal_platform::Host;
use epochal_routes::messages::Page;
use epochal_salvage::{Survivor, Witnesses};
use std::collections::BTreeSet;
use std::io::{Write, stdout};
use std::path::{Path, PathBuf};
use std::sync::Arc;

/// A partition, and the slots that are taken from it.
pub struct Source {
    pub id: PartitionId,
    pub survivor: Survivor,
    pub slots: BTreeSet<Slot>,
}

impl Source {
    /// Some documents of its slots from a version on, without those of which another source has a later version.
    pub fn scan(&mut self, index: IndexId, from: Seq, others: &mut [Source]) -> Result<Page> {
        let Page { documents: all, next } = self.survivor.scan(index, from)?;
        let mut documents = Vec::new();
        for document in all {
            let slot = Slot::of(&document.id);
            let mut is_wanted = self.slots.contains(&slot);
            for other in others.iter_mut().filter(|other| other.slots.contains(&slot)) {
                is_wanted &=
                    (other.survivor.last_written(index, &document.id)?, other.id) < (Some(document.epoch), self.id);
            }
            documents.extend(is_wanted.then_some(document));
        }
        Ok(Page { documents, next })
    }
}

/// The sources, and the epoch through which they have everything.
pub fn choose(remains: &Remains, paths: &[PathBuf], hosts: &[Host]) -> Result<(Vec<Source>, Epoch)> {
    let layouts = &remains.layout.partitionings;
    let mut partitionings = BTreeSet::from_iter(layouts.iter().filter(|it| it.since.is_some()).map(|it| it.partitions));
    let mut survivors = Vec::new();
    let mut witnesses = Witnesses::default();
    let mut ids = BTreeSet::new();
    for (path, host) in paths.iter().zip(hosts) {
        ids.extend(sets_in(path, "partition-")?.into_iter().map(PartitionId));
        // A directory that does not say whose it is could speak of another cluster's writes.
        if epochal_node::cluster_in(path).is_some() {
            sets_in(path, "group-")?.into_iter().for_each(|number| witnesses.add(GroupId(number), host));
        }
    }
    let witnesses = Arc::new(witnesses);
    for id in ids {
        let survivor = gather(id, remains, paths, hosts, witnesses.clone())?;
        let last_owners = survivor.last_owners()?;
        partitionings.extend(last_owners);
        survivors.push((id, survivor, last_owners));
    }

    let newest = *partitionings.last().context("the cluster has no partitions")?;
    let mut missing = BTreeSet::from_iter((0..=u8::MAX).map(Slot));
    let mut whole_through = remains.sealed;
    let mut sources = Vec::new();
    for (id, survivor, last_owners) in survivors.into_iter().rev() {
        let Some(&partitions) = partitionings.iter().find(|it| it.place_of(id).is_some()) else { continue };
        let layout = layouts.iter().find(|it| it.partitions == partitions);
        let since = layout.and_then(|it| it.since);
        let is_filled =
            last_owners >= Some(partitions) || since.is_some_and(|since| since <= survivor.last_epoch().next());
        let slots = missing.iter().copied().filter(|&slot| is_filled && partitions.partition_of(slot) == id);
        let slots = BTreeSet::from_iter(slots);
        if slots.is_empty() {
            continue;
        }
        if !survivor.lacks_old_documents(since)? {
            missing.retain(|slot| !slots.contains(slot));
            whole_through = whole_through.min(survivor.epoch());
        }
        if partitions != newest {
            writeln!(stdout(), "{} stands in for newer partitions.", ReplicaSet::Partition(id))?;
            // If the log does not tell where they ended, they were either retired long ago or ended after it.
            let unknown_end = if partitions < remains.layout.partitions() { remains.origin } else { remains.sealed };
            whole_through = whole_through.min(layout.and_then(|it| it.until).map_or(unknown_end, |it| Epoch(it.0 - 1)));
        }
        sources.push(Source { id, survivor, slots });
    }
    report_lost(newest, &missing)?;
    sources.reverse();
    Ok((sources, if missing.is_empty() { whole_through } else { remains.origin }))
}

fn report_lost(partitions: Partitioning, slots: &BTreeSet<Slot>) -> Result<()> {
    for id in BTreeSet::from_iter(slots.iter().map(|&slot| partitions.partition_of(slot))) {
        let set = ReplicaSet::Partition(id);
        writeln!(stdout(), "{set} is whole in none of the directories, so its documents may be lost.")?;
    }
    Ok(())
}

/// The numbers of a directory's replicas of one kind.
fn sets_in(path: &Path, prefix: &str) -> Result<Vec<u16>> {
    let mut numbers = Vec::new();
    for entry in path.read_dir().with_context(|| format!("reading {}", path.display()))? {
        numbers.extend(entry?.file_name().to_str().and_then(|name| name.strip_prefix(prefix)?.parse::<u16>().ok()));
    }
    Ok(numbers)
}

fn gather(
    id: PartitionId,
    remains: &Remains,
    paths: &[PathBuf],
    hosts: &[Host],
    witnesses: Arc<Witnesses>,
) -> Result<Survivor> {
    let set = ReplicaSet::Partition(id);
    let mut survivor = Survivor::new(id, remains.layout.origin_of_added(set).unwrap_or(remains.origin), witnesses);
    let holders = paths.iter().zip(hosts).filter(|(path, _)| path.join(set.to_string()).exists());
    let mut holders =
        Vec::from_iter(holders.map(|(path, host)| (epochal_node::cluster_in(path).is_some(), path, host)));
    holders.sort_by_key(|&(names_cluster, ..)| !names_cluster);
    for (names_cluster, path, host) in holders {
        let added = survivor.add(host, names_cluster, remains);
        if let Some(flaw) = added.with_context(|| format!("reading {set} in {}", path.display()))? {
            writeln!(stdout(), "{set} is damaged in {}: {flaw}", path.display())?;
        }
    }
    survivor.fill_in(remains)?;
    match (survivor.epoch(), survivor.last_epoch()) {
        (whole, last) if whole < last => {
            writeln!(stdout(), "{set} reaches epoch {last}, but lacks some after {whole}.")
        }
        (whole, _) => writeln!(stdout(), "{set} reaches epoch {whole}."),
    }?;
    Ok(survivor)
}

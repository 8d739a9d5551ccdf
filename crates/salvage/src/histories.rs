//! Chooses the history that a salvage follows, where a coordinator has lost epochs and sealed others in their place.
//!
//! The cluster stops as soon as a replica shows it one of the first, so the later ones can have been acknowledged only if
//! two replicas of every partition had missed those. Otherwise it is the first that clients may have seen, even though the
//! coordinator's log has the others, and a replica that was behind may have got further with them.

use bytes::Bytes;
use epochal_coordinator::{Fingerprint, Remains};
use epochal_model::{Epoch, PartitionId, ReplicaSet};
use epochal_platform::Host;
use epochal_replica::offline::{Files, Record};
use epochal_routes::decode;
use std::{collections::BTreeMap, io};

/// Reads what is left of the coordinator's log on stopped nodes' disks, as far as their partitions' logs bear it out.
pub async fn read_remains(hosts: &[Host]) -> io::Result<Option<Remains>> {
    let Some(remains) = Remains::read(hosts).await? else { return Ok(None) };
    let mut logged = BTreeMap::<(Epoch, PartitionId), Vec<Fingerprint>>::new();
    for host in hosts {
        for name in host.dir().list_subdirs()? {
            let Some(id) = name.strip_prefix("partition-").and_then(|it| it.parse().ok()).map(PartitionId) else {
                continue;
            };
            // Whatever keeps a log from being read is told when its documents are.
            for (epoch, fingerprint) in fingerprints_in(host, id, remains.cluster).unwrap_or_default() {
                logged.entry((epoch, id)).or_default().push(fingerprint);
            }
        }
    }

    let sealed_as = |epoch: &Epoch| remains.epochs.get(epoch)?.fingerprints.0.own;
    let (mut overruled, mut borne_out) = (Vec::new(), remains.horizon);
    for ((epoch, _), fingerprints) in logged {
        let Some(sealed) = sealed_as(&epoch) else { continue };
        let (same, others): (Vec<_>, Vec<_>) = fingerprints.into_iter().partition(|&it| it == sealed);
        // The horizon is never above the watermark.
        if same.len() > 1 || (epoch <= remains.horizon && !same.is_empty()) {
            overruled.extend(others);
        } else if epoch > remains.horizon && !others.is_empty() {
            let abandoned = remains.epochs.range(epoch..).filter_map(|(epoch, _)| sealed_as(epoch)).collect();
            let before = Remains::read_through(hosts, Epoch(epoch.0 - 1)).await?;
            return Ok(before.map(|before| Remains { abandoned, borne_out, ..before }));
        }
        if !same.is_empty() {
            borne_out = borne_out.max(epoch);
        }
    }
    Ok(Some(Remains { abandoned: overruled.into_iter().collect(), borne_out, ..remains }))
}

fn fingerprints_in(host: &Host, id: PartitionId, cluster: u64) -> io::Result<BTreeMap<Epoch, Fingerprint>> {
    let [log, damaged_log] = Files::of(host, ReplicaSet::Partition(id))?.logs();
    let of_record = |record: Bytes| {
        let Record::<&[u8]> { sealed, .. } = decode(&record).ok()?;
        sealed.fingerprints.0.own.filter(|_| sealed.cluster.0 == Some(cluster)).map(|own| (sealed.head.epoch, own))
    };
    Ok(log?.into_iter().chain(damaged_log?).filter_map(of_record).collect())
}

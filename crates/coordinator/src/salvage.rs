//! Reads what is left of the coordinator's state from stopped members' disks.

use crate::server::ledger::Ledger;
use crate::state::Command;
use crate::{Catalog, Fingerprint, Sealed};
use bytes::Bytes;
use epochal_consensus::StateMachine;
use epochal_model::{Epoch, Index, IndexId, Layout};
use epochal_platform::Host;
use parking_lot::Mutex;
use std::collections::{BTreeMap, BTreeSet};
use std::{io, sync::Arc};

/// The state at the end of the best log that has survived. The cluster may have gone further.
pub struct Remains {
    /// The cluster's random name.
    pub cluster: u64,
    /// The epoch at which the cluster was empty.
    pub origin: Epoch,
    /// The last epoch in that log.
    pub sealed: Epoch,
    /// The end of that log may not have been committed, but it was up to this epoch.
    pub horizon: Epoch,
    /// It was committed up to this one too, if a partition has logged a later epoch just as it was sealed.
    pub borne_out: Epoch,
    /// Those that the log still tells the contents of.
    pub epochs: BTreeMap<Epoch, Arc<Sealed>>,
    /// The partitions, and the epochs that they own.
    pub layout: Layout,
    /// The last index that was made, whether or not it has been deleted since.
    pub last_index: IndexId,
    /// The indexes and aliases.
    pub catalog: Arc<Catalog>,
    /// Where epochs were sealed twice, those of the history that is given up.
    pub abandoned: BTreeSet<Fingerprint>,
}

impl Remains {
    /// An index that the log has deleted, with the epoch of that. `None` also once the catalog has forgotten it.
    pub fn deletion_of(&self, id: IndexId) -> Option<(&Arc<Index>, Epoch)> {
        self.catalog.entry(id).and_then(|entry| Some((&entry.index, entry.deleted?)))
    }

    /// `None` if none of the disks has the log of a cluster that was laid out.
    pub async fn read(hosts: &[Host]) -> io::Result<Option<Remains>> {
        Remains::read_through(hosts, Epoch(u64::MAX)).await
    }

    /// As if the log ended with this epoch. If its snapshot is later, that is still where the indexes come from.
    pub async fn read_through(hosts: &[Host], last: Epoch) -> io::Result<Option<Remains>> {
        let replay = Arc::new(Replay { last, ..Replay::default() });
        epochal_consensus::salvage(hosts, replay.clone()).await?;
        let state = replay.ledger.state.lock();
        Ok(state.founding.zip(state.roster.layout.as_ref()).map(|(founding, layout)| Remains {
            cluster: founding.cluster,
            origin: founding.size.origin,
            sealed: state.sealed.min(last),
            horizon: state.horizon,
            borne_out: state.horizon,
            epochs: std::mem::take(&mut replay.epochs.lock()),
            layout: layout.clone(),
            last_index: IndexId(state.last_index),
            catalog: state.catalog.clone(),
            abandoned: BTreeSet::new(),
        }))
    }
}

/// A ledger, and the epochs that it forgets as its horizon passes them.
#[derive(Default)]
struct Replay {
    ledger: Ledger,
    /// Nothing is applied after this.
    last: Epoch,
    epochs: Mutex<BTreeMap<Epoch, Arc<Sealed>>>,
}

impl Replay {
    fn note_epochs(&self) {
        let state = self.ledger.state.lock();
        let mut epochs = self.epochs.lock();
        let known = epochs.keys().next_back().map_or(state.horizon, |&last| last.max(state.horizon));
        let new = state.history(known.next()).into_iter().flatten();
        let new = new.take_while(|sealed| sealed.head.epoch <= self.last);
        epochs.extend(new.map(|sealed| (sealed.head.epoch, sealed.clone())));
    }
}

impl StateMachine for Replay {
    type Command = Command;
    type Output = ();

    fn apply(&self, command: Command) {
        if self.ledger.state.lock().sealed < self.last {
            // The log's tail may never be committed, so no member has sealed this.
            epochal_events::unobserved(|| self.ledger.apply(command));
            self.note_epochs();
        }
    }

    fn check(&self) -> io::Result<()> {
        self.ledger.check()
    }

    fn snapshot(&self) -> Vec<Bytes> {
        self.ledger.snapshot()
    }

    fn restore(&self, snapshot: &[Bytes]) -> io::Result<()> {
        self.ledger.restore(snapshot).inspect(|()| self.note_epochs())
    }
}

//! Gateways tell each other the lengths of the lists that their searches have met, so that a word costs a wrong plan once in all,
//! and not once at each.
//!
//! The first gateway of the roster that answers is the *hub*. Each other that is searching sends it its news, and gets everybody's.
//! One that is new, or has missed some, also copies all that the hub knows. A length is only an estimate, so nothing need arrive.

use crate::Shared;
use epochal_compat::ClusterVersion;
use epochal_platform::{requests, rpc::Rpc};
use epochal_search::Estimates;
use serde::{Deserialize, Serialize};
use std::{sync::Arc, time::Duration};
use tokio::sync::Notify;
use tokio::time::{sleep, timeout};

const INTERVAL: Duration = Duration::from_millis(500);
/// In a large cluster the interval is longer, so that the hub's calls are this far apart.
const HUB_INTERVAL: Duration = Duration::from_millis(10);
const TIMEOUT: Duration = Duration::from_secs(1);

requests! {
    412 => ShareLengths -> HubNews,
    413 => ReadLengths -> Vec<u64>,
}

/// Gives the hub some entries, and asks for its own news from a number on.
#[derive(Serialize, Deserialize)]
struct ShareLengths {
    entries: Vec<u64>,
    since: u64,
}

#[derive(Serialize, Deserialize)]
struct HubNews {
    /// Tells one hub's numbers from another's.
    name: u64,
    /// That of the entry after these.
    next: u64,
    entries: Vec<u64>,
}

/// Asks for one of the [pages](Estimates::page).
#[derive(Serialize, Deserialize)]
struct ReadLengths(u32);

pub(crate) struct Lengths {
    estimates: Estimates,
    name: u64,
    searched: Notify,
}

/// How far a gateway has come with its hub.
#[derive(Default)]
struct Progress {
    hub: Option<u64>,
    told: u64,
    heard: u64,
    pages_left: u32,
}

impl Lengths {
    pub fn start(rpc: &Rpc, name: u64) -> Arc<Lengths> {
        let lengths = Arc::new(Lengths { estimates: Estimates::default(), name, searched: Notify::new() });
        rpc.serve_with(&lengths, |lengths, ShareLengths { entries, since }| async move {
            lengths.estimates.take_in(&entries, true);
            let (next, entries) = lengths.estimates.news_since(since);
            HubNews { name: lengths.name, next, entries }
        });
        rpc.serve_with(&lengths, |lengths, ReadLengths(page)| async move { lengths.estimates.page(page as usize) });
        lengths
    }

    /// For a search. A gateway that has none shares nothing.
    pub fn estimates(&self) -> &Estimates {
        self.searched.notify_one();
        &self.estimates
    }
}

impl Shared {
    pub(crate) async fn share_lengths(self: Arc<Self>) {
        let mut progress = Progress::default();
        loop {
            self.lengths.searched.notified().await;
            let _ = timeout(TIMEOUT, self.call_the_hub(&mut progress)).await;
            let gateways = self.coordinator.roster().members().filter(|(_, member)| member.roles.gateway).count();
            sleep(INTERVAL.max(HUB_INTERVAL * gateways as u32)).await;
        }
    }

    async fn call_the_hub(&self, progress: &mut Progress) -> Option<()> {
        let (roster, estimates) = (self.coordinator.roster(), &self.lengths.estimates);
        (roster.cluster_version >= ClusterVersion::V10).then_some(())?;
        let gateways = roster.members().filter(|(_, member)| member.roles.gateway);
        let mut peers = gateways.map(|(node, _)| roster.peer(node));
        let hub =
            peers.find(|peer| self.rpc.is_me(peer) || self.rpc.is_responsive(peer)).filter(|it| !self.rpc.is_me(it))?;

        let (told, entries) = estimates.news_since(progress.told);
        let since = if progress.hub.is_some() { progress.heard } else { u64::MAX };
        let HubNews { name, next, entries } = self.rpc.call_bulk(hub, &ShareLengths { entries, since }).await.ok()?;
        estimates.take_in(&entries, false);
        if progress.hub != Some(name) || since.saturating_add(entries.len() as u64) < next {
            progress.pages_left = Estimates::PAGES as u32;
        }
        (progress.hub, progress.told, progress.heard) = (Some(name), told, next);
        while let Some(page) = progress.pages_left.checked_sub(1) {
            estimates.take_in(&self.rpc.call_bulk(hub, &ReadLengths(page)).await.ok()?, false);
            progress.pages_left = page;
        }
        Some(())
    }
}

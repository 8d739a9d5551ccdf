//! Fetches the pages of a whole [wave](crate::waves) with one call to each partition.
//!
//! A call costs both ends more than the few documents that one page has on a partition do. So the pages that want the same
//! part of the same snapshot wait for the wave to leave, and share its calls.
//!
//! Each call is made once. If its reply stops short, or the epoch is gone, the reads fetch the rest for themselves. So one
//! read's large documents cost the others no more than one full reply, and every error is found by the read that it concerns.

use super::documents::MAX_DOCUMENTS_IN_A_FETCH;
use crate::waves::Departure;
use epochal_model::{Document, Epoch, IndexId, PartitionId, ReplicaSet, Seq, SourceFilter};
use epochal_platform::{Host, SideBySide};
use epochal_routes::messages::{Fetch, Wanted};
use epochal_routes::{Hedge, Routes};
use futures::StreamExt;
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::future::poll_fn;
use std::sync::Arc;
use std::task::{Context, Poll};
use tokio::sync::oneshot;

/// A longer page has calls of its own that are worth their cost.
const MAX_HITS: usize = 128;

/// The joint fetches that have yet to leave.
pub(crate) struct JointFetches {
    host: Host,
    routes: Arc<Routes>,
    waiting: Mutex<Vec<(Subject, Vec<Page>)>>,
}

impl JointFetches {
    pub fn new(host: &Host, routes: &Arc<Routes>) -> Arc<JointFetches> {
        Arc::new(JointFetches { host: host.clone(), routes: routes.clone(), waiting: Mutex::default() })
    }
}

/// What all the pages of a joint fetch have in common.
#[derive(Clone)]
struct Subject {
    index: IndexId,
    epoch: Epoch,
    filter: SourceFilter,
}

struct Page {
    versions: Vec<(PartitionId, Seq)>,
    documents: Vec<Option<Document>>,
    /// How many of the versions are in calls that have not ended.
    awaited: usize,
    /// `None` once the documents have been handed over.
    reader: Option<oneshot::Sender<Vec<Option<Document>>>>,
}

/// Where a document belongs.
#[derive(Clone, Copy)]
struct Address {
    page: usize,
    hit: usize,
}

/// Whether a page is small and simple enough not to hold the others up.
pub(super) fn may_join(hits: usize, filter: &SourceFilter) -> bool {
    (1..=MAX_HITS).contains(&hits) && filter.scans() == 1
}

/// The documents of some versions, in order, as far as one call to each partition gives them. The page takes its place
/// at once, before this is polled.
pub(crate) fn fetch(
    fetches: &Arc<JointFetches>,
    (index, epoch, filter): (IndexId, Epoch, &SourceFilter),
    versions: Vec<(PartitionId, Seq)>,
    leaves: Option<Departure>,
) -> impl Future<Output = Vec<Option<Document>>> + use<> {
    let len = versions.len();
    let (reader, documents) = oneshot::channel();
    let page = Page { versions, documents: vec![None; len], awaited: len, reader: Some(reader) };
    {
        let mut waiting = fetches.waiting.lock();
        match waiting.iter_mut().find(|(subject, _)| subject.is(index, epoch, filter)) {
            Some((_, pages)) => pages.push(page),
            None => {
                let subject = Subject { index, epoch, filter: filter.clone() };
                waiting.push((subject.clone(), vec![page]));
                fetches.host.spawn(run(fetches.clone(), subject, leaves)).detach();
            }
        }
    }
    async move { documents.await.unwrap_or_else(|_| vec![None; len]) }
}

impl Subject {
    fn is(&self, index: IndexId, epoch: Epoch, filter: &SourceFilter) -> bool {
        self.index == index && self.epoch == epoch && self.filter == *filter
    }
}

/// The task of one joint fetch. It ends once no read is waiting for it.
async fn run(fetches: Arc<JointFetches>, Subject { index, epoch, filter }: Subject, leaves: Option<Departure>) {
    if let Some(departure) = leaves {
        departure.wait().await;
    }
    let mut pages = {
        let mut waiting = fetches.waiting.lock();
        let place = waiting.iter().position(|(subject, _)| subject.is(index, epoch, &filter));
        waiting.swap_remove(place.expect("only its task removes a joint fetch")).1
    };

    let shares = share_out(&pages);
    let mut calls = SideBySide::default();
    for (&partition, share) in &shares {
        for addresses in share.chunks(MAX_DOCUMENTS_IN_A_FETCH) {
            let wanted = addresses.iter().map(|at| Wanted::Seq(pages[at.page].versions[at.hit].1)).collect();
            let request = Fetch { partition, index, epoch, wanted, filter: filter.clone() };
            let routes = &fetches.routes;
            calls.push(async move {
                (addresses, routes.ask(ReplicaSet::Partition(partition), &request, Hedge::Soon).await)
            });
        }
    }

    // A page goes as soon as it is whole, since it may need nothing from a partition that is out of reach.
    loop {
        let (addresses, reply) = tokio::select! {
            biased;
            Some(ended) = calls.next() => ended,
            () = poll_fn(|cx| poll_unwanted(&mut pages, cx)) => return,
        };
        let mut documents = reply.unwrap_or_default().into_iter();
        for &Address { page, hit } in addresses {
            pages[page].fill(hit, documents.next().flatten());
        }
    }
}

fn share_out(pages: &[Page]) -> BTreeMap<PartitionId, Vec<Address>> {
    let mut shares = BTreeMap::<PartitionId, Vec<Address>>::new();
    for (page, Page { versions, .. }) in pages.iter().enumerate() {
        for (hit, &(partition, _)) in versions.iter().enumerate() {
            shares.entry(partition).or_default().push(Address { page, hit });
        }
    }
    shares
}

/// Resolves when every read has its page, or has given up.
fn poll_unwanted(pages: &mut [Page], cx: &mut Context) -> Poll<()> {
    let mut readers = pages.iter_mut().filter_map(|page| page.reader.as_mut());
    if readers.all(|reader| reader.poll_closed(cx).is_ready()) { Poll::Ready(()) } else { Poll::Pending }
}

impl Page {
    fn fill(&mut self, hit: usize, document: Option<Document>) {
        self.documents[hit] = document;
        self.awaited -= 1;
        if let Some(reader) = self.reader.take_if(|_| self.awaited == 0) {
            let _ = reader.send(std::mem::take(&mut self.documents));
        }
    }
}

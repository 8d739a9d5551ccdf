//! Calls between processes.
//!
//! A request is delivered at most once, and those on one connection reach their handlers in the order of the calls.
//! Connections are made on first use and made again when they fail. A call has no timeout of its own, but a peer that
//! is silent for about three seconds, even to pings, loses its connection and with it the calls that were waiting.
//! That takes only half a second once another of its connections has been made again.
//! Each call names its [`Peer`], and goes to no other process that may be at that one's address, nor to one of a copy of the cluster.
//! A process's calls to itself take no connection, and their handlers begin to run inside the call.

mod body;
mod connection;
mod frame;
mod identity;
mod link;
mod own;
mod seeds;
mod sending;
mod server;

use std::any::Any;
use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU16, AtomicU64, Ordering::Relaxed};
use std::task::{Context, Poll};

use epochal_compat::{ClusterVersion, Supported};
use foldhash::HashMap;
use parking_lot::RwLock;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::sync::watch;

use self::frame::Kind;
use self::identity::Identity;
pub use self::identity::{Introduction, Peer, cluster_uuid, keyed_hash};
use self::link::Link;
pub(crate) use self::own::is_in_own_call;
use self::seeds::Seeds;
pub(crate) use self::sending::{begin_poll, end_poll, send_now};
pub use self::server::assure_caller;
use crate::Host;

/// A message that can be sent, and the type of its reply.
pub trait Request: Serialize + DeserializeOwned + Send + Sync + 'static {
    /// Tells this type of request from every other.
    const METHOD: u16;
    /// What the handler answers with.
    type Reply: Serialize + DeserializeOwned + Send + 'static;
}

/// Makes types [`Request`]s, with one line of `method => request -> reply` for each.
#[macro_export]
macro_rules! requests {
    ($($method:literal => $request:ident -> $reply:ty,)*) => {$(
        impl $crate::rpc::Request for $request {
            const METHOD: u16 = $method;
            type Reply = $reply;
        }
    )*};
}

/// `host:port`, where the host is a name or an IP address.
pub type Address = Arc<str>;

/// Why a call has no reply. Most name the peer and the cause.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// The request never left, so the handler did not run.
    #[error("could not send to {0}")]
    NotSent(Arc<str>),
    /// The handler may have run, or may yet.
    #[error("lost a call to {0}")]
    Lost(Arc<str>),
    /// The peer turned the request down, and the handler did not run.
    #[error("refused by {0}")]
    Refused(Arc<str>),
    /// The handler ran, and its reply was over the call's [`MaxReply`].
    #[error("the reply was larger than the call allows")]
    TooLarge,
}

/// The connections to one peer. What travels on one does not queue behind what is on another.
#[derive(Clone, Copy)]
pub enum Lane {
    /// For small requests with small replies.
    Main,
    /// For small writes, and whatever else could delay those calls.
    Bulk,
    /// For a request so large that small writes must not queue behind it.
    Upload,
    /// For a request with so large a reply.
    Download,
    /// For replies that may be large, but that must not wait behind downloads either.
    Feed,
}

/// The largest reply that is wanted over the network.
#[derive(Clone, Copy, PartialEq)]
pub enum MaxReply {
    /// 256 KB, which costs little if it turns out to be needless.
    Small,
    /// 2 MB, which does for a page of ordinary documents.
    Page,
    /// There is no bound.
    Any,
}

/// What becomes of a handler whose caller no longer waits.
#[derive(Clone, Copy, PartialEq)]
enum IfDropped {
    GoesOn,
    Cancelled,
}

/// A request that is on its way, and the future of its reply.
pub struct Call<R: Request>(Way<R>);

enum Way<R: Request> {
    Own(own::Outcome<R::Reply>),
    Sent(link::Call<R>),
}

impl<R: Request> Call<R> {
    /// What tells whether its handler has [assured](assure_caller) it.
    pub fn assurance(&self) -> Assurance {
        match &self.0 {
            Way::Own(own::Outcome::Known(_)) => Assurance(Assured::Never),
            Way::Own(own::Outcome::Awaited { is_assured, .. }) => Assurance(Assured::Own(is_assured.clone())),
            Way::Sent(call) => Assurance(Assured::Sent(call.assurance())),
        }
    }
}

/// The caller's end of [`assure_caller`].
pub struct Assurance(Assured);

enum Assured {
    Never,
    Own(Arc<AtomicBool>),
    Sent(link::Assurance),
}

impl Assurance {
    /// Whether it has come, for a call that is still waiting.
    pub fn is_given(&self) -> bool {
        match &self.0 {
            Assured::Never => false,
            Assured::Own(is_assured) => is_assured.load(Relaxed),
            Assured::Sent(assurance) => assurance.is_given(),
        }
    }
}

impl<R: Request> Unpin for Call<R> {}

impl<R: Request> Future for Call<R> {
    type Output = Result<R::Reply, Error>;

    fn poll(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<Self::Output> {
        match &mut self.0 {
            Way::Own(outcome) => outcome.poll(cx),
            Way::Sent(call) => Pin::new(call).poll(cx),
        }
    }
}

/// A process's endpoint, for both calling and answering. It listens for as long as the process runs.
#[derive(Clone)]
pub struct Rpc(Arc<Shared>);

struct Shared {
    host: Host,
    address: Address,
    identity: RwLock<Identity>,
    seeds: watch::Sender<Seeds>,
    /// The oldest cluster version that a peer may stop at.
    oldest_version: AtomicU16,
    handlers: RwLock<BTreeMap<u16, Handlers>>,
    /// The methods that any cluster may call, for as long as this process knows of none.
    open_methods: RwLock<BTreeSet<u16>>,
    calls_served: AtomicU64,
    accepted: parking_lot::Mutex<server::Handling>,
    aliases: RwLock<BTreeMap<Peer, Peer>>,
    links: Links,
    bulk_links: Links,
    upload_links: Links,
    download_links: Links,
    feed_links: Links,
}

/// The two ways to one handler.
struct Handlers {
    request_type: &'static str,
    encoded: server::Handler,
    /// An [`own::Handler`].
    own: Arc<dyn Any + Send + Sync>,
}

type Links = RwLock<HashMap<Peer, Arc<Link>>>;

impl Shared {
    fn all_links(&self) -> impl Iterator<Item = &Links> {
        [&self.links, &self.bulk_links, &self.upload_links, &self.download_links, &self.feed_links].into_iter()
    }
}

impl Rpc {
    /// Listens on `listen`. Others know this process as `advertised`, in which port 0 stands for the port it got.
    pub async fn bind(host: &Host, listen: &str, advertised: &str) -> io::Result<Rpc> {
        let listener = host.process.listen(listen).await;
        let listener =
            listener.map_err(|error| io::Error::new(error.kind(), format!("cannot listen on {listen}: {error}")))?;
        let address = match advertised.strip_suffix(":0") {
            Some(name) => format!("{name}:{}", listener.port()?).into(),
            None => advertised.into(),
        };
        let rpc = Rpc(Arc::new(Shared {
            host: host.clone(),
            address,
            identity: Default::default(),
            seeds: Default::default(),
            oldest_version: AtomicU16::new(host.versions.oldest.0),
            handlers: Default::default(),
            open_methods: Default::default(),
            calls_served: Default::default(),
            accepted: Default::default(),
            aliases: Default::default(),
            links: Default::default(),
            bulk_links: Default::default(),
            upload_links: Default::default(),
            download_links: Default::default(),
            feed_links: Default::default(),
        }));
        host.spawn(server::accept(rpc.clone(), listener)).detach();
        Ok(rpc)
    }

    /// The advertised address. Calls to it do not touch the network.
    pub fn address(&self) -> &Address {
        &self.0.address
    }

    /// Tells callers from now on that this is the node `name`, that it was given `seats` seeds, and which of them it is.
    pub fn introduce_as(&self, name: &str, seat: Option<usize>, seats: usize) {
        let own = &mut self.0.identity.write().own;
        *own = Introduction { name: name.into(), address: self.address().to_string(), seat, seats, ..own.clone() };
    }

    fn introduction(&self, version: ClusterVersion) -> Introduction {
        let mut own = self.0.identity.read().own.clone();
        let partner = self.0.identity.read().partner.clone();
        own.partner.0 = partner.map(|partner| self.resolve(&partner).to_string());
        own.affiliation.0 = self.0.seeds.borrow().affiliation().filter(|_| version >= ClusterVersion::V10);
        own
    }

    /// Whether calls to this peer are meant for this process.
    pub fn is_me(&self, peer: &Peer) -> bool {
        peer.address() == self.address() && peer.name().is_none_or(|name| name == self.0.identity.read().own.name)
    }

    /// From now on, calls to and from a process of another cluster are refused.
    pub fn set_cluster(&self, id: u64) {
        self.0.identity.write().own.cluster = Some(id);
    }

    /// The cluster that has been set, or else the one that most of the seeds have named.
    pub fn cluster(&self) -> Option<u64> {
        self.0.identity.read().cluster()
    }

    /// From now on, a process that does not support this cluster version or a later one gets no answer.
    pub fn require_version(&self, version: ClusterVersion) {
        self.0.oldest_version.fetch_max(version.min(self.0.host.versions.newest).0, Relaxed);
    }

    /// The newest version that the cluster is known to have reached.
    pub fn cluster_version(&self) -> ClusterVersion {
        self.versions().oldest
    }

    fn versions(&self) -> Supported {
        Supported { oldest: ClusterVersion(self.0.oldest_version.load(Relaxed)), ..self.0.host.versions }
    }

    /// From now on, calls to `alias` go to this peer.
    pub fn point(&self, alias: &Peer, peer: &Peer) {
        let mut aliases = self.0.aliases.write();
        if aliases.insert(alias.clone(), peer.clone()).as_ref() != Some(peer) {
            self.forget(alias);
        }
    }

    /// Stops probing a peer that has gone. Whoever has its address by now would be connected to for ever.
    pub fn forget(&self, peer: &Peer) {
        self.0.all_links().for_each(|links| drop(links.write().remove(peer)));
    }

    /// Where calls to an alias or a peer go.
    pub fn resolve(&self, peer: &Peer) -> Peer {
        self.0.aliases.read().get(peer).unwrap_or(peer).clone()
    }

    /// Answers requests of one type from now on, in place of any earlier handler. Panics if another type has its
    /// number.
    ///
    /// Until it first waits, a handler holds up the requests behind it on its connection, or its caller if that is
    /// this process. So nobody may make a call while holding a lock that its handler takes.
    pub fn serve<R: Request, F: Future<Output = R::Reply> + Send + 'static>(
        &self,
        handler: impl Fn(R) -> F + Send + Sync + 'static,
    ) {
        let name = std::any::type_name::<R>();
        let handler = Arc::new(handler);
        let encoded = server::erase(handler.clone());
        let own: own::Handler<R> = Box::new(move |request| Box::pin(handler(request)));
        let handlers = Handlers { request_type: name, encoded, own: Arc::new(own) };
        let earlier = self.0.handlers.write().insert(R::METHOD, handlers);
        if let Some(Handlers { request_type: earlier, .. }) = earlier {
            assert_eq!(earlier, name, "two types of request have the number {}", R::METHOD);
        }
    }

    /// Like [`Rpc::serve`], for a handler that is a method of `server`.
    pub fn serve_with<S: Send + Sync + 'static, R: Request, F: Future<Output = R::Reply> + Send + 'static>(
        &self,
        server: &Arc<S>,
        handler: impl Fn(Arc<S>, R) -> F + Send + Sync + 'static,
    ) {
        let server = server.clone();
        self.serve(move |request| handler(server.clone(), request));
    }

    /// Names the only other member that votes, while a seat is vacant, so that it knows its cluster even with an empty disk.
    pub fn set_partner(&self, partner: Option<Peer>) {
        self.0.identity.write().partner = partner;
    }

    /// Until a process knows its cluster, it believes nobody who has one. This makes an exception for a type of request
    /// that tells it nothing, or that guards itself and is needed to find the cluster.
    pub fn serve_before_joining<R: Request>(&self) {
        self.0.open_methods.write().insert(R::METHOD);
    }

    /// Queues a request at once. It goes out even if the future is dropped, so this is also a one-way send.
    pub fn call<R: Request>(&self, to: &Peer, request: &R) -> Call<R> {
        self.call_on(Lane::Main, MaxReply::Any, to, request)
    }

    /// Like [`Rpc::call`], on [`Lane::Bulk`].
    pub fn call_bulk<R: Request>(&self, to: &Peer, request: &R) -> Call<R> {
        self.call_on(Lane::Bulk, MaxReply::Any, to, request)
    }

    /// Likewise on [`Lane::Upload`].
    pub fn upload<R: Request>(&self, to: &Peer, request: &R) -> Call<R> {
        self.call_on(Lane::Upload, MaxReply::Any, to, request)
    }

    /// Likewise on [`Lane::Download`].
    pub fn download<R: Request>(&self, to: &Peer, request: &R) -> Call<R> {
        self.call_on(Lane::Download, MaxReply::Any, to, request)
    }

    /// Like [`Rpc::call`], on any lane. A request whose reply is bounded must be one that can be repeated.
    pub fn call_on<R: Request>(&self, lane: Lane, max_reply: MaxReply, to: &Peer, request: &R) -> Call<R> {
        self.send(lane, max_reply, IfDropped::GoesOn, to, request)
    }

    /// Like [`Rpc::call`], for a request that has no effect but its reply. If the future is dropped, the handler's is too.
    pub fn call_or_cancel<R: Request>(&self, to: &Peer, request: &R) -> Call<R> {
        self.send(Lane::Main, MaxReply::Any, IfDropped::Cancelled, to, request)
    }

    fn send<R: Request>(
        &self,
        lane: Lane,
        max_reply: MaxReply,
        if_dropped: IfDropped,
        to: &Peer,
        request: &R,
    ) -> Call<R> {
        let links = match lane {
            Lane::Main => &self.0.links,
            Lane::Bulk => &self.0.bulk_links,
            Lane::Upload => &self.0.upload_links,
            Lane::Download => &self.0.download_links,
            Lane::Feed => &self.0.feed_links,
        };
        let kind = match max_reply {
            MaxReply::Small => Kind::RequestForSmall,
            MaxReply::Page => Kind::RequestForPage,
            _ => Kind::Request,
        };
        let link = self.link(links, to);
        Call(match link.check_if_own(self) {
            None => Way::Sent(link.call(self, request, kind, if_dropped)),
            Some(Ok(())) => Way::Own(own::call(self, request, if_dropped)),
            Some(Err(cause)) => Way::Own(own::Outcome::Known(Some(Err(Error::NotSent(cause))))),
        })
    }

    /// Like [`Rpc::call`], on a new connection that ends with the call. So it goes to whoever has the address now.
    pub async fn call_once<R: Request>(&self, to: &Peer, request: &R) -> Result<R::Reply, Error> {
        let link = Arc::new(Link::new(to.clone()));
        let _running = self.0.host.spawn(link.clone().run(self.clone()));
        link.call(self, request, Kind::Request, IfDropped::GoesOn).await
    }

    /// Who is at a peer's address, as a connection of its own shows, and whether nothing says that it is of a copy of the cluster.
    pub async fn meet(&self, peer: &Peer) -> Option<(Introduction, bool)> {
        if peer.address() == self.address() {
            return Some((self.0.identity.read().own.clone(), true));
        }
        let began = tokio::time::Instant::now();
        let (_, met) = Link::new(peer.clone()).meet(self).await.ok()?;
        let is_ours = self.check_affiliation(peer.address(), &met, began.elapsed()).await.is_ok();
        Some((met, is_ours))
    }

    /// Whether a node is running where it should be.
    pub async fn finds_running(&self, node: &Peer) -> bool {
        let Some((met, true)) = self.meet(node).await else { return false };
        // The address may still lead to a node that has taken another.
        (Some(&*met.name), &*met.address, met.cluster) == (node.name(), node.address(), self.cluster())
    }

    /// Whether a peer's machine runs and is in reach, while its process stands still. It takes up to twice `max_wait` to tell.
    pub async fn finds_frozen(&self, peer: &Peer, max_wait: std::time::Duration) -> bool {
        Link::new(self.resolve(peer)).finds_frozen(self, max_wait).await
    }

    /// How many requests have come in, from this process too.
    pub fn calls_served(&self) -> u64 {
        self.0.calls_served.load(Relaxed)
    }

    /// Reports a peer as slow. It is pinged, and is not responsive until it answers something.
    pub fn suspect(&self, peer: &Peer) {
        let link = self.link(&self.0.links, peer);
        if link.check_if_own(self).is_none() {
            link.suspect();
        }
    }

    /// False while a peer is suspected or cannot be connected to. Such a peer is probed until it answers.
    pub fn is_responsive(&self, peer: &Peer) -> bool {
        self.0.links.read().get(peer).is_none_or(|link| link.is_responsive())
    }

    /// Whether a peer has not been [responsive](Rpc::is_responsive) for a second, and so is more than slow.
    pub fn has_long_been_silent(&self, peer: &Peer) -> bool {
        self.silence_of(peer).as_secs() >= 1
    }

    /// For how long a peer has not been [responsive](Rpc::is_responsive).
    pub fn silence_of(&self, peer: &Peer) -> std::time::Duration {
        self.0.links.read().get(peer).map(|link| link.silence()).unwrap_or_default()
    }

    /// How long to wait for a peer, in asking all of them something.
    pub fn timeout_for(&self, peer: &Peer, usual: std::time::Duration) -> std::time::Duration {
        if self.has_long_been_silent(peer) { usual / 4 } else { usual }
    }

    /// How many bytes a peer has answered with so far. Unlike [`Rpc::is_responsive`], this shows that it is alive however
    /// often it is suspected.
    pub fn bytes_from(&self, peer: &Peer) -> u64 {
        self.0.all_links().map(|links| bytes_received(links, peer)).sum()
    }

    /// The part of those that was [downloaded](Rpc::download).
    pub fn bytes_downloaded(&self, peer: &Peer) -> u64 {
        bytes_received(&self.0.download_links, peer)
    }

    /// Whether a peer has yet to finish some download that nobody waits for any more.
    pub fn has_abandoned_downloads(&self, peer: &Peer) -> bool {
        self.0.download_links.read().get(peer).is_some_and(|link| link.awaits_unwanted_replies())
    }

    /// Why the last attempt to connect to a peer failed, if the wrong process answered, or one of an unfit build.
    pub fn mismatch(&self, peer: &Peer) -> Option<Arc<str>> {
        self.0.all_links().find_map(|links| links.read().get(peer)?.mismatch.lock().clone())
    }

    /// Whether a call to this peer would need no new connection, other than in place of one that has failed.
    pub fn has_called(&self, peer: &Peer) -> bool {
        self.0.links.read().contains_key(peer)
    }

    fn link(&self, links: &Links, peer: &Peer) -> Arc<Link> {
        if let Some(link) = links.read().get(peer) {
            return link.clone();
        }
        // An alias gets an entry of its own, for the same link, so that only its first call pays for resolving it.
        let aliases = self.0.aliases.read();
        let meant = aliases.get(peer).unwrap_or(peer);
        let start = || {
            let link = Arc::new(Link::new(meant.clone()));
            if meant.address() != self.address() {
                self.0.host.spawn(link.clone().run(self.clone())).detach();
            }
            link
        };
        let mut links = links.write();
        let link = links.entry(meant.clone()).or_insert_with(start).clone();
        links.insert(peer.clone(), link.clone());
        link
    }
}

fn bytes_received(links: &Links, peer: &Peer) -> u64 {
    links.read().get(peer).map_or(0, |link| link.bytes_received.load(Relaxed))
}

/// The kind of error for a connection that has led to another process than was meant.
const WRONG_PEER: io::ErrorKind = io::ErrorKind::PermissionDenied;

/// Logs why a connection ended or could not be made. Peers come and go, but garbage and silence deserve attention.
fn report(peer: &str, error: &io::Error) {
    match error.kind() {
        io::ErrorKind::InvalidData | io::ErrorKind::Unsupported | io::ErrorKind::TimedOut | WRONG_PEER => {
            tracing::warn!(peer, %error, "dropped a connection")
        }
        _ => tracing::debug!(peer, %error, "a connection failed"),
    }
}

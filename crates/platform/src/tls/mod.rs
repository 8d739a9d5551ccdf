//! TLS 1.3, between nodes and towards clients.
//!
//! It is part of the real host's sockets, so calls and the simulator know nothing of it. A cluster has an
//! authority of its own, and whoever shows a certificate from that authority is one of its nodes.

mod early;
mod lobby;

pub use lobby::{Lobby, Ticket};

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::future::BoxFuture;
use futures::{FutureExt, StreamExt, stream::FuturesUnordered};
use rustls::client::{WebPkiServerVerifier, danger::ServerCertVerifier};
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName, UnixTime, pem::PemObject};
use rustls::server::WebPkiClientVerifier;
use rustls::version::TLS13;
use rustls::{ClientConfig, RootCertStore, ServerConfig};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpStream};
use tokio::task::JoinHandle;
use tokio_rustls::{TlsAcceptor, TlsConnector};

use crate::real::tune;
use crate::system::{Listener, Stream};
use early::AcceptsEarly;

/// Enough for every node of a large cluster to connect at once.
const HANDSHAKES_AT_ONCE: usize = 1024;
/// A stranger must not be able to fill the disk by way of the log.
const BETWEEN_WARNINGS: Duration = Duration::from_secs(10);

/// A node's certificate and key, and the authority that it trusts.
#[derive(Clone)]
pub struct Tls {
    to_nodes: TlsConnector,
    from_nodes: TlsAcceptor,
    from_clients: TlsAcceptor,
}

impl Tls {
    /// Takes the three in PEM. Fails unless other nodes, calling this one at `address`, would accept the certificate.
    pub fn new(authority: &[u8], certificate: &[u8], key: &[u8], address: &str) -> io::Result<Tls> {
        let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
        let mut roots = RootCertStore::empty();
        for root in certificates(authority, "the authority's certificate")? {
            roots.add(root).map_err(io::Error::other)?;
        }
        let roots = Arc::new(roots);
        let chain = certificates(certificate, "the node's certificate")?;
        // The parser's own complaint may quote a line of the key.
        let key = PrivateKeyDer::from_pem_slice(key).map_err(|_| io::Error::other("the node's key is not in PEM"))?;

        let of_servers = WebPkiServerVerifier::builder_with_provider(roots.clone(), provider.clone());
        let of_servers = AcceptsEarly::new(of_servers.build().map_err(io::Error::other)?, chain.len() - 1);
        let of_callers = WebPkiClientVerifier::builder_with_provider(roots, provider.clone());
        let of_callers = AcceptsEarly::new(of_callers.build().map_err(io::Error::other)?, chain.len() - 1);
        of_servers
            .verify_server_cert(&chain[0], &chain[1..], &host_of(address)?, &[], UnixTime::now())
            .map_err(|error| io::Error::other(format!("other nodes would refuse this one at {address}: {error}")))?;

        let configure = || {
            let server = || ServerConfig::builder_with_provider(provider.clone()).with_protocol_versions(&[&TLS13]);
            let mut from_nodes =
                server()?.with_client_cert_verifier(of_callers).with_single_cert(chain.clone(), key.clone_key())?;
            // No session is resumed, so every connection shows a certificate that has not run out.
            from_nodes.send_tls13_tickets = 0;
            let from_clients = server()?.with_no_client_auth().with_single_cert(chain.clone(), key.clone_key())?;
            let to_nodes = ClientConfig::builder_with_provider(provider.clone())
                .with_protocol_versions(&[&TLS13])?
                .dangerous()
                .with_custom_certificate_verifier(of_servers)
                .with_client_auth_cert(chain, key)?;
            Ok::<_, rustls::Error>(Tls {
                to_nodes: Arc::new(to_nodes).into(),
                from_nodes: Arc::new(from_nodes).into(),
                from_clients: Arc::new(from_clients).into(),
            })
        };
        configure().map_err(io::Error::other)
    }

    /// The handshake with a client, which need show no certificate.
    pub async fn accept_client<S: AsyncRead + AsyncWrite + Unpin>(
        &self,
        stream: S,
    ) -> io::Result<impl AsyncRead + AsyncWrite + Unpin + use<S>> {
        self.from_clients.accept(stream).await
    }

    pub(crate) async fn connect(&self, address: &str, stream: TcpStream) -> io::Result<Box<dyn Stream>> {
        Ok(Box::new(self.to_nodes.connect(host_of(address)?, stream).await?))
    }

    pub(crate) fn guard(&self, listener: TcpListener) -> Box<dyn Listener> {
        Box::new(Guarded {
            listener,
            acceptor: self.from_nodes.clone(),
            lobby: Lobby::new(HANDSHAKES_AT_ONCE),
            handshakes: FuturesUnordered::new(),
            warned: None,
        })
    }
}

/// At least one.
fn certificates(pem: &[u8], what: &str) -> io::Result<Vec<CertificateDer<'static>>> {
    let all = CertificateDer::pem_slice_iter(pem).collect::<Result<Vec<_>, _>>();
    all.ok().filter(|all| !all.is_empty()).ok_or_else(|| io::Error::other(format!("{what} is not in PEM")))
}

fn host_of(address: &str) -> io::Result<ServerName<'static>> {
    let host = address.rsplit_once(':').map_or(address, |(host, _)| host).trim_matches(['[', ']']);
    ServerName::try_from(host.to_owned()).map_err(|_| io::Error::other(format!("no certificate can name {host}")))
}

type Handshake = JoinHandle<(io::Result<Box<dyn Stream>>, SocketAddr)>;

/// A listener that gives out only the connections of nodes.
struct Guarded {
    listener: TcpListener,
    acceptor: TlsAcceptor,
    lobby: Arc<Lobby>,
    handshakes: FuturesUnordered<Handshake>,
    warned: Option<Instant>,
}

impl Guarded {
    #[expect(clippy::disallowed_methods, reason = "TLS is never simulated")]
    fn begin(&self, stream: TcpStream, peer: SocketAddr) {
        let ticket = self.lobby.enter(peer.ip());
        let acceptor = self.acceptor.clone();
        let handshake = async move {
            let handshake = async { Ok(Box::new(acceptor.accept(tune(stream)?).await?) as Box<dyn Stream>) };
            ticket.unless_turned_out(handshake).await.unwrap_or_else(|| Err(io::ErrorKind::TimedOut.into()))
        };
        self.handshakes.push(tokio::spawn(handshake.map(move |outcome| (outcome, peer))));
    }

    #[expect(clippy::disallowed_methods, reason = "TLS is never simulated")]
    fn refuse(&mut self, peer: SocketAddr, error: &io::Error) {
        // Whoever only looks whether the port is open is not worth a line.
        let has_spoken = matches!(error.kind(), io::ErrorKind::InvalidData | io::ErrorKind::TimedOut);
        if has_spoken && self.warned.is_none_or(|warned| warned.elapsed() > BETWEEN_WARNINGS) {
            self.warned = Some(Instant::now());
            tracing::warn!(%peer, %error, "refused a caller that did not prove to be a node of this cluster");
        }
    }
}

impl Listener for Guarded {
    fn port(&self) -> io::Result<u16> {
        self.listener.port()
    }

    fn accept(&mut self) -> BoxFuture<'_, io::Result<(Box<dyn Stream>, String)>> {
        Box::pin(async move {
            loop {
                tokio::select! {
                    biased;
                    Some(done) = self.handshakes.next() => match done? {
                        (Ok(stream), peer) => return Ok((stream, peer.to_string())),
                        (Err(error), peer) => self.refuse(peer, &error),
                    },
                    // Those turned out keep their sockets until their tasks have run, so they too are bounded.
                    accepted = TcpListener::accept(&self.listener), if self.handshakes.len() < 2 * HANDSHAKES_AT_ONCE => {
                        let (stream, peer) = accepted?;
                        self.begin(stream, peer);
                    }
                }
            }
        })
    }
}

//! Closed by default: a node listens beyond loopback only with its secrets, or if it is told to go without.
//!
//! A host's folder of secrets, which [`issue`] makes, holds these files:
//!
//! ```text
//! ca.pem      the certificate of the cluster's authority
//! node.pem    the host's certificate
//! node.key    its private key
//! api-keys    the digests of the clients' keys, with their rights
//! ```

mod credentials;
pub mod issue;

pub use credentials::Credentials;

use anyhow::{Context, Result, anyhow, ensure};
use epochal_http::{Access, Guard, Keys};
use epochal_platform::tls::Tls;
use serde::{Deserialize, Serialize};
use std::fs;
use std::net::ToSocketAddrs;
use std::ops::Not;
use std::path::PathBuf;

/// Where [`issue`] puts the hosts' folders.
const HOSTS: &str = "hosts";
const AUTHORITY: &str = "ca.pem";
const CERTIFICATE: &str = "node.pem";
const PRIVATE_KEY: &str = "node.key";
const API_KEYS: &str = "api-keys";
/// The names that clouds and Kubernetes give out. Public DNS has none of them, so no web page has.
const PRIVATE_NAMES: [&str; 3] = ["*.internal", "*.svc", "*.cluster.local"];

#[derive(Clone, Debug, Default, PartialEq, clap::Args, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Security {
    // Gains encryption and keys, for 4% to 5% more CPU. Off, since it needs certificates, and a node without it stays
    // on loopback. Turn it on to listen anywhere else. See journal/operations/closed-by-default.md.
    /// This host's folder from `epochal secrets`. Nodes then use mutual TLS, and clients HTTPS and API keys
    #[arg(long, value_name = "DIR")]
    pub secrets: Option<PathBuf>,
    // Saves making certificates, and the 4% to 5% of the CPU that TLS takes. Off, since it lets anybody in. Turn it on
    // only in a network where everybody is trusted. See journal/operations/closed-by-default.md.
    /// Listen beyond loopback without --secrets. Whoever reaches a port can read, change and delete everything
    #[arg(long, conflicts_with = "secrets")]
    #[serde(skip_serializing_if = "Not::not")]
    pub insecure: bool,
    // Saves about 1% of the CPU, which is within the noise of the runs. Off, since clients then need no key. Turn it on
    // behind a proxy that alone can reach the port. See journal/operations/closed-by-default.md.
    /// Keep TLS between nodes, but serve clients plain HTTP without keys, as behind a proxy that sees to both
    #[arg(long, requires = "secrets")]
    #[serde(skip_serializing_if = "Not::not")]
    pub insecure_http: bool,
    // Lets clients without keys come through a proxy. Empty, since a web page can use any public name that leads here. Give
    // the names that are your own. There is no gain to measure. See journal/bugs/v8-k35-a-proxy-needed-insecure.md.
    /// A name by which clients without keys may reach this node, such as a proxy's, or a pattern with `*`. Other public names are refused, even with --insecure. May be repeated
    #[arg(long = "allow-host", value_name = "NAME")]
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub allowed_hosts: Vec<String>,
}

/// What a node's ports are protected with.
pub struct Protection {
    pub nodes: Option<Tls>,
    pub clients: Access,
}

impl Security {
    /// All but the names go together, so any of those flags replaces all that the file says of them.
    pub fn or(self, other: Security) -> Security {
        let allowed_hosts = if self.allowed_hosts.is_empty() { &other } else { &self }.allowed_hosts.clone();
        let has_flag = self.secrets.is_some() || self.insecure || self.insecure_http;
        Security { allowed_hosts, ..if has_flag { self } else { other } }
    }

    /// The same, for a process in any working directory.
    pub fn absolute(&self) -> Result<Security> {
        Ok(Security { secrets: self.secrets.as_ref().map(std::path::absolute).transpose()?, ..self.clone() })
    }

    pub fn guards_clients(&self) -> bool {
        self.secrets.is_some() && !self.insecure_http
    }

    /// Of a gateway that listens on this address.
    pub fn url(&self, address: &str) -> String {
        format!("{}://{address}", if self.guards_clients() { "https" } else { "http" })
    }

    /// For a node that listens on these addresses, and that other nodes know as `advertised`.
    pub fn protect(&self, listen: &str, http: Option<&str>, advertised: &str) -> Result<Protection> {
        let beyond_loopback = || {
            let own = http.into_iter().chain([advertised]).filter_map(|address| Some(address.rsplit_once(':')?.0));
            Access::Named(own.chain(PRIVATE_NAMES).map(String::from).chain(self.allowed_hosts.clone()).collect())
        };
        let Some(dir) = &self.secrets else {
            ensure!(!self.insecure_http, "`insecure_http` goes with `secrets`");
            if self.insecure {
                return Ok(Protection { nodes: None, clients: beyond_loopback() });
            }
            http.into_iter().chain([listen]).try_for_each(ensure_loopback)?;
            return Ok(Protection { nodes: None, clients: Access::Named(self.allowed_hosts.clone()) });
        };
        ensure!(!self.insecure, "`secrets` and `insecure` contradict each other");
        let hosts = dir.join(HOSTS);
        ensure!(
            !hosts.is_dir(),
            "--secrets takes this host's own folder, which is one of those in {}",
            hosts.display()
        );
        let read = |name| fs::read_to_string(dir.join(name)).with_context(|| format!("reading {name}"));
        let load = || {
            let authority = read(AUTHORITY)?;
            let certificate = read(CERTIFICATE)?;
            let key = read(PRIVATE_KEY)?;
            let tls = Tls::new(authority.as_bytes(), certificate.as_bytes(), key.as_bytes(), advertised)?;
            let guard = || {
                let keys = Keys::parse(&read(API_KEYS)?).map_err(|complaint| anyhow!("{API_KEYS}: {complaint}"))?;
                anyhow::Ok(Guard { tls: tls.clone(), keys })
            };
            let clients =
                if http.is_some() && self.guards_clients() { Access::Guarded(guard()?) } else { beyond_loopback() };
            anyhow::Ok(Protection { nodes: Some(tls), clients })
        };
        load().with_context(|| format!("the host's secrets in {}", dir.display()))
    }
}

fn ensure_loopback(address: &str) -> Result<()> {
    let mut resolved = address.to_socket_addrs().with_context(|| format!("resolving {address}"))?;
    ensure!(
        resolved.all(|address| address.ip().is_loopback()),
        "{address} can be reached from other machines. Give --secrets with this host's folder from `epochal secrets`, \
         or --insecure to go without keys and TLS (in a file of settings: `insecure = true` under `[security]`)"
    );
    Ok(())
}

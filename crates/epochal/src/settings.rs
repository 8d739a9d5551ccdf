//! What a node is told when it starts: by flags, by a TOML file with the same names, or by both.

use crate::memory::Memory;
use crate::security::Security;
use crate::stores::Stores;
use anyhow::{Context, Result, ensure};
use epochal_model::{Epoch, Member, Roles, Size};
use serde::{Deserialize, Serialize};
use std::net::{IpAddr, SocketAddr};
use std::num::{NonZeroU16, NonZeroUsize};
use std::path::{Path, PathBuf};

/// Many readers of JSON round numbers beyond 2^53, and this leaves as many epochs again.
const MAX_ORIGIN: u64 = 1 << 52;
/// The node of `epochal serve`.
pub const STANDALONE_NAME: &str = "standalone";
pub const STANDALONE_ZONE: &str = "a";

/// Everything that a node needs, complete and consistent.
pub struct Settled {
    pub config: epochal_node::Config,
    pub dir: PathBuf,
    /// Present exactly if the node is a gateway.
    pub http: Option<String>,
    pub threads: Option<NonZeroUsize>,
    pub memory: Option<Memory>,
    pub log_format: LogFormat,
    pub security: Security,
    pub snapshots: Stores,
}

#[derive(clap::Args)]
#[group(skip)]
pub struct Options {
    /// A TOML file with any of the settings from --name to --allow-host, the last four under [security] and the two before under [snapshots]. Flags override it
    #[arg(long, value_name = "FILE")]
    config: Option<PathBuf>,
    #[command(flatten)]
    settings: Settings,
    // Never read from the file, which outlives the first start: a wiped coordinator must not found a second cluster.
    // Off, since nodes that have lost their disks would start an empty cluster. Give it once, to get a new one; there
    // is no gain to measure. See journal/operations/launcher.md.
    /// Found a new cluster, and lay it out once N nodes have joined. For coordinators, on their first start only
    #[arg(long, value_name = "N")]
    found: Option<NonZeroUsize>,
    #[command(flatten)]
    sets: Sets,
    // Gains a start while a member is down. Off, since a member cannot tell alone that its disk is an older copy. Give
    // it when a zone stays down and you know that this disk is the latest. The time that it saves was not measured. See
    // journal/replication/coordinator-recovery.md and journal/bugs/c18-a-restart-while-a-zone-is-down.md.
    /// Start a coordinator although this seed is down. Acknowledged writes can be lost if --dir is an older copy
    #[arg(long, value_name = "HOST:PORT")]
    without_seed: Option<String>,
    // Gains a majority when one seat is vacant and another's machine is lost with its address. Off, since that machine
    // would not wait for the vacant seat if it returned. There is no gain to measure. See
    // journal/bugs/t-without-seed-left-a-false-vacancy.md.
    /// With --without-seed: that seed will never run again with its disk, so a member whose seat is vacant may vote again
    #[arg(long, requires = "without_seed")]
    lost_for_good: bool,
    // Gains a node its name back at a former address. Off, since an old machine that returned would oust a successor
    // that is only down. Give it once that successor is gone for good. There is no gain to measure. See
    // journal/bugs/c10-an-old-machine-ousted-its-successor.md.
    /// At an address that was replaced: the node that replaced it is gone for good, or has moved here with its disk
    #[arg(long)]
    take_back: bool,
}

/// What a new cluster's data is cut into, and where its epochs begin.
#[derive(Clone, Copy, Default, PartialEq, clap::Args, Serialize, Deserialize)]
pub struct Sets {
    /// Keep a new cluster at this many partitions [default: as many as suit its document nodes, as those come and go]
    #[arg(long, value_name = "N", value_parser = parse_partitions)]
    pub partitions: Option<NonZeroU16>,
    /// Keep to this many groups: the most term nodes that a zone can then use [default: their number follows the nodes']
    #[arg(long, value_name = "N")]
    pub groups: Option<NonZeroU16>,
    /// Begin a new cluster's epochs above this one, because clients have seen those of its predecessor [default: 0]
    #[arg(long, value_name = "EPOCH", value_parser = clap::value_parser!(u64).range(..=MAX_ORIGIN))]
    pub after_epoch: Option<u64>,
}

impl Sets {
    /// The cheapest, for a cluster that is not meant to grow.
    pub const ONE: Sets = Sets { partitions: Some(NonZeroU16::MIN), groups: Some(NonZeroU16::MIN), after_epoch: None };

    pub fn for_nodes(self, nodes: usize) -> Size {
        Size { nodes, partitions: self.partitions, groups: self.groups, origin: Epoch(self.after_epoch.unwrap_or(0)) }
    }
}

fn parse_partitions(text: &str) -> Result<NonZeroU16, &'static str> {
    text.parse().ok().filter(|count: &NonZeroU16| count.get() <= 256).ok_or("there can be 1 to 256")
}

#[derive(Clone, Debug, Default, clap::Args, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Settings {
    /// Unique in the cluster, and the same after a restart
    #[arg(long)]
    pub name: Option<String>,
    /// One of three. Each zone holds one replica of everything
    #[arg(long)]
    pub zone: Option<String>,
    /// What the node does, separated by commas
    #[arg(long, value_delimiter = ',')]
    pub roles: Vec<Role>,
    /// Where to listen for other nodes
    #[arg(long, value_name = "HOST:PORT")]
    pub listen: Option<String>,
    /// Where other nodes reach this one [default: the address it listens on]
    #[arg(long, value_name = "HOST:PORT")]
    pub advertise: Option<String>,
    /// The coordinators' addresses, separated by commas, in the same order on every node
    #[arg(long, value_name = "HOST:PORT", value_delimiter = ',')]
    pub seeds: Vec<String>,
    /// Where a gateway listens for clients
    #[arg(long, value_name = "HOST:PORT")]
    pub http: Option<String>,
    /// The data directory
    #[arg(long)]
    pub dir: Option<PathBuf>,
    /// Worker threads. Give fewer to nodes that share a machine [default: one for each core]
    #[arg(long)]
    pub threads: Option<NonZeroUsize>,
    /// The memory to keep to, besides the page cache, such as 768M or 8G [default: 8G]
    #[arg(long, value_name = "SIZE")]
    pub memory: Option<Memory>,
    /// How to write the log, which goes to standard error [default: text]
    #[arg(long)]
    pub log_format: Option<LogFormat>,
    #[command(flatten)]
    #[serde(skip_serializing_if = "Stores::is_empty")]
    pub snapshots: Stores,
    #[command(flatten)]
    pub security: Security,
}

#[derive(Clone, Copy, Debug, Default, clap::ValueEnum, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum LogFormat {
    #[default]
    Text,
    Json,
}

#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Role {
    Gateway,
    Coordinator,
    Documents,
    Terms,
}

impl Options {
    pub fn settle(self) -> Result<Settled> {
        let file = self.config.as_deref().map(Settings::read).transpose()?.unwrap_or_default();
        ensure!(
            self.found.is_some() || self.sets == Sets::default(),
            "--partitions, --groups and --after-epoch go with --found"
        );
        let mut settled = self.settings.or(file).settle(self.found.map(|nodes| self.sets.for_nodes(nodes.get())))?;
        let is_lost_for_good = self.lost_for_good;
        settled.config.without = self.without_seed.map(|seed| epochal_node::AbsentSeed { seed, is_lost_for_good });
        settled.config.takes_back = self.take_back;
        Ok(settled)
    }
}

impl Settings {
    pub fn read(path: &Path) -> Result<Settings> {
        let read = || {
            let settings: Settings = toml::from_str(&std::fs::read_to_string(path)?)?;
            for path in settings.dir.iter().chain(&settings.security.secrets) {
                crate::local_path::check(path).with_context(|| path.display().to_string())?;
            }
            anyhow::Ok(settings)
        };
        read().with_context(|| format!("reading {}", path.display()))
    }

    fn or(self, other: Settings) -> Settings {
        Settings {
            name: self.name.or(other.name),
            zone: self.zone.or(other.zone),
            roles: if self.roles.is_empty() { other.roles } else { self.roles },
            listen: self.listen.or(other.listen),
            advertise: self.advertise.or(other.advertise),
            seeds: if self.seeds.is_empty() { other.seeds } else { self.seeds },
            http: self.http.or(other.http),
            dir: self.dir.or(other.dir),
            threads: self.threads.or(other.threads),
            memory: self.memory.or(other.memory),
            log_format: self.log_format.or(other.log_format),
            security: self.security.or(other.security),
            snapshots: self.snapshots.or(other.snapshots),
        }
    }

    fn settle(self, found: Option<Size>) -> Result<Settled> {
        let Settings {
            name,
            zone,
            roles,
            listen,
            advertise,
            seeds,
            http,
            dir,
            threads,
            memory,
            log_format,
            security,
            snapshots,
        } = self;
        let missing = |key| format!("give --{key}, or `{key}` in the file of --config");
        let name = name.with_context(|| missing("name"))?;
        let zone = zone.with_context(|| missing("zone"))?;
        let listen = listen.with_context(|| missing("listen"))?;
        let dir = dir.with_context(|| missing("dir"))?;
        ensure!(!roles.is_empty(), missing("roles"));
        let roles = Roles {
            gateway: roles.contains(&Role::Gateway),
            coordinator: roles.contains(&Role::Coordinator),
            documents: roles.contains(&Role::Documents),
            terms: roles.contains(&Role::Terms),
        };

        let address = advertise.unwrap_or_else(|| listen.clone());
        let is_wildcard = address.parse().is_ok_and(|address: SocketAddr| address.ip().is_unspecified());
        ensure!(!is_wildcard, "other nodes cannot reach {address}; give --advertise");
        ensure!(matches!(seeds.len(), 1 | 3), "--seeds takes the 1 or 3 coordinators' addresses, not {}", seeds.len());
        ensure!(
            roles.coordinator == seeds.contains(&address),
            "--seeds lists exactly the nodes with the role `coordinator`, and this node's address is {address}"
        );
        ensure!(roles.gateway == http.is_some(), "--http and the role `gateway` go together");
        ensure!(roles.coordinator || found.is_none(), "--found needs the role `coordinator`");

        let member = Member { name, zone, roles, address };
        let config = epochal_node::Config { member, listen, seeds, found, without: None, takes_back: false };
        Ok(Settled {
            config,
            dir,
            http,
            threads,
            memory,
            log_format: log_format.unwrap_or_default(),
            security,
            snapshots,
        })
    }
}

/// The options of `epochal serve`.
#[derive(clap::Args)]
pub struct Standalone {
    /// The data directory
    #[arg(long, default_value = "data")]
    dir: PathBuf,
    /// The address to listen on for clients
    #[arg(long, default_value = "127.0.0.1")]
    host: IpAddr,
    /// The port for clients. The next one is taken too, on loopback
    #[arg(long, default_value_t = crate::DEFAULT_PORT, value_parser = clap::value_parser!(u16).range(1..65535))]
    port: u16,
    /// Worker threads [default: one for each core]
    #[arg(long)]
    threads: Option<NonZeroUsize>,
    /// The memory to keep to, besides the page cache, such as 768M or 8G [default: 8G]
    #[arg(long, value_name = "SIZE")]
    memory: Option<Memory>,
    #[command(flatten)]
    snapshots: Stores,
    #[command(flatten)]
    security: Security,
}

impl Standalone {
    pub fn settle(self) -> Settled {
        let address = format!("127.0.0.1:{}", self.port + 1);
        let roles = Roles { gateway: true, coordinator: true, documents: true, terms: true };
        let member =
            Member { name: STANDALONE_NAME.into(), zone: STANDALONE_ZONE.into(), roles, address: address.clone() };
        // With no peers there is no other cluster to be mistaken for, so an empty directory may always found one.
        let config = epochal_node::Config {
            member,
            listen: address.clone(),
            seeds: vec![address],
            found: Some(Sets::ONE.for_nodes(1)),
            without: None,
            takes_back: false,
        };
        let http = Some(SocketAddr::new(self.host, self.port).to_string());
        Settled {
            config,
            dir: self.dir,
            http,
            threads: self.threads,
            memory: self.memory,
            log_format: LogFormat::Text,
            security: self.security,
            snapshots: self.snapshots,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const FILE: &str = r#"
        name = "n1"
        zone = "a"
        roles = ["coordinator", "terms"]
        listen = "0.0.0.0:9300"
        advertise = "one:9300"
        seeds = ["one:9300", "two:9300", "three:9300"]
        dir = "/var/lib/epochal"
    "#;

    fn settle(overrides: &str) -> Result<Settled> {
        toml::from_str::<Settings>(overrides)?.or(toml::from_str(FILE)?).settle(None)
    }

    #[test]
    fn flags_override_the_file() {
        let Member { name, zone, roles, address } = settle("zone = 'b'").unwrap().config.member;
        assert_eq!([name, zone, address], ["n1", "b", "one:9300"]);
        assert_eq!(roles, Roles { coordinator: true, terms: true, ..Roles::default() });
    }

    #[test]
    fn a_contradiction_names_its_cure() {
        for (overrides, cure) in [
            ("advertise = '0.0.0.0:9300'", "--advertise"),
            ("advertise = 'four:9300'", "--seeds lists exactly"),
            ("roles = ['terms']", "--seeds lists exactly"),
            ("seeds = ['one:9300', 'two:9300']", "1 or 3"),
            ("http = 'one:9200'", "`gateway`"),
            ("found = 3", "unknown field `found`"),
        ] {
            let error = settle(overrides).err().expect(overrides).to_string();
            assert!(error.contains(cure), "{error}");
        }
    }
}

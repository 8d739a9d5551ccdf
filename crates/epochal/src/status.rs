//! `epochal status`: a gateway's `/_epochal/status`, as a table.

use crate::client::{Client, Target, is_distrust};
use anyhow::{Result, anyhow};
use epochal_compat::{ClusterVersion, Supported};
use serde::Deserialize;
use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::fmt;
use std::io::Write;

/// A busy index has hundreds, which would push the nodes off the screen.
const HOT_TERMS_SHOWN: usize = 5;

pub fn run(target: &Target) -> Result<()> {
    Ok(std::io::stdout().write_all(Status::from_any(&target.clients()?)?.to_string().as_bytes())?)
}

#[derive(Deserialize)]
pub struct Status {
    pub watermark: Option<u64>,
    progress: Option<Progress>,
    pub leader: Option<String>,
    /// A gateway of the last release does not say.
    pub roster_version: Option<u64>,
    pub cluster_version: Option<ClusterVersion>,
    next_version: Option<ClusterVersion>,
    /// A cluster of an older version names none.
    #[serde(default)]
    pub obstacles: Vec<String>,
    pub vacant_seat: Option<String>,
    evacuated_zone: Option<String>,
    #[serde(default)]
    pub sets_sharing_a_zone: usize,
    write_block: Option<String>,
    replication: Option<Replication>,
    pub nodes: Vec<Node>,
    pub moves: Vec<Move>,
    /// A cluster of an older version does not say.
    #[serde(default)]
    partitions: Partitions,
    #[serde(default)]
    groups: Groups,
    pub policy: Policy,
    shards: Vec<Shard>,
    split_terms: Vec<SplitTerm>,
}

#[derive(Deserialize)]
#[serde(tag = "role", rename_all = "snake_case")]
enum Replication {
    Follower { repository: String, epoch: Option<u64>, lag_ms: u64 },
    Fenced { epoch: u64 },
}

impl fmt::Display for Replication {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Replication::Follower { repository, epoch: Some(epoch), lag_ms } => {
                let lag = *lag_ms as f64 / 1000.0;
                write!(f, "a follower of [{repository}], at its source's epoch {epoch}, which is {lag:.1} s old")
            }
            Replication::Follower { repository, .. } => {
                write!(f, "a follower of [{repository}], which is still loading")
            }
            Replication::Fenced { epoch } => write!(f, "fenced since epoch {epoch}: a follower has taken its place"),
        }
    }
}

#[derive(Default, Deserialize)]
struct Partitions {
    /// Oldest first.
    partitionings: Vec<epochal_model::Partitioning>,
    wanted: Option<u16>,
    repartitioning: bool,
    obstacle: Option<String>,
}

impl Partitions {
    /// How their number is changing, if it is.
    fn change(&self) -> Option<String> {
        let newest = self.partitionings.last()?.count;
        if let Some(obstacle) = &self.obstacle {
            return Some(format!("the {newest} new partitions wait for their documents, since {obstacle}"));
        }
        match self.wanted {
            _ if self.repartitioning => Some(format!("the documents are being sent to {newest} new partitions")),
            Some(wanted) => {
                Some(format!("{wanted} partitions will replace the {newest}, once every node serves and has room"))
            }
            None => {
                (self.partitionings.len() > 1).then(|| "the old partitions are kept for older epochs and pins".into())
            }
        }
    }
}

#[derive(Default, Deserialize)]
struct Groups {
    /// Oldest first.
    groupings: Vec<epochal_model::Grouping>,
    wanted: Option<u16>,
    regrouping: Vec<String>,
    obstacle: Option<String>,
}

impl Groups {
    /// How their number is changing, if it is.
    fn change(&self) -> Option<String> {
        let newest = self.groupings.last()?.count;
        if let Some(obstacle) = &self.obstacle {
            return Some(format!("the {newest} new groups wait for their documents, since {obstacle}"));
        }
        match (&self.regrouping[..], self.wanted) {
            ([index], _) => Some(format!("[{index}] is being written to {newest} new groups")),
            (indexes @ [_, ..], _) => {
                Some(format!("{} indexes are being written to {newest} new groups", indexes.len()))
            }
            ([], Some(wanted)) => {
                Some(format!("{wanted} groups will replace the {newest}, once every node serves and has room"))
            }
            ([], None) => {
                (self.groupings.len() > 1).then(|| "the old groups are kept for older epochs and pins".into())
            }
        }
    }
}

#[derive(Deserialize)]
struct Progress {
    poison_epoch: Option<u64>,
}

#[derive(Deserialize)]
struct SplitTerm {
    index: String,
    field: String,
    term: String,
    pieces: Vec<u32>,
}

#[derive(Deserialize)]
struct CatchUp {
    epochs: u64,
    bytes: u64,
    seconds_left: Option<u64>,
}

impl fmt::Display for CatchUp {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.bytes {
            0 => write!(f, "{} epochs behind", self.epochs)?,
            bytes => write!(f, "{} MB to copy", bytes.div_ceil(1_000_000))?,
        }
        match self.seconds_left {
            Some(seconds) => write!(f, ", about {seconds} s left"),
            None => write!(f, ", not gaining yet"),
        }
    }
}

#[derive(Deserialize)]
pub struct Node {
    pub name: String,
    pub zone: String,
    roles: Vec<String>,
    #[serde(default)]
    versions: Supported,
    pub state: String,
    pub reason: Option<String>,
    durable_epoch: u64,
    catch_up: Option<CatchUp>,
    pub holds: Vec<String>,
    leaving: bool,
    lost: bool,
    #[serde(default)]
    short_of_space: bool,
    #[serde(default)]
    short_of_memory: bool,
}

impl Node {
    /// Whether it is one of the coordinator's three.
    pub fn is_member(&self) -> bool {
        self.roles.iter().any(|role| role == "coordinator")
    }
}

#[derive(Deserialize)]
pub struct Move {
    set: String,
    from: String,
    to: String,
    handed_over: bool,
    copied_bytes: Option<u64>,
    total_bytes: Option<u64>,
}

impl fmt::Display for Move {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} from {} to {}: ", self.set, self.from, self.to)?;
        match self.copied_bytes.zip(self.total_bytes) {
            _ if self.handed_over => write!(f, "handed over"),
            Some((done, all)) if done < all => write!(f, "copied {} of {} MB", done / 1_000_000, all / 1_000_000),
            _ => write!(f, "catching up"),
        }
    }
}

#[derive(Deserialize)]
pub struct Policy {
    rebuild_after_ms: u64,
    copy_rate: u32,
}

impl fmt::Display for Policy {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let delay = self.rebuild_after_ms / 1000;
        let rate = self.copy_rate;
        write!(f, "a silent node is rebuilt elsewhere after {delay} s; moves copy {rate} MB a second to each node")
    }
}

#[derive(Deserialize)]
struct Shard {
    index: String,
    postings_written: u64,
}

impl Status {
    /// An epoch that the cluster cannot get past.
    pub fn poison_epoch(&self) -> Option<u64> {
        self.progress.as_ref()?.poison_epoch
    }

    pub fn node(&self, name: &str) -> Option<&Node> {
        self.nodes.iter().find(|node| node.name == name)
    }

    /// What an upgrade is waiting for, if one is under way.
    fn upgrade(&self) -> Option<String> {
        let next = self.next_version?;
        let behind =
            Vec::from_iter(self.nodes.iter().filter(|node| node.versions.newest < next).map(|node| &*node.name));
        let step = match &behind[..] {
            [] => "every node is ready; run `epochal nodes finish-upgrade`".into(),
            names => format!("the old build is still on {}", names.join(", ")),
        };
        Some(format!("from version {} to {next}: {step}", self.cluster_version?))
    }

    /// As the first gateway that answers sees it.
    pub fn from_any(gateways: &[Client]) -> Result<Status> {
        let mut failure = anyhow!("there is no gateway to ask");
        for gateway in gateways {
            match gateway.send("GET", "/_epochal/status", "") {
                Ok(status) => return Ok(status),
                // A refusal says more than another gateway's being down.
                Err(_) if is_distrust(&failure) => {}
                Err(error) => failure = error,
            }
        }
        Err(failure)
    }
}

pub fn shown(value: Option<impl fmt::Display>) -> String {
    value.map_or("unknown".into(), |value| value.to_string())
}

impl fmt::Display for Status {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let [watermark, leader, version] =
            [shown(self.watermark), shown(self.leader.as_ref()), shown(self.cluster_version)];
        writeln!(f, "watermark {watermark}, leader {leader}, cluster version {version}")?;
        if let Some(name) = &self.vacant_seat {
            writeln!(f, "the coordinator's seat of {name} is vacant, and it votes again once all three members run")?;
        }
        if let Some(zone) = &self.evacuated_zone {
            writeln!(f, "zone {zone} is evacuated; once its nodes serve, run `epochal nodes evacuate {zone} --end`")?;
        }
        if let sets @ 1.. = self.sets_sharing_a_zone {
            writeln!(f, "{sets} replica sets have two copies in one zone, whose loss could lose acknowledged writes")?;
        }
        self.replication.iter().try_for_each(|role| writeln!(f, "{role}"))?;
        self.obstacles.iter().chain(&self.write_block).try_for_each(|trouble| writeln!(f, "{trouble}"))?;
        let mut nodes: Vec<&Node> = self.nodes.iter().collect();
        nodes.sort_by_key(|node| (&node.zone, node.name.len(), &node.name)); // So a9 comes before a10.
        let nodes = nodes.into_iter().map(
            |Node {
                 name,
                 zone,
                 roles,
                 state,
                 reason,
                 durable_epoch,
                 catch_up,
                 holds,
                 leaving,
                 lost,
                 short_of_space,
                 short_of_memory,
                 ..
             }| {
                let state = reason.as_ref().map_or(state.clone(), |reason| format!("{state}: {reason}"));
                let state = catch_up.as_ref().map_or(state.clone(), |catch_up| format!("{state}, {catch_up}"));
                let state = state + if *lost { ", lost" } else { "" } + if *leaving { ", leaving" } else { "" };
                let state = state + if *short_of_space { ", short of space" } else { "" };
                let state = state + if *short_of_memory { ", short of memory" } else { "" };
                [name.clone(), zone.clone(), roles.join(","), holds.len().to_string(), durable_epoch.to_string(), state]
            },
        );
        table(f, ["NODE", "ZONE", "ROLES", "REPLICAS", "DURABLE EPOCH", "STATE"], nodes.collect())?;
        table(f, ["UPGRADING"], self.upgrade().map(|step| [step]).into_iter().collect())?;
        table(f, ["MOVING"], self.moves.iter().map(|it| [it.to_string()]).collect())?;
        table(f, ["REPARTITIONING"], self.partitions.change().map(|change| [change]).into_iter().collect())?;
        table(f, ["REGROUPING"], self.groups.change().map(|change| [change]).into_iter().collect())?;

        let mut indexes = BTreeMap::<&str, Vec<u64>>::new();
        for shard in &self.shards {
            indexes.entry(&shard.index).or_default().push(shard.postings_written);
        }
        let indexes = indexes.into_iter().map(|(index, written)| {
            let total = written.iter().sum::<u64>();
            let most = written.iter().max().copied().unwrap_or(0);
            let skew = (most as f64 * written.len() as f64 / total.max(1) as f64).max(1.0);
            [index.into(), written.len().to_string(), total.to_string(), format!("{skew:.1} x the mean")]
        });
        table(f, ["INDEX", "SHARDS", "POSTINGS WRITTEN", "BUSIEST SHARD"], indexes.collect())?;

        let mut widest: Vec<&SplitTerm> = self.split_terms.iter().collect();
        widest.sort_by_key(|split| Reverse(split.pieces.len()));
        let splits = widest.into_iter().take(HOT_TERMS_SHOWN).map(|SplitTerm { index, field, term, pieces }| {
            [index.clone(), format!("{field}:{term}"), Vec::from_iter(pieces.iter().map(u32::to_string)).join(" ")]
        });
        table(f, ["INDEX", "HOT TERM", "SHARDS"], splits.collect())?;
        match self.split_terms.len().saturating_sub(HOT_TERMS_SHOWN) {
            0 => Ok(()),
            more => writeln!(f, "and {more} more, which /_epochal/status lists"),
        }
    }
}

fn table<const N: usize>(f: &mut fmt::Formatter<'_>, heads: [&str; N], mut rows: Vec<[String; N]>) -> fmt::Result {
    if rows.is_empty() {
        return Ok(());
    }
    // Terms and the names of fields come from clients, and a terminal would obey their control characters.
    let harmless = |c: char| if c.is_control() { c.escape_default().to_string() } else { c.to_string() };
    rows.iter_mut().flatten().for_each(|cell| *cell = cell.chars().map(harmless).collect());
    rows.insert(0, heads.map(String::from));
    let widths: [usize; N] = std::array::from_fn(|column| rows.iter().map(|row| row[column].len()).fold(0, usize::max));
    writeln!(f)?;
    for row in &rows {
        let line: String = row.iter().zip(widths).map(|(cell, width)| format!("{cell:width$}  ")).collect();
        writeln!(f, "{}", line.trim_end())?;
    }
    Ok(())
}

#[test]
fn a_table_gives_a_terminal_no_control_characters() {
    let shown = fmt::from_fn(|f| table(f, ["HOT TERM"], vec![["tags:\u{1b}[2J\r\u{9b}é".into()]]));
    assert_eq!(shown.to_string(), "\nHOT TERM\ntags:\\u{1b}[2J\\r\\u{9b}é\n");
}

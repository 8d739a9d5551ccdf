//! `epochal demo`: three nodes in a temporary directory, and a catalogue that keeps changing.

mod catalogue;

use crate::client::Client;
use crate::cluster::{Cluster, Shape};
use crate::security::Security;
use crate::settings::Sets;
use anyhow::{Context, Result, ensure};
use indicatif::{ProgressBar, ProgressStyle};
use serde_json::{Value, json};
use signal_hook::consts::{SIGHUP, SIGINT, SIGTERM};
use std::io::{Write, stdout};
use std::num::NonZeroU16;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

/// Hot terms are split only if there are several groups to share them.
const SETS: Sets = Sets { partitions: NonZeroU16::new(1), groups: NonZeroU16::new(3), after_epoch: None };
const LISTINGS: u64 = 5000;
const LISTINGS_PER_REQUEST: u64 = 100;
const EDITS_PER_REQUEST: u64 = 10;
const EDIT_PAUSE: Duration = Duration::from_millis(200);

#[derive(clap::Args)]
pub struct Options {
    /// The first of six ports: three for clients, then three for the nodes themselves
    #[arg(long, default_value_t = crate::DEFAULT_PORT)]
    port: u16,
    /// A host's folder from `epochal secrets`, to try it with TLS and keys
    #[arg(long, value_name = "DIR")]
    secrets: Option<PathBuf>,
}

pub fn run(options: &Options) -> Result<()> {
    let interrupted = Arc::new(AtomicBool::new(false));
    for signal in [SIGINT, SIGTERM, SIGHUP] {
        signal_hook::flag::register(signal, interrupted.clone())?;
    }
    let dir = tempfile::Builder::new().prefix("epochal-demo-").tempdir()?;
    let security = Security { secrets: options.secrets.clone(), ..Security::default() };
    let shape = Shape { port: Some(options.port), sets: SETS, security, ..Shape::default() };
    let demo = Demo { cluster: Cluster::open_or_create(dir.path(), &shape)?, interrupted };
    let shown = demo.show(dir.path());
    demo.cluster.down()?;
    dir.close()?;
    if !demo.interrupted.load(Relaxed) {
        return shown;
    }
    Ok(writeln!(stdout(), "\nStopped the nodes and removed their data.")?)
}

struct Demo {
    cluster: Cluster,
    interrupted: Arc<AtomicBool>,
}

impl Demo {
    /// Runs until an error, which may be the interruption. It never panics on a closed output, as it has to clean up.
    fn show(&self, dir: &Path) -> Result<()> {
        writeln!(stdout(), "Starting three nodes, one in each zone, in {}", dir.display())?;
        self.cluster.up(|| self.carry_on())?;
        let urls = self.cluster.urls();
        let gateways: Vec<Client> = urls.iter().map(|url| Client::new(url)).collect();
        self.load(&gateways[0])?;
        writeln!(stdout(), "{}", invitation(&urls, dir)?)?;
        self.keep_editing(&gateways)
    }

    fn carry_on(&self) -> Result<()> {
        ensure!(!self.interrupted.load(Relaxed), "interrupted");
        Ok(())
    }

    fn load(&self, gateway: &Client) -> Result<()> {
        gateway.send::<Value>("PUT", "/listings", &catalogue::index().to_string())?;
        let style = ProgressStyle::with_template("Loading {wide_bar} {pos}/{len} listings")?;
        let progress = ProgressBar::new(LISTINGS).with_style(style);
        for first in (0..LISTINGS).step_by(LISTINGS_PER_REQUEST as usize) {
            self.carry_on()?;
            bulk(gateway, "index", (first..first + LISTINGS_PER_REQUEST).map(|id| (id, catalogue::listing(id))))?;
            progress.inc(LISTINGS_PER_REQUEST);
        }
        progress.finish_and_clear();
        Ok(())
    }

    fn keep_editing(&self, gateways: &[Client]) -> Result<()> {
        let progress = ProgressBar::no_length().with_style(ProgressStyle::with_template("{human_pos} edits{msg}")?);
        // Visitors are invited to kill and freeze nodes, so each gateway has a seller who waits for no other.
        std::thread::scope(|scope| {
            gateways.iter().for_each(|it| drop(scope.spawn(|| self.edit_through(it, &progress))))
        });
        self.carry_on()
    }

    fn edit_through(&self, gateway: &Client, progress: &ProgressBar) {
        let mut random = fastrand::Rng::new();
        while self.carry_on().is_ok() {
            let edits = (0..EDITS_PER_REQUEST).map(|_| {
                let id = random.u64(..LISTINGS);
                (id, json!({"doc": catalogue::edit(id, &mut random)}))
            });
            if let Ok(epoch) = bulk(gateway, "update", edits) {
                progress.inc(EDITS_PER_REQUEST);
                progress.set_message(format!(", the last of them in epoch {epoch}"));
            }
            std::thread::sleep(EDIT_PAUSE.mul_f64(0.5 + random.f64()));
        }
    }
}

/// Returns the epoch that the writes share.
fn bulk(gateway: &Client, action: &str, writes: impl Iterator<Item = (u64, Value)>) -> Result<u64> {
    let lines = writes.map(|(id, body)| format!("{}\n{body}\n", json!({action: {"_id": id.to_string()}})));
    let answer: Value = gateway.send("POST", "/listings/_bulk", &lines.collect::<String>())?;
    ensure!(answer["errors"] == false, "some writes failed: {answer}");
    answer["items"][0][action]["_epoch"].as_u64().context("a write has no epoch")
}

fn invitation(urls: &[String], dir: &Path) -> Result<String> {
    let url = &urls[0];
    let dir = dir.display();
    let epochal = std::env::current_exe()?;
    // Given only a user, curl asks for the password, which keeps the key out of its arguments.
    let access = if url.starts_with("https://") { r#" --cacert "$EPOCHAL_CA" --user epochal"# } else { "" };
    Ok(format!(
        r#"
Loaded {LISTINGS} listings, and their sellers keep editing them. Search them, and watch the cluster at work:

  {url}/_epochal/console

Or, in another terminal, find the cheapest oak tables:

  curl{access} '{url}/listings/_search?pretty' -H 'Content-Type: application/json' -d '
    {{"query": {{"match": {{"title": {{"query": "oak table", "operator": "and"}}}}}}, "sort": ["price"], "size": 3}}'

The answer's "epoch" names the one snapshot that it was read from. Every node answers:

  {}

Try killing one, by its pid in cluster.json. Then look at the cluster, and bring the node back:

  cat {dir}/cluster.json
  {epochal} status --dir {dir}
  {epochal} cluster up --dir {dir}

Ctrl-C stops everything and removes the data.
"#,
        urls.join("  "),
        epochal = epochal.display(),
    ))
}

//! This build together with the programs of earlier releases: `cargo test -p epochal --test releases`.
//!
//! `tools/release/binary` builds those from the git history, which takes minutes the first time. So a plain `cargo test`
//! leaves these tests out, and CI names them.

#[path = "../harness/mod.rs"]
mod harness;

mod leftovers;
mod migration;
mod older_data;
mod packages;
mod rolling;

use std::path::PathBuf;
use std::process::{Command, Stdio};

/// Release 0.9, through which the data of versions 6 to 8 is brought over.
const STEPPING_STONE: &str = "b6cd905b";
const LAST: &str = "1578a5ae";

/// The program of a release.
fn release(commit: &str) -> PathBuf {
    let mut script = Command::new(concat!(env!("CARGO_MANIFEST_DIR"), "/../../tools/release/binary"));
    harness::stdout(script.arg(commit).stderr(Stdio::inherit()).output().unwrap()).trim_end().into()
}

/// The launcher starts nodes of its own build.
fn run(mut build: Command, cluster: &harness::Cluster, arguments: &[&str]) {
    harness::stdout(build.args(arguments).arg("--dir").arg(cluster.dir.path()).output().unwrap());
}

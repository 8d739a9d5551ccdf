//! `epochal ready`: asks one node how it is doing, at the port for nodes. It needs no gateway and no API key, so it suits a probe.

use crate::security::Security;
use anyhow::{Context, Result, bail};
use epochal_model::NodeState;
use epochal_platform::Host;
use std::path::PathBuf;

#[derive(clap::Args)]
pub struct Options {
    /// The address that the node advertises [default: $EPOCHAL_NODE]
    #[arg(value_name = "HOST:PORT")]
    address: Option<String>,
    /// The node's folder from `epochal secrets`, if the nodes use TLS
    #[arg(long, value_name = "DIR")]
    secrets: Option<PathBuf>,
}

pub fn run(Options { address, secrets }: Options) -> Result<()> {
    let address =
        address.or(std::env::var("EPOCHAL_NODE").ok()).context("give the node's address, or set EPOCHAL_NODE")?;
    let protection = Security { secrets, ..Security::default() }.protect("127.0.0.1:0", None, &address)?;
    // A host needs a directory, though nothing is kept in this one.
    let dir = tempfile::tempdir()?;
    let state = tokio::runtime::Builder::new_current_thread()
        .enable_all()
        .build()?
        .block_on(async { epochal_node::state_of(&Host::real_with(dir.path(), protection.nodes)?, &address).await });
    match state.with_context(|| format!("asking the node at {address}"))? {
        NodeState::Serving => println!("The node at {address} is serving."),
        NodeState::Failed(reason) => bail!("the node at {address} has failed: {reason}"),
        NodeState::Draining => bail!("the node at {address} is draining"),
        _ => bail!("the node at {address} is catching up"),
    }
    Ok(())
}

//! Cuts one node off from the others with `nft`, while its clients still reach it. It takes root.
//!
//! All nodes have the same address, so the node's packets are told by the group of its process.

use anyhow::{Context, Result, ensure};
use harness::launched::Node;
use std::os::unix::process::CommandExt;
use std::process::Command;

/// No account is likely to have it.
const GROUP: u32 = 64_999;

/// Has the node that this command starts be the one that is cut off.
pub fn single_out(start: &mut Command) {
    start.gid(GROUP);
}

pub fn begin(node: &Node) -> Result<()> {
    let http = node.url.as_deref().and_then(|url| url.rsplit(':').next()).context("the node is no gateway")?;
    nft(&format!(
        "table inet epochal_cut {{
            set ports {{ type inet_service; flags dynamic; }}
            chain leaving {{
                type filter hook output priority 0
                meta skgid {GROUP} tcp sport != {http} add @ports {{ tcp sport }} drop
                tcp dport @ports drop
            }}
        }}"
    ))
}

pub fn heal() -> Result<()> {
    nft("delete table inet epochal_cut")
}

fn nft(rules: &str) -> Result<()> {
    ensure!(Command::new("nft").arg(rules).status().context("running nft")?.success(), "nft has failed");
    Ok(())
}

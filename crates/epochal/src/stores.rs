//! Where a gateway may keep snapshots. A request can choose only among these.

use anyhow::{Context, Result, anyhow};
use epochal_snapshots::{S3Client, Settings};
use serde::{Deserialize, Serialize};
use std::path::{Path, PathBuf, absolute};
use std::{collections::BTreeMap, sync::Arc};

#[derive(Clone, Debug, Default, PartialEq, clap::Args, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Stores {
    /// A folder in which repositories of snapshots may lie, and which all gateways share. It may be repeated
    #[arg(long = "snapshot-folder", value_name = "DIR")]
    folders: Vec<PathBuf>,
    /// A TOML file with the endpoints and keys of the S3-compatible stores that repositories may use
    #[arg(long, value_name = "FILE")]
    s3_clients: Option<PathBuf>,
}

impl Stores {
    pub fn is_empty(&self) -> bool {
        *self == Stores::default()
    }

    pub fn or(self, other: Stores) -> Stores {
        let folders = if self.folders.is_empty() { other.folders } else { self.folders };
        Stores { folders, s3_clients: self.s3_clients.or(other.s3_clients) }
    }

    /// The same, for a process with another working directory.
    pub fn absolute(&self) -> Result<Stores> {
        let folders = self.folders.iter().map(absolute).collect::<Result<_, _>>()?;
        Ok(Stores { folders, s3_clients: self.s3_clients.as_ref().map(absolute).transpose()? })
    }

    pub fn load(&self) -> Result<Settings> {
        let Stores { folders, s3_clients } = self.absolute()?;
        let Some(path) = s3_clients else { return Ok(Settings { folders, ..Settings::default() }) };
        let clients = read_clients(&path)?;
        let reload = move || {
            read_clients(&path).inspect_err(|error| tracing::warn!("the last keys stay in use: {error:#}")).ok()
        };
        Ok(Settings { folders, clients, reload: Some(Arc::new(reload)), ..Settings::default() })
    }
}

fn read_clients(path: &Path) -> Result<BTreeMap<String, S3Client>> {
    let read = || {
        let text = std::fs::read_to_string(path)?;
        // The parser's own complaint would quote the line, which may hold a key.
        let clients = toml::from_str(&text).map_err(|error: toml::de::Error| {
            let line = error.span().map_or(0, |span| text[..span.start].matches('\n').count()) + 1;
            anyhow!("line {line}: each [client] has an endpoint, an access_key and a secret_key; see docs/snapshots.md")
        })?;
        let settings = Settings { clients, ..Settings::default() };
        settings.check().map_err(anyhow::Error::msg).map(|()| settings.clients)
    };
    read().with_context(|| format!("reading {}", path.display()))
}

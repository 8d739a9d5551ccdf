//! Whether this build can take over a data directory. Nothing here changes one, and a node may be running in it.

use crate::{IDENTITY_FILES, Identity};
use epochal_compat::Supported;
use epochal_coordinator::Leftover;
use epochal_model::Epoch;
use epochal_platform::Dir;
use std::io;

/// What a data directory still has from the versions before those that this build serves.
#[derive(Debug, Default, PartialEq)]
pub struct Leftovers {
    /// Those of its member of the coordinator, as of `snapshot`.
    pub of_member: Vec<Leftover>,
    /// The last epoch of that member's snapshot.
    pub snapshot: Epoch,
    /// Those of its replicas.
    pub of_replicas: Vec<Leftover>,
}

impl Leftovers {
    /// Fails if the directory is at a version that this build does not serve. Blocks.
    pub fn find(data: &Dir) -> io::Result<Leftovers> {
        let version = IDENTITY_FILES.iter().find_map(|file| data.load::<Identity>(file).ok()?).map(|it| it.version);
        if let Some(version) = version {
            Supported::BUILD.check("the data directory", version).map_err(unsupported)?;
        }
        // Once the last release cannot come back, nothing is gained by refusing. A replica then copies what it cannot replay.
        if version > Some(Supported::BUILD.oldest) {
            return Ok(Leftovers::default());
        }
        // Whatever is wrong with its files, the member will find that too.
        let (of_member, snapshot) = epochal_coordinator::leftovers_in(data).unwrap_or_default();
        Ok(Leftovers { of_member, snapshot, of_replicas: epochal_replica::leftovers_in(data)? })
    }

    /// Those of both kinds.
    pub fn all(&self) -> Vec<Leftover> {
        [&self.of_member[..], &self.of_replicas].concat()
    }
}

/// Fails, and says what to do, unless this build can take over a data directory. Blocks.
pub fn check_directory(data: &Dir) -> io::Result<()> {
    let objection = Leftover::objection("the data directory", &Leftovers::find(data)?.all());
    objection.map_or(Ok(()), |reason| Err(unsupported(reason)))
}

fn unsupported(reason: String) -> io::Error {
    io::Error::new(io::ErrorKind::Unsupported, reason)
}

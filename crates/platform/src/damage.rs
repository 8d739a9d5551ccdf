//! Tells bytes that have gone bad from a disk or a network that is failing.

use std::io;

/// Whether an error means that stored data is corrupt, cut short or missing, rather than that the disk is failing.
pub fn is_damage(error: &io::Error) -> bool {
    matches!(error.kind(), io::ErrorKind::InvalidData | io::ErrorKind::UnexpectedEof | io::ErrorKind::NotFound)
}

pub(crate) fn damage(cause: impl Into<String>) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, cause.into())
}

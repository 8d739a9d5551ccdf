//! The wrapping of saved values and of log files' headers.
//!
//! ```text
//! magic: 8 bytes | version: u32 | body | xxh3 of all that: u64        (little-endian)
//! ```

use std::io;

use xxhash_rust::xxh3::xxh3_64;

use crate::damage::damage;

/// A kind of file, at the one version that this build reads and writes.
pub(crate) struct Envelope {
    pub magic: [u8; 8],
    pub version: u32,
}

impl Envelope {
    /// The bytes that wrapping adds.
    pub const BYTES: usize = 20;

    /// In place, since the body may be all of the coordinator's state.
    pub fn wrap(&self, body: impl Into<Vec<u8>>) -> Vec<u8> {
        let mut bytes = body.into();
        bytes.reserve_exact(Self::BYTES);
        bytes.splice(..0, self.magic.into_iter().chain(self.version.to_le_bytes()));
        bytes.extend(xxh3_64(&bytes).to_le_bytes());
        bytes
    }

    pub fn open<'a>(&self, bytes: &'a [u8]) -> io::Result<&'a [u8]> {
        let short = || damage("the file is cut short");
        let (summed, checksum) = bytes.split_last_chunk().ok_or_else(short)?;
        let rest = summed.strip_prefix(&self.magic).ok_or_else(|| damage("the magic number is wrong"))?;
        let (version, body) = rest.split_first_chunk().ok_or_else(short)?;
        // The checksum comes first, or a flipped bit could pass for a newer version.
        if xxh3_64(summed) != u64::from_le_bytes(*checksum) {
            return Err(damage("the checksum does not match"));
        }
        let version = u32::from_le_bytes(*version);
        if version != self.version {
            let cause = format!("the format is version {version}, and this build reads version {}", self.version);
            return Err(io::Error::new(io::ErrorKind::Unsupported, cause));
        }
        Ok(body)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::is_damage;

    const CURRENT: Envelope = Envelope { magic: *b"EXAMPLES", version: 1 };

    #[test]
    fn a_newer_version_is_not_damage() {
        let newer = Envelope { version: 2, ..CURRENT }.wrap(b"body");
        assert_eq!(CURRENT.open(&newer).unwrap_err().kind(), io::ErrorKind::Unsupported);
    }

    #[test]
    fn any_flip_or_cut_is_damage() {
        let good = CURRENT.wrap(b"body");
        assert_eq!(CURRENT.open(&good).unwrap(), b"body");
        for at in 0..good.len() {
            let mut flipped = good.clone();
            flipped[at] ^= 1;
            assert!(is_damage(&CURRENT.open(&flipped).unwrap_err()));
            assert!(is_damage(&CURRENT.open(&good[..at]).unwrap_err()));
        }
    }
}

//! The bytes of every message, log record and saved value.
//!
//! ```text
//! [ 0x80 0x00 | version: u16 ] | the value, in postcard        (little-endian)
//! ```
//!
//! A value is written in the oldest version that can hold it. So a writer need not know who will read it, and every build
//! gives a value the same bytes. The first version has no tag, unless the value itself begins like one.
//!
//! Serde has no way to hand a field some context, so the version is kept with the thread while a value is worked on.

use crate::ClusterVersion;
use postcard::ser_flavors::Flavor;
use serde::{Deserialize, Serialize};
use std::cell::Cell;
use std::io;

/// Hardly any value begins so, since postcard never writes a number thus.
const TAG_START: [u8; 2] = [0x80, 0x00];

thread_local! {
    static IN_USE: Cell<Option<ClusterVersion>> = const { Cell::new(None) };
    static ASKED_FOR: Cell<Option<ClusterVersion>> = const { Cell::new(None) };
    static NEWEST_WRITTEN: Cell<ClusterVersion> = const { Cell::new(ClusterVersion::FIRST) };
}

/// Why some bytes give no value.
#[derive(Debug, PartialEq, thiserror::Error)]
pub enum DecodeError {
    /// They may be sound, so this is not damage.
    #[error("it was written in cluster version {0}, and this node's build is too old for that")]
    TooNew(ClusterVersion),
    /// They are not what any version writes.
    #[error(transparent)]
    Malformed(#[from] postcard::Error),
}

impl DecodeError {
    /// The kind of I/O error that it amounts to.
    pub fn kind(&self) -> io::ErrorKind {
        match self {
            DecodeError::TooNew(_) => io::ErrorKind::Unsupported,
            DecodeError::Malformed(_) => io::ErrorKind::InvalidData,
        }
    }
}

/// Encodes plain data, which cannot fail.
pub fn encode(value: &impl Serialize) -> Vec<u8> {
    let mut bytes = Vec::new();
    let write = |bytes: &mut Vec<u8>| postcard::serialize_with_flavor(value, Append(bytes));
    encode_with(&mut bytes, write).expect("plain data always encodes");
    bytes
}

/// The oldest version that has every field which is set in a value.
pub fn version_of(value: &impl Serialize) -> ClusterVersion {
    untag(&encode(value)).0
}

/// The length of a value in another notation, which `write` makes. It is run again whenever a field needs a newer version.
pub fn measure<E>(mut write: impl FnMut() -> Result<Vec<u8>, E>) -> usize {
    let mut len = 0;
    let write = |_: &mut Vec<u8>| write().map(|text| len = text.len()).map_err(|_| postcard::Error::SerdeSerCustom);
    encode_with(&mut Vec::new(), write).expect("plain data always encodes");
    len
}

/// Like [`encode`], for a caller that has a buffer and its own way to `write` postcard to the end of that. It is run
/// again whenever a field needs a newer version.
pub fn encode_with(out: &mut Vec<u8>, write: impl FnMut(&mut Vec<u8>) -> postcard::Result<()>) -> postcard::Result<()> {
    encode_from(ClusterVersion::FIRST, out, write)
}

/// Like [`encode_with`], in this version or a newer one, which spares the attempts in older ones. It is for bytes that are
/// never kept or compared, and whose reader is known to support the version.
pub fn encode_from(
    mut version: ClusterVersion,
    out: &mut Vec<u8>,
    mut write: impl FnMut(&mut Vec<u8>) -> postcard::Result<()>,
) -> postcard::Result<()> {
    let start = out.len();
    if version > ClusterVersion::FIRST {
        out.extend(tag(version));
    }
    while let Err(error) = using(version, || write(out)) {
        version = ASKED_FOR.take().ok_or(error)?;
        NEWEST_WRITTEN.set(NEWEST_WRITTEN.get().max(version));
        out.truncate(start);
        out.extend(tag(version));
    }
    if version == ClusterVersion::FIRST && out[start..].starts_with(&TAG_START) {
        out.splice(start..start, tag(version));
    }
    Ok(())
}

/// Decodes what this build or an older one has encoded.
pub fn decode<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Result<T, DecodeError> {
    decode_with(bytes, postcard::from_bytes)
}

/// Like [`decode`], for a caller that has its own way to `read` postcard.
pub fn decode_with<'a, T>(
    bytes: &'a [u8],
    read: impl FnOnce(&'a [u8]) -> postcard::Result<T>,
) -> Result<T, DecodeError> {
    match untag(bytes) {
        (version, _) if version > ClusterVersion::NEWEST => Err(DecodeError::TooNew(version)),
        (version, value) => Ok(using(version, || read(value))?),
    }
}

/// The newest version in which this thread has encoded anything since it last asked. A simulation checks by this that
/// nothing is written before its time.
pub fn take_newest_written() -> ClusterVersion {
    NEWEST_WRITTEN.take()
}

/// About how many bytes [`encode`] would make of a value, without making them.
pub fn encoded_size(value: &impl Serialize) -> usize {
    using(ClusterVersion::NEWEST, || postcard::experimental::serialized_size(value)).expect("it is plain data")
}

fn tag(version: ClusterVersion) -> impl Iterator<Item = u8> {
    TAG_START.into_iter().chain(version.0.to_le_bytes())
}

fn untag(bytes: &[u8]) -> (ClusterVersion, &[u8]) {
    match bytes.strip_prefix(&TAG_START).and_then(<[u8]>::split_first_chunk) {
        Some((version, value)) => (ClusterVersion(u16::from_le_bytes(*version)), value),
        None => (ClusterVersion::FIRST, bytes),
    }
}

fn using<T>(version: ClusterVersion, work: impl FnOnce() -> T) -> T {
    let outer = IN_USE.replace(Some(version));
    let output = work();
    IN_USE.set(outer);
    output
}

pub(crate) fn version_in_use() -> Option<ClusterVersion> {
    IN_USE.get()
}

pub(crate) fn ask_for_version(version: ClusterVersion) {
    ASKED_FOR.set(Some(version));
}

struct Append<'a>(&'a mut Vec<u8>);

impl Flavor for Append<'_> {
    type Output = ();

    #[inline]
    fn try_push(&mut self, byte: u8) -> postcard::Result<()> {
        self.0.push(byte);
        Ok(())
    }

    #[inline]
    fn try_extend(&mut self, bytes: &[u8]) -> postcard::Result<()> {
        self.0.extend_from_slice(bytes);
        Ok(())
    }

    fn finalize(self) -> postcard::Result<()> {
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Since;

    const NEXT: u16 = ClusterVersion::NEWEST.0 + 1;

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    struct Before(u8, u8);

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    struct After(u8, Since<NEXT, u32>, u8);

    #[test]
    fn a_new_field_changes_no_byte_until_it_is_set() {
        let bytes = encode(&After(1, Since(0), 2));
        assert_eq!(bytes, encode(&Before(1, 2)));
        assert_eq!(decode(&bytes), Ok(After(1, Since(0), 2)));
    }

    #[test]
    fn once_it_is_set_an_older_build_refuses_the_value_and_a_newer_one_reads_all_of_it() {
        let values = [After(1, Since(0), 2), After(3, Since(7), 4)];
        let bytes = encode(&values);
        assert_eq!(decode::<[Before; 2]>(&bytes), Err(DecodeError::TooNew(ClusterVersion(NEXT))));
        let (version, value) = untag(&bytes);
        assert_eq!(using(version, || postcard::from_bytes(value)), Ok(values));
    }

    #[test]
    fn a_value_that_begins_like_a_tag_is_not_taken_for_one() {
        let value = [0x80_u8, 0x00, 0xff, 0xff, 1];
        assert_eq!(decode(&encode(&value)), Ok(value));
    }

    #[test]
    fn plain_postcard_refuses_a_field_whose_version_it_would_not_record() {
        assert!(postcard::to_stdvec(&After(1, Since(0), 2)).is_err());
    }
}

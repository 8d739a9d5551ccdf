//! The bytes of slices, and of the records that are made of them.

use bytes::Bytes;
use epochal_platform::copying;
use serde::{Deserialize, Serialize};
use std::io;

/// Writes a value in the oldest cluster version that can hold it.
pub fn encode(value: &impl Serialize) -> Bytes {
    // A record is mostly a few long runs of bytes, so measuring it costs less than growing its buffer.
    let write = |bytes: &mut Vec<u8>| {
        let size = postcard::experimental::serialized_size(value)?;
        bytes.reserve_exact(size);
        *bytes = copying(size, || postcard::to_extend(value, std::mem::take(bytes)))?;
        Ok(())
    };
    let mut bytes = Vec::new();
    epochal_compat::encode_with(&mut bytes, write).expect("records are plain data");
    bytes.into()
}

/// Reads what [`encode`] wrote. The error names the type.
pub fn decode<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> io::Result<T> {
    let undecodable = |error| format!("cannot decode a {}: {error}", std::any::type_name::<T>());
    epochal_compat::decode(bytes).map_err(|error| io::Error::new(error.kind(), undecodable(error)))
}

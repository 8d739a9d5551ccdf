//! Compresses the mappings that every node downloads at once, since the members' links are what those wait for.

use bytes::Bytes;
use epochal_platform::in_proportion_to;
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use zstd::bulk::{compress, decompress};
use zstd::zstd_safe::get_frame_content_size;

const LEVEL: i32 = 1;
/// No reply could have so much unpacked.
const MAX_BYTES: u64 = 1 << 30;

/// A value's encoding, as one frame of Zstandard.
#[derive(Serialize, Deserialize)]
pub(crate) struct Packed(Bytes);

impl Packed {
    pub fn of(value: &impl Serialize) -> Option<Packed> {
        let encoded = epochal_compat::encode(value);
        in_proportion_to(encoded.len(), || compress(&encoded, LEVEL)).ok().map(|frame| Packed(frame.into()))
    }

    pub fn unpack<T: DeserializeOwned>(&self) -> Option<T> {
        let bytes = get_frame_content_size(&self.0).ok()?.filter(|&bytes| bytes <= MAX_BYTES)? as usize;
        in_proportion_to(bytes, || epochal_compat::decode(&decompress(&self.0, bytes).ok()?).ok())
    }
}

#[test]
fn names_come_back_from_far_fewer_bytes_and_a_cut_frame_gives_nothing() {
    let names =
        Vec::from_iter((0..5000).map(|number| format!("attributes.of_category_{}.value_{number}", number / 50)));
    let packed = Packed::of(&names).unwrap();
    assert!(packed.0.len() < epochal_compat::encode(&names).len() / 5);
    assert_eq!(packed.unpack(), Some(names));
    assert_eq!(Packed(packed.0.slice(..packed.0.len() - 1)).unpack::<Vec<String>>(), None);
}

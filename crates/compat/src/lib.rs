//! What lets a cluster be upgraded one node at a time.
//!
//! A [`ClusterVersion`] names one state of the protocol, of the formats on disk and of the rules for applying an epoch. A
//! build [supports](Supported) its own and the one before. The coordinator's state has the version in force, and an operator
//! can raise it once every node supports the next. Until then, new builds do nothing that the old one would not.
//!
//! So whatever is new waits for its version:
//!
//! | A new | Waits thus |
//! | --- | --- |
//! | Field | It is a [`Since`], and is left at its default. |
//! | Request, or variant at the end of an enum | Nobody sends it. |
//! | Rule of the coordinator | The state machine looks at its own roster. |
//! | Rule for applying an epoch | A replica looks at the version in the epoch's head, and never at its roster. |
//!
//! `docs/changing-formats.md` has the steps, and the test `schema` fails if they are not followed.

mod encoding;
mod since;
mod version;

pub use encoding::{
    DecodeError, decode, decode_with, encode, encode_from, encode_with, encoded_size, measure, take_newest_written,
    version_of,
};
pub use since::Since;
pub use version::{ClusterVersion, Supported};

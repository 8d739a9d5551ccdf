//! Fields that older versions lack.

use crate::ClusterVersion;
use crate::encoding::{ask_for_version, version_in_use};
use serde::{Deserialize, Deserializer, Serialize, Serializer, de, ser};

const OUTSIDE: &str = "a value that has a `Since` must go through `epochal_compat::encode` and `decode`";

/// A field that was added in cluster version `VERSION`.
///
/// In older versions it takes no bytes, and is read as its default. It is never dropped: any other value has the whole
/// message or file written in the newer version. So set it only once the cluster is at that version.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Since<const VERSION: u16, T>(pub T);

impl<const VERSION: u16, T: Serialize + Default + PartialEq> Serialize for Since<VERSION, T> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        const { assert!(VERSION <= ClusterVersion::NEWEST.0 || cfg!(test), "no such version has been declared") };
        if version_in_use().ok_or_else(|| ser::Error::custom(OUTSIDE))?.0 >= VERSION {
            self.0.serialize(serializer)
        } else if self.0 == T::default() {
            serializer.serialize_unit()
        } else {
            ask_for_version(ClusterVersion(VERSION));
            Err(ser::Error::custom("this takes a newer version"))
        }
    }
}

impl<'a, const VERSION: u16, T: Deserialize<'a> + Default> Deserialize<'a> for Since<VERSION, T> {
    fn deserialize<D: Deserializer<'a>>(deserializer: D) -> Result<Self, D::Error> {
        if version_in_use().ok_or_else(|| de::Error::custom(OUTSIDE))?.0 >= VERSION {
            T::deserialize(deserializer).map(Since)
        } else {
            Ok(Since::default())
        }
    }
}

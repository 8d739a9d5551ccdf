//! A memory budget, as an operator writes it.

use serde::{Deserialize, Serialize};
use std::str::FromStr;

/// Below this, what every node needs leaves no room for the shares.
const LEAST_MEBIBYTES: usize = 256;

/// A whole number of mebibytes, written like `512M` or `8G`.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct Memory(usize);

impl Memory {
    pub fn bytes(self) -> usize {
        self.0 << 20
    }
}

impl FromStr for Memory {
    type Err = String;

    fn from_str(text: &str) -> Result<Memory, String> {
        let number = |unit| text.to_ascii_uppercase().strip_suffix(unit)?.parse::<u32>().ok().map(|n| n as usize);
        match number('M').or(number('G').map(|gibibytes| gibibytes << 10)) {
            Some(mebibytes) if mebibytes >= LEAST_MEBIBYTES => Ok(Memory(mebibytes)),
            Some(_) => Err(format!("a node needs at least {LEAST_MEBIBYTES}M")),
            None => Err(format!("`{text}` is not a size such as 512M or 8G")),
        }
    }
}

impl TryFrom<String> for Memory {
    type Error = String;

    fn try_from(text: String) -> Result<Memory, String> {
        text.parse()
    }
}

impl From<Memory> for String {
    fn from(Memory(mebibytes): Memory) -> String {
        format!("{mebibytes}M")
    }
}

#[test]
fn a_size_needs_a_unit_and_must_be_enough() {
    assert_eq!("2g".parse::<Memory>().map(Memory::bytes), Ok(2 << 30));
    assert_eq!("512M".parse::<Memory>().map(String::from), Ok("512M".into()));
    assert!(["512", "100M", "1.5G", "G"].iter().all(|text| text.parse::<Memory>().is_err()));
}

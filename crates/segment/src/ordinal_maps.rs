//! Where a part keeps the ordinals that its keywords have in one run, the *lender*, so that a facet can count all parts alike.

use crate::{Header, column::ColumnKey};
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::sync::{Arc, Weak, atomic::AtomicU16};

/// The lender's ordinal for each of a part's, under a bit of parity.
pub type Table = Arc<[AtomicU16]>;

/// What one part remembers: for each column, its table for the lender that it last had.
#[derive(Default)]
pub struct OrdinalMaps(pub Mutex<BTreeMap<ColumnKey, (Weak<Header>, Table)>>);

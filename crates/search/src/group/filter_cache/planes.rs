//! What the copies have said of the postings of drivers' lists, as a bit for each posting.
//!
//! To look a posting up in a copy takes its seq, and mostly a cache miss. But neither the posting nor the copy's answer ever
//! changes, so the answers are [learnt](LearntMasks) as a *plane*, which then serves as a mark's does.
//!
//! A plane says just what its copy does, and only those who may ask the copy about a posting may ask the plane.

use epochal_store::{Allowance, Grant, LearntMasks, ListKey};
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::sync::Arc;

/// What a plane takes in the map and in the allocator, beside its masks.
const BYTES_PER_PLANE: usize = 256;
/// With less room than this, a plane that is not in use has to go.
const LITTLE_ROOM: usize = 4 << 10;

/// Tells a copy from all others of its node, and from earlier ones of the same list, which may have known other versions.
pub type CopyId = u64;

/// That of one copy in one list.
pub type Plane = Arc<Mutex<LearntMasks>>;

/// Those of all of a node's copies.
pub struct Planes {
    all: Mutex<BTreeMap<(CopyId, ListKey), Kept>>,
    allowance: Arc<Allowance>,
}

struct Kept {
    plane: Plane,
    /// Since the last tidying.
    is_used: bool,
    _grant: Grant,
}

impl Planes {
    pub fn new(max_bytes: usize) -> Planes {
        Planes { all: Mutex::default(), allowance: Allowance::new(max_bytes) }
    }

    /// That of a list of so many postings, if there is room.
    pub fn of(&self, copy: CopyId, list: ListKey, postings: usize) -> Option<Plane> {
        let (mut all, key) = (self.all.lock(), (copy, list));
        if let Some(kept) = all.get_mut(&key) {
            kept.is_used = true;
            return Some(kept.plane.clone());
        }
        let mut _grant = self.allowance.empty_grant();
        _grant.grow(BYTES_PER_PLANE + LearntMasks::first_bytes(postings)).then_some(())?;
        let plane = Plane::new(LearntMasks::new(postings, self.allowance.empty_grant()).into());
        all.insert(key, Kept { plane: plane.clone(), is_used: true, _grant });
        Some(plane)
    }

    /// Drops those whose run or copy is gone. If room is short, it also drops those that were not used since the last time.
    pub fn tidy(&self, has_copy: impl Fn(CopyId) -> bool) {
        let is_short = !self.allowance.empty_grant().has_room_for(LITTLE_ROOM);
        let is_useless = |(copy, list): &(CopyId, ListKey), kept: &mut Kept| {
            !std::mem::take(&mut kept.is_used) && is_short || list.is_gone() || !has_copy(*copy)
        };
        // They are freed once the lock is.
        let _useless = Vec::from_iter(self.all.lock().extract_if(.., is_useless));
    }
}

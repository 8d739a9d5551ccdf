//! Downloads and checks the objects of segments ahead of their replay.
//!
//! So a round waits for no store, and damage shows before its first write, while the follower is still at a sync point.
//! What there is no room for is read when it is needed.

use crate::format::{Object, Segment};
use crate::store::{AT_ONCE, Packed, Store};
use epochal_dsl::failure::{Failure, Result};
use epochal_platform::{Host, Task};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use tokio::sync::oneshot;

pub struct Files {
    store: Store,
    host: Host,
    held: Held,
    /// They go on between two steps.
    coming: VecDeque<(Object, oneshot::Receiver<Result<Packed>>, Task)>,
}

pub type Held = BTreeMap<Object, Packed>;

impl Files {
    pub fn new(store: Store, host: &Host) -> Files {
        Files { store, host: host.clone(), held: Held::new(), coming: VecDeque::new() }
    }

    pub fn held(&self) -> Held {
        self.held.clone()
    }

    pub fn has_all_of(&self, segment: &Segment) -> bool {
        objects_of(segment).all(|object| self.held.contains_key(object))
    }

    /// Forgets those of all other segments.
    pub fn keep<'a>(&mut self, segments: impl Iterator<Item = &'a Arc<Segment>>) {
        let wanted = BTreeSet::from_iter(segments.flat_map(|it| objects_of(it)));
        self.held.retain(|object, _| wanted.contains(object));
        self.coming.retain(|(object, ..)| wanted.contains(object));
    }

    /// Reads those of some segments in order, until it has all, or holds so many bytes. It bears being dropped.
    pub async fn fetch(&mut self, segments: &[Arc<Segment>], room: usize) -> Result<()> {
        let mut objects = Vec::from_iter(segments.iter().flat_map(|it| objects_of(it)));
        let (mut begun, mut bytes) = (0, self.held.values().map(Packed::bytes).sum::<usize>());
        objects.retain(|object| !self.held.contains_key(*object));
        // As few as there is room for, if all are of the largest.
        let at_once = (room / crate::segments::PAGE_BYTES).clamp(AT_ONCE / 2, AT_ONCE);
        for (place, &object) in objects.iter().enumerate() {
            while begun < objects.len().min(place + at_once) && bytes < room {
                self.begin(objects[begun]);
                begun += 1;
            }
            if let Some(at) = self.coming.iter().position(|it| it.0 == *object) {
                let outcome = (&mut self.coming[at].1).await;
                self.coming.remove(at);
                let packed = outcome.map_err(|_| Failure::panic())??;
                bytes += packed.bytes();
                self.held.insert(object.clone(), packed);
            } else if !self.held.contains_key(object) {
                break;
            }
        }
        Ok(())
    }

    fn begin(&mut self, object: &Object) {
        if !self.held.contains_key(object) && self.coming.iter().all(|it| it.0 != *object) {
            let ((tell, told), store, path) = (oneshot::channel(), self.store.clone(), object.clone());
            let task = self.host.spawn(async move { drop(tell.send(store.packed(&path).await)) });
            self.coming.push_back((object.clone(), told, task));
        }
    }
}

fn objects_of(segment: &Segment) -> impl Iterator<Item = &Object> {
    segment.followed().keys.iter().chain(segment.changes.iter().map(|page| &page.object))
}

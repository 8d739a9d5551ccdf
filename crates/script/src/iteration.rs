//! Java's iterators. They see an element that has been replaced, and fail once one has been added or removed.

use crate::Fault;
use crate::heap::{Heap, Outcome, Value};

pub struct Iteration {
    of: Value,
    /// Of the next element. In a map it is found beforehand, and is `None` after the last.
    place: Option<usize>,
    /// Of the entry that was given last.
    last_place: usize,
    changes: usize,
}

impl Iteration {
    pub fn new(heap: &mut Heap, of: Value) -> Outcome<Iteration> {
        let place = match of {
            Value::View(map, _) => next_place(heap, map, 0)?,
            _ => heap.slice(of).map(|_| Some(0)).ok_or_else(|| Fault::cast(of, "Collection"))?,
        };
        Ok(Iteration { of, place, last_place: 0, changes: heap.changes(of) })
    }

    /// As in Java, a change goes unnoticed if it leaves nothing more to visit.
    pub fn next(&mut self, heap: &mut Heap) -> Outcome<Option<Value>> {
        heap.charge(8)?;
        let Some(place) = self.place.filter(|&place| heap.slice(self.of).is_none_or(|all| all.len() != place)) else {
            return Ok(None);
        };
        self.check(heap)?;
        let Value::View(map, part) = self.of else {
            self.place = Some(place + 1);
            return Ok(heap.slice(self.of).and_then(|all| all.get(place).copied()));
        };
        (self.last_place, self.place) = (place, next_place(heap, map, place + 1)?);
        Ok(Some(heap.part_of_entry(map, place, part)))
    }

    /// Removes the element that was given last, if that is of a map or a set.
    pub fn remove(&mut self, heap: &mut Heap) -> Outcome<()> {
        if let Value::View(map, _) = self.of {
            self.check(heap)?;
            heap.remove_entry(map, self.last_place)?;
            self.changes = heap.changes(self.of);
        }
        Ok(())
    }

    pub fn check(&self, heap: &Heap) -> Outcome<()> {
        heap.check_unchanged(self.of, self.changes)
    }
}

fn next_place(heap: &mut Heap, map: u32, from: usize) -> Outcome<Option<usize>> {
    let rest = &heap.maps[map as usize].entries[from..];
    let skipped = rest.iter().position(|&(_, key, _)| key != Value::Void);
    heap.charge(2 * skipped.unwrap_or(rest.len()))?;
    Ok(skipped.map(|skipped| from + skipped))
}

impl Heap {
    /// Fails unless a collection has still had just so many [changes](Heap::changes).
    pub fn check_unchanged(&self, of: Value, changes: usize) -> Outcome<()> {
        if self.changes(of) == changes {
            return Ok(());
        }
        Err(Fault::new("the collection was changed while it was being read; loop over a copy, or use [removeIf]"))
    }
}

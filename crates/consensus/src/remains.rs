//! What can still be read of a replica's files, damaged or not.

use std::io;

use bytes::Bytes;
use epochal_platform::{Dir, Stretch, Wal, is_damage};
use serde::de::DeserializeOwned;

use crate::disk::{DIR, IMAGE_FILE, LOG_DIR, Record, Saved};
use crate::image::{Entry, Image, Position};

/// Reading them changes nothing.
pub struct Remains {
    /// What the replica held at some time, as an older copy of its disk would have it.
    pub image: Image,
    /// If that is not all, the entries that are intact anywhere in its files.
    pub fragments: Vec<Fragment>,
}

/// Consecutive entries of a log.
pub struct Fragment {
    first: u64,
    entries: Vec<Entry>,
}

impl Remains {
    /// Blocks.
    pub fn read(root: &Dir) -> io::Result<Remains> {
        let dir = root.subdir(DIR)?;
        let stretches = Wal::salvage(&dir.subdir(LOG_DIR)?)?;
        let saved =
            dir.load::<Saved>(IMAGE_FILE).or_else(|error| if is_damage(&error) { Ok(None) } else { Err(error) })?;
        let (image, is_whole) = saved.map(|saved| replay(saved, &stretches)).unwrap_or_default();
        let fragments = if is_whole { Vec::new() } else { stretches.iter().flat_map(fragments_of).collect() };
        Ok(Remains { image, fragments })
    }
}

/// Where a replay of a replica's log would begin: its snapshot, or all of its commands if it has none. It changes nothing. Blocks.
pub fn beginning_of_log<C: DeserializeOwned>(root: &Dir) -> io::Result<(Vec<Bytes>, Vec<C>)> {
    Ok(match root.existing_subdir(DIR).load::<Saved>(IMAGE_FILE)? {
        None => Default::default(),
        Some(Saved { image, .. }) if image.snapshot().last.index > 0 => (image.snapshot().state.clone(), Vec::new()),
        Some(saved) => {
            let stretches = Wal::salvage(&root.existing_subdir(DIR).existing_subdir(LOG_DIR))?;
            (Vec::new(), replay(saved, &stretches).0.commands().collect())
        }
    })
}

/// Goes as far as the records follow each other, and tells whether that is to their end.
fn replay(Saved { mut image, mut next_record }: Saved, stretches: &[Stretch]) -> (Image, bool) {
    let mut is_at_end = true;
    for Stretch { first, records } in stretches.iter().filter(|stretch| !stretch.records.is_empty()) {
        let known = first.and_then(|first| next_record.checked_sub(first));
        is_at_end = known.is_some();
        for bytes in known.and_then(|known| records.get(known as usize..)).unwrap_or_default() {
            let applied = epochal_compat::decode(bytes).is_ok_and(|record| match record {
                Record::Entries { first, entries } => image.write(first, entries).is_ok(),
                Record::Ballot(_) => true,
            });
            if !applied {
                return (image, false);
            }
            next_record += 1;
        }
    }
    (image, is_at_end)
}

fn fragments_of(stretch: &Stretch) -> Vec<Fragment> {
    let mut fragments: Vec<Fragment> = Vec::new();
    for bytes in &stretch.records {
        let Ok(Record::Entries { first, entries }) = epochal_compat::decode(bytes) else { continue };
        match fragments.last_mut().filter(|last| (last.first..=last.end()).contains(&first)) {
            Some(last) => drop(last.entries.splice((first - last.first) as usize.., entries)),
            None => fragments.push(Fragment { first, entries }),
        }
    }
    fragments
}

impl Fragment {
    fn end(&self) -> u64 {
        self.first + self.entries.len() as u64
    }

    /// Continues a log, if this makes it better and is certain to be of the same history. Tells whether it has.
    ///
    /// Two logs that have an entry with the same index and term agree up to it, and so do two that have neighbouring
    /// entries from one term.
    pub fn extend(&self, image: &mut Image) -> bool {
        let last = image.last();
        let Some(own_last) = self.entries.last().map(|entry| Position { term: entry.term, index: self.end() - 1 })
        else {
            return false;
        };
        let term_at = |index: u64| self.entries[(index - self.first) as usize].term;
        let snapshot = image.snapshot().last;
        let is_shared = |&index: &u64| {
            Position { term: term_at(index), index } == snapshot
                || image.entry(index).is_some_and(|entry| entry.term == term_at(index))
        };
        let shared = (self.first.max(snapshot.index)..self.end().min(last.index + 1)).rfind(is_shared);
        let follows = self.first == last.index + 1 && (last.index == 0 || term_at(self.first) == last.term);
        let Some(next) = shared.map(|index| index + 1).or(follows.then_some(self.first)) else { return false };
        own_last > last && image.write(next, self.entries[(next - self.first) as usize..].to_vec()).is_ok()
    }
}

//! How a pass fetches a chunk for the cache, in the round in which it probes for the same list.

use super::{Chunk, Fetch};
use crate::group::Peers;
use crate::group::probe::ListReader;
use crate::group::verify::Site;
use crate::step::List;
use epochal_events::{Event, emit};
use epochal_model::{Error, GroupId, Seq};
use epochal_store::Part;
use futures::future::try_join_all;
use std::collections::BTreeMap;

impl<'a, P: Peers> Site<'a, P> {
    /// Fetches the next chunk of one of some lists, if the cache wants any. Each is given by its place, with the candidates that it
    /// is probed for.
    pub async fn copy_a_chunk(&self, driver: &ListReader<'_>, probes: &[(usize, u64)]) -> Result<(), Error> {
        let Some((list, fetch, end)) = self.chunk_to_copy(driver, probes) else { return Ok(()) };
        let seqs = fetch.from..end;
        let term = &list.terms[0];
        let groups = list.place.groups();
        let max = self.pass.limits.chunk_postings.div_ceil(groups.len() as u32);
        let share = |group: GroupId| self.postings_in(group, term, &seqs, max);
        let shares = try_join_all(groups.into_iter().map(share).collect::<Vec<_>>()).await?;
        emit(Event::ListCopied);
        self.peers.filters().add(
            fetch,
            Chunk::new(seqs, self.snapshot.epoch(), &shares),
            self.pass.limits.chunk_postings as usize,
        );
        Ok(())
    }

    fn chunk_to_copy(&self, driver: &ListReader<'_>, probes: &[(usize, u64)]) -> Option<(&'a List, Fetch, Seq)> {
        let mut probed = BTreeMap::<usize, u64>::new();
        for &(list, candidates) in probes.iter().filter(|it| super::is_copied(&self.pass.lists[it.0])) {
            *probed.entry(list).or_default() += candidates;
        }
        probed.into_iter().find_map(|(place, candidates)| {
            // Seqs grow with the epoch, so every version before one that the snapshot shows is in some group by now.
            let (_, newest, _) = driver.postings.first()?;
            let memtables = self.snapshot.parts().filter(Part::is_memtable).map(|part| part.seqs());
            let ends = memtables.filter(|seqs| !seqs.is_empty()).map(|seqs| seqs.end);
            let end = ends.fold(newest.last(newest.blocks() - 1) + 1, Seq::max);
            let list = &self.pass.lists[place];
            let probes = (candidates, list.place.whole() != Some(self.group));
            let fetch = self.peers.filters().note_probes(self.peers.index(), list, probes, end, self.pass.limits)?;
            Some((list, fetch, end))
        })
    }
}

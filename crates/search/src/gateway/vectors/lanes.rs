//! Finds the [lanes](Cell::lane) that have any vector.

use super::super::{Frequency, Groups, Searcher};
use epochal_model::{Cell, Error, FieldId};

/// A lane is empty if an earlier one is, so only these are counted. Few cells need the second round.
const ROUNDS: [&[u32]; 2] = [&[1, 2, 4, 8], &[16, 32, 64, 128, 256, 512]];
const MEMORY_FOR_A_LANE: usize = 128;
const LANES_AT_ONCE: usize = 16 << 10;

impl<G: Groups> Searcher<'_, G> {
    /// For each of some cells, a number of lanes beyond which all are empty. It is less than twice of those that are not.
    pub(in super::super) async fn count_lanes(&self, field: FieldId, cells: &[Cell]) -> Result<Vec<u32>, Error> {
        let mut lanes = vec![1; cells.len()];
        for round in &ROUNDS {
            let full = (0..cells.len()).filter(|&place| lanes[place] == round[0]);
            let probes = Vec::from_iter(full.flat_map(|place| round.iter().map(move |&lane| (place, lane))));
            let probed = Vec::from_iter(probes.iter().map(|&(place, lane)| cells[place].lane(lane)));
            let lengths = self.lengths_of(field, &probed).await?;
            for ((place, lane), length) in probes.into_iter().zip(lengths) {
                lanes[place] = if length > 0 { 2 * lane } else { lanes[place] };
            }
        }
        Ok(lanes)
    }

    /// How many vectors each of some cells has beyond its first lane.
    pub(in super::super) async fn count_in_further_lanes(
        &self,
        field: FieldId,
        cells: &[Cell],
    ) -> Result<Vec<u64>, Error> {
        let (lanes, mut counts) = (self.count_lanes(field, cells).await?, vec![0; cells.len()]);
        let mut further =
            lanes.into_iter().enumerate().flat_map(|(place, lanes)| (1..lanes).map(move |it| (place, it)));
        loop {
            let some = Vec::from_iter(further.by_ref().take(LANES_AT_ONCE));
            if some.is_empty() {
                return Ok(counts);
            }
            let lengths =
                self.lengths_of(field, &Vec::from_iter(some.iter().map(|&(place, it)| cells[place].lane(it)))).await?;
            some.into_iter().zip(lengths).for_each(|((place, _), length)| counts[place] += length);
        }
    }

    pub(super) async fn lengths_of(&self, field: FieldId, cells: &[Cell]) -> Result<Vec<u64>, Error> {
        let account = self.groups.account().part();
        account.charge(MEMORY_FOR_A_LANE * cells.len())?;
        self.count_words(field, &Vec::from_iter(cells.iter().map(|cell| cell.name())), Frequency::OfDocuments).await
    }
}

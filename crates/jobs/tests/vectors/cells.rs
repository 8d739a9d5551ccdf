//! The cells of an index at an epoch, and those that a search must read, worked out the slow way from what the partitions have told.

use epochal_model::{Cell, Epoch, Standing};
use epochal_sim::CellHistory;
use epochal_vectors::{Point, Region, Space};
use std::collections::BTreeMap;

pub struct Cells<'a> {
    history: &'a CellHistory,
    epoch: Epoch,
    /// Each with whether it is open, and the seq that made it. The open ones come first.
    regions: Vec<(&'a Region, bool, u64)>,
    size: f64,
}

impl<'a> Cells<'a> {
    pub fn at(history: &'a CellHistory, epoch: u64) -> Cells<'a> {
        let mut cells = Cells { history, epoch: Epoch(epoch), regions: Vec::new(), size: 0.0 };
        if let Some((&last, (_, revision))) = history.revisions.iter().rfind(|(_, (written, _))| written.0 <= epoch) {
            let own = (last, vec![Standing::Open; revision.regions.len()]);
            for (seq, standings) in revision.earlier.iter().chain([&own]) {
                let all = history.revisions[seq].1.regions.iter().zip(standings);
                cells.regions.extend(
                    all.filter(|it| *it.1 != Standing::Dropped).map(|it| (it.0, *it.1 == Standing::Open, *seq)),
                );
            }
            cells.regions.sort_by_key(|(_, is_open, _)| !is_open);
            cells.size = revision.cell_size.into();
        }
        cells
    }

    /// The cell of a document's vector, with its centroid, whatever lane of that it is in. The codebook must still have it.
    pub fn of(&self, id: &str, place: usize) -> (Cell, Option<&'a [u8]>) {
        let mut versions = self.history.versions.range((id.into(), Epoch(0), 0)..=(id.into(), self.epoch, u64::MAX));
        let all = versions.next_back().expect("a vector has been filed").1;
        let lane = all[&place];
        let earlier = all.range(..place).filter(|(_, other)| other.number() == lane.number()).count() as u32;
        let cell = Cell(lane.0.wrapping_sub(earlier * Cell::NUMBERS));
        let centroid = |&(region, ..): &(&'a Region, bool, u64)| {
            Some(region.centroid_of(region.cells.iter().position(|it| *it == cell)?))
        };
        let centroid = self.regions.iter().find_map(centroid);
        assert!(
            [Cell::FIRST, Cell::FIRST_OF_OBJECTS].contains(&cell) || centroid.is_some(),
            "at epoch {}, {id} is in {cell:?}, which was dropped",
            self.epoch
        );
        (if centroid.is_some() { cell } else { Cell::FIRST }, centroid)
    }

    /// Those that fewer than three are nearer than, in their own region and in the nearer ones that are open and no newer.
    fn homes(&self, space: Space, query: &Point) -> BTreeMap<Cell, f32> {
        let closeness = |centroid: &[u8]| {
            let mut one = Vec::new();
            query.append_closeness(if space == Space::Cosine { space } else { Space::L2 }, centroid, &mut one);
            one[0]
        };
        let cells_of =
            |region: &Region| Vec::from_iter((0..region.cells.len()).map(|it| closeness(region.centroid_of(it))));
        let mut homes = BTreeMap::new();
        for &(region, _, made) in &self.regions {
            let is_nearer = |other: &Region| closeness(&other.centroid).0 > closeness(&region.centroid).0;
            let elders = self.regions.iter().filter(|it| it.1 && it.2 <= made && is_nearer(it.0));
            let (rivals, own) = (Vec::from_iter(elders.flat_map(|it| cells_of(it.0))), cells_of(region));
            for (place, &(near, cosine)) in own.iter().enumerate().filter(|_| rivals.len() < 256) {
                let ties = own[..place].iter().filter(|it| it.0 == near).count();
                if ties + rivals.iter().chain(&own).filter(|it| it.0 > near).count() < 3 {
                    homes.insert(region.cells[place], cosine);
                }
            }
        }
        homes
    }

    /// Whether a document's first vector is in an open cell.
    pub fn is_settled(&self, id: &str) -> bool {
        let (cell, _) = self.of(id, 0);
        self.regions.iter().any(|(region, is_open, _)| *is_open && region.cells.contains(&cell))
    }

    /// A filter that leaves no more has all compared.
    pub fn few(&self) -> usize {
        if self.regions.iter().any(|it| it.1) { 1024.min(4 * self.size as usize) } else { 1024 }
    }

    /// A filter on terms that leaves no more is narrow.
    pub fn narrow(&self) -> usize {
        if self.regions.iter().any(|it| it.1) { 64 * self.size as usize } else { 0 }
    }

    /// Those that a search for `k` reads, each with its cosine, if its matches are in these, and it needs so many.
    pub fn read(
        &self,
        (space, query): (Space, &Point),
        k: usize,
        least: usize,
        (matches, is_narrow): (&[Cell], bool),
    ) -> BTreeMap<Cell, f32> {
        let closeness = |centroid: &[u8]| {
            let mut one = Vec::new();
            query.append_closeness(space, centroid, &mut one);
            one[0]
        };
        let mut regions = Vec::from_iter(self.regions.iter().enumerate());
        regions.sort_by(|a, b| closeness(&b.1.0.centroid).0.total_cmp(&closeness(&a.1.0.centroid).0));
        let open = |(region, is_open, _): &(&Region, bool, u64)| if *is_open { region.cells.len() } else { 0 };
        let usual = (1.125 * (self.regions.iter().map(open).sum::<usize>() as f64).sqrt()).max(16.0);
        let first = (usual * (k as f64 / 10.0).max(1.0).sqrt().sqrt()).ceil();

        let (mut read, mut wanted, mut open_read) = (BTreeMap::from([(Cell::FIRST, 0.0)]), first, 0.0);
        let mut in_first = None;
        loop {
            let (mut compared, mut cells) = (0, Vec::new());
            for &(number, whole @ &(region, is_open, _)) in &regions {
                if compared < 32 * wanted as usize {
                    compared += open(whole);
                    let cell = |(place, &cell)| (closeness(region.centroid_of(place)), (number, place), cell, is_open);
                    cells.extend(region.cells.iter().enumerate().map(cell));
                }
            }
            cells.sort_by(|a, b| b.0.0.total_cmp(&a.0.0).then(a.1.cmp(&b.1)));
            for ((_, cosine), _, cell, is_open) in cells {
                if open_read < wanted && read.insert(cell, cosine).is_none() && is_open {
                    open_read += 1.0;
                }
            }
            if in_first.is_none() {
                read.extend(self.homes(space, query));
            }
            let found = matches.iter().filter(|cell| read.contains_key(cell)).count() as f64;
            let by_share = first * (self.size * wanted / found).sqrt().sqrt() / wanted;
            let is_far = found > 2.0 * *in_first.get_or_insert(found) * wanted / first;
            let needed = (least as f64).max(if is_far { 1.5 * self.size * first } else { 0.0 });
            let lack = if found == 0.0 { f64::INFINITY } else { by_share.max(needed / found) };
            if lack <= 1.0 || read.len() > self.regions.iter().map(|it| it.0.cells.len()).sum() {
                break;
            }
            wanted = (wanted * (1.25 * lack).min(if is_far { 1.5 } else { 4.0 })).ceil();
        }
        if is_narrow && 4.0 * in_first.unwrap() < matches.len() as f64 {
            let mut cells = Vec::new();
            for (region, ..) in &self.regions {
                let all = region.cells.iter().enumerate().filter(|(_, cell)| matches.contains(cell));
                cells.extend(all.map(|(place, &cell)| (closeness(region.centroid_of(place)), cell)));
            }
            cells.sort_by(|a, b| b.0.0.total_cmp(&a.0.0));
            for ((_, cosine), cell) in cells {
                if read.keys().filter(|cell| matches.contains(cell)).count() < 2 * first as usize {
                    read.insert(cell, cosine);
                }
            }
        }
        read
    }
}

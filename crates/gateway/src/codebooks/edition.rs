//! One codebook as of one revision.

use epochal_compat::Since;
use epochal_model::{Account, Cell, Epoch, Error, ErrorKind, NewRevision, Pool, Revision, Seq, Standing};
use epochal_routes::messages::StoredRevision;
use epochal_routes::{decode, encode};
use epochal_vectors::{Codebook, Region};
use std::collections::BTreeMap;
use std::sync::Arc;

/// The regions that one revision added. Editions share them.
struct Page {
    regions: Vec<Arc<Region>>,
    has_lanes: bool,
    _account: Account,
}

/// The default is that of a field which has had no revision.
#[derive(Default)]
pub(crate) struct Edition {
    /// That of its revision, and when that was written.
    pub seq: Option<Seq>,
    pub written: Epoch,
    pub lease: Option<u64>,
    pub codebook: Arc<Codebook>,
    /// See [`Revision::has_lanes`].
    pub has_lanes: bool,
    /// By their seqs.
    pages: BTreeMap<Seq, (Arc<Page>, Vec<Standing>)>,
}

/// An edition that is being read, from the oldest revision that an earlier one lacks.
pub(super) struct Reading {
    pages: BTreeMap<Seq, Arc<Page>>,
}

impl Reading {
    pub fn after(earlier: &Edition) -> Reading {
        Reading { pages: earlier.pages.iter().map(|(&seq, (page, _))| (seq, page.clone())).collect() }
    }

    /// Takes the next revision, and gives the edition if that is the newest.
    pub fn take(&mut self, stored: &StoredRevision, newest: Seq, pool: &Arc<Pool>) -> Result<Option<Edition>, Error> {
        let misfit = || ErrorKind::Unavailable.because("the revisions of a codebook do not fit together");
        let Revision { cell_size, lease, mut earlier, regions, has_lanes: Since(has_lanes) } =
            decode(&stored.encoded).map_err(|_| misfit())?;
        // No search could do without it, so others have to make room.
        let account = pool.open();
        account.overdraw(regions.iter().map(Region::bytes).sum());
        earlier.push((stored.seq, vec![Standing::Open; regions.len()]));
        let page = Page { regions: regions.into_iter().map(Arc::new).collect(), has_lanes, _account: account };
        self.pages.insert(stored.seq, page.into());
        if stored.seq != newest {
            return Ok(None);
        }
        let (mut pages, mut open, mut retired) = (BTreeMap::new(), Vec::new(), Vec::new());
        for (seq, mut standings) in earlier {
            let page = self.pages.get(&seq).filter(|page| page.regions.len() == standings.len()).ok_or_else(misfit)?;
            for (region, standing) in page.regions.iter().zip(&mut standings) {
                match standing {
                    Standing::Open => open.push((seq, region.clone())),
                    Standing::Retired(since) => {
                        since.get_or_insert(stored.epoch);
                        retired.push((seq, region.clone()));
                    }
                    Standing::Dropped => {}
                }
            }
            pages.insert(seq, (page.clone(), standings));
        }
        let codebook = Codebook::new(cell_size, open, retired).into();
        Ok(Some(Edition { seq: Some(newest), written: stored.epoch, lease: Some(lease), codebook, has_lanes, pages }))
    }
}

/// What a revision is to change.
pub(super) struct Changes<'a> {
    pub retired: Option<&'a Arc<Region>>,
    pub dropped: &'a [&'a Arc<Region>],
    pub added: Vec<Region>,
    pub cell_size: u32,
    /// It counts only for the first.
    pub lease: u64,
    pub has_lanes: bool,
}

impl Edition {
    /// The last epoch in which filings by it are valid, if it was that of this one.
    pub fn valid_until(&self, epoch: Epoch) -> Epoch {
        Epoch(epoch.0.saturating_add(self.lease.unwrap_or(0)))
    }

    /// How many of the open regions are older than its lanes. They come first.
    pub fn open_without_lanes(&self) -> usize {
        let older = self.pages.values().filter(|(page, _)| !page.has_lanes);
        older.flat_map(|(_, standings)| standings).filter(|standing| **standing == Standing::Open).count()
    }

    /// The retired regions that no vector can be filed in after this epoch, and that it has none in.
    pub fn droppable(&self, epoch: Epoch, is_empty: impl Fn(Cell) -> bool) -> Vec<&Arc<Region>> {
        let all = self.pages.values().flat_map(|(page, standings)| page.regions.iter().zip(standings));
        let is_closed =
            |standing| matches!(standing, Standing::Retired(Some(since)) if self.valid_until(since) <= epoch);
        let closed = all.filter(|(_, standing)| is_closed(**standing)).map(|(region, _)| region);
        closed.filter(|region| region.cells.iter().all(|&cell| is_empty(cell))).collect()
    }

    pub(super) fn revised(
        &self,
        Changes { retired, dropped, added, cell_size, lease, has_lanes }: Changes,
    ) -> NewRevision {
        let standing = |(region, &standing): (&Arc<Region>, &Standing)| match standing {
            _ if retired.is_some_and(|it| Arc::ptr_eq(it, region)) => Standing::Retired(None),
            _ if dropped.iter().any(|it| Arc::ptr_eq(it, region)) => Standing::Dropped,
            _ => standing,
        };
        let revised = self
            .pages
            .iter()
            .map(|(&seq, (page, standings))| (seq, Vec::from_iter(page.regions.iter().zip(standings).map(standing))));
        let earlier =
            Vec::from_iter(revised.filter(|(_, standings)| standings.iter().any(|it| *it != Standing::Dropped)));
        let kept = earlier.iter().map(|&(seq, _)| seq).collect();
        let revision = Revision {
            cell_size,
            lease: self.lease.unwrap_or(lease),
            earlier,
            regions: added,
            has_lanes: Since(has_lanes),
        };
        NewRevision { after: self.seq, kept, encoded: encode(&revision) }
    }
}

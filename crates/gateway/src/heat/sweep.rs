//! Empties the placements that have been superseded, so that searches need no longer visit them.
//!
//! A posting never moves. Its document is reissued, through the ordinary path of a write, and the new version's
//! posting goes where the newest placement says. So every epoch on the way is exact, and pins keep what they need.

use super::{TIMEOUT, WriteRates};
use crate::regroup::DiskPace;
use crate::tuning::sweeping::{BETWEEN_BATCHES, MAX_BATCH, MIN_BATCH, REST, SHARE_OF_WRITES, SPELL};
use crate::{Gateway, ReadOptions, Reader, deadline};
use epochal_coordinator::Intent;
use epochal_events::{Event, emit};
use epochal_model::{Error, ErrorKind, Index, Seq, SourceFilter, Term, Write};
use std::time::Duration;
use tokio::time::{Instant, sleep, sleep_until};

/// Then it is the next term's turn, so that a long sweep does not hold up a short one.
const BATCHES_A_TURN: usize = 100;
const IDLE: Duration = Duration::from_millis(500);

pub(super) async fn run(gateway: &Gateway, rates: &WriteRates) {
    let mut spell = Spell::default();
    let mut pace = DiskPace::default();
    loop {
        sleep(IDLE).await;
        let Ok(view) = gateway.0.watermarks.good_enough().await else { continue };
        if view.catalog.current().all(|index| index.splits.iter().all(|split| split.unsettled() == 0)) {
            spell = Spell::default();
            continue;
        }
        // The catalog may be ahead of the watermark, and a sweep must see every version before the placements in it.
        gateway.0.watermarks.confirm(view.sealed).await;
        for index in view.catalog.current() {
            for split in index.splits.iter().filter(|split| split.unsettled() > 0) {
                if let Err(error) =
                    sweep(gateway, rates, (&mut spell, &mut pace), index, &split.term, split.newest().from).await
                {
                    tracing::debug!("the sweep of {:?} is put off: {error}", split.term);
                    // Its other terms would fail alike, and the indexes after it would wait for each.
                    if error.kind == ErrorKind::IndexNotFound {
                        break;
                    }
                    sleep(IDLE).await;
                }
            }
        }
    }
}

/// When sweeping last began after a rest, whichever terms it has been at since.
#[derive(Default)]
struct Spell(Option<Instant>);

impl Spell {
    async fn rest_if_over(&mut self) {
        if self.0.take_if(|began| began.elapsed() > SPELL).is_some() {
            sleep(REST).await;
        }
        self.0.get_or_insert_with(Instant::now);
    }
}

/// Reissues versions below a seq that have a term, and tells the coordinator if there are none.
///
/// All of those were written before the placement that starts at that seq, which is visible. So a fresh read sees
/// them, and if it sees none, then no later epoch has any.
async fn sweep(
    gateway: &Gateway,
    rates: &WriteRates,
    (spell, pace): (&mut Spell, &mut DiskPace),
    index: &Index,
    term: &Term,
    below: Seq,
) -> Result<(), Error> {
    let mut unswept = below;
    let mut batch = MIN_BATCH;
    for _ in 0..BATCHES_A_TURN {
        spell.rest_if_over().await;
        let allowed = pace.allow(gateway, batch).await;
        let began = Instant::now();
        let options = ReadOptions { min_epoch: None, pin: None, timeout: TIMEOUT };
        match gateway.read(options, |reader| holders(reader, index, term, unswept, allowed.unwrap_or(1))).await?.value {
            Some(_) if allowed.is_none() => return Err(ErrorKind::DisksFull.because("the disks have no room to spare")),
            Some((ids, oldest)) => {
                let reissue = |id| Write::reissue(&index.name, id);
                gateway.reissue(ids.into_iter().map(reissue).collect(), TIMEOUT).await?;
                unswept = oldest;
            }
            // Only a look at all of them at one epoch is proof. Partitions put off some reissues of large documents.
            None if unswept < below => unswept = below,
            None => {
                gateway.0.decide(Intent::SettleTerm(index.id, term.clone(), below), deadline(TIMEOUT)).await?;
                tracing::info!("settled the placement of {term:?} of [{}]", index.name);
                emit(Event::TermSettled);
                break;
            }
        }
        // A busy cluster takes longer over a batch, and so gets fewer.
        sleep_until(began + BETWEEN_BATCHES.max(3 * began.elapsed())).await;
        let written = rates.lock().get(&index.id).map_or(0.0, |rate| rate * began.elapsed().as_secs_f64());
        batch = ((SHARE_OF_WRITES * written) as usize).clamp(MIN_BATCH, MAX_BATCH);
    }
    Ok(())
}

/// The ids of the newest such versions and the oldest seq among them, unless there are none.
async fn holders(
    reader: Reader,
    index: &Index,
    term: &Term,
    below: Seq,
    max: usize,
) -> Result<Option<(Vec<String>, Seq)>, Error> {
    let index =
        reader.indexes().into_iter().find(|it| it.id == index.id).ok_or_else(|| Error::no_such_index(&index.name))?;
    let hits = reader.holders(&index, term, below, max).await?;
    let documents = reader.fetch(&index, &hits, &SourceFilter::Nothing).await?;
    Ok(hits.last().map(|oldest| (documents.into_iter().map(|document| document.id).collect(), oldest.seq)))
}

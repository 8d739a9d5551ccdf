//! Splits, moves and rejoins the terms that clients search. The cluster's own sweeper does the rest.
//!
//! A run writes too little for any term to be found hot, so a client proposes the placements instead.

use crate::client::{CATEGORIES, WORDS};
use crate::coverage::{self, Landmark};
use crate::history::{Lookup, Question};
use crate::listing::{CATEGORY, MAIN_INDEX, TITLE};
use crate::workload::Workload;
use crate::{Client, Simulation};
use epochal_model::{Error, Index, SignedWord, Term};
use std::{sync::Arc, time::Duration};
use tokio::time::{Instant, sleep};

/// Gateways take 5 s to agree on who sweeps, and a sweep that a fault has held up takes as long to give up.
const SETTLING: Duration = Duration::from_secs(20);

pub(crate) async fn keep_placing(simulation: &Simulation, workload: &Workload<'_>) {
    let dice = &simulation.dice;
    let mut client = simulation.client();
    let terms = [WORDS.map(|word| (TITLE, word)).as_slice(), &CATEGORIES.map(|category| (CATEGORY, category))].concat();
    // With few terms, one is often placed again before it has settled.
    let terms = Vec::from_iter((0..dice.within(1..8)).map(|_| *dice.pick(&terms)));
    let mut known = None;
    while workload.doze().await {
        if known.is_none() {
            known = client.main_index(workload.gateway()).await.ok();
        }
        let Some(index) = &known else { continue };
        for _ in 0..dice.within(0..3) {
            dice.pause(0..15).await;
            let (field, value) = dice.pick(&terms);
            let term = Term::new(*field, value.as_bytes());
            let pieces = match dice.within(0..5) {
                0 => vec![index.shard_of(term.as_bytes())],
                count => (0..count).map(|_| dice.within(0..index.shards as usize) as u32).collect(),
            };
            // Whatever comes of it is in the history.
            let _ = client.place(workload.gateway(), index, term, pieces).await;
        }
        if dice.within(0..3) == 0 {
            let words = WORDS.iter().filter(|_| dice.within(0..4) > 0);
            let words = words.map(|word| SignedWord::new(Term::new(TITLE, word.as_bytes()).as_bytes()).hash());
            let question = Question::SetCommonWords(index.id, words.collect());
            let _ = client.ask(workload.gateway(), question).await;
        }
    }
}

impl Client<'_> {
    /// The index that clients write and search, as it is at a fresh epoch.
    pub async fn main_index(&mut self, gateway: usize) -> Result<Arc<Index>, Error> {
        let lookup = Lookup { index: MAIN_INDEX.into(), ids: Vec::new(), search: None };
        Ok(self.look_up(gateway, lookup, None, None).await?.value.index)
    }

    /// Places every word of the titles, each on the shards that are chosen given its home.
    pub async fn place_words(&mut self, gateway: usize, pieces: impl Fn(u32) -> Vec<u32>) -> Result<(), Error> {
        let index = self.main_index(gateway).await?;
        for term in WORDS.map(|word| Term::new(TITLE, word.as_bytes())) {
            let pieces = pieces(index.shard_of(term.as_bytes()));
            self.place(gateway, &index, term, pieces).await?;
        }
        Ok(())
    }

    /// Waits until no term has a superseded placement. Panics if that takes long.
    pub async fn await_settled_terms(&mut self, gateway: usize) -> Arc<Index> {
        let deadline = Instant::now() + SETTLING;
        loop {
            let index = self.main_index(gateway).await.expect("the cluster answers");
            if index.splits.iter().all(|split| split.unsettled() == 0) {
                coverage::note(Landmark::TermsSettled);
                return index;
            }
            assert!(Instant::now() < deadline, "placements are unsettled after {SETTLING:?}: {:?}", index.splits);
            sleep(Duration::from_millis(500)).await;
        }
    }

    async fn place(&mut self, gateway: usize, index: &Index, term: Term, pieces: Vec<u32>) -> Result<(), Error> {
        self.ask(gateway, Question::PlaceTerm(index.id, term, pieces)).await?;
        coverage::note(Landmark::TermPlaced);
        Ok(())
    }
}

//! What is written: the load, the deaths that age it, and the workload's edits.

use epochal_model::Seq;
use foldhash::HashMap;
use referee::history::{self, Bulk, History, Outcome};
use referee::{ageing::Ageing, market::Market, random::Random, state::State};

#[derive(Clone, Copy)]
pub struct Version {
    pub seq: Seq,
    pub id: u64,
    pub revision: u32,
}

#[derive(Clone, Copy)]
pub struct Write {
    pub old: Option<Version>,
    pub new: Option<Version>,
}

/// Every listing's first revision. Among them are second copies of some, which die once all are merged. That leaves
/// the lists as hours of edits would.
#[derive(Clone, Copy)]
pub struct Load {
    pub listings: u64,
    pub dead_one_in: u64,
    /// If these are more than the versions, those have [thinned out](Ageing).
    pub seqs: u64,
}

impl Load {
    pub fn versions(self) -> Seq {
        self.listings + self.listings / (self.dead_one_in - 1)
    }

    /// The seqs before its own. An aged table has learnt its words from a load without gaps, which has died since.
    pub fn first_seq(self) -> Seq {
        if self.seqs > self.versions() { self.versions() } else { 0 }
    }

    fn end_seq(self) -> Seq {
        self.first_seq() + self.ageing().seqs
    }

    fn ageing(self) -> Ageing {
        Ageing::new(self.versions(), self.seqs)
    }

    /// The one at a place among them.
    pub fn version(self, place: u64) -> Version {
        let is_copy = (place + 1).is_multiple_of(self.dead_one_in);
        let id = if is_copy { Random::keyed(&[place]).below(self.listings) } else { place - place / self.dead_one_in };
        Version { seq: self.first_seq() + self.ageing().seq(place), id, revision: 0 }
    }

    pub fn deaths(self) -> impl Iterator<Item = Write> {
        let copies = (self.dead_one_in - 1..self.versions()).step_by(self.dead_one_in as usize);
        copies.map(move |place| Write { old: Some(self.version(place)), new: None })
    }
}

/// The edits after the load, as the referee would send them.
pub struct Edits {
    load: Load,
    pub epochs: Vec<Vec<Write>>,
    /// By seq.
    versions: Vec<Version>,
    /// For the referee's oracle. It numbers the epochs from 1.
    pub history: History,
}

impl Edits {
    pub fn new(market: &Market, load: Load, epochs: u64, per_epoch: u64) -> Edits {
        let state = State::new(market, 0);
        let mut seqs = HashMap::<u64, Seq>::default();
        let mut edits = Edits { load, epochs: Vec::new(), versions: Vec::new(), history: History::default() };
        for epoch in 1..=epochs {
            let claims = (0..per_epoch).map(|_| state.claim(market)).inspect(|it| state.release(it.id, it.after));
            let claims =
                Vec::from_iter(claims.map(|it| history::Write { outcome: Outcome::Acknowledged(epoch), ..it }));
            let write = |&history::Write { id, before, after, .. }: &history::Write| {
                let seq = load.end_seq() + edits.versions.len() as Seq;
                let old_seq =
                    seqs.insert(id, seq).unwrap_or_else(|| load.version(id + id / (load.dead_one_in - 1)).seq);
                let new = after.map(|revision| Version { seq, id, revision });
                edits.versions.extend(new);
                Write { old: before.map(|revision| Version { seq: old_seq, id, revision }), new }
            };
            edits.epochs.push(claims.iter().map(write).collect());
            edits.history.bulks.push(Bulk { trip: Default::default(), writes: claims, dropped: 0 });
        }
        edits
    }

    pub fn version(&self, seq: Seq) -> Version {
        let loaded = || self.load.version(self.load.ageing().place(seq - self.load.first_seq()));
        seq.checked_sub(self.load.end_seq()).map_or_else(loaded, |it| self.versions[it as usize])
    }
}

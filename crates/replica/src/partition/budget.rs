//! Shares out what one epoch may cost at one partition. [`epochal_model::cost`] has the amounts.

use super::prices::{DISTINCT_KEYWORD, FREE_DISTINCT_KEYWORDS};
use epochal_model::{Error, ErrorKind, cost::Grant};

/// Reissues are housekeeping, which clients' writes should hardly notice. One is let in whatever it costs.
const MAX_REISSUE_COST: u64 = 24_000_000;

/// With more requests than this, each still has this fraction of the shared part, for as long as that lasts.
const MAX_SHARES: u64 = 128;

/// What is left for the rest of an epoch.
///
/// Its reserve has two parts. A third is shared out equally, so that costly requests cannot starve one that needs only
/// a little more than its allowance. The rest goes to whoever comes first.
pub struct Budget {
    /// The whole of the shared part.
    shared: u64,
    shared_left: u64,
    /// Of the other part.
    open_left: u64,
    requests: Vec<Request>,
    /// What the caller is willing to spend just now. Unlike the rest, it has no effect on any outcome.
    patience: u64,
    has_given_up: bool,
    reissue_cost: u64,
    distinct_keywords: usize,
}

struct Request {
    /// What it may still spend.
    grant: Grant,
    /// What it has taken of the shared part.
    shared_drawn: u64,
    spent: u64,
}

/// Names a request to its epoch's [`Budget`].
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct Payer(usize);

impl Budget {
    /// If the epoch turns out to cost more than `patience`, the budget [gives up](Self::has_given_up).
    pub fn new(reserve: u64, patience: u64) -> Budget {
        let shared = reserve / 3;
        Budget {
            shared,
            shared_left: shared,
            open_left: reserve - shared,
            requests: Vec::new(),
            patience,
            has_given_up: false,
            reissue_cost: 0,
            distinct_keywords: 0,
        }
    }

    /// Adds a request. All are added before any spends.
    pub fn admit(&mut self, grant: Grant) -> Payer {
        let grant = Grant { max_draw: grant.max_draw.min(self.open_left), ..grant };
        self.requests.push(Request { grant, shared_drawn: 0, spent: 0 });
        Payer(self.requests.len() - 1)
    }

    /// Whether the outcomes are void, and the epoch has to be begun again with more patience.
    pub fn has_given_up(&self) -> bool {
        self.has_given_up
    }

    /// The most that a request's next item may cost.
    pub(super) fn available(&self, payer: Payer) -> u64 {
        self.affordable(payer).min(self.patience)
    }

    /// See [`Grant::outgrown`].
    pub(super) fn for_outgrown(&self, payer: Payer) -> Option<u64> {
        self.requests[payer.0].grant.outgrown.0
    }

    fn affordable(&self, payer: Payer) -> u64 {
        let Grant { allowance, max_draw, .. } = self.requests[payer.0].grant;
        allowance.saturating_add(max_draw.min(self.share_left(payer) + self.open_left))
    }

    fn share_left(&self, Payer(place): Payer) -> u64 {
        let share = self.shared / (self.requests.len() as u64).min(MAX_SHARES);
        (share - self.requests[place].shared_drawn).min(self.shared_left)
    }

    /// Pays for work that has been done, whether or not its item succeeded.
    pub(super) fn spend(&mut self, payer: Payer, cost: u64) {
        let share_left = self.share_left(payer);
        let Request { grant, shared_drawn, spent } = &mut self.requests[payer.0];
        *spent += cost;
        let drawn = cost.saturating_sub(grant.allowance);
        grant.allowance -= cost - drawn;
        grant.max_draw = grant.max_draw.saturating_sub(drawn);

        let of_share = drawn.min(share_left);
        *shared_drawn += of_share;
        self.shared_left -= of_share;
        self.open_left = self.open_left.saturating_sub(drawn - of_share);
        self.patience = self.patience.saturating_sub(cost);
    }

    pub(super) fn spent(&self, Payer(place): Payer) -> u64 {
        self.requests[place].spent
    }

    /// What each request has spent, in the order of their admission.
    pub(super) fn spent_by_each(&self) -> impl Iterator<Item = u64> {
        self.requests.iter().map(|request| request.spent)
    }

    /// The price of so many more keywords that were new to their groups' columns.
    pub(super) fn add_distinct_keywords(&mut self, count: usize) -> u64 {
        let before = self.cost_of_distinct_keywords();
        self.distinct_keywords += count;
        (self.cost_of_distinct_keywords() - before) as u64
    }

    pub(super) fn cost_of_distinct_keywords(&self) -> usize {
        DISTINCT_KEYWORD * self.distinct_keywords.saturating_sub(FREE_DISTINCT_KEYWORDS)
    }

    /// Fails an item that costs more than is [available](Self::available). The request's later items then fail too, so
    /// that a client which sends them again finds its writes to a document in their order.
    pub(super) fn refuse(&mut self, payer: Payer) -> Error {
        if self.patience < self.affordable(payer) {
            self.has_given_up = true;
        }
        self.requests[payer.0].grant = Grant::default();
        // These words are part of the results that replicas compare.
        ErrorKind::NoRoom.because("not applied: too much work for one epoch; send smaller bulks")
    }

    pub(super) fn admit_reissue(&mut self, cost: u64) -> Result<(), Error> {
        if self.reissue_cost >= MAX_REISSUE_COST {
            return Err(ErrorKind::Overloaded.because("this epoch has reissued enough"));
        }
        self.reissue_cost += cost;
        Ok(())
    }
}

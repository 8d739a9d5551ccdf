//! Shares out what one epoch may cost at one partition. [`epochal_model::cost`] has the amounts.

use epochal_model::{Error, ErrorKind, cost::Grant};

/// Reissues are housekeeping, which clients' writes should hardly notice. One is let in whatever it costs.
const MAX_REISSUE_COST: u64 = 24_000_000;

/// What is left for the rest of an epoch.
pub struct Budget {
    reserve: u64,
    /// The most that one request may take of the reserve, so that it leaves some for the others.
    max_draw: u64,
    /// What each may still spend.
    requests: Vec<Grant>,
    /// What the caller is willing to spend just now. Unlike the rest, it has no effect on any outcome.
    patience: u64,
    has_given_up: bool,
    reissue_cost: u64,
}

/// Names a request to its epoch's [`Budget`].
#[derive(Clone, Copy)]
pub struct Payer(usize);

impl Budget {
    /// If the epoch turns out to cost more than `patience`, the budget [gives up](Self::has_given_up).
    pub fn new(reserve: u64, patience: u64) -> Budget {
        let max_draw = reserve / 3 * 2;
        Budget { reserve, max_draw, requests: Vec::new(), patience, has_given_up: false, reissue_cost: 0 }
    }

    /// Adds a request.
    pub fn admit(&mut self, grant: Grant) -> Payer {
        self.requests.push(Grant { max_draw: grant.max_draw.min(self.max_draw), ..grant });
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

    fn affordable(&self, Payer(place): Payer) -> u64 {
        let Grant { allowance, max_draw } = self.requests[place];
        allowance.saturating_add(max_draw.min(self.reserve))
    }

    /// Pays for work that has been done, whether or not its item succeeded.
    pub(super) fn spend(&mut self, Payer(place): Payer, cost: u64) {
        let request = &mut self.requests[place];
        let drawn = cost.saturating_sub(request.allowance);
        request.allowance -= cost - drawn;
        request.max_draw = request.max_draw.saturating_sub(drawn);
        self.reserve = self.reserve.saturating_sub(drawn);
        self.patience = self.patience.saturating_sub(cost);
    }

    /// Fails an item that costs more than is [available](Self::available). The request's later items then fail too, so
    /// that a client which sends them again finds its writes to a document in their order.
    pub(super) fn refuse(&mut self, payer: Payer) -> Error {
        if self.patience < self.affordable(payer) {
            self.has_given_up = true;
        }
        self.requests[payer.0] = Grant { allowance: 0, max_draw: 0 };
        ErrorKind::OverBudget.because("not applied: too much work for one epoch; send smaller bulks")
    }

    pub(super) fn admit_reissue(&mut self, cost: u64) -> Result<(), Error> {
        if self.reissue_cost >= MAX_REISSUE_COST {
            return Err(ErrorKind::Overloaded.because("this epoch has reissued enough"));
        }
        self.reissue_cost += cost;
        Ok(())
    }
}

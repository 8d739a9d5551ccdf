//! Shares out what one epoch may cost at one partition. [`epochal_model::cost`] has the amounts.

use crate::chunks::MAX_CHUNKS;
use crate::prices::{COLUMN, Columns, DISTINCT_KEYWORD, FREE_COLUMNS, FREE_DISTINCT_KEYWORDS};
use epochal_model::cost::{Grant, MAX_DOCUMENT_COST};
use epochal_model::{Error, ErrorKind};

/// Reissues are housekeeping, which clients' writes should hardly notice. One is let in whatever it costs.
const MAX_REISSUE_COST: u64 = 24_000_000;

/// With more requests than this, each still has this fraction of the shared part, for as long as that lasts.
const MAX_SHARES: u64 = 128;

/// A speculation must stop short of the limit for a document, beyond which some work is not metered.
const MAX_SPECULATIVE_ITEM: u64 = MAX_DOCUMENT_COST / 16;

/// What is left for the rest of an epoch.
///
/// Its reserve has two parts. A third is shared out equally, so that costly requests cannot starve one that needs only
/// a little more than its allowance. The rest goes to whoever comes first.
#[derive(Clone)]
pub struct Budget {
    /// The whole of the shared part.
    shared: u64,
    shared_left: u64,
    /// Of the other part.
    open_left: u64,
    requests: Vec<Request>,
    /// What the caller is willing to spend just now. Unlike the rest, it has no effect on any outcome.
    max_cost: u64,
    has_given_up: bool,
    reissue_cost: u64,
    distinct_keywords: usize,
    /// How many more of those cost nothing.
    free_keywords: usize,
    chunks: usize,
    /// Those of the widest chunk of the index in hand.
    widest: Option<Columns>,
    /// How many more columns cost nothing.
    free_columns: usize,
    cost_of_columns: usize,
    /// Only a [speculative](Self::speculative) budget keeps them.
    bills: Option<Vec<Bill>>,
}

/// What one item has cost, whether or not it succeeded.
#[derive(Clone, Copy)]
pub(crate) struct Bill {
    pub payer: Payer,
    /// With this much [available](Budget::available), or any more, it comes out the same.
    pub needed: u64,
    pub cost: u64,
    /// So much of that is not taken from its request.
    pub prepaid: u64,
    /// How many of its keywords were new to their groups' columns. That is known too late to refuse the item, but counts
    /// against the request's later ones.
    pub distinct_keywords: usize,
    /// Those that it has added count likewise.
    pub columns: Option<Columns>,
}

#[derive(Clone)]
struct Request {
    /// What it may still spend.
    grant: Grant,
    /// What it has taken of the shared part.
    shared_drawn: u64,
    spent: u64,
}

/// What a [`Grant`] says of outgrown documents.
#[derive(Clone, Copy)]
pub(crate) struct ForOutgrown {
    pub granted: u64,
    pub is_beside_writes: bool,
}

impl ForOutgrown {
    pub fn of(Grant { outgrown, is_beside_writes, .. }: Grant) -> Option<ForOutgrown> {
        outgrown.0.map(|granted| ForOutgrown { granted, is_beside_writes: is_beside_writes.0 })
    }
}

/// Names a request to its epoch's [`Budget`].
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct Payer(usize);

impl Budget {
    /// If the epoch turns out to cost more than `max_cost`, the budget [gives up](Self::has_given_up).
    pub fn new(reserve: u64, max_cost: u64) -> Budget {
        let shared = reserve / 3;
        Budget {
            shared,
            shared_left: shared,
            open_left: reserve - shared,
            requests: Vec::new(),
            max_cost,
            has_given_up: false,
            reissue_cost: 0,
            distinct_keywords: 0,
            free_keywords: FREE_DISTINCT_KEYWORDS,
            chunks: 1,
            widest: None,
            free_columns: FREE_COLUMNS,
            cost_of_columns: 0,
            bills: None,
        }
    }

    /// One for the same requests that refuses nothing, unless it gives up. It is not for reissues.
    pub(crate) fn speculative(&self, max_cost: u64) -> Budget {
        let request = Request { grant: Grant { allowance: u64::MAX, ..Grant::default() }, shared_drawn: 0, spent: 0 };
        Budget { requests: vec![request; self.requests.len()], bills: Some(Vec::new()), ..Budget::new(0, max_cost) }
    }

    /// Pays for all that was done on a speculative budget, or for nothing if any item would have come out otherwise.
    pub(crate) fn pay_for(&mut self, speculative: &Budget) -> bool {
        let mut after = self.clone();
        for bill in speculative.bills.iter().flatten() {
            if after.has_given_up || bill.needed > after.available(bill.payer, bill.prepaid) {
                return false;
            }
            after.pay(*bill);
        }
        *self = after;
        true
    }

    /// Keywords are counted anew in each chunk, so more of them are free.
    pub(crate) fn begin_another_chunk(&mut self) {
        if self.chunks < MAX_CHUNKS {
            self.chunks += 1;
            self.free_keywords += FREE_DISTINCT_KEYWORDS;
        }
    }

    /// The most that all requests together can still spend.
    pub(crate) fn left(&self) -> u64 {
        let sum = |part: fn(&Grant) -> u64| self.requests.iter().map(|it| part(&it.grant)).fold(0, u64::saturating_add);
        let of_reserve = sum(|grant| grant.max_draw).min(self.shared_left + self.open_left);
        sum(|grant| grant.allowance).saturating_add(of_reserve).min(self.max_cost)
    }

    /// Adds a request. All are added before any spends.
    pub fn admit(&mut self, grant: Grant) -> Payer {
        let grant = Grant { max_draw: grant.max_draw.min(self.open_left), ..grant };
        self.requests.push(Request { grant, shared_drawn: 0, spent: 0 });
        Payer(self.requests.len() - 1)
    }

    /// Whether the outcomes are void, and the epoch has to be begun again with a higher limit.
    pub fn has_given_up(&self) -> bool {
        self.has_given_up
    }

    /// The most that a request's next item may cost, if so much is [prepaid](epochal_model::Prepaid).
    pub(crate) fn available(&self, payer: Payer, prepaid: u64) -> u64 {
        self.max_cost.min(if self.bills.is_some() { MAX_SPECULATIVE_ITEM } else { self.affordable(payer, prepaid) })
    }

    /// See [`Grant::outgrown`].
    pub(crate) fn for_outgrown(&self, payer: Payer) -> Option<ForOutgrown> {
        ForOutgrown::of(self.requests[payer.0].grant)
    }

    fn affordable(&self, payer: Payer, prepaid: u64) -> u64 {
        let Grant { allowance, max_draw, .. } = self.requests[payer.0].grant;
        allowance.saturating_add(prepaid).saturating_add(max_draw.min(self.share_left(payer) + self.open_left))
    }

    fn share_left(&self, Payer(place): Payer) -> u64 {
        let share = self.shared / (self.requests.len() as u64).min(MAX_SHARES);
        (share - self.requests[place].shared_drawn).min(self.shared_left)
    }

    /// Pays for work that has been done.
    pub(crate) fn pay(&mut self, bill: Bill) {
        if let Some(bills) = &mut self.bills {
            bills.push(bill);
        }
        let free_keywords = bill.distinct_keywords.min(self.free_keywords);
        self.free_keywords -= free_keywords;
        self.distinct_keywords += bill.distinct_keywords;
        let of_keywords = DISTINCT_KEYWORD * (bill.distinct_keywords - free_keywords);
        let of_columns = bill.columns.map_or(0, |columns| self.add_columns(columns));
        let (payer, cost) = (bill.payer, bill.cost + (of_keywords + of_columns) as u64);

        let share_left = self.share_left(payer);
        let Request { grant, shared_drawn, spent } = &mut self.requests[payer.0];
        *spent += cost;
        let owed = cost.saturating_sub(bill.prepaid);
        let drawn = owed.saturating_sub(grant.allowance);
        grant.allowance -= owed - drawn;
        grant.max_draw = grant.max_draw.saturating_sub(drawn);

        let of_share = drawn.min(share_left);
        *shared_drawn += of_share;
        self.shared_left -= of_share;
        self.open_left = self.open_left.saturating_sub(drawn - of_share);
        self.max_cost = self.max_cost.saturating_sub(cost);
    }

    /// Gives the cost of those that the epoch did not have yet.
    fn add_columns(&mut self, columns: Columns) -> usize {
        let known = self.widest.filter(|widest| widest.index == columns.index).map_or(0, |widest| widest.count);
        let new = columns.count.saturating_sub(known);
        self.widest = Some(Columns { count: known + new, ..columns });
        let free = new.min(self.free_columns);
        self.free_columns -= free;
        let cost = COLUMN * columns.groups * (new - free);
        self.cost_of_columns += cost;
        cost
    }

    /// What the epoch's columns have been charged, which is about their memory.
    pub fn cost_of_columns(&self) -> usize {
        self.cost_of_columns
    }

    /// What one request has spent.
    pub fn spent(&self, Payer(place): Payer) -> u64 {
        self.requests[place].spent
    }

    /// What each request has spent, in the order of their admission.
    pub fn spent_by_each(&self) -> impl Iterator<Item = u64> {
        self.requests.iter().map(|request| request.spent)
    }

    /// What the keywords would cost if no more were free than in one chunk.
    pub fn cost_of_distinct_keywords(&self) -> usize {
        DISTINCT_KEYWORD * self.distinct_keywords.saturating_sub(FREE_DISTINCT_KEYWORDS)
    }

    /// Fails an item that costs more than is [available](Self::available). The request's later items then fail too, so
    /// that a client which sends them again finds its writes to a document in their order. One that is prepaid does not,
    /// but then the earlier writes to its document are prepaid too.
    pub(crate) fn refuse(&mut self, payer: Payer, prepaid: u64) -> Error {
        if self.max_cost < self.affordable(payer, prepaid) || self.bills.is_some() {
            self.has_given_up = true;
        }
        self.requests[payer.0].grant = Grant::default();
        // These words are part of the results that replicas compare.
        ErrorKind::NoRoom.because("not applied: too much work for one epoch; send smaller bulks")
    }

    pub(crate) fn admit_reissue(&mut self, cost: u64) -> Result<(), Error> {
        if self.reissue_cost >= MAX_REISSUE_COST {
            return Err(ErrorKind::Overloaded.because("this epoch has reissued enough"));
        }
        self.reissue_cost += cost;
        Ok(())
    }
}

#[test]
fn the_columns_of_many_wide_indexes_are_paid_for_and_those_of_one_are_not() {
    let cost = |indexes: &[u32], count| {
        let mut budget = Budget::new(0, u64::MAX);
        let payer = budget.admit(Grant::default());
        for &index in indexes {
            let columns = Some(Columns { index: epochal_model::IndexId(index), count, groups: 4 });
            budget.pay(Bill { payer, needed: 0, cost: 0, prepaid: 0, distinct_keywords: 0, columns });
        }
        budget.spent(payer)
    };
    assert_eq!(cost(&[1; 256], 9000), 0);
    assert!(cost(&Vec::from_iter(0..256), 500) > 256 * 500 * 4 * 1000);
}

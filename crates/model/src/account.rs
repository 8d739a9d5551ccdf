//! Meters the memory that requests take.
//!
//! Limits on what a request *is* cannot bound what it *makes*, since its parts multiply. So whoever is about to make
//! something for a request charges its [`Account`] first, and all accounts of a node draw on one [`Pool`].

use crate::{Error, ErrorKind, Quota};
use std::sync::atomic::{AtomicIsize, AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};

/// [`Quota::Requests`] pays for this much of each request, so most never touch the pool.
const FREE_BYTES: usize = 32 << 10;
/// Accounts draw on the pool in multiples of this.
const CHUNK_BYTES: usize = 64 << 10;
/// A request with more than this is large. The last eighth of the pool is kept for the others.
const SMALL_BYTES: usize = 1 << 20;
/// One of several [`Holder`]s may have so many times what is still free, so that it always leaves some.
pub const MAX_HELD_FOR_EACH_FREE: usize = 3;

/// A search has up to four costly steps under way. If they could fill the pool between them, it would be told to try
/// again for ever, and never that it is too large.
const MAX_STEPS_IN_A_POOL: usize = 5;

/// A gateway may have hundreds of short steps under way, and nothing charges for their replies while those are in
/// transit.
const MAX_SHORT_STEP_BYTES: usize = 2 << 20;

/// Unread answers may take one of so many parts of the pool, for each holder. Only their clients decide when that is free again.
const UNREAD_SHARE_DIVISOR: usize = 3;

/// The memory that all of a node's requests share.
#[derive(Debug)]
pub struct Pool {
    /// The budget of the whole process.
    budget: usize,
    capacity: usize,
    drawn: Drawn,
    /// The unread answers that have no holder.
    unread: Drawn,
    /// How far large requests may fill it just now.
    ceiling: AtomicUsize,
    /// What the process really has, once it has been measured.
    resident_bytes: AtomicUsize,
}

impl Pool {
    /// For a node with a budget of so many bytes.
    pub fn new(budget: usize) -> Arc<Pool> {
        let capacity = Quota::Accounts.of(budget);
        let pool = Pool {
            budget,
            capacity,
            drawn: Drawn::default(),
            unread: Drawn::default(),
            ceiling: 0.into(),
            resident_bytes: usize::MAX.into(),
        };
        pool.ceiling.store(pool.max_for_one(), Relaxed);
        Arc::new(pool)
    }

    /// An account for one request.
    pub fn open(self: &Arc<Pool>) -> Account {
        self.open_up_to(self.max_for_one())
    }

    /// An account for one step of a search, on a replica. A short one that is over its budget is sent again as a long
    /// one.
    pub fn open_for_step(self: &Arc<Pool>, is_long: bool) -> Account {
        self.open_up_to(if is_long { self.max_for_one() / MAX_STEPS_IN_A_POOL } else { MAX_SHORT_STEP_BYTES })
    }

    fn open_up_to(self: &Arc<Pool>, max_bytes: usize) -> Account {
        let request = Balance {
            pool: self.clone(),
            max_bytes,
            withheld: OnceLock::new(),
            holder: OnceLock::new(),
            bytes: AtomicUsize::new(0),
        };
        Account { request: Arc::new(request), charged: AtomicUsize::new(0), max_charged: usize::MAX }
    }

    /// How many bytes accounts have drawn.
    pub fn drawn(&self) -> usize {
        self.drawn.get()
    }

    /// Takes note of how much memory the process really has. Charges are estimates, and requests are not all that a
    /// node holds, so large requests get only what is left of the budget.
    pub fn observe(&self, resident_bytes: usize) {
        let room = (self.drawn() + self.budget).saturating_sub(resident_bytes);
        // A node that has outgrown its budget for other reasons must still take a modest bulk.
        self.ceiling.store(room.clamp(self.capacity / 4, self.max_for_one()), Relaxed);
        self.resident_bytes.store(resident_bytes, Relaxed);
    }

    /// Whether the process has been measured, and is far from its budget.
    pub fn has_memory_to_spare(&self) -> bool {
        self.resident_bytes.load(Relaxed) < crate::memory::mark_of_plenty(self.budget)
    }

    fn max_for_one(&self) -> usize {
        self.capacity / 8 * 7
    }
}

/// One of several clients that share a pool, such as those with the same API key.
#[derive(Clone, Debug, Default)]
pub struct Holder(Arc<Holdings>);

#[derive(Debug, Default)]
struct Holdings {
    drawn: Drawn,
    unread: Drawn,
}

/// Bytes. They are signed, since one thread may give a chunk back a moment before another has drawn it.
#[derive(Debug, Default)]
struct Drawn(AtomicIsize);

impl Drawn {
    fn get(&self) -> usize {
        self.0.load(Relaxed).max(0) as usize
    }
}

/// What all the parts of one request have been charged.
#[derive(Debug)]
struct Balance {
    pool: Arc<Pool>,
    max_bytes: usize,
    /// It is refused so many bytes early. See [`Account::blur_limit`].
    withheld: OnceLock<usize>,
    holder: OnceLock<Holder>,
    bytes: AtomicUsize,
}

impl Balance {
    /// Draws on the pool, or gives back to it, as a change of the balance requires. Tells whether it drew.
    fn settle(&self, before: usize, after: usize) -> bool {
        let change = drawn_for(after) as isize - drawn_for(before) as isize;
        if change != 0 {
            self.pool.drawn.0.fetch_add(change, Relaxed);
            if let Some(Holder(held)) = self.holder.get() {
                held.drawn.0.fetch_add(change, Relaxed);
            }
        }
        change > 0
    }

    /// The most that it could draw from an empty pool.
    fn limit(&self) -> usize {
        let alone = self.max_bytes;
        if self.holder.get().is_some() { alone / (MAX_HELD_FOR_EACH_FREE + 1) * MAX_HELD_FOR_EACH_FREE } else { alone }
    }

    fn fits_under(&self, ceiling: usize) -> bool {
        let Some(free) = ceiling.checked_sub(self.pool.drawn()) else { return false };
        self.holder.get().is_none_or(|Holder(held)| held.drawn.get() <= MAX_HELD_FOR_EACH_FREE * free)
    }

    fn unread(&self) -> &Drawn {
        self.holder.get().map_or(&self.pool.unread, |Holder(held)| &held.unread)
    }
}

/// What a request that has been charged so much has drawn from the pool.
fn drawn_for(bytes: usize) -> usize {
    bytes.saturating_sub(FREE_BYTES).next_multiple_of(CHUNK_BYTES)
}

/// The memory of one request, or of a [part](Account::part) of one. Dropping it refunds what it was charged.
#[derive(Debug)]
pub struct Account {
    request: Arc<Balance>,
    charged: AtomicUsize,
    max_charged: usize,
}

impl Account {
    /// One that refuses nothing, for tests and tools.
    pub fn unlimited() -> Account {
        Pool::new(usize::MAX / 4).open()
    }

    /// Says whose request it is, if others share the pool. This comes before any charge.
    pub fn assign_to(&self, holder: &Holder) {
        assert_eq!(self.total(), 0, "a holder must get back only what it has drawn");
        self.request.holder.get_or_init(|| holder.clone());
    }

    /// Has the request refused early, by a random part of an eighth of its limit, so that a client cannot measure what it was
    /// charged by padding it until it is refused. Only the first call counts.
    pub fn blur_limit(&self, random: u64) {
        self.request.withheld.get_or_init(|| random as usize % (self.request.limit() / 8 + 1));
    }

    /// A number for whose request it is, if others share the pool.
    pub fn holder(&self) -> Option<usize> {
        self.request.holder.get().map(|Holder(held)| Arc::as_ptr(held).addr())
    }

    /// An account for something that is freed earlier or later than the rest of the request. They share one limit.
    pub fn part(&self) -> Account {
        self.part_up_to(usize::MAX)
    }

    /// The same, but it is also over its budget once it has been charged so much itself.
    pub fn part_up_to(&self, max_charged: usize) -> Account {
        Account { request: self.request.clone(), charged: AtomicUsize::new(0), max_charged }
    }

    /// The most that a step of a search may take, on a node with as much memory as this one.
    pub fn limit_of_a_step(&self) -> usize {
        self.request.pool.max_for_one() / MAX_STEPS_IN_A_POOL
    }

    /// Asks for memory that is about to be used. A refusal charges nothing, and is [`ErrorKind::OverBudget`] if the
    /// request would not fit even alone, and otherwise [`ErrorKind::Overloaded`].
    pub fn charge(&self, bytes: usize) -> Result<(), Error> {
        let pool = &self.request.pool;
        let withheld = self.request.withheld.get().copied().unwrap_or(0);
        if drawn_for(self.total().saturating_add(bytes).min(pool.capacity)) + withheld > self.request.limit()
            || self.charged().saturating_add(bytes) > self.max_charged
        {
            return Err(ErrorKind::OverBudget.because(format!(
                "this request needs more than the {} MB that the node's --memory allows for it; ask for less at a \
                 time, or send smaller bulks",
                self.request.limit() >> 20
            )));
        }
        if !self.add(bytes) {
            return Ok(());
        }
        let ceiling = if self.is_large() { pool.ceiling.load(Relaxed) } else { pool.capacity };
        if !self.request.fits_under(ceiling.saturating_sub(withheld)) {
            self.refund(bytes);
            let reason = format!(
                "other requests are using this client's share of the {} MB that a node has for them",
                ceiling >> 20
            );
            return Err(ErrorKind::Overloaded.because(reason));
        }
        Ok(())
    }

    /// Charges or refunds this account, so that it comes to so many bytes.
    pub fn resize(&self, bytes: usize) -> Result<(), Error> {
        let charged = self.charged();
        if bytes < charged {
            self.refund(charged - bytes);
        } else if bytes > charged {
            self.charge(bytes - charged)?;
        }
        Ok(())
    }

    /// Records memory that cannot be refused, such as the results of a write that has been applied. The pool may be
    /// overdrawn by it, and then refuses others.
    pub fn overdraw(&self, bytes: usize) {
        self.add(bytes);
    }

    /// Refuses a read's large answer while its client leaves too many others unread. It could otherwise fill the pool, and
    /// keep out all bulks for as long as it liked. One answer alone always passes.
    pub fn check_answer(&self, bytes: usize) -> Result<(), Error> {
        let (unread, max) = (self.request.unread().get(), self.request.pool.capacity / UNREAD_SHARE_DIVISOR);
        if bytes <= SMALL_BYTES || unread <= SMALL_BYTES || unread + bytes <= max {
            return Ok(());
        }
        Err(ErrorKind::Overloaded
            .because(format!("{} MB of earlier answers have yet to be read by their clients", unread >> 20)))
    }

    /// Gives back all that it was charged, and holds the memory of an answer instead.
    pub fn into_unread(self, bytes: usize) -> Unread {
        let held = self.part();
        drop(self);
        held.overdraw(bytes);
        held.request.unread().0.fetch_add(bytes as isize, Relaxed);
        Unread(held)
    }

    /// Gives back some of what this account was charged.
    pub fn refund(&self, bytes: usize) {
        let charged = self.charged.fetch_sub(bytes, Relaxed);
        assert!(bytes <= charged, "an account gives back no more than it was charged");
        let before = self.request.bytes.fetch_sub(bytes, Relaxed);
        self.request.settle(before, before - bytes);
    }

    /// Takes over all that another part of the same request has been charged.
    pub fn absorb(&self, part: &Account) {
        assert!(Arc::ptr_eq(&self.request, &part.request), "only parts of one request share a balance");
        self.charged.fetch_add(part.charged.swap(0, Relaxed), Relaxed);
    }

    /// What this account has been charged, without the request's other parts.
    pub fn charged(&self) -> usize {
        self.charged.load(Relaxed)
    }

    /// What the whole request has been charged.
    pub fn total(&self) -> usize {
        self.request.bytes.load(Relaxed)
    }

    /// Whether the request holds so much that working on it takes long.
    pub fn is_large(&self) -> bool {
        self.total() > SMALL_BYTES
    }

    /// Tells whether that drew on the pool.
    fn add(&self, bytes: usize) -> bool {
        self.charged.fetch_add(bytes, Relaxed);
        let before = self.request.bytes.fetch_add(bytes, Relaxed);
        self.request.settle(before, before + bytes)
    }
}

impl Drop for Account {
    fn drop(&mut self) {
        if self.charged() > 0 {
            self.refund(self.charged());
        }
    }
}

/// The memory of an answer that waits for its client.
#[derive(Debug)]
pub struct Unread(Account);

impl Drop for Unread {
    fn drop(&mut self) {
        self.0.request.unread().0.fetch_sub(self.0.charged() as isize, Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const BUDGET: usize = 2 << 30;

    fn refusal(account: &Account, bytes: usize) -> Option<ErrorKind> {
        account.charge(bytes).err().map(|error| error.kind)
    }

    #[test]
    fn the_parts_of_a_request_share_its_limit() {
        let pool = Pool::new(BUDGET);
        let account = pool.open();
        let part = account.part();
        assert_eq!(refusal(&part, pool.capacity / 2), None);
        assert_eq!(refusal(&account, pool.capacity / 2), Some(ErrorKind::OverBudget));
        assert_eq!(refusal(&account, usize::MAX), Some(ErrorKind::OverBudget));
        drop(part);
        assert_eq!(refusal(&account, pool.capacity / 2), None);
        drop(account);
        assert_eq!(pool.drawn(), 0);
    }

    #[test]
    fn a_request_that_would_fit_alone_is_told_to_try_again_and_small_ones_pass() {
        let pool = Pool::new(BUDGET);
        let hog = pool.open();
        hog.charge(pool.max_for_one()).unwrap();
        assert_eq!(refusal(&pool.open(), 2 * SMALL_BYTES), Some(ErrorKind::Overloaded));
        assert_eq!(refusal(&pool.open(), SMALL_BYTES), None);
        hog.overdraw(pool.capacity);
        assert_eq!(refusal(&pool.open(), SMALL_BYTES), Some(ErrorKind::Overloaded));
        assert_eq!(refusal(&pool.open(), FREE_BYTES), None);
        drop(hog);
        assert_eq!(refusal(&pool.open(), 2 * SMALL_BYTES), None);
    }

    #[test]
    fn a_greedy_holder_leaves_room_for_the_next() {
        let pool = Pool::new(BUDGET);
        let take_all = |holder: &Holder, bytes| {
            let one_more = || {
                let account = pool.open();
                account.assign_to(holder);
                account.charge(bytes).ok().map(|()| account)
            };
            Vec::from_iter(std::iter::from_fn(one_more))
        };
        let greedy = Holder::default();
        let _large = take_all(&greedy, 8 << 20);
        assert!(take_all(&Holder::default(), 8 << 20).len() >= 8);
        let _small = take_all(&greedy, SMALL_BYTES);
        assert!(take_all(&Holder::default(), 8 << 20).len() >= 4);
    }

    #[test]
    fn unread_answers_keep_out_only_the_large_answers_of_their_own_holder() {
        let (pool, frozen) = (Pool::new(BUDGET), Holder::default());
        let answer = |holder: &Holder, bytes| {
            let account = pool.open();
            account.assign_to(holder);
            account.check_answer(bytes).ok().map(|()| account.into_unread(bytes))
        };
        let unread = Vec::from_iter(std::iter::from_fn(|| answer(&frozen, 8 << 20)).take(1000));
        assert!((pool.capacity / 4..=pool.capacity / 3).contains(&pool.drawn()));
        assert!(answer(&frozen, SMALL_BYTES).is_some() && answer(&Holder::default(), 8 << 20).is_some());
        drop(unread);
        assert!(answer(&frozen, pool.capacity / 2).is_some());
    }

    #[test]
    fn a_blurred_limit_refuses_early_and_does_not_tell_by_how_much() {
        let pool = Pool::new(BUDGET);
        let refusal = |random, bytes| {
            let account = pool.open();
            account.blur_limit(random);
            account.blur_limit(0);
            account.charge(bytes).err()
        };
        let limit = pool.max_for_one();
        assert_eq!((refusal(0, limit), refusal(u64::MAX, limit / 8 * 7)), (None, None));
        assert_eq!(refusal(limit as u64 / 9, limit), Some(refusal(0, 2 * limit).unwrap()));
    }

    #[test]
    fn large_requests_get_only_what_the_process_has_left() {
        let pool = Pool::new(BUDGET);
        pool.observe(BUDGET - pool.capacity / 2);
        assert_eq!(refusal(&pool.open(), pool.capacity / 2), None);
        assert_eq!(refusal(&pool.open(), pool.capacity / 4 * 3), Some(ErrorKind::Overloaded));
        pool.observe(BUDGET / 2);
        assert_eq!(refusal(&pool.open(), pool.capacity / 4 * 3), None);
    }

    #[test]
    #[expect(clippy::disallowed_methods, reason = "it tests real threads")]
    fn threads_that_share_an_account_leave_the_pool_as_they_found_it() {
        let pool = Pool::new(BUDGET);
        let account = pool.open();
        let churn = || (0..20_000).for_each(|bytes| account.part().charge(bytes * 7).unwrap_or_default());
        std::thread::scope(|scope| (0..4).for_each(|_| drop(scope.spawn(churn))));
        assert_eq!((account.total(), pool.drawn()), (0, 0));
    }
}

//! What an endpoint consults as it works: the request's account, and its deadline.

use crate::failure::Result;
use epochal_compat::ClusterVersion;
use epochal_model::{Account, Epoch, Error, WallTime};
use epochal_platform::{Deadline, in_turn};
use jiff::Timestamp;

/// Any loop whose length or yield a client can choose must consult one of these.
#[derive(Clone, Copy)]
pub struct Meter<'a> {
    /// The account that memory is charged to.
    pub account: &'a Account,
    /// When the work must stop.
    pub deadline: Deadline,
    /// What `now` means inside a read, so that all parts and pages of a search agree.
    pub now: Option<WallTime>,
    /// That of the read, if it is inside one.
    pub epoch: Epoch,
    /// The version whose rules the read goes by. Outside a read nothing is sent to another node, so it is the newest.
    pub cluster_version: ClusterVersion,
    /// Set where a query may ask for a look at the cluster.
    pub lookups: Option<&'a crate::lookups::Lookups>,
    /// A read has them, and a write gets them once it needs them.
    pub stored_scripts: Option<&'a epochal_model::StoredScripts>,
    /// Whether the query is from a client that may not see all documents.
    pub hides_documents: bool,
    /// Likewise the fields that a mapping leaves out of `_source`.
    pub hides_fields: bool,
}

impl<'a> Meter<'a> {
    /// For work outside a read.
    pub fn new(account: &'a Account, deadline: Deadline) -> Meter<'a> {
        Meter {
            account,
            deadline,
            now: None,
            epoch: Epoch(0),
            cluster_version: ClusterVersion::NEWEST,
            lookups: None,
            stored_scripts: None,
            hides_documents: false,
            hides_fields: false,
        }
    }

    /// A meter without limits, for tests.
    pub fn unlimited() -> Meter<'static> {
        static ACCOUNT: std::sync::LazyLock<Account> = std::sync::LazyLock::new(Account::unlimited);
        Meter::new(&ACCOUNT, Deadline::after(std::time::Duration::MAX))
    }

    /// The same deadline, with charges going to a part of the account.
    pub fn on(self, part: &'a Account) -> Meter<'a> {
        Meter { account: part, ..self }
    }

    /// What `now` means to the request, in milliseconds since 1970.
    pub fn now(self) -> i64 {
        self.now.map_or_else(|| Timestamp::now().as_millisecond(), |now| now.0)
    }

    /// Asks leave to go on, and to take so many more bytes.
    pub fn spend(self, bytes: usize) -> Result<()> {
        self.check_time()?;
        Ok(self.account.charge(bytes)?)
    }

    /// Runs work that is like scanning so many bytes, and that a small request can make very long.
    pub fn in_turn<T>(self, bytes: usize, work: impl FnOnce() -> T) -> Result<T> {
        in_turn(bytes, self.account.holder(), || self.deadline.left(), work)
            .ok_or_else(|| Error::without_a_turn(self.deadline.has_passed()).into())
    }

    /// Fails once the deadline has passed.
    pub fn check_time(self) -> Result<()> {
        if self.deadline.has_passed() {
            return Err(Error::timed_out().into());
        }
        Ok(())
    }
}

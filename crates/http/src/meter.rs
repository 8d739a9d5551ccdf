//! What an endpoint consults as it works: the request's account, and its deadline.

use crate::failure::Result;
use epochal_gateway::Reader;
use epochal_model::{Account, ErrorKind};
use epochal_platform::Deadline;

/// Any loop whose length or yield a client can choose must consult one of these.
#[derive(Clone, Copy)]
pub struct Meter<'a> {
    pub account: &'a Account,
    pub deadline: Deadline,
}

impl<'a> Meter<'a> {
    /// For work inside a read, whose charges are refunded if it has to start again.
    pub fn of(reader: &'a Reader) -> Meter<'a> {
        Meter { account: reader.account(), deadline: reader.deadline() }
    }

    #[cfg(test)]
    pub fn unlimited() -> Meter<'static> {
        static ACCOUNT: std::sync::LazyLock<Account> = std::sync::LazyLock::new(Account::unlimited);
        Meter { account: &ACCOUNT, deadline: Deadline::after(std::time::Duration::MAX) }
    }

    /// The same deadline, with charges going to a part of the account.
    pub fn on<'b>(self, part: &'b Account) -> Meter<'b> {
        Meter { account: part, deadline: self.deadline }
    }

    /// Asks leave to go on, and to take so many more bytes.
    pub fn spend(self, bytes: usize) -> Result<()> {
        self.check_time()?;
        Ok(self.account.charge(bytes)?)
    }

    pub fn check_time(self) -> Result<()> {
        if self.deadline.has_passed() {
            let reason = "the request's [timeout] ran out while this gateway was working on it, and it had no effect";
            return Err(ErrorKind::Unavailable.because(reason).into());
        }
        Ok(())
    }
}

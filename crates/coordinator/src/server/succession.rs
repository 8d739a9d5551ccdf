//! Keeps a member that has been replaced, but still runs, out of every majority that makes a read fresh.
//!
//! It may have its successor's name and address, and know nothing of it. So each watermark has the [`Tenures`] of the seats, and a
//! gateway counts two answers together only if they agree about both of their members. A successor is not announced to a peer whose
//! seat is vacant, so a member agrees with no peer that it knows to have no vote.

use super::Coordinator;
use crate::Joined;
use epochal_consensus::{Tenure, Tenures};

impl Coordinator {
    /// Tells the member that its process has registered. Until then it gives nobody a watermark: its own log cannot say how much
    /// had been sealed before the restart, and nor can a leader that may have been deposed.
    pub fn rejoined(&self, &Joined { incarnation, sealed, .. }: &Joined) {
        if self.incarnation.set(incarnation).is_ok() {
            self.consensus.admit();
            self.ledger.rejoin_at(sealed);
        }
    }

    /// What goes with a watermark that was reached under this tenure. `None` unless that is still the member's.
    pub(super) fn tenures(&self, own: Tenure) -> Option<Tenures> {
        let mut tenures = self.consensus.tenures_while_holding(own)?;
        if let Some(seat) = self.consensus.seating().excluded() {
            if seat == self.me {
                return None;
            }
            tenures.0[seat] = Tenure::NOBODY;
        }
        Some(tenures)
    }
}

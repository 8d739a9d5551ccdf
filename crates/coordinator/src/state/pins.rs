//! Opens, renews and closes pins. Their deadlines are in log time, so every member expires them in the same epoch.

use super::State;
use crate::catalog::{Pin, PinInfo, is_fair};
use crate::proposal::Outcome;
use epochal_compat::Since;
use epochal_model::{Application, Epoch, Error, ErrorKind, IndexId, LogTime, WallTime};
use std::{collections::BTreeSet, sync::Arc, time::Duration};

/// Clients may have this many open, and gateways as many again for their own reads.
pub(super) const MAX_PINS: usize = 300;
/// So many of the clients' are for the default application alone.
const RESERVED_PINS: usize = 20;
/// A client's pin lasts no longer until it is first renewed, since its id may never have reached anybody.
pub const UNCLAIMED_PIN_LIFE: Duration = Duration::from_secs(30);
/// Of the attachments of all pins.
pub(super) const MAX_ATTACHED_BYTES: usize = 16 << 20;
/// How long new pins are refused after a replica has asked for that.
pub const PIN_REFUSAL: Duration = Duration::from_secs(10);
/// A pin outlives its keep-alive by this, so that one renewal stands for the uses that follow soon after.
pub const PIN_GRACE: Duration = Duration::from_millis(1500);

impl State {
    pub(super) fn open_pin(
        &mut self,
        index: Option<&str>,
        is_of_scroll: bool,
        keep_alive: Duration,
        token: u64,
        opened: Option<WallTime>,
        (holder, owner): (Option<Application>, Option<u64>),
    ) -> Result<Outcome, Error> {
        let point = self.point_to_pin()?;
        let epoch = point.map_or(self.sealed, |point| point.epoch);
        let index = index.map(|name| self.catalog.index_at(name, epoch)).transpose()?.map(|index| index.id);
        self.add_pin(PinInfo {
            pin: Pin { epoch, token },
            index,
            keep_alive,
            opened: Since(opened),
            is_of_scroll: Since(is_of_scroll),
            holder: Since(holder),
            owner: Since(owner),
            source_epoch: Since(
                point.map(|point| point.source_epoch).or(self.catalog.replication.0.fenced.and(Some(epoch))),
            ),
        })
    }

    pub(super) fn pin_present(&mut self, keep_alive: Duration, token: u64) -> Result<Outcome, Error> {
        let (pin, (index, opened, is_of_scroll, holder, owner, source_epoch)) =
            (Pin { epoch: self.sealed, token }, Default::default());
        self.add_pin(PinInfo { pin, index, keep_alive, opened, is_of_scroll, holder, owner, source_epoch })
    }

    fn add_pin(
        &mut self,
        info @ PinInfo { pin, keep_alive, holder: Since(holder), owner: Since(owner), .. }: PinInfo,
    ) -> Result<Outcome, Error> {
        let is_clients = info.is_clients();
        // A gateway's own pin lasts for one read, which clients' pins must not be able to deny its answer.
        if let Some((set, _)) = self.pin_refusal.filter(|&(_, until)| is_clients && self.time() < until) {
            let reason = format!("the old versions that points in time keep press on the space of {set}; close some");
            return Err(ErrorKind::Overloaded.because(reason));
        }
        let open = self.catalog.pins.iter().filter(|info| info.is_clients() == is_clients).count();
        if open >= MAX_PINS {
            return Err(ErrorKind::Overloaded.because(format!("{MAX_PINS} points in time are open; close some")));
        }
        let own = self.catalog.pins.iter().filter(|info| (info.holder.0, info.owner.0) == (holder, owner)).count();
        let (left, has_share) = (MAX_PINS - open - 1, holder.is_some() || owner.is_some());
        if holder.is_some() && left < RESERVED_PINS || has_share && !is_fair(own + 1, left) {
            let who = if holder.is_some() { "application" } else { "API key" };
            let reason = format!("this {who} has {own} points in time, which is its whole share; close some");
            return Err(ErrorKind::Overloaded.because(reason));
        }
        let life = if is_clients { keep_alive.min(UNCLAIMED_PIN_LIFE) } else { keep_alive };
        self.pin_deadlines.insert(pin, self.time() + life + PIN_GRACE);
        self.edit_catalog().pins.push(info);
        Ok(Outcome::Opened(pin))
    }

    /// Has the writes by a query that read an index go on reading it after it has been deleted.
    pub(super) fn let_pins_of_tasks_outlive(&mut self, index: IndexId) {
        let mut pins = Vec::new();
        for info in &mut self.edit_catalog().pins {
            if info.index == Some(index) && info.pin.chooses_writes() {
                (info.index, info.is_of_scroll) = (None, Since(true));
                pins.push(info.pin);
            }
        }
        for pin in pins {
            self.kept_by_pins.0.entry(pin).and_modify(|kept| kept.push(index));
        }
    }

    pub(super) fn attach(&mut self, pin: Pin, text: Arc<str>) -> Result<Outcome, Error> {
        if self.catalog.pin(pin).is_none_or(|info| !info.is_clients()) {
            return Err(ErrorKind::PinMissing.because("the point in time has ended"));
        }
        let taken: usize = self.attachments.0.values().map(|text| text.len()).sum();
        // As at most half of what is free may be taken, large ones always leave room for smaller ones.
        if taken + 2 * text.len() > MAX_ATTACHED_BYTES {
            return Err(ErrorKind::Overloaded.because("there is no room for the search of another scroll"));
        }
        self.attachments.0.entry(pin).or_insert(text);
        Ok(Outcome::Done)
    }

    pub(super) fn slice_by_id(&mut self, mut indexes: Vec<IndexId>) -> Outcome {
        indexes.retain(|&id| self.catalog.may_have_old_slices(id));
        if !indexes.is_empty() {
            Arc::make_mut(&mut self.edit_catalog().sliced_by_id.0).extend(indexes);
        }
        Outcome::Done
    }

    pub fn attachment(&self, pin: Pin) -> Option<Arc<str>> {
        self.attachments.0.get(&pin).cloned()
    }

    /// Keeps a pin open for at least this long from now, and tells whether it was still open.
    pub fn renew(&mut self, pin: Pin, keep_alive: Duration) -> bool {
        let open = self.pin_deadlines.contains_key(&pin);
        if open {
            let longest = self.renewals.entry(pin).or_default();
            *longest = keep_alive.max(*longest);
        }
        open
    }

    /// Whether a pin has been opened, and is now closed or past its deadline with no renewal on record.
    pub fn is_overdue(&self, pin: Pin) -> bool {
        let is_in_time = self.pin_deadlines.get(&pin).map(|&it| it >= self.time() || self.renewals.contains_key(&pin));
        !is_in_time.unwrap_or(pin.epoch > self.sealed)
    }

    /// Whether some pin is open only because its expiry has yet to be confirmed.
    pub fn has_overdue_pins(&self) -> bool {
        self.pin_deadlines.values().any(|&deadline| deadline < self.time())
    }

    /// Turns the renewals since the last seal into deadlines.
    pub(super) fn apply_renewals(&mut self) {
        for (pin, keep_alive) in std::mem::take(&mut self.renewals) {
            self.prolong_pin(pin, keep_alive);
        }
    }

    pub(super) fn prolong_pin(&mut self, pin: Pin, keep_alive: Duration) {
        let renewed = self.time() + keep_alive + PIN_GRACE;
        self.pin_deadlines.entry(pin).and_modify(|deadline| *deadline = renewed.max(*deadline));
    }

    /// Leaves a backup's pin alone, and tells of it what it would of one that is not open.
    pub(super) fn close_point_in_time(&mut self, pin: Pin) -> bool {
        self.catalog.pin(pin).is_some_and(PinInfo::is_clients) && self.close_pin(pin)
    }

    /// Tells whether the pin was open.
    pub(super) fn close_pin(&mut self, pin: Pin) -> bool {
        let open = self.pin_deadlines.remove(&pin).is_some();
        if open {
            self.attachments.0.remove(&pin);
            self.kept_by_pins.0.remove(&pin);
            self.edit_catalog().pins.retain(|info| info.pin != pin);
        }
        open
    }

    pub(super) fn close_expired_pins(&mut self, confirmed: LogTime) {
        let expired = self.pin_deadlines.iter().filter(|&(_, &deadline)| deadline < confirmed).map(|(&pin, _)| pin);
        for pin in expired.collect::<Vec<_>>() {
            self.close_pin(pin);
        }
    }

    pub(super) fn pinned_epochs(&self) -> BTreeSet<Epoch> {
        self.pin_deadlines.keys().map(|pin| pin.epoch).chain(self.catalog.synced_epochs()).collect()
    }
}

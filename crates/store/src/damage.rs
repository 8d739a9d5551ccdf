//! Once a read has met [damage](epochal_segment::damage), the store refuses everything, and [`Store::maintain`] ends with the error.

use crate::Damage;
use crate::store::{Shared, Store};
use epochal_events::{Event, emit};

impl Store {
    /// Runs work that reads this store's snapshots, as all such work must be run. It is cut short if it meets damage, and
    /// not begun if any has been found.
    pub fn read<T>(&self, work: impl FnOnce() -> T) -> Result<T, Damage> {
        self.0.read(work)
    }

    /// The first damage that was found, if any has been.
    pub fn damage(&self) -> Option<&Damage> {
        self.0.damage.get()
    }
}

impl Shared {
    pub fn read<T>(&self, work: impl FnOnce() -> T) -> Result<T, Damage> {
        match self.damage.get() {
            Some(damage) => Err(damage.clone()),
            None => Damage::catch(work).inspect_err(|damage| {
                tracing::debug!("a read has met damage: {damage}");
                emit(Event::DamageRead);
                self.note(damage);
            }),
        }
    }

    pub fn note(&self, damage: &Damage) {
        if self.damage.set(damage.clone()).is_ok() {
            self.changed.send_replace(());
        }
    }
}

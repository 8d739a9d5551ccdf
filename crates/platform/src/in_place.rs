//! A small value that can still be saved when the disk is full, because its file is overwritten and never grows.
//!
//! ```text
//! copy | copy        each in a sector of its own:  envelope(length: u16 | value | zeros)
//! ```
//!
//! One copy is synced before the other is touched, so a power cut tears one at most. A file system that copies on write
//! needs room all the same.

use std::io;

use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::damage::{damage, is_damage};
use crate::dir::{Dir, decode_value};
use crate::envelope::Envelope;
use crate::system::File;

const IN_PLACE: Envelope = Envelope { magic: *b"EPOCHDUO", version: 1 };
const COPY_BYTES: usize = 4096;

impl Dir {
    /// Stores a value atomically and durably. Only the first call for a name needs room, and may leave `<name>.new` behind.
    pub fn save_in_place<T: Serialize>(&self, name: &str, value: &T) -> io::Result<()> {
        let copy = copy_of(value);
        // The copy that a load would take goes last.
        let order = match self.read_copies(name) {
            Ok([Some(_), _]) => [1, 0],
            Ok([None, Some(_)]) => [0, 1],
            Err(error) if error.kind() != io::ErrorKind::NotFound => return Err(error),
            _ => return self.replace(name, &copy.repeat(2)),
        };
        let file = self.open_synced(name)?;
        self.at(name, |_| {
            order.into_iter().try_for_each(|place| {
                file.overwrite((place * COPY_BYTES) as u64, &copy)?;
                file.sync()
            })
        })
    }

    /// The value of the last [`Dir::save_in_place`] that succeeded, or of a later one.
    pub fn load_in_place<T: DeserializeOwned>(&self, name: &str) -> io::Result<Option<T>> {
        let [first, second] = match self.read_copies(name) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
            copies => copies?,
        };
        self.open_synced(name)?;
        self.at(name, |_| {
            let body = first.or(second).ok_or_else(|| damage("neither copy matches its checksum"))?;
            let value = body.split_first_chunk().and_then(|(len, rest)| rest.get(..u16::from_le_bytes(*len).into()));
            decode_value(value.ok_or_else(|| damage("the value is cut short"))?).map(Some)
        })
    }

    /// Writes the file anew with this value unless both copies are intact, and tells whether it has.
    pub fn mend_in_place<T: Serialize>(&self, name: &str, value: &T) -> io::Result<bool> {
        self.remove_draft(name)?;
        match self.read_copies(name) {
            Ok([Some(_), Some(_)]) => Ok(false),
            // The sector itself may be bad.
            _ => self.replace(name, &copy_of(value).repeat(2)).map(|()| true),
        }
    }

    /// The last process may have died before a sync, and nothing must rest on what a power cut could still take back.
    fn open_synced(&self, name: &str) -> io::Result<Box<dyn File>> {
        self.sync()?;
        let file = self.open(name)?;
        self.at(name, |_| file.sync())?;
        Ok(file)
    }

    /// The bodies of those that are intact.
    fn read_copies(&self, name: &str) -> io::Result<[Option<Vec<u8>>; 2]> {
        let read = |place: usize| {
            let copy = self.read_uncached(name, (place * COPY_BYTES) as u64, COPY_BYTES);
            match copy.and_then(|copy| Ok(IN_PLACE.open(&copy)?.to_vec())) {
                Err(error) if is_damage(&error) && error.kind() != io::ErrorKind::NotFound => Ok(None),
                body => body.map(Some),
            }
        };
        Ok([read(0)?, read(1)?])
    }
}

fn copy_of<T: Serialize>(value: &T) -> Vec<u8> {
    let value = epochal_compat::encode(value);
    let mut body = [&(value.len() as u16).to_le_bytes(), &value[..]].concat();
    assert!(body.len() <= COPY_BYTES - Envelope::BYTES, "a value that is saved in place is small");
    body.resize(COPY_BYTES - Envelope::BYTES, 0);
    IN_PLACE.wrap(body)
}

#[cfg(all(test, feature = "sim"))]
mod tests {
    use crate::sim::World;

    #[test]
    fn no_series_of_crashes_on_a_full_disk_takes_a_saved_value_back() {
        for seed in 0..50 {
            World::run(seed, async |world| {
                let machine = world.machine("a");
                machine.boot().dir().save_in_place("value", &0u64).unwrap();
                machine.set_disk_room(Some(0));
                let mut saved = 0;
                for value in 1..40u64 {
                    let dir = machine.boot().dir();
                    let found: u64 = dir.load_in_place("value").unwrap().unwrap();
                    assert!((saved..value).contains(&found), "{found} is there after {saved} was saved or loaded");
                    saved = found;
                    machine.crash_after(world.below(8));
                    match dir.save_in_place("value", &value) {
                        Ok(()) => saved = value,
                        Err(error) => assert!(!machine.is_running(), "{error}"),
                    }
                    if world.below(2) == 0 {
                        machine.power_cut();
                    }
                }
                assert!(saved > 0);
            });
        }
    }

    #[test]
    fn a_flipped_bit_loses_nothing_and_is_mended() {
        for seed in 0..20 {
            World::run(seed, async |world| {
                let machine = world.machine("a");
                let dir = machine.boot().dir();
                assert_eq!(dir.load_in_place("value").unwrap(), None::<u64>);
                dir.save_in_place("value", &7u64).unwrap();
                machine.flip_bit(|_| true).unwrap();
                assert_eq!(dir.load_in_place("value").unwrap(), Some(7u64));
                assert_eq!([(); 2].map(|()| dir.mend_in_place("value", &7u64).unwrap()), [true, false]);
                assert!(machine.rotten_files().is_empty());
            });
        }
    }
}

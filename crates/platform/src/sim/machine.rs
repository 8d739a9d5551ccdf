//! A machine, and what can go wrong with it.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;

use super::disk::SimDisk;
use super::drive::{DiskCopy, Drive, ROOT};
use super::fate::Fate;
use super::network::{MachineId, Network};
use super::process::SimProcess;
use crate::{Dir, Host};

/// A disk, a place on the network, and at most one process at a time.
///
/// Faults of the disk and the network last until they are turned off, across restarts.
#[derive(Clone)]
pub struct Machine {
    hardware: Arc<Hardware>,
    process: Arc<Mutex<Option<Arc<SimProcess>>>>,
}

/// What outlives a process.
pub(super) struct Hardware {
    pub id: MachineId,
    pub name: String,
    /// Says in the log whose task is running.
    pub span: tracing::Span,
    pub fate: Arc<Fate>,
    pub network: Arc<Network>,
    pub drive: Mutex<Drive>,
    pub bad_bit: Mutex<BadBit>,
    pub fail_point: Mutex<Option<FailPoint>>,
    pub computing_time: Mutex<Duration>,
    pub wall_clock: Mutex<WallClock>,
    pub starvation: Mutex<Starvation>,
}

/// See [`Machine::starve_after`].
#[derive(Default)]
pub(super) struct Starvation {
    pub looks_left: Option<u32>,
    pub is_on_spare_cores: bool,
}

/// Shows a time since 1970, and never one before.
pub(super) struct WallClock {
    set_at: Duration,
    set_to: Duration,
    rate: i64,
}

impl WallClock {
    pub fn read_at(&self, now: Duration) -> Duration {
        let moved = (now - self.set_at) * self.rate.unsigned_abs() as u32;
        if self.rate < 0 { self.set_to.saturating_sub(moved) } else { self.set_to + moved }
    }
}

/// A bit that is flipped in the next buffers that are [exposed](Host::expose).
#[derive(Default)]
pub(super) struct BadBit {
    pub buffers_left: u32,
    /// Modulo the buffer's size.
    pub place: usize,
}

/// Where and how [`Host::fail_point`] fails.
#[derive(Clone, Debug)]
pub struct FailPoint {
    /// Its name.
    pub place: String,
    /// The number at which it fails.
    pub number: u64,
    /// What happens then.
    pub mishap: Mishap,
}

/// What happens at a [`FailPoint`].
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Mishap {
    /// It returns an error.
    Error,
    /// It panics.
    Panic,
    /// The process is killed.
    Death,
}

impl Machine {
    pub(super) fn new(name: &str, fate: Arc<Fate>, network: Arc<Network>) -> Machine {
        let id = network.add_machine(name);
        let drive = Mutex::new(Drive::new());
        let span = tracing::info_span!(parent: None, "on", machine = name);
        Machine {
            hardware: Arc::new(Hardware {
                id,
                name: name.into(),
                span,
                fate,
                network,
                drive,
                bad_bit: Mutex::default(),
                fail_point: Mutex::default(),
                computing_time: Mutex::default(),
                wall_clock: Mutex::new(WallClock { set_at: Duration::ZERO, set_to: Duration::ZERO, rate: 1 }),
                starvation: Mutex::default(),
            }),
            process: Arc::default(),
        }
    }

    pub(super) fn id(&self) -> MachineId {
        self.hardware.id
    }

    fn process(&self) -> Option<Arc<SimProcess>> {
        self.process.lock().clone().filter(|process| process.is_alive())
    }

    /// The host part of this machine's addresses.
    pub fn name(&self) -> &str {
        &self.hardware.name
    }

    /// Starts a process, after killing any that is running. Its clock has a new origin, and is off by up to 1%.
    pub fn boot(&self) -> Host {
        self.kill();
        self.hardware.network.power_on(self.id());
        let process = SimProcess::new(self.hardware.clone());
        *self.process.lock() = Some(process.clone());
        let dir = Dir::new(Arc::new(SimDisk(process.clone())), Path::new(ROOT));
        Host {
            process,
            dir,
            memory: Host::USUAL_MEMORY,
            versions: epochal_compat::Supported::BUILD,
            in_background: Default::default(),
            room_for_reading: tokio::sync::Semaphore::new(crate::host::MEBIBYTES_FOR_READING).into(),
            is_draining: Arc::default(),
            disk_claims: Default::default(),
            nodes_on_machine: Default::default(),
            damage_found: Arc::default(),
            steps: Arc::default(),
        }
    }

    /// Whether there is a process, frozen or not.
    pub fn is_running(&self) -> bool {
        self.process().is_some()
    }

    /// Waits for the current process to end.
    pub async fn stopped(&self) {
        if let Some(process) = self.process() {
            process.ended().await;
        }
    }

    /// Ends the process as `kill -9` would: its connections are reset, and its unsynced writes stay in the page cache.
    ///
    /// None of its tasks or jobs runs again. Through its handles, disk calls fail and jobs never finish.
    pub fn kill(&self) {
        if let Some(process) = self.process() {
            process.kill();
        }
    }

    /// Kills the process and loses or tears whatever was not synced. Peers hear nothing for some seconds, and cannot
    /// connect until the next boot.
    pub fn power_cut(&self) {
        self.hardware.network.power_off(self.id());
        self.kill();
        self.hardware.drive.lock().lose_power(&self.hardware.fate);
    }

    /// Lets the process change or sync its disk this many more times, and kills it at the next attempt. For a power cut
    /// at that moment, follow [`Machine::stopped`] with [`Machine::power_cut`].
    pub fn crash_after(&self, disk_operations: u64) {
        if let Some(process) = self.process() {
            process.crash_after(disk_operations);
        }
    }

    /// Stops running the process's tasks and jobs. Its clock runs on, and its kernel still accepts connections.
    pub fn freeze(&self) {
        if let Some(process) = self.process() {
            process.set_frozen(true);
        }
    }

    /// Undoes [`Machine::freeze`].
    pub fn thaw(&self) {
        if let Some(process) = self.process() {
            process.set_frozen(false);
        }
    }

    /// Has its wall clock jump, to be this far ahead of the true time.
    pub fn set_wall_clock_lead(&self, lead: Duration) {
        self.set_wall_clock(self.hardware.fate.elapsed() + lead, 1);
    }

    /// Has its wall clock jump to a time, and from there move by `rate` seconds a second. It may stand still, or run backwards.
    pub fn set_wall_clock(&self, time: Duration, rate: i64) {
        *self.hardware.wall_clock.lock() = WallClock { set_at: self.hardware.fate.elapsed(), set_to: time, rate };
    }

    /// Kills the process and empties the disk.
    pub fn wipe(&self) {
        self.restore_disk(&Drive::new().copy());
    }

    /// The files as they are now, synced or not.
    pub fn copy_disk(&self) -> DiskCopy {
        self.hardware.drive.lock().copy()
    }

    /// Kills the process and replaces the disk's contents with a copy, from any machine.
    pub fn restore_disk(&self, copy: &DiskCopy) {
        self.kill();
        self.hardware.drive.lock().restore(copy);
    }

    /// Flips a random byte of a random file, if there is one, and returns the file's path. Existing maps of it keep
    /// the old byte.
    pub fn corrupt_disk(&self) -> Option<String> {
        self.hardware.drive.lock().corrupt(&self.hardware.fate)
    }

    /// Flips a random bit in a random one of the files whose paths are `among` those wanted, and returns its path. A
    /// process that has the file mapped sees the change at once.
    pub fn flip_bit(&self, among: impl Fn(&str) -> bool) -> Option<String> {
        self.hardware.drive.lock().flip_bit(&self.hardware.fate, among)
    }

    /// Flips a bit in each of these files behind the page cache, which hides that until the power is cut.
    pub fn rot_platter(&self, among: impl Fn(&str) -> bool) {
        self.hardware.drive.lock().rot_platter(&self.hardware.fate, among);
    }

    /// The files that still have a bit which [`Machine::flip_bit`] flipped. A power cut may make it forget some.
    pub fn rotten_files(&self) -> Vec<String> {
        self.hardware.drive.lock().rotten_files()
    }

    /// Has the memory flip one and the same bit in each of the next buffers that are [exposed](Host::expose) to it.
    pub fn spoil_memory(&self, buffers: u32) {
        *self.hardware.bad_bit.lock() = BadBit { buffers_left: buffers, place: self.hardware.fate.random() as usize };
    }

    /// While set, creating a file fails, and a write fails part of the way through.
    pub fn set_disk_full(&self, full: bool) {
        self.hardware.drive.lock().full = full;
    }

    /// While set, the disk says that it has no room left, but writes still succeed.
    pub fn set_disk_nearly_full(&self, nearly_full: bool) {
        self.hardware.drive.lock().nearly_full = nearly_full;
    }

    /// While set, the disk has 16 MiB, and others have filled all but this much of it. It fills further as files grow,
    /// and empties as they go. A limit that is in force stays as it is until it is lifted.
    pub fn set_disk_room(&self, bytes: Option<u64>) {
        self.hardware.drive.lock().limit_room(bytes);
    }

    /// While set, syncs fail and make nothing durable.
    pub fn set_syncs_failing(&self, failing: bool) {
        self.hardware.drive.lock().syncs_failing = failing;
    }

    /// While set, its processes fail there each time.
    pub fn set_fail_point(&self, fail_point: Option<FailPoint>) {
        *self.hardware.fail_point.lock() = fail_point;
    }

    /// How long [`Host::take_time`] takes.
    pub fn set_computing_time(&self, time: Duration) {
        *self.hardware.computing_time.lock() = time;
    }

    /// Adds between half of this and all of it to each blocking or background job.
    pub fn set_disk_delay(&self, delay: Duration) {
        self.hardware.drive.lock().delay = delay;
    }

    /// Adds this to everything that the machine sends or receives.
    pub fn set_network_delay(&self, delay: Duration) {
        self.hardware.network.set_delay(self.id(), delay);
    }

    /// Has one job on spare cores find that it [is starved](Host::is_starved), once such jobs have looked so often in vain.
    pub fn starve_after(&self, looks: u32) {
        self.hardware.starvation.lock().looks_left = Some(looks);
    }

    /// Whether that has yet to happen.
    pub fn will_starve(&self) -> bool {
        self.hardware.starvation.lock().looks_left.is_some()
    }

    /// All that it has ever sent to other machines.
    pub fn bytes_sent(&self) -> usize {
        self.hardware.network.bytes_sent(self.id())
    }
}

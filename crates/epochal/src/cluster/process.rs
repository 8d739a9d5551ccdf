//! A detached process that later commands can find again.
//!
//! A pid alone proves nothing: it may belong to a zombie, or to a stranger by now. So the process is given its pid
//! file, locked, as its standard input. The kernel holds that lock exactly as long as the process has files open.

use anyhow::{Context, Result};
use rustix::process::{Pid, Signal, kill_process};
use std::fs::{self, File, TryLockError};
use std::io::Write;
use std::os::unix::fs::MetadataExt;
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::Command;

#[derive(Clone)]
pub struct Process {
    pub pid_file: PathBuf,
}

impl Process {
    /// Starts `command` in a process group of its own, with both of its outputs going to `log`. It must not be running.
    pub fn spawn(&self, mut command: Command, log: File) -> Result<()> {
        let mut pid_file = File::create(&self.pid_file).with_context(|| self.pid_file.display().to_string())?;
        pid_file.lock()?;
        command.stdin(pid_file.try_clone()?).stdout(log.try_clone()?).stderr(log);
        // Not a session of its own: Linux would schedule each apart, and one node's merge would not give way to
        // another's searches.
        command.process_group(0);
        let mut child = command.spawn()?;
        // A process that cannot be found again must not be left running.
        Ok(pid_file.write_all(child.id().to_string().as_bytes()).inspect_err(|_| drop(child.kill()))?)
    }

    pub fn is_running(&self) -> bool {
        File::open(&self.pid_file).is_ok_and(|file| matches!(file.try_lock_shared(), Err(TryLockError::WouldBlock)))
    }

    /// `None` unless it is running.
    pub fn pid(&self) -> Option<i32> {
        let written = || fs::read_to_string(&self.pid_file).ok()?.parse().ok();
        self.is_running().then(|| written().or_else(|| self.holder()))?
    }

    /// Whoever has the file as its standard input. The command that started it may have been interrupted before it wrote.
    fn holder(&self) -> Option<i32> {
        let inode = |path: &PathBuf| fs::metadata(path).ok().map(|file| (file.dev(), file.ino()));
        let own = inode(&self.pid_file)?;
        let mut holders =
            fs::read_dir("/proc").ok()?.flatten().filter(|it| inode(&it.path().join("fd/0")) == Some(own));
        holders.find_map(|it| it.file_name().to_str()?.parse().ok())
    }

    /// Whether it has been sent SIGKILL. Unmapping its memory, or finishing a sync, can still take it seconds.
    pub fn is_doomed(&self) -> bool {
        let status = self.pid().and_then(|pid| fs::read_to_string(format!("/proc/{pid}/status")).ok());
        let pending = status.iter().flat_map(|status| status.lines()).find_map(|line| line.strip_prefix("ShdPnd:"));
        let pending = pending.and_then(|mask| u64::from_str_radix(mask.trim(), 16).ok());
        pending.is_some_and(|mask| mask & (1 << (Signal::KILL.as_raw() - 1)) != 0)
    }

    pub fn signal(&self, signal: Signal) {
        if let Some(pid) = self.pid().and_then(Pid::from_raw) {
            let _ = kill_process(pid, signal); // Callers wait for the effect, and report its absence.
        }
    }
}

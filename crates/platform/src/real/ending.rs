//! Keeps a thread [on spare cores](super::spare_cores) from holding up the end of its process, and the start of the next.
//!
//! A process has ended only once each of its threads has had a core. Such a thread is therefore the last, and the last has to free all
//! of the memory and to close the files, which on busy cores takes it minutes. Where the system has no `/proc`, it has no such threads.

use std::os::unix::fs::MetadataExt;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Command, Stdio};
use std::{fs, process};

use super::spare_cores::release;

/// In the masks of signals that `/proc` shows.
const SIGKILL_BIT: u64 = 1 << (libc::SIGKILL - 1);

/// Ends this process at once, with success. The program must do nothing but exit if it is given `--version`.
pub fn exit_promptly() -> ! {
    if !release_threads_of(process::id()) {
        // This ends the other threads too, but leaves all the work to this one.
        let _ = Command::new("/proc/self/exe").arg("--version").stdout(Stdio::null()).exec();
    }
    process::exit(0)
}

/// Tells whether the process that has locked a directory is ending, and if so, gives it what help this one has the right to.
pub fn hasten_holder_of(dir: &Path) -> bool {
    let Some(holder) = holder_of(dir).filter(|&holder| is_ending(holder)) else { return false };
    release_threads_of(holder);
    true
}

/// Tells whether none is confined any more.
fn release_threads_of(process: u32) -> bool {
    threads_of(process).filter(|&thread| !release(thread)).count() == 0
}

fn threads_of(process: u32) -> impl Iterator<Item = u32> {
    let entries = fs::read_dir(format!("/proc/{process}/task")).into_iter().flatten();
    entries.filter_map(|entry| entry.ok()?.file_name().to_str()?.parse().ok())
}

/// It goes by the inode alone, since some file systems show another device here than in their files' status.
fn holder_of(dir: &Path) -> Option<u32> {
    let inode = format!(":{}", fs::metadata(dir).ok()?.ino());
    fs::read_to_string("/proc/locks").ok()?.lines().find_map(|line| match Vec::from_iter(line.split_whitespace())[..] {
        [_, "FLOCK", _, _, holder, file, ..] if file.ends_with(&inode) => holder.parse().ok(),
        _ => None,
    })
}

/// Whether its first thread has ended, or some other has yet to see that it is to.
fn is_ending(process: u32) -> bool {
    let shows_it = |line: &str| match line.split_once(":\t") {
        Some(("State", state)) => state.starts_with('Z'),
        Some(("SigPnd", mask)) => u64::from_str_radix(mask, 16).is_ok_and(|mask| mask & SIGKILL_BIT != 0),
        _ => false,
    };
    let status_of = |thread| fs::read_to_string(format!("/proc/{process}/task/{thread}/status")).ok();
    threads_of(process).filter_map(status_of).any(|status| status.lines().any(shows_it))
}

#[cfg(target_os = "linux")]
#[test]
fn the_holder_of_a_directory_is_found_and_is_ending_only_once_it_has_been_killed() {
    let dir = tempfile::tempdir().unwrap();
    let locked = fs::File::open(dir.path()).unwrap();
    locked.try_lock().unwrap();
    assert_eq!((holder_of(dir.path()), hasten_holder_of(dir.path())), (Some(process::id()), false));

    let mut child = Command::new("sleep").arg("600").spawn().unwrap();
    assert!(!is_ending(child.id()));
    child.kill().unwrap();
    while !is_ending(child.id()) {
        std::thread::yield_now();
    }
    child.wait().unwrap();
}

//! Has the program's code mapped in huge pages.
//!
//! A search runs a little of the code on each of many pages, and a virtual machine is slow to look a page up. See
//! journal/request-path/the-way-of-a-search.md.

use epochal_platform::huge_pages;
use std::{fs, io, ops::Range, time::Duration};

/// The heap may get huge pages too while the code is mapped, so a node that wants none first lets its heap grow.
const SETTLING_TIME: Duration = Duration::from_secs(3);

/// The pages stay those of the program's file, so all nodes of a machine share them. Not every kernel and file system can do it. Blocks.
pub fn make_huge() {
    if !huge_pages::are_allowed() {
        std::thread::sleep(SETTLING_TIME);
    }
    // A program that has just been installed has dirty pages, which the kernel would not gather.
    let synced = fs::File::open("/proc/self/exe").and_then(|program| program.sync_data());
    if let Err(error) =
        synced.and_then(|()| find_code()).and_then(|code| huge_pages::for_the_program(|| collapse(code)))
    {
        tracing::debug!(%error, "the program's code stays in small pages");
    }
}

fn find_code() -> io::Result<Range<usize>> {
    let addresses = |line: &str| {
        let (start, end) = line.split_once(' ')?.0.split_once('-')?;
        Some(usize::from_str_radix(start, 16).ok()?..usize::from_str_radix(end, 16).ok()?)
    };
    let here = (make_huge as *const ()).addr();
    let code = fs::read_to_string("/proc/self/maps")?.lines().filter_map(addresses).find(|it| it.contains(&here));
    code.ok_or(io::ErrorKind::NotFound.into())
}

#[allow(unsafe_code)]
fn collapse(code: Range<usize>) -> io::Result<()> {
    /// The `libc` crate has it only for glibc.
    const MADV_COLLAPSE: libc::c_int = 25;
    for advice in [libc::MADV_HUGEPAGE, MADV_COLLAPSE] {
        // SAFETY: the range is one whole mapping, and neither advice changes what is in it.
        if unsafe { libc::madvise(std::ptr::without_provenance_mut(code.start), code.len(), advice) } != 0 {
            return Err(io::Error::last_os_error());
        }
    }
    Ok(())
}

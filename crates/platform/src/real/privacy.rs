//! Keeps the machine's other users from the files that hold documents and secrets.

use rustix::fs::Mode;
use rustix::process::umask;
use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

const OTHERS: u32 = 0o007;

/// Has all that this process and its children make be for its own user alone, whichever library makes it. Where a folder
/// has a default ACL, that decides instead, which is how an operator lets others in.
pub fn make_files_private() {
    let private = Mode::RWXG | Mode::RWXO;
    umask(umask(private) | private);
}

/// Closes one of Epochal's own folders, which an earlier release may have left open to everybody. The bits of its group
/// stay, since they also limit what an ACL grants.
pub fn close_to_others(folder: &Path) {
    let Ok(mode) = fs::metadata(folder).map(|it| it.permissions().mode()) else { return };
    if mode & OTHERS != 0 {
        // It may be another user's, or on a file system without modes. Then it is as its operator has mounted it.
        let _ = fs::set_permissions(folder, Permissions::from_mode(mode & !OTHERS));
    }
}

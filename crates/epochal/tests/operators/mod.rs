//! What operators use, against real processes: metrics, tables, probes, logs, import, backup and restore.

mod backup;
mod formats;
mod import;
mod import_types;
mod large_documents;
mod lost_disks;
mod observe;
mod proxy;
mod recordings;
mod request_memory;
mod restorable;
mod salvage;
mod snapshots;
mod strangers;

use std::process::Output;

/// What a command said on standard error, which must have failed.
#[track_caller]
fn complaint(output: Output) -> String {
    assert!(!output.status.success(), "it succeeded: {}", String::from_utf8_lossy(&output.stdout));
    String::from_utf8(output.stderr).unwrap()
}

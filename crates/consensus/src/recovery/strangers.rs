//! Tells by two disks alone that one of them is out of place: the better log is a copy's, or the other disk is an older one.
//!
//! The members of a copy are new processes, so its ballots have [tenures](crate::tenure) that the original's members never claimed.
//! That needs no receipt, and holds for a member that has been away since the copying. It does not say which disk is at fault.
//! One older disk is allowed for, and two are not. Beside a vacant seat no third disk can tell, so the survivors then wait, and keep their logs.
//!
//! `testing/spec/src/vetting.rs` is the model.

use crate::image::Image;

/// A member's seat, and what it has on its disk.
pub type Seated<'a> = (usize, &'a Image);

/// Whether a log has gone on with another process in this seat than the disk there knows of. An empty disk is known to have forgotten.
fn has_worked_with_another(log: &Image, (seat, disk): Seated) -> bool {
    let tenure = |image: &Image| image.ballot.tenures.0.0[seat];
    log.ballot.term > 0 && disk.ballot.term > 0 && log.last() >= disk.last() && tenure(log) != tenure(disk)
}

/// Whether it has, and is more than a few entries ahead of that disk.
pub fn is_strange_to(log: &Image, member @ (_, disk): Seated) -> bool {
    has_worked_with_another(log, member) && (log.last().term > disk.ballot.term || !log.continues(disk))
}

/// Whether the other survivor's disk cannot have taken part in a log's vacancy.
pub fn is_vacancy_in_doubt(log: &Image, survivor @ (_, disk): Seated) -> bool {
    is_strange_to(log, survivor) || has_worked_with_another(log, survivor) && disk.seating().0 != log.seating().0
}

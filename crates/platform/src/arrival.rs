//! What has reached this machine on a socket, and when. A process that is busy, or is not reading, finds out much later.

use std::{os::fd::RawFd, time::Duration};

/// At least how long ago the latest bytes on a TCP socket arrived. Zero if the system does not say.
#[cfg(target_os = "linux")]
pub fn since_arrival(socket: RawFd) -> Duration {
    /// The kernel counts in ticks, of this length at the most.
    const TICK: Duration = Duration::from_millis(10);
    Duration::from_millis(tcp_info(socket).tcpi_last_data_recv.into()).saturating_sub(TICK)
}

/// About how long ago a TCP socket last sent any bytes. Zero if the system does not say.
#[cfg(target_os = "linux")]
pub fn since_sending(socket: RawFd) -> Duration {
    Duration::from_millis(tcp_info(socket).tcpi_last_data_sent.into())
}

#[cfg(target_os = "linux")]
#[allow(unsafe_code)]
fn tcp_info(socket: RawFd) -> libc::tcp_info {
    let mut length = size_of::<libc::tcp_info>() as libc::socklen_t;
    // SAFETY: the fields are plain integers, for which zero is valid. The call writes at most `length` bytes over
    // them, and none if it fails.
    unsafe {
        let mut info: libc::tcp_info = std::mem::zeroed();
        libc::getsockopt(socket, libc::IPPROTO_TCP, libc::TCP_INFO, (&raw mut info).cast(), &mut length);
        info
    }
}

/// Only Linux says.
#[cfg(not(target_os = "linux"))]
pub fn since_sending(_: RawFd) -> Duration {
    Duration::ZERO
}

/// Only Linux says.
#[cfg(not(target_os = "linux"))]
pub fn since_arrival(_: RawFd) -> Duration {
    Duration::ZERO
}

/// Whether the other end of a TCP socket has closed it, or its sending side, even if bytes are still to be read.
#[cfg(target_os = "linux")]
pub fn has_hung_up(socket: RawFd) -> bool {
    poll(socket, libc::POLLRDHUP) > 0
}

/// Only Linux says.
#[cfg(not(target_os = "linux"))]
pub fn has_hung_up(_: RawFd) -> bool {
    false
}

/// Whether so much lies unread on a TCP socket that the other end may be unable to send more, or to close it.
#[cfg(target_os = "linux")]
#[allow(unsafe_code)]
pub fn is_backed_up(socket: RawFd) -> bool {
    let (mut unread, mut memory): (libc::c_int, [libc::c_int; 2]) = (0, [0, libc::c_int::MAX]);
    let mut length = size_of_val(&memory) as libc::socklen_t;
    // SAFETY: the first call writes one integer, and the second at most `length` bytes. Neither writes if it fails.
    unsafe {
        libc::ioctl(socket, libc::FIONREAD, &raw mut unread);
        libc::getsockopt(socket, libc::SOL_SOCKET, libc::SO_MEMINFO, (&raw mut memory).cast(), &mut length);
    }
    let [taken, room] = memory;
    // The kernel's own records take half of the room, and more if packets are small. It also frees a large packet only
    // once the last byte of that has been read.
    unread > room / 4 || unread > 0 && taken > room / 2
}

/// Only Linux says.
#[cfg(not(target_os = "linux"))]
pub fn is_backed_up(_: RawFd) -> bool {
    false
}

/// Whether a socket has no bytes to be read, or a listening one no connection to be accepted.
pub fn is_drained(socket: RawFd) -> bool {
    poll(socket, libc::POLLIN) == 0
}

#[allow(unsafe_code)]
fn poll(socket: RawFd, events: libc::c_short) -> libc::c_int {
    let mut watched = libc::pollfd { fd: socket, events, revents: 0 };
    // SAFETY: the call is told of one entry, and writes only to that.
    unsafe { libc::poll(&raw mut watched, 1, 0) }
}

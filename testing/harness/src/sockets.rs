//! Finds the process at the other end of a loopback connection.
//!
//! The kernel is asked for that one socket. `/proc/net/tcp` has the answer too, but it lists every socket of the
//! machine, and on a busy one reading it took longer than a node waits for a hello.

use std::fs;
use std::net::TcpStream;

use rustix::net::{AddressFamily, RecvFlags, SendFlags, SocketType, netlink, recv, send, socket};

// From sock_diag(7).
const SOCK_DIAG_BY_FAMILY: u16 = 20;
const NLM_F_REQUEST: u16 = 1;
const AF_INET: u8 = 2;
const IPPROTO_TCP: u8 = 6;
const REQUEST_BYTES: u32 = 72;
const INODE_AT: usize = 84;

/// Which of `pids` made a connection that we accepted. `None` if it has hung up.
pub fn caller(accepted: &TcpStream, pids: &[u32]) -> Option<usize> {
    let socket = format!("socket:[{}]", inode(accepted.peer_addr().ok()?.port(), accepted.local_addr().ok()?.port())?);
    pids.iter().position(|pid| {
        let mut files = fs::read_dir(format!("/proc/{pid}/fd")).into_iter().flatten().flatten();
        files.any(|file| fs::read_link(file.path()).is_ok_and(|target| target.as_os_str() == socket.as_str()))
    })
}

fn inode(from_port: u16, to_port: u16) -> Option<u32> {
    let loopback = [127, 0, 0, 1, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0];
    let sequence_and_sender = [0; 8];
    let any_state = [0xff; 4];
    let any_interface = [0; 4];
    let no_cookie = [0xff; 8];
    let request: [&[u8]; 12] = [
        &REQUEST_BYTES.to_ne_bytes(),
        &SOCK_DIAG_BY_FAMILY.to_ne_bytes(),
        &NLM_F_REQUEST.to_ne_bytes(),
        &sequence_and_sender,
        &[AF_INET, IPPROTO_TCP, 0, 0],
        &any_state,
        &from_port.to_be_bytes(),
        &to_port.to_be_bytes(),
        &loopback,
        &loopback,
        &any_interface,
        &no_cookie,
    ];
    let kernel = socket(AddressFamily::NETLINK, SocketType::DGRAM, Some(netlink::SOCK_DIAG)).ok()?;
    send(&kernel, &request.concat(), SendFlags::empty()).ok()?;
    let mut reply = [0; 512];
    recv(&kernel, &mut reply, RecvFlags::empty()).ok()?;
    let found = reply[4..6] == SOCK_DIAG_BY_FAMILY.to_ne_bytes();
    found.then_some(u32::from_ne_bytes(*reply[INODE_AT..].first_chunk()?))
}

#[test]
fn a_caller_is_known_until_it_hangs_up() {
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let call = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
    let accepted = listener.accept().unwrap().0;
    let pids = [u32::MAX, std::process::id()];
    assert_eq!(caller(&accepted, &pids), Some(1));
    drop(call);
    assert_eq!(caller(&accepted, &pids), None);
}

//! A TCP proxy before each node's peer port, which can hold back what one node sends to another.
//!
//! Held bytes arrive when the link heals, as TCP's retransmissions would. That is harder on a protocol than losing them.

use std::fs;
use std::io::{Read, Write};
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};
use std::sync::Arc;
use std::thread;

use parking_lot::{Condvar, Mutex};

#[derive(Default)]
pub struct Links {
    /// The pairs (from, to) of nodes between which nothing passes.
    cut: Mutex<Vec<(usize, usize)>>,
    changed: Condvar,
    /// Each node's process, which tells whose a connection is.
    pub pids: Mutex<[u32; super::NODES]>,
}

impl Links {
    pub fn set_cut(&self, pairs: Vec<(usize, usize)>) {
        *self.cut.lock() = pairs;
        self.changed.notify_all();
    }

    /// Passes whatever reaches `listener` on to `node`, at `address`.
    pub fn serve(self: Arc<Self>, listener: TcpListener, node: usize, address: SocketAddr) {
        thread::spawn(move || {
            for incoming in listener.incoming().flatten() {
                let links = self.clone();
                thread::spawn(move || links.join(&incoming, node, address));
            }
        });
    }

    fn join(&self, incoming: &TcpStream, callee: usize, address: SocketAddr) -> Option<()> {
        let outgoing = TcpStream::connect(address).ok()?;
        // The kernel's table can skip a row when it changes while being read.
        let caller = (0..5).find_map(|_| self.caller(incoming))?;
        incoming.set_nodelay(true).and(outgoing.set_nodelay(true)).ok()?;
        thread::scope(|scope| {
            scope.spawn(|| self.pump(incoming, &outgoing, (caller, callee)));
            self.pump(&outgoing, incoming, (callee, caller));
        });
        Some(())
    }

    fn pump(&self, mut from: &TcpStream, mut to: &TcpStream, pair: (usize, usize)) {
        let mut buffer = vec![0; 64 * 1024];
        loop {
            let length = from.read(&mut buffer).unwrap_or(0);
            self.changed.wait_while(&mut self.cut.lock(), |cut| cut.contains(&pair));
            if length == 0 || to.write_all(&buffer[..length]).is_err() {
                // It fails only if the other side has gone already.
                let _ = to.shutdown(Shutdown::Both);
                return;
            }
        }
    }

    /// All nodes call from the same address, so the caller is whichever holds the other end of the socket.
    fn caller(&self, incoming: &TcpStream) -> Option<usize> {
        let (theirs, ours) = (incoming.peer_addr().ok()?.port(), incoming.local_addr().ok()?.port());
        let ends = format!(":{theirs:04X} 0100007F:{ours:04X} 01 ");
        let table = fs::read_to_string("/proc/net/tcp").ok()?;
        let inode = table.lines().find(|row| row.contains(&ends))?.split_whitespace().nth(9)?;
        let socket = format!("socket:[{inode}]");
        let pids = *self.pids.lock();
        pids.iter().position(|pid| {
            let mut files = fs::read_dir(format!("/proc/{pid}/fd")).into_iter().flatten().flatten();
            files.any(|file| fs::read_link(file.path()).is_ok_and(|target| target.as_os_str() == socket.as_str()))
        })
    }
}

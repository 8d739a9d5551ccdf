//! A TCP proxy before each node's peer port, which can hold back what one node sends to another.
//!
//! Held bytes arrive when the link heals, as TCP's retransmissions would. That is harder on a protocol than losing them.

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
    pub pids: Mutex<[u32; super::NODES + 1]>,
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
        // All nodes call from the same address, so the caller is whichever holds the other end of the socket.
        let pids = *self.pids.lock();
        let caller = super::sockets::caller(incoming, &pids)?;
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
}

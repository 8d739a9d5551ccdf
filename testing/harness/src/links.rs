//! Cuts the network without privileges: each node advertises the address of a TCP proxy, which can hold back what one
//! node sends to another.
//!
//! A cut closes nothing, and nobody is told of it. Held bytes arrive when it heals, as TCP's retransmissions would,
//! which is harder on a protocol than losing them. A cut in one direction is purer than on a wire, where missing
//! acknowledgements soon stall the other direction too: here a deaf leader's heartbeats keep arriving.

use crate::sockets;
use anyhow::{Context, Result};
use parking_lot::{Condvar, Mutex};
use std::io::{Read, Write};
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::thread::{self, JoinHandle};

/// The proxies of one cluster. Dropping this frees their ports.
#[derive(Default)]
pub struct Links {
    network: Arc<Network>,
    listeners: Vec<(SocketAddr, JoinHandle<()>)>,
}

#[derive(Default)]
struct Network {
    /// The pairs (from, to) of nodes between which nothing passes.
    cut: Mutex<Vec<(usize, usize)>>,
    changed: Condvar,
    /// Each node's process, which tells whose a connection is.
    pids: Mutex<Vec<u32>>,
    is_closed: AtomicBool,
}

impl Links {
    /// Passes whatever reaches `proxy` on to `node`, at `address`.
    pub fn serve(&mut self, node: usize, proxy: SocketAddr, address: SocketAddr) -> Result<()> {
        let listener = TcpListener::bind(proxy).with_context(|| format!("cannot listen on {proxy}"))?;
        let network = self.network.clone();
        let accepting = thread::spawn(move || {
            for incoming in listener.incoming().flatten().take_while(|_| !network.is_closed.load(SeqCst)) {
                let network = network.clone();
                thread::spawn(move || network.join(&incoming, node, address));
            }
        });
        self.listeners.push((proxy, accepting));
        Ok(())
    }

    /// Says which process a node is now. Connections from any other are closed.
    pub fn introduce(&self, node: usize, pid: u32) {
        let mut pids = self.network.pids.lock();
        if pids.len() <= node {
            pids.resize(node + 1, 0);
        }
        pids[node] = pid;
    }

    /// From now on, holds back what the first of each pair sends to the second, and nothing else.
    pub fn set_cut(&self, pairs: Vec<(usize, usize)>) {
        *self.network.cut.lock() = pairs;
        self.network.changed.notify_all();
    }

    pub fn heal(&self) {
        self.set_cut(Vec::new());
    }
}

impl Drop for Links {
    fn drop(&mut self) {
        self.network.is_closed.store(true, SeqCst);
        self.heal();
        for (proxy, accepting) in self.listeners.drain(..) {
            // Only a connection wakes the thread.
            if TcpStream::connect(proxy).is_ok() {
                let _ = accepting.join();
            }
        }
    }
}

impl Network {
    fn join(&self, incoming: &TcpStream, callee: usize, address: SocketAddr) -> Option<()> {
        let outgoing = TcpStream::connect(address).ok()?;
        // All nodes call from the same address, so the caller is whichever holds the other end of the socket.
        let pids = self.pids.lock().clone();
        let caller = sockets::caller(incoming, &pids)?;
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
            // The news that a connection has ended cannot cross a cut either.
            self.changed.wait_while(&mut self.cut.lock(), |cut| cut.contains(&pair));
            if length == 0 || to.write_all(&buffer[..length]).is_err() {
                // It fails only if the other side has gone already.
                let _ = to.shutdown(Shutdown::Both);
                return;
            }
        }
    }
}

#[test]
fn a_one_way_cut_holds_one_direction_until_it_heals_and_the_port_is_freed() {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let proxy = TcpListener::bind("127.0.0.1:0").unwrap().local_addr().unwrap();
    let mut links = Links::default();
    links.serve(0, proxy, listener.local_addr().unwrap()).unwrap();
    links.introduce(1, std::process::id());
    links.set_cut(vec![(1, 0)]);

    let mut outside = TcpStream::connect(proxy).unwrap();
    let (mut inside, _) = listener.accept().unwrap();
    outside.write_all(b"x").unwrap();
    inside.write_all(b"y").unwrap();
    outside.read_exact(&mut [0]).unwrap();
    inside.set_read_timeout(Some(std::time::Duration::from_millis(100))).unwrap();
    assert_eq!(inside.read(&mut [0]).unwrap_err().kind(), std::io::ErrorKind::WouldBlock);

    links.heal();
    inside.set_read_timeout(None).unwrap();
    inside.read_exact(&mut [0]).unwrap();
    drop(links);
    TcpListener::bind(proxy).unwrap();
}

//! Cuts the network between zones without privileges: each node advertises the address of a relay to itself.
//!
//! A cut holds bytes back and closes nothing, as lost packets would. Nobody is told of it, and healing delivers
//! what was held. A cut in one direction is purer than on a wire, where missing acknowledgements soon stall the
//! other direction too: here a deaf leader's heartbeats keep arriving for as long as the cut lasts.

use anyhow::{Context, Result};
use faults::layout::zone_of;
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::{fs, io};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{ReadHalf, WriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::Runtime;
use tokio::sync::watch;

/// What a zone loses.
#[derive(Clone, Copy, PartialEq)]
pub enum Direction {
    Both,
    Inbound,
    Outbound,
}

#[derive(Clone, Copy)]
pub struct Cut {
    pub zone: usize,
    pub direction: Direction,
}

impl Cut {
    fn blocks(self, from: usize, to: usize) -> bool {
        match (zone_of(from) == self.zone, zone_of(to) == self.zone) {
            (true, false) => self.direction != Direction::Inbound,
            (false, true) => self.direction != Direction::Outbound,
            _ => false,
        }
    }
}

pub struct Relays {
    network: Arc<Network>,
    _runtime: Runtime,
}

#[derive(Default)]
struct Network {
    cut: watch::Sender<Option<Cut>>,
    /// By node.
    pids: Mutex<BTreeMap<usize, u32>>,
}

impl Relays {
    /// For each node, the address to listen on and the node's own.
    pub fn start(routes: impl Iterator<Item = [String; 2]>) -> Result<Relays> {
        let (network, runtime) = (Arc::<Network>::default(), Runtime::new()?);
        for (node, [address, destination]) in routes.enumerate() {
            let listener = runtime.block_on(TcpListener::bind(&address)).context(address)?;
            let network = network.clone();
            runtime.spawn(async move {
                while let Ok((caller, _)) = listener.accept().await {
                    tokio::spawn(network.clone().relay(caller, node, destination.clone()));
                }
            });
        }
        Ok(Relays { network, _runtime: runtime })
    }

    pub fn introduce(&self, node: usize, pid: u32) {
        self.network.pids.lock().insert(node, pid);
    }

    pub fn set(&self, cut: Option<Cut>) {
        self.network.cut.send_replace(cut);
    }
}

impl Network {
    async fn relay(self: Arc<Self>, mut caller: TcpStream, to: usize, destination: String) -> io::Result<()> {
        let (network, ports) = (self.clone(), [caller.peer_addr()?.port(), caller.local_addr()?.port()]);
        // The kernel's table can skip a line while other sockets come and go.
        let from = tokio::task::spawn_blocking(move || (0..3).find_map(|_| network.owner(ports))).await?;
        let from = from.ok_or(io::ErrorKind::NotFound)?;
        let mut callee = TcpStream::connect(destination).await?;
        caller.set_nodelay(true)?;
        callee.set_nodelay(true)?;
        let ((from_caller, to_caller), (from_callee, to_callee)) = (caller.split(), callee.split());
        tokio::try_join!(self.pump(from_caller, to_callee, from, to), self.pump(from_callee, to_caller, to, from))?;
        Ok(())
    }

    async fn pump(&self, mut source: ReadHalf<'_>, mut sink: WriteHalf<'_>, from: usize, to: usize) -> io::Result<()> {
        let (mut buffer, mut cut) = (vec![0; 64 << 10], self.cut.subscribe());
        loop {
            let read = source.read(&mut buffer).await;
            // The news that a connection has ended cannot cross a cut either.
            cut.wait_for(|cut| !cut.is_some_and(|cut| cut.blocks(from, to))).await.map_err(io::Error::other)?;
            match read? {
                0 => return sink.shutdown().await,
                length => sink.write_all(&buffer[..length]).await?,
            }
        }
    }

    /// The node that holds the loopback connection with this local and remote port.
    fn owner(&self, [local, remote]: [u16; 2]) -> Option<usize> {
        let ends = format!(":{local:04X} 0100007F:{remote:04X} ");
        let table = fs::read_to_string("/proc/net/tcp").ok()?;
        let inode = table.lines().find(|line| line.contains(&ends))?.split_whitespace().nth(9)?;
        let socket = format!("socket:[{inode}]");
        let holds = |pid| {
            let mut files = fs::read_dir(format!("/proc/{pid}/fd")).into_iter().flatten().flatten();
            files.any(|file| fs::read_link(file.path()).is_ok_and(|target| target.as_os_str() == socket.as_str()))
        };
        let pids = self.pids.lock().clone();
        pids.into_iter().find_map(|(node, pid)| holds(pid).then_some(node))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::io::{Read, Write};
    use std::net::{TcpListener, TcpStream};
    use std::time::Duration;

    #[test]
    fn a_one_way_cut_holds_one_direction_until_it_heals() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let relay = TcpListener::bind("127.0.0.1:0").unwrap().local_addr().unwrap();
        let route = [relay.to_string(), listener.local_addr().unwrap().to_string()];
        let relays = Relays::start([route].into_iter()).unwrap();
        relays.introduce(1, std::process::id());
        relays.set(Some(Cut { zone: 0, direction: Direction::Inbound }));

        let mut outside = TcpStream::connect(relay).unwrap();
        let (mut inside, _) = listener.accept().unwrap();
        outside.write_all(b"x").unwrap();
        inside.write_all(b"y").unwrap();
        outside.read_exact(&mut [0]).unwrap();
        inside.set_read_timeout(Some(Duration::from_millis(100))).unwrap();
        assert_eq!(inside.read(&mut [0]).unwrap_err().kind(), io::ErrorKind::WouldBlock);

        relays.set(None);
        inside.set_read_timeout(None).unwrap();
        inside.read_exact(&mut [0]).unwrap();
    }
}

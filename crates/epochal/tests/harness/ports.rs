//! Ports that no other test will take, in this process or another, even while their node is down.

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use std::net::TcpListener;
use std::time::Duration;

const BLOCK: u16 = 32;
/// The fixtures name ports from here up to `RANGE`. A copy of one that ran there would be the original to every other copy.
const OF_FIXTURES: u16 = 24_000;
/// Below the range from which the kernel picks ports for outgoing connections.
const RANGE: std::ops::Range<u16> = OF_FIXTURES + 3 * BLOCK..32_000;

/// Enough consecutive free ports for 15 nodes.
pub struct Ports {
    pub first: u16,
    /// Holding the last port of a block is the claim to all of it.
    _claim: TcpListener,
}

impl Ports {
    pub fn claim() -> Ports {
        // The more cores, the more tests hold their hundreds of connections at once, and the usual limit is 1,024.
        let maximum = getrlimit(Resource::Nofile).maximum;
        let _ = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum });

        RANGE.step_by(BLOCK.into()).find_map(Ports::try_claim).expect("a free block of ports")
    }

    /// For writing one.
    pub fn for_a_fixture() -> Ports {
        Ports::wait_for(OF_FIXTURES)
    }

    /// The block that begins here. Other tests have ten minutes to let go of it.
    pub fn wait_for(first: u16) -> Ports {
        let mut attempts = (0..6000).inspect(|_| std::thread::sleep(Duration::from_millis(100)));
        attempts.find_map(|_| Ports::try_claim(first)).unwrap_or_else(|| panic!("a port from {first} up stays in use"))
    }

    fn try_claim(first: u16) -> Option<Ports> {
        let bind = |port| TcpListener::bind(("127.0.0.1", port)).ok();
        let claim = bind(first + BLOCK - 1)?;
        (first..first + BLOCK - 1).all(|port| bind(port).is_some()).then_some(Ports { first, _claim: claim })
    }
}

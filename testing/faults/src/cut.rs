//! Which links a zone loses.

use harness::layout::zone_of;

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
    /// The pairs (from, to) between which nothing passes, in a cluster of so many nodes.
    pub fn pairs(self, nodes: usize) -> Vec<(usize, usize)> {
        let all = (0..nodes).flat_map(|from| (0..nodes).map(move |to| (from, to)));
        all.filter(|&(from, to)| self.blocks(from, to)).collect()
    }

    fn blocks(self, from: usize, to: usize) -> bool {
        match (zone_of(from) == self.zone, zone_of(to) == self.zone) {
            (true, false) => self.direction != Direction::Inbound,
            (false, true) => self.direction != Direction::Outbound,
            _ => false,
        }
    }
}

#[test]
fn a_cut_takes_the_links_that_cross_the_zones_border_in_its_direction() {
    let pairs = |direction| Cut { zone: 0, direction }.pairs(4);
    assert_eq!(pairs(Direction::Inbound), [(1, 0), (1, 3), (2, 0), (2, 3)]);
    assert_eq!(pairs(Direction::Outbound), [(0, 1), (0, 2), (3, 1), (3, 2)]);
    assert_eq!(pairs(Direction::Both).len(), 8);
}

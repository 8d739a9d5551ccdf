//! The names and zones that `epochal cluster up` gives to its nodes.

/// Nodes are numbered round the zones, and the first of each zone coordinates.
pub const COORDINATORS: usize = 3;

pub fn zone_of(node: usize) -> usize {
    node % COORDINATORS
}

pub fn name(node: usize) -> String {
    format!("{}{}", zone_name(node), node / COORDINATORS + 1)
}

pub fn zone_name(node: usize) -> &'static str {
    ["a", "b", "c"][zone_of(node)]
}

//! Whole clusters in the simulator: random seeds, and stories that each aim at one rule.

mod addresses;
mod backlog;
mod catalog;
mod damage;
mod fairness;
mod full_disks;
mod identity;
mod keys;
mod mending;
mod moves;
mod now;
mod overload;
mod pace;
mod pins;
mod poison;
mod probes;
mod regrouping;
mod relays;
mod repartitioning;
mod seeds;
mod sick_nodes;
mod speculation;
mod splits;
mod traps;
mod upgrades;
mod waves;

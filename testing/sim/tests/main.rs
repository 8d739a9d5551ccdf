//! Whole clusters in the simulator: random seeds, and stories that each aim at one rule.

mod addresses;
mod backlog;
mod catalog;
mod catching_up;
mod covering;
mod damage;
mod fairness;
mod full_disks;
mod goodput;
mod identity;
mod instalments;
mod keys;
mod lost_zones;
mod mending;
mod moves;
mod now;
mod overload;
mod pace;
mod pins;
mod poison;
mod probes;
mod rebinding;
mod regrouping;
mod relays;
mod repartitioning;
mod scripts;
mod seeds;
mod sick_nodes;
mod spare_replicas;
mod speculation;
mod splits;
mod stalling_gateways;
mod stepping_down;
mod tail;
mod timeouts;
mod traps;
mod typos;
mod unknown_outcomes;
mod upgrades;
mod waves;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

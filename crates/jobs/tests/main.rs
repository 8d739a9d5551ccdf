//! The endpoints of jobs on whole clusters in the simulator, under seeded faults.

mod blocks;
mod bucket;
mod by_query;
mod changes;
mod live;
mod new_fields;
mod retries;
mod rig;
mod s3;
mod sellers;
mod snapshots;
mod upgrades;
mod upheavals;
mod vectors;

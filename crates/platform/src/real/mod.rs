//! The traits of [`system`](crate::system), on the operating system. `sim` has their simulated counterparts.

mod disk;
mod maps;
mod process;
mod reaper;

pub(crate) use disk::RealDisk;
pub(crate) use process::{RealProcess, tune};

//! Gives each node a wall clock of its own, by preloading `clock.c`.

use anyhow::{Context, Result, ensure};
use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::process::Command;

pub struct Clocks {
    dir: PathBuf,
}

impl Clocks {
    /// They all start out right.
    pub fn build(dir: &Path, nodes: usize) -> Result<Clocks> {
        let clocks = Clocks { dir: dir.into() };
        fs::write(dir.join("clock.c"), include_str!("clock.c"))?;
        let arguments = ["-shared", "-fPIC", "-O2", "-o", "clock.so", "clock.c", "-ldl"];
        let compiled = Command::new("cc").current_dir(dir).args(arguments).status().context("running cc")?;
        ensure!(compiled.success(), "clock.c does not compile");
        (0..nodes).try_for_each(|node| fs::write(clocks.offset_file(node), 0i64.to_ne_bytes()))?;
        Ok(clocks)
    }

    pub fn fit(&self, node: usize, command: &mut Command) {
        command.env("LD_PRELOAD", self.dir.join("clock.so")).env("CLOCK_OFFSET", self.offset_file(node));
    }

    pub fn set(&self, node: usize, seconds_ahead: i64) -> Result<()> {
        // In place, as the node has the file mapped.
        Ok(File::options().write(true).open(self.offset_file(node))?.write_all_at(&seconds_ahead.to_ne_bytes(), 0)?)
    }

    fn offset_file(&self, node: usize) -> PathBuf {
        self.dir.join(format!("clock-{node}"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::time::UNIX_EPOCH;

    #[test]
    fn a_fitted_process_sees_the_false_time() {
        let dir = tempfile::tempdir().unwrap();
        let clocks = Clocks::build(dir.path(), 1).unwrap();
        clocks.set(0, -86_400).unwrap();
        let mut date = Command::new("date");
        clocks.fit(0, date.arg("+%s"));
        let seen: u64 = String::from_utf8(date.output().unwrap().stdout).unwrap().trim().parse().unwrap();
        assert!(UNIX_EPOCH.elapsed().unwrap().as_secs().abs_diff(seen + 86_400) < 600);
    }
}

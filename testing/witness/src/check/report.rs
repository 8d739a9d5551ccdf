//! How many cases each check judged, and which it found wrong.

use std::collections::BTreeMap;
use std::fmt;

use anyhow::{Result, ensure};

const EXAMPLES_SHOWN: usize = 4;

#[derive(Default)]
pub struct Report {
    checks: BTreeMap<&'static str, Counts>,
    /// How often the run met each thing that it was meant to meet during its faults.
    reached: BTreeMap<&'static str, usize>,
}

#[derive(Default)]
struct Counts {
    cases: usize,
    violations: Vec<String>,
}

impl Report {
    /// Counts one case of `check`, about a line of the history.
    pub fn judge(&mut self, check: &'static str, line: usize, holds: bool, explain: impl FnOnce() -> String) {
        let counts = self.checks.entry(check).or_default();
        counts.cases += 1;
        if !holds {
            counts.violations.push(format!("line {line}: {:.600}", explain()));
        }
    }

    pub fn judge_result(&mut self, check: &'static str, line: usize, result: Result<()>) {
        self.judge(check, line, result.is_ok(), || result.err().map(|error| error.to_string()).unwrap_or_default());
    }

    pub fn reach(&mut self, aim: &'static str, times: usize) {
        self.reached.insert(aim, times);
    }

    pub fn broken(&self) -> Vec<&'static str> {
        self.checks.iter().filter(|(_, counts)| !counts.violations.is_empty()).map(|(&check, _)| check).collect()
    }

    /// Whether every promise held. Silence from the server would break none, so that is an error.
    pub fn verdict(&self) -> Result<bool> {
        let held = self.broken().is_empty();
        for check in ["exact search", "exact document", "write result"] {
            ensure!(!held || self.checks.contains_key(check), "nothing was proved: no case of \"{check}\"");
        }
        for (aim, &times) in &self.reached {
            ensure!(!held || times > 0, "too little was proved: no {aim} during faults");
        }
        Ok(held)
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        writeln!(f, "{:<32}{:>9}{:>12}", "check", "cases", "violations")?;
        for (check, counts) in &self.checks {
            writeln!(f, "{check:<32}{:>9}{:>12}", counts.cases, counts.violations.len())?;
            for violation in counts.violations.iter().take(EXAMPLES_SHOWN) {
                writeln!(f, "    {violation}")?;
            }
        }
        for (aim, times) in &self.reached {
            writeln!(f, "during faults: {times} {aim}")?;
        }
        match &self.broken()[..] {
            [] => writeln!(f, "no violations"),
            broken => writeln!(f, "BROKEN: {}", broken.join(", ")),
        }
    }
}

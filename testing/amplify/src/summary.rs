//! What a run has seen.

use crate::watch::Peaks;
use std::collections::BTreeMap;

#[derive(Default)]
pub struct Summary {
    pub cases: u64,
    pub peaks: Peaks,
    pub findings: Vec<String>,
    /// How often each kind of request got each status.
    statuses: BTreeMap<&'static str, BTreeMap<u16, u64>>,
    largest_answer_bytes: usize,
}

impl Summary {
    pub fn note_answer(&mut self, kind: &'static str, status: u16, bytes: usize) {
        *self.statuses.entry(kind).or_default().entry(status).or_default() += 1;
        self.largest_answer_bytes = self.largest_answer_bytes.max(bytes);
    }

    /// Shows it at once. Its first line says what went wrong, and the others what led there.
    pub fn note_finding(&mut self, seed: u64, case: u64, finding: String) {
        let replay = format!("--seed {seed} --first {case} --cases 1");
        println!("FOUND by {replay}: {finding}");
        self.findings.push(format!("{replay}: {}", finding.lines().next().unwrap_or_default()));
    }

    /// A cluster that refused nearly everything would keep to any budget, and so would one that was sent nonsense.
    pub fn has_done_enough(&self) -> bool {
        let counts = || self.statuses.values().flatten();
        let done: u64 = counts().filter(|&(&status, _)| status < 300).map(|(_, count)| count).sum();
        4 * done >= counts().map(|(_, count)| count).sum()
    }

    pub fn show(&self) {
        for (kind, statuses) in &self.statuses {
            let counts: Vec<String> = statuses.iter().map(|(status, count)| format!("{count} x {status}")).collect();
            println!("{kind:>18}: {}", counts.join(", "));
        }
        println!(
            "{} cases. A node took up to {} MB, an answer {} MB, and the watermark stood for up to {:.1?}.",
            self.cases,
            self.peaks.memory_bytes >> 20,
            self.largest_answer_bytes >> 20,
            self.peaks.standstill,
        );
        println!("{} findings", self.findings.len());
        self.findings.iter().for_each(|finding| println!("  {finding}"));
    }
}

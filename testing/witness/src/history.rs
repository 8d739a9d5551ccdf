//! The record of a run: every request, every answer and every fault, timed by one clock.

use std::fs::File;
use std::io::{BufRead, BufReader, BufWriter, Write as _};
use std::path::Path;
use std::time::Instant;

use anyhow::Result;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use serde_json::Value;

use crate::op::Op;

/// Microseconds since the run began.
pub type Time = u64;
pub const MILLISECOND: Time = 1_000;
pub const SECOND: Time = 1_000_000;

/// One attempt at one request.
#[derive(Clone, Serialize, Deserialize)]
pub struct Call {
    pub gateway: usize,
    pub sent: Time,
    pub ended: Time,
    /// `None` leaves it to the server's default.
    pub timeout_ms: Option<u64>,
    pub op: Op,
    pub outcome: Outcome,
}

#[derive(Clone, Serialize, Deserialize)]
pub enum Outcome {
    /// No connection could be made, so the server never saw the request.
    Unsent,
    Lost(String),
    Answered(Reply),
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Reply {
    pub status: u16,
    pub epoch_header: Option<u64>,
    pub retry_after: Option<String>,
    /// Kept as text, since a whole run's answers take many times the memory once parsed.
    pub body: String,
}

impl Call {
    pub fn status(&self) -> Option<u16> {
        self.reply().map(|reply| reply.status)
    }

    pub fn reply(&self) -> Option<&Reply> {
        match &self.outcome {
            Outcome::Answered(reply) => Some(reply),
            _ => None,
        }
    }

    /// The answer's body, or null.
    pub fn json(&self) -> Value {
        self.reply().and_then(|reply| serde_json::from_str(&reply.body).ok()).unwrap_or_default()
    }

    /// Whether this attempt is promised never to take effect.
    pub fn refused(&self) -> bool {
        matches!(self.outcome, Outcome::Unsent) || matches!(self.status(), Some(429 | 503))
    }

    /// Whether the server gave its verdict on the request, be that a conflict or a missing document.
    pub fn decided(&self) -> bool {
        self.status().is_some_and(|status| status < 500 && status != 429)
    }
}

/// A span in which something was broken on purpose.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Fault {
    pub what: String,
    pub began: Time,
    /// When every node served again, or the wait for that was given up.
    pub ended: Time,
    pub recovered: bool,
    /// At most one replica of each set was out, so the other gateways owe full service.
    pub tolerable: bool,
    /// Gateways that were killed or frozen.
    pub stopped: Vec<usize>,
    pub cut: Option<Cut>,
}

/// Gateways that were on the minority side for the whole of a span.
#[derive(Clone, Serialize, Deserialize)]
pub struct Cut {
    pub gateways: Vec<usize>,
    pub from: Time,
    pub to: Time,
}

/// What a run adds to the usual clients and faults.
#[derive(Clone, Copy, Default, Serialize, Deserialize, clap::Args)]
pub struct Extras {
    /// Also edit and search an index of this many documents, whose hot tags must split
    #[arg(long, default_value_t = 0, value_name = "DOCUMENTS")]
    pub catalogue: usize,
    // The next four each check the promises under one more strain. They are off, since each changes what a seed does
    // and what a run needs; give one after a change to what it strains. What they add was not measured. See
    // journal/testing/bugs-found.md for what they found, and journal/bugs/e5-checks-that-were-lenient.md.
    /// Add or remove a node just before each fault. With --urls, somebody else must
    #[arg(long)]
    pub moves: bool,
    /// Give the nodes the least memory, and flood them until they refuse
    #[arg(long)]
    pub overload: bool,
    /// Run the cluster with certificates and keys
    #[arg(long, conflicts_with = "urls")]
    pub tls: bool,
    /// Also send bulks of 10,000 documents and up to 10 MB
    #[arg(long, conflicts_with = "overload")]
    #[serde(default)]
    pub bulks: bool,
}

/// What the cluster's status said of where things are.
#[derive(Serialize, Deserialize)]
pub struct Layout {
    pub at: Time,
    /// Each with its index first.
    pub split_tags: Vec<(String, String)>,
    pub moves: usize,
}

#[derive(Serialize, Deserialize)]
pub enum Event {
    Extras(Extras),
    Layout(Layout),
    Call(Call),
    Fault(Fault),
    /// A span in which the witness itself was not scheduled.
    Stall(Time, Time),
    /// Somebody else injects the faults, so any gateway may be out at any time.
    ForeignFaults,
}

#[derive(Default)]
pub struct History {
    pub events: Vec<Event>,
}

impl History {
    /// Each call with its line in the history file.
    pub fn calls(&self) -> impl Iterator<Item = (usize, &Call)> {
        self.events.iter().zip(1..).filter_map(|(event, line)| match event {
            Event::Call(call) => Some((line, call)),
            _ => None,
        })
    }

    pub fn faults(&self) -> impl Iterator<Item = &Fault> {
        self.events.iter().filter_map(|event| match event {
            Event::Fault(fault) => Some(fault),
            _ => None,
        })
    }

    /// Whether `faults` is all that happened.
    pub fn faults_known(&self) -> bool {
        !self.events.iter().any(|event| matches!(event, Event::ForeignFaults))
    }

    pub fn extras(&self) -> Extras {
        let extras = |event: &Event| if let Event::Extras(extras) = *event { Some(extras) } else { None };
        self.events.iter().find_map(extras).unwrap_or_default()
    }

    pub fn save(&self, path: &Path) -> Result<()> {
        let mut file = BufWriter::new(File::create(path)?);
        for event in &self.events {
            serde_json::to_writer(&mut file, event)?;
            writeln!(file)?;
        }
        Ok(file.flush()?)
    }

    pub fn load(path: &Path) -> Result<Self> {
        let lines = BufReader::new(File::open(path)?).lines();
        Ok(Self { events: lines.map(|line| Ok(serde_json::from_str(&line?)?)).collect::<Result<_>>()? })
    }
}

/// The history while it is being made.
pub struct Recorder {
    start: Instant,
    pub history: Mutex<History>,
}

impl Recorder {
    pub fn new() -> Self {
        Self { start: Instant::now(), history: Mutex::default() }
    }

    pub fn now(&self) -> Time {
        self.start.elapsed().as_micros() as Time
    }

    pub fn record(&self, event: Event) {
        self.history.lock().events.push(event);
    }
}

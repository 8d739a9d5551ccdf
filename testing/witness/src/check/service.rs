//! What each gateway owed, given the faults at the time: an answer in time, success, or a refusal.

use super::Report;
use super::order::is_stale;
use crate::clients::DEFAULT_TIMEOUT_MS;
use crate::history::{Call, Cut, Event, Fault, History, MILLISECOND, SECOND, Time};
use crate::op::Op;

/// For the way to the gateway and back and the waking of two threads, on top of the witness's measured stalls.
const TRANSIT: Time = 250 * MILLISECOND;

pub struct Circumstances<'a> {
    faults: Vec<&'a Fault>,
    stalls: Vec<(Time, Time)>,
    /// Whether `faults` is all that happened.
    faults_known: bool,
    /// Whether the cluster was flooded, which explains a 429 and no other failure.
    overloaded: bool,
}

impl<'a> Circumstances<'a> {
    pub fn of(history: &'a History) -> Self {
        let stall = |event: &Event| if let Event::Stall(from, to) = *event { Some((from, to)) } else { None };
        Self {
            faults: history.faults().collect(),
            stalls: history.events.iter().filter_map(stall).collect(),
            faults_known: history.faults_known(),
            overloaded: history.extras().overload,
        }
    }

    pub fn check(&self, history: &History, report: &mut Report) {
        if !self.faults_known {
            return;
        }
        for (event, line) in history.events.iter().zip(1..) {
            if let Event::Fault(fault) = event {
                report.judge("recovers by itself", line, fault.recovered, || fault.what.clone());
            }
        }
        // The highest epoch tells a `min_epoch` that could be met from one that could not.
        let highest = history.calls().filter_map(|(_, call)| call.reply()?.epoch_header).max();
        for (line, call) in history.calls().filter(|(_, call)| self.was_running(call)) {
            let timeout = call.timeout_ms.unwrap_or(DEFAULT_TIMEOUT_MS) * MILLISECOND;
            let in_time = call.reply().is_some() && self.finished_no_sooner_than(call) <= call.sent + timeout;
            report.judge("answers within its timeout", line, in_time, || self.describe(call));

            let possible = !matches!(call.op, Op::Read { min_epoch, .. } if min_epoch > highest);
            let owed = self.during(call).all(|fault| fault.tolerable && cut_off(fault, call).is_none());
            // The promise names no time, so only the server's own default is held against it.
            if owed && possible && !self.is_shed(call) && call.timeout_ms.is_none() {
                report.judge("available with one replica out", line, call.decided(), || self.describe(call));
            }
            if let Some(cut) = self.during(call).find_map(|fault| cut_off(fault, call)) {
                self.check_minority(line, call, cut, report);
            }
        }
    }

    fn check_minority(&self, line: usize, call: &Call, cut: &Cut, report: &mut Report) {
        if call.sent < cut.from || call.ended > cut.to || self.is_shed(call) {
            return;
        }
        let mut judge = |check, holds| report.judge(check, line, holds, || self.describe(call));
        match call.op {
            Op::Write(_) => judge("minority refuses writes", !call.decided()),
            Op::OpenPin { .. } => judge("minority refuses pins", !call.decided()),
            Op::Read { .. } if call.op.pin().is_some() => {
                // With too high a `min_epoch` both are promised. `pins` checks that a 400 has that cause.
                judge("minority refuses pins", matches!(call.status(), Some(400 | 503)));
            }
            Op::Read { min_epoch, .. } => {
                judge("minority is never fresh", !call.decided() || is_stale(call));
                // The zone has a replica of everything, and its snapshot is well within 5 s.
                if min_epoch == Some(0) && call.sent < cut.from + 3 * SECOND {
                    judge("minority answers while it can", call.decided());
                }
            }
            _ => {}
        }
    }

    fn is_shed(&self, call: &Call) -> bool {
        // A request that was let in, and then ran out of time, has not been shed.
        let has_timed_out = || call.json()["error"]["reason"].as_str().is_some_and(|it| it.contains("[timeout]"));
        self.overloaded && call.status() == Some(429) && !has_timed_out()
    }

    /// A lower bound on when the gateway finished its answer.
    pub fn finished_no_sooner_than(&self, call: &Call) -> Time {
        if !self.was_running(call) {
            return call.sent;
        }
        let overlap = |&(from, to): &(Time, Time)| to.min(call.ended).saturating_sub(from.max(call.sent));
        call.ended.saturating_sub(TRANSIT + self.stalls.iter().map(overlap).sum::<Time>()).max(call.sent)
    }

    fn was_running(&self, call: &Call) -> bool {
        self.faults_known && self.during(call).all(|fault| !fault.stopped.contains(&call.gateway))
    }

    fn during(&self, call: &Call) -> impl Iterator<Item = &'a Fault> {
        self.faults.iter().copied().filter(|fault| fault.began <= call.ended && call.sent <= fault.ended)
    }

    fn describe(&self, call: &Call) -> String {
        let request = call.op.request();
        let faults = Vec::from_iter(self.during(call).map(|fault| &fault.what));
        format!(
            "{} {} at gateway {}, from {} to {} ms, during {faults:?}: {}",
            request.method,
            request.path,
            call.gateway,
            call.sent / MILLISECOND,
            call.ended / MILLISECOND,
            serde_json::to_string(&call.outcome).unwrap_or_default(),
        )
    }
}

fn cut_off<'a>(fault: &'a Fault, call: &Call) -> Option<&'a Cut> {
    fault.cut.as_ref().filter(|cut| cut.gateways.contains(&call.gateway))
}

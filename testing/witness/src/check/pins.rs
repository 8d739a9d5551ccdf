//! The life of each point in time.

use std::collections::HashMap;

use super::Report;
use crate::history::{Call, History, SECOND, Time};
use crate::op::Op;

/// No document says how soon an unused point in time goes, and expiry waits while there is no majority.
const EXPIRY_PATIENCE: Time = 25 * SECOND;

pub fn check(history: &History, report: &mut Report) {
    let mut calls = HashMap::<_, Vec<_>>::new();
    for (line, call) in history.calls() {
        let pin = if let Op::ClosePin(pin) = &call.op { Some(pin.as_str()) } else { call.op.pin() };
        if let Some(pin) = pin {
            calls.entry(pin).or_default().push((line, call));
        }
    }
    for (_, opening) in history.calls() {
        let Op::OpenPin { keep_alive_s, .. } = opening.op else { continue };
        let body = opening.json();
        if let Some(calls) = body["pit_id"].as_str().and_then(|id| calls.get(id)) {
            Pin { opening, epoch: body["epoch"].as_u64(), keep_alive: keep_alive_s * SECOND, calls }.check(report);
        }
    }
}

struct Pin<'a> {
    opening: &'a Call,
    epoch: Option<u64>,
    keep_alive: Time,
    /// Its searches and closings.
    calls: &'a [(usize, &'a Call)],
}

impl Pin<'_> {
    fn check(&self, report: &mut Report) {
        for &(line, call) in self.calls {
            let (Op::Read { min_epoch, .. }, Some(reply)) = (&call.op, call.reply()) else { continue };
            match reply.status {
                200 => {
                    let explain = || format!("pinned {:?}, read {:?}", self.epoch, reply.epoch_header);
                    report.judge("pin keeps its epoch", line, reply.epoch_header == self.epoch, explain);
                    report.judge("pin ends", line, !self.must_be_gone(line, call), || "it still answers".into());
                }
                400 => {
                    report.judge("pin below min_epoch is a 400", line, *min_epoch > self.epoch, || reply.body.clone())
                }
                404 => {
                    let idle = call.ended - self.surely_renewed(call);
                    // Clocks may differ in rate by 1%.
                    let allowed = idle >= self.keep_alive / 100 * 99 || self.closings().any(|c| c.sent < call.ended);
                    report.judge("pin lasts", line, allowed, || format!("gone {} ms after its last use", idle / 1000));
                }
                _ => {}
            }
        }
    }

    fn closings(&self) -> impl Iterator<Item = &Call> {
        self.calls.iter().map(|&(_, call)| call).filter(|call| matches!(call.op, Op::ClosePin(_)))
    }

    /// The earliest moment at which the last successful use before `call` can have renewed the pin.
    fn surely_renewed(&self, call: &Call) -> Time {
        let uses = self.calls.iter().filter(|(_, other)| other.status() == Some(200) && other.ended < call.sent);
        uses.map(|(_, other)| other.sent).max().unwrap_or(self.opening.sent)
    }

    fn must_be_gone(&self, line: usize, call: &Call) -> bool {
        // Even a failed use may have renewed it.
        let uses = self.calls.iter().filter(|&&(other_line, other)| other_line != line && other.sent < call.ended);
        let last_use = uses.map(|(_, other)| other.ended).max().unwrap_or(self.opening.ended);
        call.sent > last_use + self.keep_alive + EXPIRY_PATIENCE
            || self.closings().any(|closing| closing.status() == Some(200) && closing.ended < call.sent)
    }
}

//! Epochs against real time: what a client may be shown, given what any client had been shown before.

use super::service::Circumstances;
use super::writes::Decision;
use super::{Report, answers};
use crate::history::{Call, History, SECOND, Time};
use crate::op::Op;

pub fn check(history: &History, decisions: &[Decision], circumstances: &Circumstances, report: &mut Report) {
    let shown: Vec<_> = history.calls().filter_map(|(line, call)| Some((line, call, epoch_shown(call)?))).collect();
    let known = Known::from(&shown);
    for &(line, call, epoch) in &shown {
        let min_epoch = match &call.op {
            Op::Read { min_epoch, .. } => *min_epoch,
            Op::OpenPin { .. } => None,
            _ => continue,
        };
        if let Some(least) = min_epoch {
            report.judge("min_epoch honoured", line, epoch >= least, || format!("epoch {epoch} is below {least}"));
        }
        if call.op.pin().is_some() {
            continue;
        }
        let (check, since) = if is_stale(call) {
            report.judge("stale only with min_epoch", line, min_epoch.is_some(), || format!("stale at {epoch}"));
            ("at most 5 s stale", circumstances.finished_no_sooner_than(call).saturating_sub(5 * SECOND))
        } else {
            ("fresh", call.sent)
        };
        let (newest, other) = known.before(since);
        report.judge(check, line, epoch >= newest, || format!("epoch {epoch}, but line {other} had shown {newest}"));
    }
    for &Decision { line, epoch, sent, .. } in decisions {
        let (newest, other) = known.before(sent);
        let explain = || format!("epoch {epoch}, but line {other} had shown {newest} before it was sent");
        report.judge("no write into a visible epoch", line, epoch > newest, explain);
    }
}

pub fn is_stale(call: &Call) -> bool {
    let Op::Read { read, .. } = &call.op else { return false };
    answers::parts(read, &call.json()).iter().any(|part| part["stale"] == true)
}

fn epoch_shown(call: &Call) -> Option<u64> {
    let reply = call.reply().filter(|_| call.decided())?;
    match &call.op {
        Op::Read { .. } => reply.epoch_header,
        Op::Write(write) => write.results(reply.status, call.json()).first()?["_epoch"].as_u64(),
        Op::OpenPin { .. } => call.json()["epoch"].as_u64(),
        _ => None,
    }
}

/// By time, the highest epoch that any client had been shown, and the line that showed it.
struct Known(Vec<(Time, (u64, usize))>);

impl Known {
    fn from(shown: &[(usize, &Call, u64)]) -> Self {
        let mut steps: Vec<_> = shown.iter().map(|&(line, call, epoch)| (call.ended, (epoch, line))).collect();
        steps.sort_unstable();
        steps.dedup_by(|(_, (later, _)), (_, (earlier, _))| later <= earlier);
        Self(steps)
    }

    fn before(&self, time: Time) -> (u64, usize) {
        self.0[..self.0.partition_point(|&(ended, _)| ended < time)].last().map_or((0, 0), |&(_, known)| known)
    }
}

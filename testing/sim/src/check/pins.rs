//! A pin lives until it is closed, or has gone unused for its keep-alive.

use crate::coverage::{self, Landmark};
use crate::history::{Answer, Call, History, Question};
use epochal_gateway::Pin;
use epochal_model::ErrorKind;
use std::time::Duration;

pub(super) fn check(history: &History) {
    for call in &history.calls {
        if let (Question::OpenPin(_, keep_alive), Some(Answer::Opened(pin))) = (&call.question, call.answer()) {
            check_pin(history, *pin, call.sent, *keep_alive);
        }
    }
}

fn check_pin(history: &History, pin: Pin, opened: Duration, keep_alive: Duration) {
    let is_use = |call: &Call| matches!(call.question, Question::Read { pin: Some(used), .. } if used == pin);
    let closings = || history.calls.iter().filter(|call| matches!(call.question, Question::ClosePin(it) if it == pin));
    let answered_before = |call: &Call, moment| matches!(call.reply, Some((at, Ok(_))) if at < moment);
    // Clocks may run fast by a hundredth.
    let lease = keep_alive.mul_f64(0.99);

    for (number, call) in history.calls.iter().enumerate().filter(|(_, call)| is_use(call)) {
        match &call.reply {
            Some((_, Ok(answer))) => {
                promise!(answer.epoch() == Some(pin.epoch), number, call, "a pinned read is at another epoch");
                promise!(!closings().any(|it| answered_before(it, call.sent)), number, call, "a closed pin was read");
                coverage::note(Landmark::PinnedRead);
            }
            Some((at, Err(error))) if error.kind == ErrorKind::PinMissing => {
                let uses = history.calls.iter().filter(|other| is_use(other) && answered_before(other, call.sent));
                let renewed = uses.map(|other| other.sent).fold(opened, Duration::max);
                let may_be_gone = *at >= renewed + lease || closings().any(|closing| closing.sent <= *at);
                promise!(may_be_gone, number, call, "a pin of {keep_alive:?} that was used at {renewed:?} is missing");
            }
            _ => {}
        }
    }
}

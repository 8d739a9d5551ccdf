//! Has a node's replicas catch up one at a time, so that the searches on its machine keep their cores.

use epochal_model::Epoch;
use parking_lot::Mutex;
use std::time::Duration;
use tokio::sync::{Mutex as Turn, MutexGuard};

/// The watermark is never this far behind the sealed epochs, so a replica that is holds nobody up.
const FAR: u64 = 16;
/// One core may be too little to gain on heavy writes. After this long, all go at once.
const LONGEST: Duration = Duration::from_secs(15);
/// After so long without a straggler, the next begins a new spell.
const SPELL_ENDS: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(crate) struct Stragglers {
    turn: Turn<()>,
    /// When the present spell of catching up began, and when it was last seen to go on.
    spell: Mutex<Option<(Duration, Duration)>>,
}

impl Stragglers {
    /// Waits for a turn to apply an epoch, if the cluster has gone far beyond `needed` without this replica.
    pub async fn turn(&self, needed: Epoch, sealed: Epoch, now: Duration) -> Option<MutexGuard<'_, ()>> {
        if sealed.0 < needed.0 + FAR {
            return None;
        }
        let began = {
            let mut spell = self.spell.lock();
            let began = spell.filter(|&(_, seen)| now < seen + SPELL_ENDS).map_or(now, |(began, _)| began);
            *spell = Some((began, now));
            began
        };
        if now < began + LONGEST { Some(self.turn.lock().await) } else { None }
    }
}

#[tokio::test]
async fn only_those_far_behind_take_turns_and_not_for_ever() {
    let (stragglers, second) = (Stragglers::default(), Duration::from_secs);
    let takes_turns = async |needed, at| stragglers.turn(Epoch(needed), Epoch(100), second(at)).await.is_some();
    assert!(!takes_turns(95, 0).await);
    for at in 0..20 {
        assert_eq!(takes_turns(10, at).await, at < 15);
    }
    assert!(takes_turns(10, 30).await);
}

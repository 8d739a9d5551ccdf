//! Lets many clients share what it takes to ask the whole cluster something.

use std::sync::Arc;
use tokio::sync::Mutex;
use tokio::time::Instant;

/// A question to the cluster that is under way only once at a time, however many clients ask it.
pub struct Survey<T> {
    /// Held by whoever gathers an answer.
    turn: Mutex<()>,
    /// The last answer, and when its gathering began.
    last: parking_lot::Mutex<Option<(Instant, Arc<T>)>>,
}

impl<T> Default for Survey<T> {
    fn default() -> Survey<T> {
        Survey { turn: Mutex::default(), last: parking_lot::Mutex::default() }
    }
}

impl<T> Survey<T> {
    /// An answer that was gathered wholly after this call: another caller's if that `will_do`, or else a new one.
    pub async fn answer(&self, will_do: impl FnOnce(&T) -> bool, gather: impl Future<Output = T>) -> Arc<T> {
        let asked = Instant::now();
        let _turn = self.turn.lock().await;
        let last = self.last.lock().clone();
        if let Some((_, answer)) = last.filter(|(began, answer)| *began > asked && will_do(answer)) {
            return answer;
        }
        let began = Instant::now();
        let answer = Arc::new(gather.await);
        *self.last.lock() = Some((began, answer.clone()));
        answer
    }

    /// The last answer, which is kept whether or not anybody looks at it.
    pub fn last(&self) -> Option<Arc<T>> {
        self.last.lock().as_ref().map(|(_, answer)| answer.clone())
    }
}

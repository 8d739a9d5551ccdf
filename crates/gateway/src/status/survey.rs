//! Lets many clients share what it takes to ask the whole cluster something.

use epochal_platform::Host;
use std::sync::Arc;
use tokio::sync::{Mutex, oneshot};
use tokio::time::Instant;

/// A question to the cluster that is under way only once at a time, however many clients ask it.
pub struct Survey<T> {
    /// Held by whoever gathers an answer.
    turn: Arc<Mutex<()>>,
    /// The last answer, and when its gathering began.
    last: Arc<parking_lot::Mutex<Option<Gathered<T>>>>,
}

type Gathered<T> = (Instant, Arc<T>);

impl<T> Default for Survey<T> {
    fn default() -> Survey<T> {
        Survey { turn: Arc::default(), last: Arc::default() }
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

    /// The same, but a gathering goes on if its caller gives up. Otherwise the turn would go from one caller that is
    /// about to give up to the next, and none be answered.
    pub(crate) async fn lasting_answer(&self, host: &Host, gather: impl Future<Output = T> + Send + 'static) -> Arc<T>
    where
        T: Send + Sync + 'static,
    {
        let asked = Instant::now();
        let turn = self.turn.clone().lock_owned().await;
        if let Some((_, answer)) = self.last.lock().clone().filter(|(began, _)| *began > asked) {
            return answer;
        }
        let (last, (sender, receiver)) = (self.last.clone(), oneshot::channel());
        let gathering = async move {
            let began = Instant::now();
            let answer = Arc::new(gather.await);
            *last.lock() = Some((began, answer.clone()));
            drop(turn);
            let _ = sender.send(answer);
        };
        host.spawn(gathering).detach();
        match receiver.await {
            Ok(answer) => answer,
            // The process is ending.
            Err(_) => std::future::pending().await,
        }
    }

    /// The last answer, which is kept whether or not anybody looks at it.
    pub fn last(&self) -> Option<Arc<T>> {
        self.last.lock().as_ref().map(|(_, answer)| answer.clone())
    }
}

//! Gives up in time, even in a process that is short of cores.
//!
//! There a timer's task may wait hundreds of milliseconds for its turn. So a request that has used most of its time
//! wakes now and then, sees how late it was woken, and gives up earlier by that much. Others pay for one timer, as ever.

use std::{pin::Pin, time::Duration};
use tokio::time::{Instant, timeout_at};

/// A longer delay was a pause of the process, and says nothing of the next.
pub(crate) const MAX_LAG: Duration = Duration::from_millis(500);
/// With no more time left than this, there is no use in another look.
const LAST_STRETCH: Duration = Duration::from_millis(50);

/// `None` if the work is not done by the deadline.
pub(crate) async fn by<T>(deadline: Instant, work: Pin<&mut impl Future<Output = T>>) -> Option<T> {
    by_with_warning(deadline, work, drop).await
}

/// The same, and calls `warn` once two thirds of the time have gone, with how late that is.
pub(crate) async fn by_with_warning<T>(
    deadline: Instant,
    mut work: Pin<&mut impl Future<Output = T>>,
    warn: impl FnOnce(Duration),
) -> Option<T> {
    let mut warn = Some(warn);
    let mut now = Instant::now();
    let mut end = deadline;
    loop {
        let look = if warn.is_some() || end - now > LAST_STRETCH { now + (end - now) * 2 / 3 } else { end };
        if let Ok(done) = timeout_at(look, work.as_mut()).await {
            return Some(done);
        }
        if let Some(warn) = warn.take() {
            warn(look.elapsed());
        }
        now = Instant::now();
        end = end.min(deadline - MAX_LAG.min(now - look));
        if now >= end {
            return None;
        }
    }
}

#[test]
fn a_request_that_is_woken_late_gives_up_that_much_earlier() {
    use std::{future::pending, pin::pin};
    use tokio::time::sleep;
    let gives_up_after_ms = |lag_ms: u64| {
        epochal_platform::sim::World::run(0, |_| async move {
            let began = Instant::now();
            let never = pin!(pending::<()>());
            let mut wait = pin!(by(began + Duration::from_secs(6), never));
            assert!(timeout_at(began + Duration::from_millis(3999), wait.as_mut()).await.is_err());
            sleep(Duration::from_millis(1 + lag_ms)).await;
            assert_eq!(wait.await, None);
            (began.elapsed().as_millis() + 5) / 10 * 10
        })
    };
    assert_eq!([0, 300, 700].map(gives_up_after_ms), [6000, 5700, 5500]);
}

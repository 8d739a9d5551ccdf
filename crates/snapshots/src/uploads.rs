//! Gives an upload the time that its link needs.
//!
//! Nobody can see an upload's progress, since the system's buffers take megabytes at once. So its time goes by its size,
//! and by how slow the link has lately been. Each one that runs out of time gives the next twice as much.

use async_trait::async_trait;
use hyper::Method;
use object_store::client::{HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpService};
use parking_lot::Mutex;
use std::time::Duration;
use tokio::time::{Instant, timeout};

/// For how long a store may say nothing.
pub const SILENCE: Duration = Duration::from_secs(30);
/// The least and the most time that is allowed for a megabyte, which are those of 1 Mbit/s and of a sixteenth of that.
const USUAL_FOR_A_MEGABYTE: Duration = Duration::from_secs(8);
const MOST_FOR_A_MEGABYTE: Duration = Duration::from_secs(128);
/// The time of a smaller upload says little about the link.
const TELLING_MEGABYTES: f64 = 0.1;

/// The most time that so many bytes can be given, in either direction.
pub fn most_for(bytes: usize) -> Duration {
    MOST_FOR_A_MEGABYTE.mul_f64(megabytes(bytes))
}

fn megabytes(bytes: usize) -> f64 {
    bytes as f64 / 1e6
}

/// Sends uploads by a client that has no timeout of its own, and other requests by one that has.
#[derive(Debug)]
pub struct TimedUploads<S> {
    uploads: S,
    others: S,
    for_a_megabyte: Mutex<Duration>,
}

impl<S> TimedUploads<S> {
    pub fn new(uploads: S, others: S) -> TimedUploads<S> {
        TimedUploads { uploads, others, for_a_megabyte: USUAL_FOR_A_MEGABYTE.into() }
    }
}

#[async_trait]
impl<S: HttpService> HttpService for TimedUploads<S> {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        if request.method() != Method::PUT {
            return self.others.call(request).await;
        }
        let (megabytes, began) = (megabytes(request.body().content_length()), Instant::now());
        let allowed = SILENCE + self.for_a_megabyte.lock().mul_f64(megabytes);
        let upload = async {
            let (head, body) = self.uploads.call(request).await?.into_parts();
            Ok(HttpResponse::from_parts(head, body.bytes().await?.into()))
        };
        let outcome = timeout(allowed, upload).await;
        if megabytes >= TELLING_MEGABYTES && !matches!(outcome, Ok(Err(_))) {
            let needed = 2 * began.elapsed().div_f64(megabytes);
            let mut rate = self.for_a_megabyte.lock();
            // One quick upload must not take the time from those that share the link next.
            *rate = needed.max(rate.mul_f64(0.9)).clamp(USUAL_FOR_A_MEGABYTE, MOST_FOR_A_MEGABYTE);
        }
        outcome.map_err(|elapsed| HttpError::new(HttpErrorKind::Timeout, elapsed))?
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// It takes so long for each megabyte.
    #[derive(Debug)]
    struct Link(Duration);

    #[async_trait]
    impl HttpService for Link {
        async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
            tokio::time::sleep(self.0.mul_f64(megabytes(request.body().content_length()))).await;
            Ok(HttpResponse::new(Vec::new().into()))
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_page_gets_through_a_slow_link_after_a_few_tries_and_the_next_at_once() {
        for (seconds, failures) in [(8, 0), (20, 1), (100, 4)] {
            let client = TimedUploads::new(Link(Duration::from_secs(seconds)), Link(Duration::ZERO));
            let mut outcomes = Vec::new();
            for _ in 0..6 {
                let request = hyper::Request::put("/page").body(vec![0; 8_000_000].into()).unwrap();
                outcomes.push(client.call(request).await.is_ok());
            }
            assert!(outcomes[failures..].iter().all(|&is_ok| is_ok), "{seconds} s: {outcomes:?}");
        }
    }
}

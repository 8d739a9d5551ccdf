//! Receives request bodies, within a limit for each and a budget for all, which the keys share.

use crate::access::KeyId;
use crate::aside::Aside;
use bytes::{Buf, Bytes};
use epochal_api::request::Deadline;
use epochal_dsl::failure::{Failure, Result};
use epochal_model::{ErrorKind, Quota, cost::MAX_SOURCE_BYTES};
use epochal_platform::{Share, Shares, copying};
use flate2::write::MultiGzDecoder;
use http_body_util::BodyExt;
use hyper::HeaderMap;
use hyper::body::{Body, Incoming};
use hyper::header::CONTENT_ENCODING;
use std::io::Write;
use std::time::{Duration, Instant};
use tokio::time::timeout;

/// This much of each body is free, like its connection's buffers, so that large uploads cannot starve searches.
const FREE_BYTES: usize = 64 << 10;
/// How long the rest of a refused body is read and thrown away.
const LINGER: Duration = Duration::from_secs(10);
/// So much gzip takes about a millisecond at the worst, and a body that is no longer stays on its worker.
const GZIP_SLICE_BYTES: usize = 512;
/// For how long a body is inflated in one turn.
const GZIP_STRETCH: Duration = Duration::from_millis(5);

/// How often a write that is still arriving is given the time for what has come of it.
const PAUSE_BETWEEN_MEASURES: Duration = Duration::from_millis(250);
/// A default timeout does not run while a body arrives at 10 KB a second or more.
const LONGEST_WAIT_FOR_A_BYTE: Duration = Duration::from_micros(100);
/// A compressed body is inflated and let go in parts, so many to the largest body. A key's share holds one beside that body.
const COMPRESSED_PARTS: usize = 8;
const BYTE_ORDER_MARK: &[u8] = "\u{feff}".as_bytes();

/// Counts the bytes of the bodies in memory.
pub struct Budget {
    for_one: usize,
    for_all: Shares,
}

impl Budget {
    /// For a node with so much memory, whose clients have so many keys.
    pub fn new(memory: usize, keys: usize) -> Budget {
        Budget { for_one: Quota::Body.of(memory), for_all: Shares::new(Quota::Bodies.of(memory), keys) }
    }

    /// For what is restored. It has room for the largest document and its action, however small the node is.
    pub fn for_one_document() -> Budget {
        let bytes = MAX_SOURCE_BYTES + FREE_BYTES;
        Budget { for_one: bytes, for_all: Shares::new(bytes + 2 * bytes / COMPRESSED_PARTS, 1) }
    }

    fn charge(&self, key: KeyId) -> Charge<'_> {
        Charge { budget: self, share: self.for_all.open(key) }
    }

    fn too_large(&self) -> Failure {
        Failure::too_large(format!("the request's body is over this node's limit of {} MB", self.for_one >> 20))
    }
}

/// One body's share of the [`Budget`], returned when this is dropped.
pub struct Charge<'a> {
    budget: &'a Budget,
    share: Share<'a>,
}

impl Charge<'_> {
    /// Bytes are charged as they come, so a client that promises much and sends little holds little.
    fn append(&mut self, body: &mut Vec<u8>, more: &[u8]) -> Result<()> {
        let length = body.len() + more.len();
        if length > self.budget.for_one {
            return Err(self.budget.too_large());
        }
        let due = more.len().min(length.saturating_sub(FREE_BYTES));
        if !self.share.grow(due) {
            let reason = "this client has its whole share of this gateway's memory for request bodies";
            return Err(ErrorKind::Overloaded.because(reason).into());
        }
        body.extend_from_slice(more);
        Ok(())
    }
}

/// A body on its way in.
pub struct Upload {
    rest: Option<Incoming>,
    /// Whether it has more time for its size.
    is_of_write: bool,
    /// How many bytes have come.
    arrived: usize,
}

impl Upload {
    pub fn new(body: Incoming, is_of_write: bool) -> Upload {
        Upload { rest: Some(body).filter(|body| !body.is_end_stream()), is_of_write, arrived: 0 }
    }

    pub fn is_empty(&self) -> bool {
        self.rest.is_none()
    }

    pub fn declared_bytes(&self) -> usize {
        self.rest.as_ref().map_or(0, |rest| rest.size_hint().lower() as usize)
    }

    /// The whole body, decompressed. `note_end` is called as soon as its last byte has been read.
    pub async fn receive<'a>(
        mut self,
        headers: &HeaderMap,
        budget: &'a Budget,
        key: KeyId,
        aside: &Aside,
        deadline: &Deadline,
        note_end: impl FnOnce(),
    ) -> Result<(Bytes, Charge<'a>)> {
        let mut inflater = is_gzip(headers)?.then(|| Inflater::new(budget.charge(key)));
        let (mut body, mut charge, declared) = (Vec::new(), budget.charge(key), self.declared_bytes());
        if declared > budget.for_one {
            return Err(budget.too_large());
        }
        let enough = if inflater.is_some() { budget.for_one / COMPRESSED_PARTS } else { usize::MAX };
        let (mut waited, mut excused) = (Duration::ZERO, Duration::ZERO);
        while self.rest.is_some() {
            let (before, pause) = (self.arrived, self.time_left(declared, deadline).min(PAUSE_BETWEEN_MEASURES));
            match timeout(pause, self.collect(&mut body, (declared, enough), &mut charge)).await {
                Ok(collected) => collected?,
                // A pause that took longer than was meant is this gateway's fault, and no reason for a client to wait.
                Err(_) => waited += pause,
            }
            // No time is saved up, so a body that stalls has only its timeout from then on.
            excused = waited.min(excused + LONGEST_WAIT_FOR_A_BYTE * (self.arrived - before) as u32);
            deadline.excuse(excused);
            if self.rest.is_none() {
                break;
            } else if self.time_left(declared, deadline).is_zero() {
                let reason = "the request's body did not arrive within its [timeout]";
                return Err(ErrorKind::Unavailable.because(reason).into());
            }
            if let Some(inflater) = inflater.as_mut().filter(|_| self.is_of_write || body.len() >= enough) {
                Box::pin(inflater.take(&body, false, aside, deadline)).await?;
                (body, charge) = (Vec::new(), budget.charge(key));
            }
            if self.is_of_write {
                deadline.allow_for(inflater.as_ref().map_or(body.len(), |inflater| inflater.body.len()));
            }
        }
        note_end();
        if let Some(mut inflater) = inflater.filter(|_| self.arrived > 0) {
            Box::pin(inflater.take(&body, true, aside, deadline)).await?;
            (body, charge) = (inflater.body, inflater.charge);
        }
        if self.is_of_write {
            deadline.allow_for(body.len());
        }
        let mut body = Bytes::from(body);
        if body.starts_with(BYTE_ORDER_MARK) {
            body.advance(BYTE_ORDER_MARK.len());
        }
        Ok((body, charge))
    }

    fn time_left(&self, declared: usize, deadline: &Deadline) -> Duration {
        deadline.left_beside(declared.max(self.arrived))
    }

    /// Adds the rest of the body to what has come, or stops once that is `enough`. It loses nothing if it is dropped.
    async fn collect(
        &mut self,
        body: &mut Vec<u8>,
        (declared, enough): (usize, usize),
        charge: &mut Charge<'_>,
    ) -> Result<()> {
        let Some(rest) = &mut self.rest else { return Ok(()) };
        while let Some(frame) = rest.frame().await {
            let frame = frame.map_err(|error| Failure::illegal(format!("the request's body is broken: {error}")))?;
            let more = frame.data_ref().map_or(&[][..], |data| data);
            self.arrived += more.len();
            if self.arrived > charge.budget.for_one {
                return Err(charge.budget.too_large());
            }
            make_room(body, more.len(), declared);
            charge.append(body, more)?;
            if body.len() >= enough {
                return Ok(());
            }
        }
        self.rest = None;
        Ok(())
    }
}

impl Drop for Upload {
    /// Closing a socket with unread bytes resets it, and a client that is still sending would never see its refusal.
    /// One that has asked for a `100 Continue` may have stopped waiting for that. None is sent now, since the refusal comes first.
    fn drop(&mut self) {
        if let Some(mut rest) = self.rest.take() {
            tokio::spawn(timeout(LINGER, async move { while let Some(Ok(_)) = rest.frame().await {} }));
        }
    }
}

/// Room follows what has arrived, and not what was declared: one byte in a large allocation can take a whole huge page.
fn make_room(body: &mut Vec<u8>, more: usize, declared: usize) {
    let length = body.len() + more;
    if length > body.capacity() && length <= declared {
        // Halves of the declared length, so that the last copy is of half of the body at most.
        let halves = std::iter::successors(Some(declared), |room| Some(room / 2));
        let room = halves.take_while(|&room| room >= length).last().unwrap_or(declared);
        copying(body.len(), || body.reserve_exact(room - body.len()));
    }
}

fn is_gzip(headers: &HeaderMap) -> Result<bool> {
    let Some(encoding) = headers.get(CONTENT_ENCODING) else { return Ok(false) };
    match String::from_utf8_lossy(encoding.as_bytes()).to_ascii_lowercase().as_str() {
        "gzip" | "x-gzip" => Ok(true),
        "identity" => Ok(false),
        other => Err(Failure::illegal(format!("the Content-Encoding [{other}] is not supported; use gzip"))),
    }
}

/// Decompresses a body, in as many instalments as its caller likes.
struct Inflater<'a> {
    decoder: MultiGzDecoder<Vec<u8>>,
    body: Vec<u8>,
    charge: Charge<'a>,
}

impl<'a> Inflater<'a> {
    fn new(charge: Charge<'a>) -> Box<Inflater<'a>> {
        Box::new(Inflater { decoder: MultiGzDecoder::new(Vec::new()), body: Vec::new(), charge })
    }

    /// What a byte costs to inflate is not known beforehand: it may become a thousand, or be an empty block, which makes
    /// nothing and takes as long. So the work is cut up by the input and by the clock.
    async fn take(&mut self, compressed: &[u8], is_last: bool, aside: &Aside, deadline: &Deadline) -> Result<()> {
        let broken = |error| Failure::illegal(format!("the request's body is not valid gzip: {error}"));
        let late = || ErrorKind::TimedOut.because("the request's body was not decompressed within its [timeout]");
        let Inflater { decoder, body, charge } = self;
        let mut slices = compressed.chunks(GZIP_SLICE_BYTES);
        // Tells whether it has come to the end.
        let mut stretch = || -> Result<bool> {
            let began = Instant::now();
            loop {
                let slice = slices.next();
                match slice {
                    Some(slice) => decoder.write_all(slice).map_err(broken)?,
                    None if is_last => decoder.try_finish().map_err(broken)?,
                    None => {}
                }
                charge.append(body, decoder.get_ref())?;
                decoder.get_mut().clear();
                if slice.is_none() || began.elapsed() > GZIP_STRETCH {
                    return Ok(slice.is_none());
                }
            }
        };
        let mut is_done = compressed.len() <= GZIP_SLICE_BYTES && stretch()?;
        while !is_done {
            // Here the request is dropped if its client has gone.
            tokio::task::yield_now().await;
            is_done = aside.take_turn(deadline, &mut stretch).await.ok_or_else(late)??;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use flate2::{Compression, write::GzEncoder};

    fn gzip(bytes: &[u8]) -> Vec<u8> {
        let mut encoder = GzEncoder::new(Vec::new(), Compression::fast());
        encoder.write_all(bytes).unwrap();
        encoder.finish().unwrap()
    }

    fn inflate(compressed: &[u8]) -> Result<Vec<u8>> {
        let budget = Budget::new(4 << 30, 1);
        let deadline = Deadline::start(Duration::ZERO);
        deadline.set(Duration::MAX);
        let runtime = tokio::runtime::Builder::new_current_thread().enable_time().build().unwrap();
        let mut inflater = Inflater::new(budget.charge(KeyId::ANYONE));
        let (first, last) = compressed.split_at(compressed.len() / 3);
        for (part, is_last) in [(first, false), (last, true)] {
            runtime.block_on(inflater.take(part, is_last, &Aside::default(), &deadline))?;
        }
        Ok(inflater.body)
    }

    #[test]
    fn a_spent_budget_refuses_large_bodies_only_until_it_is_returned() {
        let budget = Budget::new(4 << 30, 1);
        let admit = |bytes| budget.charge(KeyId::ANYONE).append(&mut Vec::new(), &vec![0; bytes]);
        let others = budget.for_all.take(KeyId::ANYONE, Quota::Bodies.of(4 << 30)).unwrap();
        assert_eq!(admit(FREE_BYTES + 1).unwrap_err().status, 429);
        assert!(admit(FREE_BYTES).is_ok());
        drop(others);
        assert!(admit(FREE_BYTES + 1).is_ok());
    }

    #[test]
    fn a_body_has_room_for_at_most_twice_what_has_arrived() {
        const DECLARED: usize = 3_000_001;
        let mut body = Vec::new();
        for more in std::iter::once(1).chain([1000; 3000]) {
            make_room(&mut body, more, DECLARED);
            body.resize(body.len() + more, 0);
            assert!(body.capacity() <= 2 * body.len(), "{} for {}", body.capacity(), body.len());
        }
        assert_eq!((body.len(), body.capacity()), (DECLARED, DECLARED));
    }

    #[test]
    fn a_gzip_bomb_stops_at_the_limit() {
        let megabyte = gzip(&vec![b' '; 1 << 20]);
        assert_eq!(inflate(&megabyte.repeat(2)).unwrap().len(), 2 << 20);
        assert_eq!(inflate(&megabyte.repeat(1000)).unwrap_err().status, 413);
    }

    #[test]
    fn gzip_is_taken_whole_or_not_at_all() {
        let text = String::from_iter((0..300).map(|number| format!("{} ", number * number)));
        let member = gzip(text.as_bytes());
        let two = member.repeat(2);
        assert_eq!(inflate(&two).unwrap(), text.repeat(2).as_bytes());
        for length in (1..two.len()).filter(|&length| length != member.len()) {
            assert_eq!(inflate(&two[..length]).unwrap_err().status, 400, "{length}");
        }
        assert!(inflate(&[&member[..], b"and then some"].concat()).is_err());
    }
}

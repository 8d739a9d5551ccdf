//! The keys of a bulk's instalments.
//!
//! Each but the first is made of the key and the epoch of the one that it follows, so it is as good as new once that key is. It is
//! bound to the positions of its items, so a copy that came to another cut would be refused before it applied anything.

use super::cut::Instalment;
use super::sending::Turn;
use super::{Form, Run};
use crate::watermark::View;
use crate::write::retries::{Retry, Stop};
use crate::write::retry_window::{Keyed, RetryWindow, too_late};
use crate::{deadline, no_majority};
use epochal_coordinator::{Intent, RETRY_TIME};
use epochal_model::{Epoch, Error, ErrorKind, IdempotencyKey};
use futures::{StreamExt, TryStreamExt, stream};
use std::time::Duration;

const LOOKUPS_AT_ONCE: usize = 256;
/// An older view would leave the keys that go by it too little of their time.
const MAX_AGE_OF_A_VIEW: Duration = Duration::from_secs(60);

/// That of a large bulk's first instalment. Each form has its own hash of the body, and so takes the others' for reused.
pub(super) fn of_first(key: IdempotencyKey, form: Form) -> IdempotencyKey {
    let body = match form {
        Form::Whole => key.body,
        Form::OfVersion10 => !key.body,
        Form::Present => key.body ^ u64::from(u32::MAX),
    };
    IdempotencyKey { body, ..key }
}

impl Run<'_> {
    /// For the instalments that follow one with this key, which was decided in this epoch. `before` is from before it was sent.
    pub(super) async fn turns_after(
        &self,
        key: Option<IdempotencyKey>,
        epoch: Epoch,
        before: Option<&View>,
        instalments: Vec<Instalment>,
    ) -> Result<Vec<Turn>, Error> {
        let Some(key) = key.filter(|_| !instalments.is_empty()) else {
            return Ok(instalments.into_iter().map(|instalment| Turn::new(instalment, None)).collect());
        };
        // None of these keys is older than that decision, so none is forgotten before it is.
        let before = before.filter(|view| view.sealed < epoch && view.learnt.elapsed() < MAX_AGE_OF_A_VIEW);
        let unused_at = match before {
            Some(view) => view.time,
            None => self.gateway.0.log_time(deadline(self.left())).await?,
        };
        let turns = instalments.into_iter().zip(1..).map(|(instalment, number)| {
            let key = self.key_after(key, epoch, number, &instalment);
            let keyed = Keyed { key, window: RetryWindow::until(key, unused_at + RETRY_TIME), applied: None };
            Box::pin(async move {
                let applied = if before.is_none() { self.look_up(&keyed).await? } else { None };
                Ok::<_, Error>(Turn::new(instalment, Some(Keyed { applied, ..keyed })))
            })
        });
        let turns: Vec<Turn> = stream::iter(Vec::from_iter(turns)).buffered(LOOKUPS_AT_ONCE).try_collect().await?;
        if before.is_none() && turns.iter().any(Turn::is_new) {
            let followed = self.look_up(&Keyed { key, window: RetryWindow::endless(key), applied: None }).await?;
            followed.filter(|retry| retry.first <= epoch).ok_or_else(too_late)?;
        }
        Ok(turns)
    }

    fn key_after(&self, key: IdempotencyKey, epoch: Epoch, number: u64, instalment: &Instalment) -> IdempotencyKey {
        let parts = [key.with_body(), epoch.0.into(), number.into()].map(u128::to_le_bytes);
        let positions = Vec::from_iter(instalment.positions.iter().flat_map(|&at| (at as u32).to_le_bytes()));
        let own = IdempotencyKey::new(parts.as_flattened(), &[&positions]);
        IdempotencyKey { key: own.key, body: if self.form == Form::Present { own.body } else { key.body }, ..key }
    }

    /// Where a key has its result, if it has one.
    pub(super) async fn look_up(&self, keyed: &Keyed) -> Result<Option<Box<Retry>>, Error> {
        match self.gateway.0.prepare(Intent::Nothing, Some(keyed), None, deadline(self.left())).await {
            Ok(()) => Ok(None),
            Err(Stop::Applied(retry)) => Ok(Some(retry.into())),
            Err(Stop::Refused(Error { kind: ErrorKind::OutcomeUnknown, .. })) => Err(no_majority()),
            Err(Stop::Refused(error)) => Err(error),
        }
    }
}

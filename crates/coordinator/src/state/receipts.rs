//! What came of the requests with an idempotency key that are not a batch's: changes to the catalog, and the requests
//! that write by a query. The results of a batch's are many and large, so the partitions keep those.
//!
//! The keys of the batches that follow a bookmark are kept in its receipt, and are taken only while it stands. So however
//! long a copy of the request is held up, it finds the key of a batch that has been applied, or can apply none.

use super::changed_indexes::ChangedIndexes;
use super::keys::{KEY_TTL, reused};
use super::{Draft, State};
use crate::catalog::{Limits, Pin};
use crate::proposal::{Bookmark, Intent, Outcome, Repeat};
use epochal_compat::{ClusterVersion, Since};
use epochal_model::{Application, Epoch, Error, ErrorKind, IdempotencyKey, KeyLife, LogTime};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::time::Duration;

/// One application has room for some 16,000 changes to the catalog, or 8,000 requests by a query, in half of this.
const MAX_BYTES: usize = 8 << 20;
const BYTES_FOR_EACH: usize = 256;
const BYTES_FOR_A_BATCH: usize = 64;
/// While a receipt is prolonged, its key is confirmed anew this often. That is well within [`KEY_SLACK`](super::KEY_SLACK).
const BETWEEN_CONFIRMATIONS: Duration = Duration::from_secs(20);

#[derive(PartialEq, Serialize, Deserialize)]
pub(super) struct KeyReceipt {
    /// Stands for the API key whose share it takes up.
    owner: u64,
    /// When it was made, or last had a batch added.
    changed: Epoch,
    expires: LogTime,
    indexes: Since<11, Option<ChangedIndexes>>,
    /// A change to the catalog has no bookmark.
    outcome: Result<Option<Bookmark>, Error>,
    /// The hash of the body, and the epoch, of each batch since the bookmark. By their keys.
    batches: BTreeMap<u128, (u64, Epoch)>,
    for_followers: Since<11, Option<ForFollowers>>,
}

/// Followers get no receipts, but only the keys that have been [confirmed](super::keys::Keys::confirm).
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
struct ForFollowers {
    /// The hashes of the key and of its request.
    key: (u128, u64),
    /// The last time, if the request has had an effect or a final answer.
    confirmed: Option<LogTime>,
}

impl KeyReceipt {
    fn bytes(&self) -> usize {
        let of_bookmark = |bookmark: &Option<Bookmark>| bookmark.as_ref().map_or(0, |it| it.state.len());
        let of_outcome = self.outcome.as_ref().map_or_else(|error| error.reason.len(), of_bookmark);
        let of_indexes = self.indexes.0.as_ref().map_or(0, ChangedIndexes::bytes);
        BYTES_FOR_EACH + of_outcome + of_indexes + BYTES_FOR_A_BATCH * self.batches.len()
    }

    fn bookmark(&self) -> Option<&Bookmark> {
        self.outcome.as_ref().ok()?.as_ref()
    }

    fn is_overtaken_by(&self, intent: &Intent) -> bool {
        let (Some(kept), Intent::Bookmark(new)) = (self.bookmark(), intent) else { return false };
        new.step > kept.step && (!new.starts_over || self.batches.is_empty())
    }
}

/// Where a receipt is kept.
#[derive(Clone, Copy)]
struct Place {
    application: Application,
    /// The hash of its key with its request.
    request: u128,
}

impl State {
    /// What a request is told if its key is taken, or cannot be used.
    pub(super) fn find_key(&self, key: IdempotencyKey) -> Option<Repeat> {
        let KeyLife::OfStep { request, began, step } = key.life.0 else {
            // A receipt may be younger than its key.
            let application = Since(self.place_of(key.with_body(), key).application);
            let repeat = self.receipt_of(key).map(|receipt| Repeat::Of(receipt.changed, application));
            return repeat.or_else(|| self.keys.find(key).map(|repeat| self.unless_following(repeat)));
        };
        let stands = |receipt: &&KeyReceipt| receipt.bookmark().is_some_and(|it| (it.began, it.step) == (began, step));
        let Some(receipt) = self.receipt(self.place_of(request, key)).filter(stands) else {
            let reason = "another copy of this request has gone further, or its key has expired";
            return Some(Repeat::Refused(ErrorKind::VersionConflict.because(reason)));
        };
        // A first batch would bind the request to a pin at which it cannot go on. Without one, it can start over.
        let pin = receipt.bookmark().and_then(|bookmark| bookmark.pin);
        if receipt.batches.is_empty() && pin.is_some_and(|pin| !self.pin_deadlines.contains_key(&pin)) {
            return Some(Repeat::Refused(ErrorKind::PinMissing.because("the request's point in time has expired")));
        }
        let Some(&(body, first)) = receipt.batches.get(&key.key) else {
            let reason = "the API key that this request came with has been revoked";
            return self.is_revoked(key).then(|| Repeat::Refused(ErrorKind::Forbidden.because(reason)));
        };
        Some(if body == key.body { Repeat::Of(first, key.application) } else { Repeat::Refused(reused()) })
    }

    /// Claims a write's key for the present epoch, unless it is taken.
    pub(super) fn claim_key(&mut self, key: IdempotencyKey) -> Option<Repeat> {
        let now = self.time();
        let KeyLife::OfStep { request, .. } = key.life.0 else { return self.keys.claim(key, self.sealed, now) };
        let repeat = self.find_key(key);
        let (place, sealed) = (self.place_of(request, key), self.sealed);
        if repeat.is_none()
            && let Some(receipt) = self.receipts_mut(place.application).get_mut(&request)
        {
            receipt.batches.insert(key.key, (key.body, sealed));
            (receipt.changed, receipt.expires) = (sealed, now + KEY_TTL);
            self.confirm_if_due(place, true);
            if let Some(pin) = self.pin_of(place) {
                self.prolong_pin(pin, KEY_TTL);
            }
        }
        repeat
    }

    /// Whether [`State::claim_key`] would succeed.
    pub(super) fn may_claim_key(&self, key: IdempotencyKey) -> bool {
        if let KeyLife::OfStep { .. } = key.life.0 { self.find_key(key).is_none() } else { self.keys.may_claim(key) }
    }

    pub(super) fn has_receipt(&self, key: IdempotencyKey) -> bool {
        self.receipt_of(key).is_some()
    }

    pub(super) fn bookmark_of(&self, key: IdempotencyKey) -> Option<&Bookmark> {
        self.receipt_of(key)?.bookmark()
    }

    /// Keeps a request's receipt and pin for as long as if it had just taken a step.
    pub(super) fn prolong_receipt(&mut self, key: IdempotencyKey) {
        let (place, expires) = (self.place_of(key.with_body(), key), self.time() + KEY_TTL);
        if let Some(receipt) = self.receipts_mut(place.application).get_mut(&place.request) {
            receipt.expires = expires;
            self.confirm_if_due(place, false);
        }
        if let Some(pin) = self.pin_of(place) {
            self.prolong_pin(pin, KEY_TTL);
        }
    }

    /// Says that a request with a receipt is not to be applied again by a successor.
    pub(super) fn confirm_key(&mut self, key: IdempotencyKey) {
        self.confirm_if_due(self.place_of(key.with_body(), key), true);
    }

    /// For a receipt that has just been made or prolonged.
    fn confirm_if_due(&mut self, Place { application, request }: Place, is_decided: bool) {
        let (sealed, now) = (self.sealed, self.time());
        let receipt = self.receipts_mut(application).get_mut(&request);
        if let Some(ForFollowers { key, confirmed }) = receipt.and_then(|it| it.for_followers.0.as_mut())
            && confirmed.map_or(is_decided, |last| last + BETWEEN_CONFIRMATIONS <= now)
        {
            *confirmed = Some(now);
            let key = *key;
            self.keys.confirm(key, application, sealed, now);
        }
    }

    fn pin_of(&self, place: Place) -> Option<Pin> {
        self.receipt(place)?.bookmark()?.pin
    }

    /// Where an earlier copy of a request has left its receipt, or else where the one with this key will.
    fn place_of(&self, request: u128, key: IdempotencyKey) -> Place {
        let own = key.application.0;
        let mut places = self.all_receipts().map(|(application, _)| Place { application, request });
        let earlier =
            places.find(|&place| self.keys.added.0.may_be_one(place.application, own) && self.receipt(place).is_some());
        earlier.unwrap_or(Place { application: own, request })
    }

    fn receipt(&self, Place { application, request }: Place) -> Option<&KeyReceipt> {
        let receipts = match application {
            Application::UNKNOWN => &self.receipts.0,
            _ => self.receipts_of_applications.0.get(&application)?,
        };
        receipts.get(&request).filter(|receipt| self.time() <= receipt.expires)
    }

    fn receipt_of(&self, key: IdempotencyKey) -> Option<&KeyReceipt> {
        self.receipt(self.place_of(key.with_body(), key)).filter(|receipt| !key.has_outlived(receipt.changed))
    }

    fn all_receipts(&self) -> impl Iterator<Item = (Application, &BTreeMap<u128, KeyReceipt>)> {
        let named = self.receipts_of_applications.0.iter().map(|(&application, receipts)| (application, receipts));
        named.chain([(Application::UNKNOWN, &self.receipts.0)])
    }

    fn receipts_mut(&mut self, application: Application) -> &mut BTreeMap<u128, KeyReceipt> {
        match application {
            Application::UNKNOWN => &mut self.receipts.0,
            _ => self.receipts_of_applications.0.entry(application).or_default(),
        }
    }

    fn forget_expired_receipts(&mut self) {
        let now = self.time();
        for receipts in self.receipts_of_applications.0.values_mut().chain([&mut self.receipts.0]) {
            receipts.retain(|_, receipt| now <= receipt.expires);
        }
        self.kept_names.0.forget_expired(now);
        self.receipts_of_applications.0.retain(|_, receipts| !receipts.is_empty());
    }

    /// Also sees to the pins of bookmarks, since a gateway that runs out of time cannot know which one stands.
    pub(super) fn carry_out_once(
        &mut self,
        key: IdempotencyKey,
        intent: Intent,
        limits: Limits,
        draft: &mut Draft,
    ) -> Result<Outcome, Error> {
        let offered = if let Intent::Bookmark(new) = &intent { new.pin } else { None };
        let place = self.place_of(key.with_body(), key);
        let former = self.pin_of(place);
        let is_of_settings = matches!(intent, Intent::ChangeSettings(..));
        let changed = self.receipt_of(key).is_none().then(|| self.keep_names(&intent)).flatten();
        let mut outcome = self.recall_or_carry_out(key, intent, limits, draft);
        if is_of_settings && matches!(outcome, Ok(Outcome::Done)) {
            let receipt = self.receipts_mut(place.application).get_mut(&place.request);
            let changed = receipt.and_then(|receipt| {
                receipt.indexes.0 = receipt.indexes.0.take().or(changed);
                receipt.indexes.0.clone()
            });
            outcome = Ok(changed.map_or(Outcome::Done, |changed| Outcome::Changed(self.kept_names.0.of(&changed))));
        }
        let standing = self.pin_of(place);
        for pin in [former, offered].into_iter().flatten().filter(|&pin| Some(pin) != standing) {
            self.close_point_in_time(pin);
        }
        // A further step at the same pin follows a batch.
        let is_new = self.receipt(place).is_some_and(|receipt| receipt.changed == self.sealed);
        if let Some(pin) = standing.filter(|_| is_new && standing == former) {
            self.prolong_pin(pin, KEY_TTL);
        }
        outcome
    }

    /// A refusal is kept too, or a late copy of a `DELETE` that found no index would destroy one that was made since.
    fn recall_or_carry_out(
        &mut self,
        key: IdempotencyKey,
        mut intent: Intent,
        limits: Limits,
        draft: &mut Draft,
    ) -> Result<Outcome, Error> {
        let now = self.time();
        self.forget_expired_receipts();
        let place = self.place_of(key.with_body(), key);
        let owner = key.owner.0.unwrap_or_default();
        let is_at_11 = self.roster.cluster_version >= ClusterVersion::V11;
        let former = self.receipt_of(key).map(|receipt| receipt.for_followers.0);
        let mut check = Ok(());
        if let Intent::Bookmark(new) = &mut intent {
            let began = self.receipt_of(key).and_then(KeyReceipt::bookmark).map(|kept| kept.began);
            if new.step == 0 {
                new.began = self.sealed;
            } else if began != Some(new.began) {
                // Nobody knows any more how far other copies have come.
                return Err(ErrorKind::Unavailable.because("it has been held up until its key has expired"));
            }
        }
        match self.receipt_of(key) {
            Some(receipt) if receipt.is_overtaken_by(&intent) => {}
            Some(receipt) => {
                let outcome = receipt.outcome.clone();
                // This copy may be the first to act on what an earlier one has chosen.
                if receipt.bookmark().is_some_and(|it| it.step == 0) {
                    self.prolong_receipt(key);
                }
                return outcome.map(|it| it.map_or(Outcome::Done, Outcome::Bookmarked));
            }
            None => {
                self.check_room_for_receipt(owner, place.application)?;
                // Writes of documents draw on the same keys.
                match self.keys.claim_as(key, is_at_11, self.sealed, now) {
                    Some(Repeat::Refused(error)) => return Err(error),
                    // Its first copy may have left no receipt.
                    Some(Repeat::Of(first, _)) => check = self.catalog.check_deletes_nothing_newer(&intent, first),
                    None => {}
                }
            }
        }
        let outcome = check.and_then(|()| self.carry_out(intent, limits, draft));
        let kept = match &outcome {
            // These will be sent again.
            Ok(Outcome::Outdated) | Err(Error { kind: ErrorKind::Overloaded, .. }) => return outcome,
            Ok(Outcome::Bookmarked(bookmark)) => Ok(Some(bookmark.clone())),
            Ok(_) => Ok(None),
            Err(error) => Err(error.clone()),
        };
        let is_decided = match &kept {
            // A receipt from before cluster version 11 does not say whether its request has had an effect.
            Ok(Some(_)) => former.is_some_and(|it| it.is_none()),
            Ok(None) => true,
            Err(error) => error.kind != ErrorKind::Unavailable,
        };
        let first = ForFollowers { key: (key.key, key.body), confirmed: None };
        let for_followers = Since(is_at_11.then(|| former.flatten().unwrap_or(first)));
        let (expires, batches) = (now + KEY_TTL, BTreeMap::new());
        let receipt = KeyReceipt {
            owner,
            changed: self.sealed,
            expires,
            outcome: kept,
            batches,
            for_followers,
            indexes: Since(None),
        };
        self.receipts_mut(place.application).insert(place.request, receipt);
        self.confirm_if_due(place, is_decided);
        outcome
    }

    /// An application may hold only as much as is still free, so that it always leaves room for others. Where it is
    /// unknown, that goes for each API key.
    fn check_room_for_receipt(&self, owner: u64, own: Application) -> Result<(), Error> {
        let weights = self.all_receipts().flat_map(|(application, receipts)| {
            receipts.values().map(move |receipt| {
                let is_own = application == own && (own != Application::UNKNOWN || receipt.owner == owner);
                receipt.bytes() * if is_own { 2 } else { 1 }
            })
        });
        if weights.sum::<usize>() + self.kept_names.0.bytes() >= MAX_BYTES {
            let reason = "too many idempotency keys are in use for requests other than writes of documents";
            return Err(ErrorKind::Overloaded.because(reason));
        }
        Ok(())
    }
}

//! The API keys that are added while the cluster runs, and how their applications are kept apart from all others.
//!
//! The jobs of a key end with it. They are cancelled in the epoch that revokes or replaces it, and no later batch of theirs is sealed.

use super::{KEY_TTL, State};
use crate::proposal::Outcome;
use epochal_compat::{ClusterVersion, Since};
use epochal_model::{ApiKey, Application, Error, ErrorKind, IdempotencyKey, LogTime};
use serde::{Deserialize, Serialize};
use std::{collections::BTreeMap, sync::Arc, time::Duration};

/// For how long an application is remembered after its last API key. A request of that key may wait for an hour, and
/// only then claim an idempotency key.
const AFTERLIFE: Duration = KEY_TTL.saturating_add(Duration::from_secs(61 * 60));

/// The applications of added keys, by their numbers.
#[derive(Default, PartialEq, Serialize, Deserialize)]
pub(super) struct AddedApplications(BTreeMap<Application, AddedApplication>);

#[derive(PartialEq, Serialize, Deserialize)]
struct AddedApplication {
    name: String,
    /// Set once it has no API key.
    expires: Option<LogTime>,
}

impl AddedApplications {
    /// Whether two requests share their idempotency keys. An added key always tells its application, so a request of
    /// an unknown one is not its retry.
    pub fn may_be_one(&self, one: Application, other: Application) -> bool {
        one == other || one.may_be(other) && !self.0.contains_key(&one) && !self.0.contains_key(&other)
    }

    /// The hash of a name, or else the next number that stands for no other application.
    fn free_number(&self, name: &str) -> Application {
        let reserved = [Application::UNKNOWN, Application::named(Application::DEFAULT_NAME)];
        let mut number = Application::named(name);
        while reserved.contains(&number) || self.0.contains_key(&number) {
            number.0 = number.0.wrapping_add(1);
        }
        number
    }

    /// Takes note of the keys that there are now, and gives each the number of its application.
    fn follow(&mut self, keys: &mut BTreeMap<String, Arc<ApiKey>>, now: LogTime) {
        self.0.retain(|_, known| now <= *known.expires.get_or_insert(now + AFTERLIFE));
        let mut numbers = BTreeMap::from_iter(self.0.iter().map(|(&number, known)| (known.name.clone(), number)));
        // A key that names the default application is meant to share with the keys of the gateways' files.
        for key in keys.values_mut().filter(|key| key.application != Application::DEFAULT_NAME) {
            let name = key.application.clone();
            let number = *numbers.entry(name.clone()).or_insert_with(|| self.free_number(&name));
            self.0.insert(number, AddedApplication { name, expires: None });
            if key.application_number() != number {
                Arc::make_mut(key).renumbered = Since(Some(number));
            }
        }
    }
}

impl State {
    pub(super) fn change_key(&mut self, name: String, key: Option<Arc<ApiKey>>) -> Result<Outcome, Error> {
        let mut keys = BTreeMap::clone(&self.catalog.keys.0);
        let ended =
            keys.get(&name).map(|old| old.digest).filter(|&old| key.as_ref().is_none_or(|new| new.digest != old));
        match key {
            Some(key) => _ = keys.insert(name, key),
            None if keys.remove(&name).is_some() => {}
            None => return Err(ErrorKind::DocumentMissing.because(format!("there is no API key [{name}]"))),
        }
        if keys.values().map(|key| key.weight()).sum::<usize>() > ApiKey::MAX_WEIGHT_OF_ALL {
            let most = ApiKey::MAX_WEIGHT_OF_ALL >> 20;
            return Err(ErrorKind::IllegalArgument.because(format!("all API keys together are limited to {most} MB")));
        }
        self.set_keys(keys);
        if let Some(digest) = ended.filter(|_| self.roster.cluster_version >= ClusterVersion::V11) {
            let (now, has_job) = (self.time(), self.owners_of_jobs());
            self.revoked.0.retain(|owner, forgotten| now <= *forgotten || has_job.contains(owner));
            self.revoked.0.insert(ApiKey::owner_of(digest), now + AFTERLIFE);
            self.cancel_jobs_of(ApiKey::owner_of(digest));
        }
        Ok(Outcome::Done)
    }

    /// Whether a request came with an API key that has since been revoked or replaced.
    pub(super) fn is_revoked(&self, key: IdempotencyKey) -> bool {
        key.owner.0.is_some_and(|owner| self.revoked.0.contains_key(&owner))
    }

    pub(super) fn set_keys(&mut self, mut keys: BTreeMap<String, Arc<ApiKey>>) {
        let now = self.time();
        self.keys.added.0.follow(&mut keys, now);
        self.edit_catalog().keys = Since(Arc::new(keys));
    }
}

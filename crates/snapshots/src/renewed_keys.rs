//! Signs each call to S3 with the keys that the gateway's file has now, since temporary ones expire.

use async_trait::async_trait;
use object_store::{CredentialProvider, aws::AwsCredential};
use parking_lot::Mutex;
use std::{fmt, sync::Arc, time::Duration};
use tokio::time::Instant;

const READ_AGAIN_AFTER: Duration = Duration::from_secs(1);

/// The last keys that could be read. A file that is being replaced may be missing or half written for a moment.
pub struct RenewedKeys {
    last: Mutex<(Arc<AwsCredential>, Option<Instant>)>,
    renew: Box<dyn Fn() -> Option<AwsCredential> + Send + Sync>,
}

impl RenewedKeys {
    pub fn new(first: AwsCredential, renew: impl Fn() -> Option<AwsCredential> + Send + Sync + 'static) -> RenewedKeys {
        RenewedKeys { last: Mutex::new((Arc::new(first), None)), renew: Box::new(renew) }
    }
}

impl fmt::Debug for RenewedKeys {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("RenewedKeys")
    }
}

#[async_trait]
impl CredentialProvider for RenewedKeys {
    type Credential = AwsCredential;

    async fn get_credential(&self) -> object_store::Result<Arc<AwsCredential>> {
        let is_due = {
            let (_, read_at) = &mut *self.last.lock();
            let is_due = read_at.is_none_or(|at| at.elapsed() >= READ_AGAIN_AFTER);
            *read_at = if is_due { Some(Instant::now()) } else { *read_at };
            is_due
        };
        if is_due && let Some(keys) = epochal_platform::off_the_workers(&self.renew) {
            self.last.lock().0 = Arc::new(keys);
        }
        Ok(self.last.lock().0.clone())
    }
}

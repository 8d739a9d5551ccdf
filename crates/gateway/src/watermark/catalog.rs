//! Downloads a large change of the catalog once, from one member, while the rounds go on beside it.

use super::{Heard, Watermarks};
use epochal_coordinator::ReadWatermark;
use std::sync::{Arc, atomic::Ordering::SeqCst};

impl Watermarks {
    /// Gives what begins the download, unless one is under way, if a member withholds its catalog from this request.
    pub(super) fn download(&self, request: ReadWatermark) -> impl FnOnce() + use<> {
        let (host, coordinator) = (self.host.clone(), self.coordinator.clone());
        let (heard, is_downloading) = (self.heard.clone(), self.is_downloading.clone());
        move || {
            let known = heard.lock().catalog.clone();
            // Another member's answer may have had it downloaded meanwhile.
            if known.version != request.catalog || is_downloading.swap(true, SeqCst) {
                return;
            }
            let draw = host.random();
            let download = async move {
                let mut watermark = coordinator.download_catalog(request, draw).await;
                watermark.catalog.iter_mut().for_each(|it| Arc::make_mut(it).complete(&watermark.omitted.0, &known));
                Heard::learn_catalog(&heard, &coordinator, &mut watermark);
                is_downloading.store(false, SeqCst);
            };
            host.spawn(download).detach();
        }
    }
}

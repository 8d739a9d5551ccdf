//! A seventh node, which joins a zone before one fault and is removed before the next, so that replicas are on the
//! move whenever a fault strikes.

use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use fastrand::Rng;
use serde_json::Value;

use super::{Cluster, NODES, disk};
use crate::http::Request;

pub const VISITOR: usize = NODES;
const PATIENCE: Duration = Duration::from_secs(10);

pub struct Visitor {
    pub name: String,
    pub zone: usize,
    leaving: bool,
}

impl Visitor {
    /// Whether it has its share, or has gone.
    pub fn is_settled(&self, status: &Value) -> bool {
        let listed = status["nodes"].as_array().into_iter().flatten().find(|node| node["name"] == *self.name);
        let has_share = |node: &Value| node["state"] == "serving" && !node["holds"][1].is_null();
        status["moves"][0].is_null() && if self.leaving { listed.is_none() } else { listed.is_some_and(has_share) }
    }
}

impl Cluster {
    /// Returns soon after the first move has begun.
    pub(super) fn start_moves(&mut self, number: usize, rng: &mut Rng) -> Result<()> {
        let gateway = self.gateway(0);
        if let Some(visitor) = &mut self.visitor {
            visitor.leaving = true;
            let remove = Request::new("DELETE", format!("/_epochal/nodes/{}", visitor.name), "");
            gateway.ask(&remove, PATIENCE).context("cannot remove a node")?;
        } else {
            let slowly = Request::new("PUT", "/_epochal/policy?copy_rate=4", "");
            gateway.ask(&slowly, PATIENCE).context("cannot set the copy rate")?;
            let zone = rng.usize(..3);
            self.visitor =
                Some(Visitor { name: format!("{}{}", &"abc"[zone..=zone], number + 3), zone, leaving: false });
            disk::empty(&self.dir(VISITOR))?;
            self.start(VISITOR)?;
        }
        let deadline = Instant::now() + PATIENCE;
        while Instant::now() < deadline && self.status(0).is_none_or(|status| status["moves"][0].is_null()) {
            sleep(Duration::from_millis(20));
        }
        sleep(Duration::from_millis(rng.u64(..1000)));
        Ok(())
    }

    pub(super) fn see_visitor_off(&mut self) -> Result<()> {
        if self.visitor.take_if(|visitor| visitor.leaving).is_some() {
            self.kill(&[VISITOR])?;
        }
        Ok(())
    }
}

//! The command's side of [fills](Fill): it makes indexes, reaches them by their tokens, and keeps their lease.

use crate::client::{Gateways, Refused, new_key, segment};
use anyhow::{Context, Result, ensure};
use epochal_model::{Alias, Fill, FillPhase, FillToken};
use epochal_platform::uptime;
use serde_json::{Map, Value, json};
use std::collections::BTreeMap;
use std::io::{Write, stderr};
use std::sync::mpsc::{RecvTimeoutError, channel};
use std::time::Duration;

const FILLS: &str = "/_epochal/fills";
const RENEWAL_INTERVAL: Duration = Duration::from_secs(Fill::LEASE.as_secs() / 30);
/// How much sooner than a deletion may be forgotten the last bulk must leave.
const MARGIN: Duration = Duration::from_secs(60 * 60);

#[derive(clap::Args)]
pub struct FillOptions {
    // Gains a restore or a copy that takes longer than the week for which deletions are kept. Off, since that would undo
    // clients' deletes. Give it when the index has no such clients. See journal/bugs/t-a-long-copy-undid-deletes.md.
    /// Promise that no client deletes documents meanwhile, so that this may take more than a week
    #[arg(long)]
    no_deletes_meanwhile: bool,
}

/// How a command keeps from bringing back what clients delete.
#[derive(Clone, Copy)]
pub struct Sparing {
    /// By the machine's [`uptime`].
    until: Option<Duration>,
}

impl Sparing {
    fn begin(options: &FillOptions) -> Sparing {
        Sparing { until: (!options.no_deletes_meanwhile).then(|| uptime() + Fill::DELETIONS_KEPT - MARGIN) }
    }

    /// Fails once the cluster may have forgotten a deletion from the time of the command.
    pub fn ensure_in_time(&self) -> Result<()> {
        ensure!(
            self.until.is_none_or(|until| uptime() < until),
            "the cluster is about to forget what clients have deleted meanwhile, so no more is written. \
             Add --no-deletes-meanwhile"
        );
        Ok(())
    }
}

/// An index that this command is filling. Its name may pass to another at any moment.
pub struct OwnIndex {
    pub name: String,
    pub token: FillToken,
    /// It was unfinished when it was backed up, and keeps its fill to say so.
    pub stays_unfinished: bool,
    pub sparing: Sparing,
}

/// The fills of one command.
pub struct Job {
    last_token: FillToken,
    sparing: Sparing,
}

impl Job {
    /// Renews the lease while `work` runs, and abandons the fills if that fails.
    pub fn run<T>(
        gateways: &mut Gateways,
        options: &FillOptions,
        work: impl FnOnce(&mut Gateways, &mut Job) -> Result<T>,
    ) -> Result<T> {
        let id = getrandom::u64().map_err(std::io::Error::from)?;
        let mut job = Job { last_token: FillToken { job: id, number: 0 }, sparing: Sparing::begin(options) };
        let (_running, ended) = channel::<()>();
        let (mut renewer, renewal) = (gateways.clone(), job.action("renew"));
        std::thread::spawn(move || {
            while ended.recv_timeout(RENEWAL_INTERVAL) == Err(RecvTimeoutError::Timeout) {
                // If the lease runs out, the next write says so.
                let _ = renewer.ask::<Value>("POST", FILLS, &renewal);
            }
        });
        work(gateways, &mut job).inspect_err(|_| job.abandon(gateways))
    }

    /// Leaves unfinished all that it has not finished.
    pub fn abandon(&self, gateways: &mut Gateways) {
        // If this fails, the lease runs out to the same effect.
        let _ = gateways.present().send::<Value>("POST", FILLS, &self.action("abandon"));
    }

    /// Makes an index that no template adds to, under a name that was free a moment ago, and reserves its aliases.
    pub fn create(
        &mut self,
        gateways: &mut Gateways,
        name: &str,
        mut definition: Value,
        mut aliases: Map<String, Value>,
        phase: FillPhase,
    ) -> Result<OwnIndex> {
        let own = self.index(name);
        // An old backup may have those of other restores.
        aliases.retain(|alias, _| !Alias::is_of_a_restore(alias));
        let fill = &mut definition["fill"];
        (fill["token"], fill["phase"], fill["aliases"]) =
            (own.token.to_string().into(), phase.name().into(), aliases.into());
        let path = format!("/{}?ignore_templates", segment(name));
        let is_taken = |refused: &Refused| refused.kind == "resource_already_exists_exception";
        match gateways.insist("PUT", &path, Some(&new_key()?), epochal_api::numerals::write(&definition).as_bytes()) {
            Err(error) if error.downcast_ref().is_some_and(is_taken) => {
                Err(error
                    .context(format!("somebody else may have just made an index called {name}, so it is left alone")))
            }
            created => created.map(|_| own),
        }
    }

    /// Holds the index that takes the writes to a name, while `work` [replaces](FillPhase::Replacing) its documents.
    pub fn borrow<T>(
        &mut self,
        gateways: &mut Gateways,
        name: &str,
        work: impl FnOnce(&Gateways, &OwnIndex) -> Result<T>,
    ) -> Result<T> {
        let own = self.index(name);
        let begin = json!({"replace": {"index": name, "token": own.token.to_string()}});
        gateways.insist("POST", FILLS, Some(&new_key()?), begin.to_string().as_bytes())?;
        let done = work(gateways, &own)?;
        match finish(gateways, &[&own], false) {
            Err(error) if !is_not_found(&error) => Err(error.context("every document was copied")),
            _ => Ok(done),
        }
    }

    /// Gives an index a new token, so that no attempt at an earlier request can be applied any more. A key would not do
    /// for that: it expires long before a large restore ends.
    pub fn advance(&mut self, gateways: &mut Gateways, own: &mut OwnIndex, phase: FillPhase) -> Result<()> {
        let next = self.index(&own.name);
        let body =
            json!({"advance": {"from": own.token.to_string(), "to": next.token.to_string(), "phase": phase.name()}});
        explain_loss(gateways.ask::<Value>("POST", FILLS, &body.to_string()), &own.name)?;
        own.token = next.token;
        Ok(())
    }

    fn index(&mut self, name: &str) -> OwnIndex {
        self.last_token.number += 1;
        OwnIndex { name: name.into(), token: self.last_token, stays_unfinished: false, sparing: self.sparing }
    }

    fn action(&self, verb: &str) -> String {
        json!({verb: {"job": self.last_token.job.to_string()}}).to_string()
    }
}

impl OwnIndex {
    /// Asks one of its endpoints, such as `_mapping`.
    pub fn ask(&self, gateways: &mut Gateways, method: &str, endpoint: &str, body: &str) -> Result<Value> {
        explain_loss(gateways.ask(method, &format!("/{}/{endpoint}", self.token), body), &self.name)
    }

    /// A shortfall is no failure: an acknowledged write is never lost, but clients may delete what has arrived.
    pub fn report_deleted(&self, gateways: &mut Gateways, loaded: u64) -> Result<()> {
        let count = self.ask(gateways, "GET", "_count", "")?["count"].as_u64().context("the index was not counted")?;
        if count < loaded {
            writeln!(
                stderr(),
                "Note: {} has {count} of {loaded} documents, since clients have deleted some",
                self.name
            )?;
        }
        Ok(())
    }
}

/// Ends the fills of some indexes in one epoch, in which they may get their aliases.
pub fn finish(gateways: &mut Gateways, indexes: &[&OwnIndex], gives_aliases: bool) -> Result<()> {
    let tokens = Vec::from_iter(indexes.iter().map(|own| own.token.to_string()));
    let unfinished = Vec::from_iter(indexes.iter().filter(|own| own.stays_unfinished).map(|own| own.token.to_string()));
    let body = json!({"finish": {"tokens": tokens, "unfinished": unfinished, "aliases": gives_aliases}}).to_string();
    let names = Vec::from_iter(indexes.iter().map(|own| own.name.as_str())).join(" or ");
    explain_loss(gateways.insist("POST", FILLS, Some(&new_key()?), body.as_bytes()), &names).map(drop)
}

/// Fails if the index that takes the writes to a name is one that a restore or a copy has not completed.
pub fn ensure_is_finished(gateways: &mut Gateways, name: &str) -> Result<()> {
    let index = destination(gateways, name)?;
    let listing: Value = gateways.ask("GET", FILLS, "")?;
    let mut fills = listing["fills"].as_array().into_iter().flatten();
    ensure!(
        !fills.any(|fill| fill["index"] == index && fill["phase"] != FillPhase::Replacing.name()),
        "{index} is unfinished. Unless the copy or restore that made it is still running, delete it and begin again"
    );
    Ok(())
}

/// The index that takes the writes to a name, or else that name.
pub fn destination(gateways: &mut Gateways, name: &str) -> Result<String> {
    let path = format!("/{}/_alias?ignore_unavailable=true", segment(name));
    let indexes: BTreeMap<String, Value> = gateways.ask("GET", &path, "")?;
    let is_alone = indexes.len() == 1;
    let takes_writes = |index: &Value| index["aliases"][name]["is_write_index"].as_bool().unwrap_or(is_alone);
    Ok(indexes.into_iter().find(|(_, index)| takes_writes(index)).map_or_else(|| name.into(), |(index, _)| index))
}

fn explain_loss<T>(outcome: Result<T>, index: &str) -> Result<T> {
    outcome.map_err(|error| if is_not_found(&error) { error.context(deleted(index)) } else { error })
}

fn is_not_found(error: &anyhow::Error) -> bool {
    matches!(error.downcast_ref(), Some(Refused { status: 404, .. }))
}

pub fn deleted(index: &str) -> String {
    format!(
        "the index {index} was deleted meanwhile, or its fill was cancelled or ran out, \
         so whatever has its name now is left alone"
    )
}

#[test]
fn nothing_is_sent_once_deletions_may_have_been_forgotten() {
    let until = |time| Sparing { until: Some(time) };
    assert!(until(uptime() + MARGIN).ensure_in_time().is_ok());
    assert!(until(uptime()).ensure_in_time().is_err());
}

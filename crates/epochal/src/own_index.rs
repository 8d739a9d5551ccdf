//! The indexes that a restore or a copy fills. Their names may pass to others at any moment.
//!
//! So each is made with an alias that nobody else would use, and is written to and changed only by that. An alias goes
//! with its index, and the coordinator looks it up in the very epoch of a change. So a new alias also fences off
//! the requests that were sent by the old one, however long they are held up on their way.
//!
//! The alias also tells gateways whether the index's [`Rules`] are its own, and partitions to keep its deletions.

use crate::client::{Gateways, Refused, new_key, segment};
use anyhow::{Context, Result, ensure};
use epochal_model::{Alias, AliasChange};
use serde::de::IgnoredAny;
use serde_json::{Map, Value, json};
use std::collections::{BTreeMap, BTreeSet};
use std::io::{Write, stderr};
use std::time::{Duration, SystemTime};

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
    /// Unlike an `Instant`, this counts the time for which the machine sleeps.
    until: Option<SystemTime>,
}

impl Sparing {
    fn begin(options: &FillOptions) -> Sparing {
        Sparing { until: (!options.no_deletes_meanwhile).then(|| SystemTime::now() + Alias::DELETIONS_KEPT - MARGIN) }
    }

    /// Fails once the cluster may have forgotten a deletion from the time of the command.
    pub fn ensure_in_time(&self) -> Result<()> {
        ensure!(
            self.until.is_none_or(|until| SystemTime::now() < until),
            "the cluster is about to forget what clients have deleted meanwhile, so no more is written. \
             Add --no-deletes-meanwhile"
        );
        Ok(())
    }
}

pub struct OwnIndex {
    pub name: String,
    pub alias: String,
    /// It was so when it was backed up, and keeps its alias to say so.
    pub stays_unfinished: bool,
    pub sparing: Sparing,
    uuid: Value,
}

/// Whose rules for unknown fields an index has.
#[derive(Clone, Copy, PartialEq)]
pub enum Rules {
    Own,
    /// It ignores them for the sake of the documents that it is being filled with. Gateways refuse them to anybody else.
    Suspended,
    /// Besides, its fields are not yet as they will be, so gateways refuse all documents but those that it is filled with.
    Barred,
}

impl Rules {
    /// See [`Alias::suspends_rules`].
    fn options_of_alias(self) -> Value {
        if self == Rules::Own { json!({}) } else { json!({"is_write_index": true}) }
    }
}

/// Makes the indexes of one command.
pub struct Maker {
    /// In their aliases. A new one is drawn whenever `made` has run through its numbers.
    randoms: Vec<u64>,
    made: u16,
    sparing: Sparing,
}

impl Maker {
    /// If the job fails, it removes its aliases, but for those of indexes whose rules are still suspended.
    pub fn run<T>(
        gateways: &mut Gateways,
        options: &FillOptions,
        job: impl FnOnce(&mut Gateways, &mut Maker) -> Result<T>,
    ) -> Result<T> {
        let mut maker = Maker { randoms: Vec::new(), made: 0, sparing: Sparing::begin(options) };
        job(gateways, &mut maker).inspect_err(|_| {
            for &random in &maker.randoms {
                let path = format!("/*/_alias/{}*", Alias::prefix_of_restore(random));
                let _ = gateways.present().send::<Value>("DELETE", &path, "");
            }
        })
    }

    fn new_alias(&mut self, rules: Rules) -> Result<String> {
        self.new_alias_marked(rules, rules == Rules::Barred)
    }

    fn new_alias_marked(&mut self, rules: Rules, is_marked: bool) -> Result<String> {
        if self.made == 0 {
            self.randoms.push(getrandom::u64().map_err(std::io::Error::from)?);
        }
        self.made = (self.made + 1) % Alias::MARK;
        let number = if is_marked { self.made | Alias::MARK } else { self.made };
        let random = *self.randoms.last().expect("one was drawn for the first");
        // Those that are to outlast a failure begin otherwise.
        Ok(Alias::name_in_restore(if rules == Rules::Own { random } else { !random }, number))
    }

    /// Makes an index that no template adds to, under a name that was free a moment ago.
    pub fn create(
        &mut self,
        gateways: &mut Gateways,
        name: &str,
        mut definition: Value,
        rules: Rules,
    ) -> Result<OwnIndex> {
        let alias = self.new_alias(rules)?;
        let mut own = self.index(name, alias);
        definition["aliases"] = json!({&own.alias: rules.options_of_alias()});
        let path = format!("/{}?ignore_templates", segment(name));
        let is_taken = |refused: &Refused| refused.kind == "resource_already_exists_exception";
        match gateways.insist("PUT", &path, Some(&new_key()?), definition.to_string().as_bytes()) {
            Err(error) if error.downcast_ref().is_some_and(is_taken) => {
                let reason = format!("somebody else may have just made an index called {name}, so it is left alone");
                return Err(error.context(reason));
            }
            created => drop(created?),
        }
        own.uuid = own.ask(gateways, "GET", "_settings", "")?[name]["settings"]["index"]["uuid"].take();
        Ok(own)
    }

    /// Lends an alias to the index that takes the writes to a name, for a job that [replaces](Alias::replaces_documents) its
    /// documents.
    pub fn borrow<T>(
        &mut self,
        gateways: &mut Gateways,
        name: &str,
        job: impl FnOnce(&Gateways, &OwnIndex) -> Result<T>,
    ) -> Result<T> {
        let index = destination(gateways, name)?;
        let alias = self.new_alias_marked(Rules::Own, true)?;
        let add = json!({"actions": [{"add": {"index": index, "alias": alias}}]});
        gateways.ask::<Value>("POST", "/_aliases", &add.to_string())?;
        let own = self.index(name, alias);
        let done = job(gateways, &own)?;
        match gateways.ask::<Value>("DELETE", &format!("/*/_alias/{}", own.alias), "") {
            Err(error) if !is_not_found(&error) => Err(error.context("every document was copied")),
            _ => Ok(done),
        }
    }

    fn index(&self, name: &str, alias: String) -> OwnIndex {
        OwnIndex { name: name.into(), alias, stays_unfinished: false, sparing: self.sparing, uuid: Value::Null }
    }

    /// Gives an index a new alias, so that no attempt at an earlier request can be applied any more. A key would not do
    /// for that: it expires long before a large restore ends.
    pub fn fence(&mut self, gateways: &mut Gateways, own: &mut OwnIndex, rules: Rules) -> Result<()> {
        let alias = self.new_alias(rules)?;
        let actions =
            json!({"actions": [own.removal_of_alias(), {"add": own.action(&alias, &rules.options_of_alias())}]});
        match gateways.ask::<Value>("POST", "/_aliases", &actions.to_string()) {
            // An earlier attempt may have removed the old one.
            Err(error) if is_not_found(&error) => ensure!(gateways.has_index(&alias)?, deleted(&own.name)),
            replaced => drop(replaced?),
        }
        own.alias = alias;
        Ok(())
    }
}

impl OwnIndex {
    /// Asks one of its endpoints, such as `_mapping`.
    pub fn ask(&self, gateways: &mut Gateways, method: &str, endpoint: &str, body: &str) -> Result<Value> {
        match gateways.ask(method, &format!("/{}/{endpoint}", self.alias), body) {
            Err(error) if is_not_found(&error) => Err(error.context(deleted(&self.name))),
            answer => answer,
        }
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

    /// Fails the request that it is in, unless the index still has its alias.
    fn removal_of_alias(&self) -> Value {
        json!({"remove": self.action(&self.alias, &json!({"must_exist": true}))})
    }

    fn action(&self, alias: &str, options: &Value) -> Value {
        let mut action = options.clone();
        action["index"] = json!(self.name);
        action["alias"] = json!(alias);
        action
    }
}

/// Some aliases for one index.
struct Portion<'a> {
    index: &'a OwnIndex,
    aliases: Vec<&'a String>,
    actions: Vec<Value>,
}

/// Gives indexes their aliases in place of their own, in as few epochs as can be. Only names can be given for that, but
/// a request fails as a whole if it cannot remove what it must.
pub fn hand_over(gateways: &mut Gateways, indexes: &[(&OwnIndex, &Map<String, Value>)]) -> Result<TakenNames> {
    let names = BTreeSet::from_iter(indexes.iter().flat_map(|(_, aliases)| aliases.keys()));
    let present: BTreeMap<String, IgnoredAny> = gateways.ask("GET", "/_alias", "")?;
    let taken = BTreeSet::from_iter(present.into_keys().filter(|index| names.contains(index)));
    let mut portions = Vec::new();
    for &(index, aliases) in indexes {
        // A backup from cluster version 6 may have those of other restores.
        let left = aliases.iter().filter(|(alias, _)| !Alias::is_of_a_restore(alias));
        let mut left = left.filter(|(alias, _)| !taken.contains(*alias)).peekable();
        loop {
            let mut portion = Portion { index, aliases: Vec::new(), actions: Vec::new() };
            portion.actions.push(index.removal_of_alias());
            for (alias, options) in left.by_ref().take(AliasChange::MAX_AT_ONCE - 2) {
                portion.aliases.push(alias);
                portion.actions.push(json!({"add": index.action(alias, options)}));
            }
            let is_last = left.peek().is_none();
            if !is_last || index.stays_unfinished {
                let rules = if index.stays_unfinished { Rules::Suspended } else { Rules::Own };
                portion.actions.push(json!({"add": index.action(&index.alias, &rules.options_of_alias())}));
            }
            portions.push(portion);
            if is_last {
                break;
            }
        }
    }
    portions.sort_by_key(|portion| portion.aliases.is_empty());
    let mut left = &portions[..];
    while !left.is_empty() {
        let mut actions = 0;
        let fits = |portion: &&Portion| {
            actions += portion.actions.len();
            actions <= AliasChange::MAX_AT_ONCE
        };
        let (now, later) = left.split_at(left.iter().take_while(fits).count());
        add_aliases(gateways, now)?;
        left = later;
    }
    Ok(TakenNames(taken))
}

/// The aliases that were left out, since indexes have their names. A write by such a name makes one.
#[must_use]
pub struct TakenNames(BTreeSet<String>);

impl TakenNames {
    pub fn ensure_none(self) -> Result<()> {
        ensure!(
            self.0.is_empty(),
            "all is there but for the aliases {}, as indexes have those names, perhaps from a client's write. \
             Move their documents with _reindex, delete them, and add the aliases",
            Vec::from_iter(self.0).join(", ")
        );
        Ok(())
    }
}

fn add_aliases(gateways: &mut Gateways, portions: &[Portion]) -> Result<()> {
    let body = json!({"actions": Vec::from_iter(portions.iter().flat_map(|portion| &portion.actions))});
    match gateways.insist("POST", "/_aliases", Some(&new_key()?), body.to_string().as_bytes()) {
        // The refusal does not say which index is gone.
        Err(error) if is_not_found(&error) => portions.iter().try_for_each(|it| it.ensure_is_done(gateways)),
        added => added.map(drop),
    }
}

impl Portion<'_> {
    fn ensure_is_done(&self, gateways: &mut Gateways) -> Result<()> {
        let OwnIndex { name, uuid, .. } = self.index;
        let path = format!("/{}?ignore_unavailable=true", segment(name));
        let found = &gateways.ask::<Value>("GET", &path, "")?[name];
        ensure!(found["settings"]["index"]["uuid"] == *uuid, deleted(name));
        for alias in &self.aliases {
            found["aliases"].get(alias).with_context(|| {
                format!("{name} lacks the alias {alias}, since an index was deleted or lost an alias meanwhile")
            })?;
        }
        Ok(())
    }
}

/// Fails for an index whose rules a restore or a copy has suspended, and may never put back.
pub fn ensure_has_its_rules(gateways: &mut Gateways, index: &str) -> Result<()> {
    let path = format!("/{}/_alias/{}*", segment(index), Alias::OF_A_RESTORE);
    let indexes: Map<String, Value> = gateways.ask("GET", &path, "")?;
    for (index, found) in indexes {
        for (name, options) in found["aliases"].as_object().into_iter().flatten() {
            let alias = Alias { name: name.clone(), takes_writes: options["is_write_index"].as_bool() };
            ensure!(
                !alias.suspends_rules(),
                "{index} is unfinished. Unless the copy or restore that made it is still running, delete it and begin again"
            );
        }
    }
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

fn is_not_found(error: &anyhow::Error) -> bool {
    matches!(error.downcast_ref(), Some(Refused { status: 404, .. }))
}

pub fn deleted(index: &str) -> String {
    format!("the index {index} was deleted meanwhile, or lost its alias, so whatever has its name now is left alone")
}

#[test]
fn nothing_is_sent_once_deletions_may_have_been_forgotten() {
    let until = |time| Sparing { until: Some(time) };
    assert!(until(SystemTime::now() + MARGIN).ensure_in_time().is_ok());
    assert!(until(SystemTime::now() - MARGIN).ensure_in_time().is_err());
}

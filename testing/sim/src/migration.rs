//! One client moves an alias from an old index to a new one, whose mapping grows, over and over.
//!
//! Nobody else knows these names, so it can tell what each step must bring, and checks that as it goes. Each step
//! goes to any gateway, straight after the last, so that the gateway's catalog is often out of date.

use crate::client::{DEFAULT_TIMEOUT, everything};
use crate::coverage::{self, Landmark};
use crate::history::{Answer, Lookup, Question, Seen};
use crate::workload::Workload;
use crate::{Client, Simulation};
use epochal_gateway::{Gateway, Pin, ReadOptions};
use epochal_model::{
    Action, Alias, AliasChange, Error, Expect, FieldId, MappingChange, Query, Search, Total, UnknownFields, Write,
};
use std::time::Duration;

/// In the new index, it follows the fields of a listing.
const WOOD: FieldId = FieldId(3);

pub(crate) async fn keep_migrating(simulation: &Simulation, workload: &Workload<'_>) {
    for round in 0.. {
        if !workload.doze().await {
            return;
        }
        // After a failure, a step may yet take effect, so nothing more can be said about these names.
        let _ = Migration { client: simulation.client(), workload, alias: format!("shop-{round}") }.run().await;
    }
}

/// Deletes the indexes of the migrations that faults cut short, so that their files too must be collected.
/// Faults leave any number of side indexes behind as well. One stays, as the limit on a store's files allows for.
pub(crate) async fn delete_abandoned(simulation: &Simulation, node: usize) {
    let options = ReadOptions { min_epoch: None, pin: None, timeout: DEFAULT_TIMEOUT };
    let list = |gateway: Gateway| async move { gateway.read(options, async |reader| Ok(reader.indexes())).await };
    let indexes = simulation.cluster.run_on(node, list).expect("it serves").await.expect("it lives");
    let indexes = indexes.expect("it lists indexes").value;
    let named = |prefix: &'static str| indexes.iter().filter(move |index| index.name.starts_with(prefix));
    for index in named("shop-").chain(named("side").skip(1)) {
        let deleted = simulation.client().ask(node, Question::DeleteIndex(index.name.clone())).await;
        deleted.expect("a healed cluster deletes indexes");
        tracing::debug!("deleted an abandoned index");
    }
}

struct Migration<'a> {
    client: Client<'a>,
    workload: &'a Workload<'a>,
    alias: String,
}

impl Migration<'_> {
    async fn run(&mut self) -> Result<(), Error> {
        let alias = self.alias.clone();
        let [old, new] = ["old", "new"].map(|age| format!("{alias}-{age}"));
        let add = |index: &str| AliasChange::Add(index.into(), Alias::new(alias.clone(), None));
        let oak = || Action::Index(r#"{"wood":"oak"}"#.into());

        self.write(&old, Expect::Nothing, vec![("1", oak())]).await?;
        self.ask(Question::ChangeAliases(vec![add(&old)])).await?;
        self.ask(Question::CreateIndex(new.clone(), 3)).await?;
        // It ignores unknown fields so far.
        self.write(&new, Expect::Index, vec![("1", oak()), ("2", oak())]).await?;
        let pin = self.client.open_pin(self.workload.gateway(), Duration::from_secs(3600)).await?;
        self.workload.doze().await;

        self.ask(Question::ChangeAliases(vec![AliasChange::Remove(old.clone(), alias.clone()), add(&new)])).await?;
        let reached = self.write(&alias, Expect::Alias, vec![("3", oak())]).await?;
        assert_eq!(reached.as_ref(), Some(&new), "a write must follow a switch that was acknowledged");

        let dynamic = MappingChange { unknown_fields: Some(UnknownFields::Add), ..MappingChange::default() };
        self.ask(Question::Remap(alias.clone(), dynamic)).await?;
        self.write(&alias, Expect::Alias, vec![("1", Action::Delete), ("2", oak()), ("4", oak())]).await?;
        let search = Search { query: Query::Term(WOOD, "oak".into()), ..everything() };
        let (found, _) = self.look(&alias, Some(search), None).await?.found.expect("it searched");
        assert_eq!(found.total, Total::Exactly(2), "just the versions that were written since have the new field");
        let is_right = |score: f32| (score - 1.2_f32.ln() / 2.2).abs() < 1e-5;
        assert!(found.max_score.is_some_and(is_right), "versions that lacked a field took from its counts: {found:?}");

        assert_eq!(self.look(&alias, None, Some(pin)).await?.index.name, old, "a pin must keep its aliases");
        assert_eq!(self.look(&new, None, Some(pin)).await?.index.schema.find("wood"), None, "and its mappings");
        self.ask(Question::ClosePin(pin)).await?;
        self.ask(Question::ChangeAliases([old, new].map(AliasChange::DeleteIndex).into())).await?;
        coverage::note(Landmark::Migration);
        Ok(())
    }

    async fn ask(&mut self, question: Question) -> Result<Answer, Error> {
        self.client.ask(self.workload.gateway(), question).await
    }

    /// Gives the index that an alias led to.
    async fn write(
        &mut self,
        index: &str,
        expect: Expect,
        items: Vec<(&str, Action)>,
    ) -> Result<Option<String>, Error> {
        let write = |(id, action): (&str, Action)| Write {
            index: index.into(),
            expect,
            id: Some(id.into()),
            action,
            if_seq: None,
            extras: None,
        };
        match self.ask(Question::WriteAside(items.into_iter().map(write).collect())).await? {
            Answer::Written(outcomes) if outcomes.iter().all(|it| it.result.is_ok()) => Ok(outcomes[0].aliased.clone()),
            other => panic!("{index} must take these writes: {other:?}"),
        }
    }

    async fn look(&mut self, index: &str, search: Option<Search>, pin: Option<Pin>) -> Result<Seen, Error> {
        let lookup = Lookup { index: index.into(), ids: Vec::new(), search };
        let read = self.client.look_up(self.workload.gateway(), lookup, None, pin).await;
        Ok(crate::workload::unless_unreachable(read)?.expect("the index is there").value)
    }
}

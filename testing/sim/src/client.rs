//! A client: it makes up requests, sends them, and records all that happens for the checker.

use crate::Simulation;
use crate::history::{Answer, Lookup, Question, Seen};
use crate::listing::{CATEGORY, Edit, Item, Listing, MAIN_INDEX, PRICE, Request, TITLE, search_script};
use epochal_gateway::{Gateway, Pin, Read, ReadOptions, Reader};
use epochal_model::{
    Aggregation, Bool, BucketOrder, Epoch, Error, ErrorKind, FieldKind, IdempotencyKey, OnFailure, Query, ScriptResult,
    ScriptUse, ScriptedValues, Search, Seq, SortBy, SortKey, SortMode, TermsAggregation, WallTime,
};
use std::collections::BTreeMap;
use std::{sync::Arc, time::Duration};

pub(crate) const DEFAULT_TIMEOUT: Duration = Duration::from_secs(5);
const CONTESTED_DOCUMENTS: usize = 6;
pub(crate) const WORDS: [&str; 7] = ["oak", "pine", "table", "chair", "lamp", "old", "red"];
pub(crate) const CATEGORIES: [&str; 3] = ["garden", "kitchen", "office"];

/// One client. A call gives [`ErrorKind::OutcomeUnknown`] if its gateway dies or stays silent.
pub struct Client<'a> {
    /// What each call allows its gateway.
    pub timeout: Duration,
    simulation: &'a Simulation,
    /// The highest epoch that it has seen.
    session: Epoch,
    /// The version of each document that it saw last.
    seqs: BTreeMap<String, Seq>,
}

impl<'a> Client<'a> {
    pub(crate) fn new(simulation: &'a Simulation) -> Client<'a> {
        Client { timeout: DEFAULT_TIMEOUT, simulation, session: Epoch(0), seqs: BTreeMap::new() }
    }

    /// Makes some edits in one request without a key, and gives their epoch.
    pub async fn write(&mut self, gateway: usize) -> Result<Epoch, Error> {
        let request = self.compose(|_| {});
        self.send(gateway, &request).await
    }

    /// Searches and gets at a fresh epoch.
    pub async fn read(&mut self, gateway: usize) -> Result<Read<()>, Error> {
        self.read_at(gateway, None, None).await
    }

    /// Likewise, but gives its session's epoch, and so accepts a stale answer.
    pub async fn read_in_session(&mut self, gateway: usize) -> Result<Read<()>, Error> {
        self.read_at(gateway, Some(self.session), None).await
    }

    /// Likewise, at a pinned epoch.
    pub async fn read_pinned(&mut self, gateway: usize, pin: Pin) -> Result<Read<()>, Error> {
        self.read_at(gateway, None, Some(pin)).await
    }

    /// Pins a fresh epoch.
    pub async fn open_pin(&mut self, gateway: usize, keep_alive: Duration) -> Result<Pin, Error> {
        match self.ask(gateway, Question::OpenPin(MAIN_INDEX.into(), keep_alive)).await? {
            Answer::Opened(pin) => Ok(pin),
            other => unreachable!("{other:?} does not answer a request for a pin"),
        }
    }

    /// Ends a pin.
    pub async fn close_pin(&mut self, gateway: usize, pin: Pin) -> Result<(), Error> {
        self.ask(gateway, Question::ClosePin(pin)).await.map(drop)
    }

    /// Asks for a pin, and closes it at once. The history's checks know of no refusal, so it is left out of that.
    pub async fn try_pin(&mut self, gateway: usize) -> Result<(), Error> {
        let timeout = self.timeout;
        let call = |gateway: Gateway| async move {
            let pin = gateway.open_pin(MAIN_INDEX, WallTime(0), timeout, timeout).await?;
            gateway.close_pins(vec![pin], timeout).await.map(drop)
        };
        self.simulation.cluster.run_on(gateway, call).expect("it serves").await.expect("it lives")
    }

    /// Makes one read that finds every document twice, with a pause between. Panics unless both find the same.
    pub async fn read_slowly(&mut self, gateway: usize, pause: Duration) -> Result<Epoch, Error> {
        let options = ReadOptions { min_epoch: None, pin: None, timeout: 3 * pause };
        let twice = move |reader: Reader| async move {
            let lookup = Lookup { index: MAIN_INDEX.into(), ids: Vec::new(), search: Some(everything()) };
            let first = lookup.run(reader.clone()).await?;
            tokio::time::sleep(pause).await;
            assert_eq!(format!("{first:?}"), format!("{:?}", lookup.run(reader).await?));
            Ok(())
        };
        let call = |gateway: Gateway| async move { Ok(gateway.read(options, twice).await?.epoch) };
        self.simulation.cluster.run_on(gateway, call).expect("it serves").await.expect("it lives")
    }

    /// Makes a read that only asks what `now` is, with a session token.
    pub async fn read_now(&mut self, gateway: usize) -> Result<Read<WallTime>, Error> {
        let options = ReadOptions { min_epoch: Some(Epoch(0)), pin: None, timeout: self.timeout };
        let call = |gateway: Gateway| async move { gateway.read(options, |it| async move { Ok(it.now()) }).await };
        self.simulation.cluster.run_on(gateway, call).expect("it serves").await.expect("it lives")
    }

    pub(crate) async fn create_main_index(&mut self) {
        let Simulation { cluster, dice, .. } = self.simulation;
        let question = Question::CreateIndex(MAIN_INDEX.into(), dice.within(1..9) as u32);
        self.ask(cluster.shape.gateways()[0], question).await.expect("a new cluster takes an index");
    }

    pub(crate) async fn send(&mut self, gateway: usize, request: &Arc<Request>) -> Result<Epoch, Error> {
        let answer = self.ask(gateway, Question::Write(request.clone())).await?;
        Ok(answer.epoch().expect("a request has items"))
    }

    async fn read_at(&mut self, gateway: usize, min_epoch: Option<Epoch>, pin: Option<Pin>) -> Result<Read<()>, Error> {
        let dice = &self.simulation.dice;
        let search = (!dice.one_in(4)).then(|| self.draw_search());
        let ids = (0..CONTESTED_DOCUMENTS).filter(|_| search.is_none() || dice.one_in(4)).map(contested).collect();
        let lookup = Lookup { index: MAIN_INDEX.into(), ids, search };
        Ok(self.look_up(gateway, lookup, min_epoch, pin).await?.map(drop))
    }

    pub(crate) async fn look_up(
        &mut self,
        gateway: usize,
        lookup: Lookup,
        min_epoch: Option<Epoch>,
        pin: Option<Pin>,
    ) -> Result<Read<Seen>, Error> {
        match self.ask(gateway, Question::Read { lookup: Arc::new(lookup), min_epoch, pin }).await? {
            Answer::Read(read) => Ok(read),
            other => unreachable!("{other:?} does not answer a read"),
        }
    }

    pub(crate) async fn ask(&mut self, node: usize, question: Question) -> Result<Answer, Error> {
        let Simulation { cluster, history, .. } = self.simulation;
        let timeout = self.timeout;
        let world = cluster.world.clone();
        let history = history.clone();
        let replied = cluster.run_on(node, |gateway| {
            let call = history.lock().send(node, question.clone(), timeout, world.elapsed());
            tracing::trace!(call, node, ?question, ?timeout, "sent");
            async move {
                let result = question.put_to(gateway, timeout).await;
                tracing::trace!(call, epoch = ?result.as_ref().map(Answer::epoch), "answered");
                history.lock().reply(call, result.clone(), world.elapsed());
                result
            }
        });
        let replied = replied.ok_or_else(|| ErrorKind::Unavailable.because("the gateway is down"))?;
        let Ok(Ok(result)) = tokio::time::timeout(timeout + Duration::from_millis(500), replied).await else {
            return Err(ErrorKind::OutcomeUnknown.because("the gateway did not answer"));
        };
        result.inspect(|answer| self.learn(answer))
    }

    fn learn(&mut self, answer: &Answer) {
        self.session = self.session.max(answer.epoch().unwrap_or_default());
        match answer {
            Answer::Written(outcomes) => {
                self.seqs.extend(outcomes.iter().filter_map(|it| Some((it.id.clone(), it.result.as_ref().ok()?.seq))));
            }
            Answer::Read(read) => {
                self.seqs.extend(read.value.documents.iter().flatten().map(|it| (it.id.clone(), it.seq)))
            }
            _ => {}
        }
    }

    /// Makes up a request for the main index, and lets the caller add to it.
    pub(crate) fn compose(&self, finish: impl FnOnce(&mut Request)) -> Arc<Request> {
        let Simulation { cluster, dice, history, .. } = self.simulation;
        let number = history.lock().requests.len();
        let partition_of = |id: &String| cluster.shape.neighbourhood_of(id);
        let witness = |id, part| {
            let listing = Listing { witnesses: Some((number, part)), ..self.draw_listing() };
            Item { id, edit: Edit::Index(listing), if_seq: None }
        };
        let mut by_partition = BTreeMap::<usize, Vec<Item>>::new();
        for _ in 0..*dice.pick(&[0, 1, 1, 2, 3, 8]) {
            let id = contested(dice.within(0..CONTESTED_DOCUMENTS));
            by_partition.entry(partition_of(&id)).or_default().push(self.draw_item(id));
        }
        let mut parts = Vec::new();
        for (partition, items) in by_partition {
            let id = (0..).map(|salt| format!("witness-{number}-{salt}")).find(|id| partition_of(id) == partition);
            parts.push([vec![witness(id, parts.len())], items].concat());
        }
        if parts.is_empty() {
            parts.push(vec![witness(None, 0)]);
        }
        let mut request = Request { number, key: None, misuses_key: false, parts, aside: None };
        finish(&mut request);
        let request = Arc::new(request);
        history.lock().requests.push(request.clone());
        request
    }

    fn draw_item(&self, id: String) -> Item {
        let dice = &self.simulation.dice;
        // Few prices, so that some updates change nothing.
        let price = dice.within(0..3) as i64;
        let edit = match dice.within(0..12) {
            _ if self.simulation.cluster.shape.has_scripts && dice.one_in(2) => Edit::Sell(dice.within(0..5) as i64),
            0..4 => Edit::Index(self.draw_listing()),
            4 => Edit::Create(self.draw_listing()),
            5..7 => Edit::Reprice { price, upsert: None },
            7..9 => Edit::Reprice { price, upsert: Some(self.draw_listing()) },
            9..11 => Edit::Delete,
            _ => Edit::Garble,
        };
        let may_be_conditional = matches!(edit, Edit::Index(_) | Edit::Reprice { upsert: None, .. } | Edit::Delete);
        let if_seq = self.seqs.get(&id).copied().filter(|_| may_be_conditional && dice.one_in(3));
        Item { id: Some(id), edit, if_seq }
    }

    pub(crate) fn draw_listing(&self) -> Listing {
        let dice = &self.simulation.dice;
        let title = match self.simulation.cluster.shape.has_varied_titles {
            true => self.draw_varied_title(),
            false => Vec::from_iter((0..dice.within(1..5)).map(|_| *dice.pick(&WORDS))).join(" "),
        };
        let category = dice.pick(&CATEGORIES).to_string();
        let price = dice.within(0..10) as i64;
        Listing { title, category, price, witnesses: None }
    }

    fn draw_varied_title(&self) -> String {
        let dice = &self.simulation.dice;
        let fashion = dice.0.elapsed().as_secs() as usize / 6;
        let searched = |_| WORDS[(fashion + dice.within(0..4)) % WORDS.len()].to_owned();
        let mut words = Vec::from_iter((0..dice.within(1..5)).map(searched));
        let rare = if dice.one_in(8) { 34 } else { dice.within(0..12) };
        words.extend((0..rare).map(|_| format!("w{}", dice.within(0..5000))));
        words.join(" ")
    }

    /// It is near some of the common words, or near many of the rare ones, which come and go.
    fn draw_typo(&self) -> epochal_model::Fuzzy {
        let dice = &self.simulation.dice;
        let word = match dice.one_in(2) {
            true => dice.pick(&["olk", "ord", "lane", "tabel"]).to_string(),
            false => format!("w{}", dice.within(10..5000)),
        };
        let (edits, fixed, max_words) = (dice.within(1..3) as u8, dice.within(0..2), *dice.pick(&[3, 10, 50]));
        epochal_model::Fuzzy { field: TITLE, word, edits, swaps: true, fixed, max_words }
    }

    fn draw_search(&self) -> Search {
        let dice = &self.simulation.dice;
        let words = |most: usize| {
            let first = dice.within(0..WORDS.len());
            let word = |step: usize| match self.simulation.cluster.shape.has_typos && !dice.one_in(3) {
                true => Query::Fuzzy(self.draw_typo()),
                false => Query::Term(TITLE, WORDS[(first + step) % WORDS.len()].into()),
            };
            (0..dice.within(1..most + 1)).map(word).collect()
        };
        let mut clauses = match dice.within(0..5) {
            0 => Bool { must: vec![Query::All], ..Bool::default() },
            1 => Bool { should: words(3), minimum_should_match: 1, ..Bool::default() },
            _ => Bool { must: words(2), ..Bool::default() },
        };
        match dice.within(0..6) {
            0 => clauses.filter.push(Query::Term(CATEGORY, dice.pick(&CATEGORIES).to_string())),
            1 => clauses.filter.push(Query::NumberRange(PRICE, 1, dice.within(1..8) as i64)),
            2 => clauses.must_not = words(1),
            _ => {}
        }
        let (by, descending) = match dice.one_in(2) {
            true => (SortBy::Score, true),
            false => (SortBy::Field(PRICE, SortMode::Min), dice.one_in(2)),
        };
        let categories =
            TermsAggregation { field: CATEGORY, size: 10, min_count: 1, order: BucketOrder::ValueAscending };
        let mut categories = Aggregation::Terms(categories);
        if self.simulation.cluster.shape.has_scripts && dice.one_in(2) {
            let is_even =
                ScriptUse::new(search_script("doc.price.value % 2 == 0"), ScriptResult::Match, OnFailure::Stop);
            clauses.filter.push(Query::Script(is_even));
            let values =
                ScriptedValues { script: search_script("doc.category.value"), field: None, kind: FieldKind::Keyword };
            categories = Aggregation::Scripted(values.into(), categories.into());
        }
        Search {
            query: Query::Bool(clauses),
            sort: vec![SortKey::new(by, descending)],
            size: dice.within(0..8),
            aggregations: Vec::from_iter(dice.one_in(2).then_some(categories)),
            ..everything()
        }
    }
}

/// A search that returns every document.
pub(crate) fn everything() -> Search {
    let sort = vec![SortKey::new(SortBy::Score, true)];
    Search {
        query: Query::All,
        sort,
        after: None,
        from: 0,
        size: 16_000,
        count_up_to: 16_000,
        aggregations: Vec::new(),
    }
}

/// The key of a request, given the number of the first to use it and its own.
pub(crate) fn key(first_user: usize, request: usize) -> Option<IdempotencyKey> {
    Some(IdempotencyKey::new(&first_user.to_le_bytes(), &[&request.to_le_bytes()]))
}

fn contested(number: usize) -> String {
    format!("listing-{number}")
}

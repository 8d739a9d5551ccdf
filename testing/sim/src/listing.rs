//! The documents that clients write, and the requests that they write them in.
//!
//! A client that gets no answer does not know whether its request was applied, or where in the order. So a request
//! begins its work in each partition by storing a *witness*: a document that nobody else ever writes. At the end, the
//! witnesses that exist tell which requests were applied, in which epochs, and by their seqs in what order.

use bytes::Bytes;
use epochal_model::{
    Action, Expect, Field, FieldId, FieldKind, IdempotencyKey, Schema, ScriptedUpdate, SearchScript, Seq,
    UnknownFields, Update, WallTime, Write,
};
use serde::{Deserialize, Serialize};
use std::sync::Arc;

pub(crate) const MAIN_INDEX: &str = "listings";
pub(crate) const TITLE: FieldId = FieldId(0);
pub(crate) const CATEGORY: FieldId = FieldId(1);
pub(crate) const PRICE: FieldId = FieldId(2);

const SELL: &str = "if (ctx._source.price < params.n) { ctx.op = 'none' } else { ctx._source.price -= params.n } \
                    if (params.n == 0) { ctx._source.price = -1; throw new IllegalArgumentException('none') }";

pub(crate) fn search_script(source: &str) -> Arc<SearchScript> {
    epochal_script::bind(source, "{}".into(), &["doc"], &schema(), WallTime(0)).expect("it compiles").into()
}

pub(crate) fn schema() -> Schema {
    let field = |(name, kind): (&str, FieldKind)| {
        let doc_values = kind != FieldKind::Text;
        Field { doc_values, ..Field::new(name, kind) }
    };
    let fields = [("title", FieldKind::Text), ("category", FieldKind::Keyword), ("price", FieldKind::Integer)];
    Schema { fields: fields.map(field).into(), unknown_fields: UnknownFields::Ignore, ..Schema::default() }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Listing {
    /// Lower-case words with single spaces between them, and few enough for their number to be stored exactly.
    pub title: String,
    pub category: String,
    pub price: i64,
    /// In a witness: the request's number and the part's.
    pub witnesses: Option<(usize, usize)>,
}

#[derive(Clone, Debug)]
pub(crate) enum Edit {
    Index(Listing),
    Create(Listing),
    Reprice {
        price: i64,
        upsert: Option<Listing>,
    },
    /// A script takes the price for a stock, and sells so many if there are enough. It throws if asked for none.
    Sell(i64),
    Delete,
    /// Indexes a source that does not fit the mapping.
    Garble,
}

#[derive(Clone, Debug)]
pub(crate) struct Item {
    /// Only a witness without followers may leave this to the gateway.
    pub id: Option<String>,
    pub edit: Edit,
    pub if_seq: Option<Seq>,
}

#[derive(Debug)]
pub(crate) struct Request {
    pub number: usize,
    pub key: Option<IdempotencyKey>,
    /// Whether the key is that of an earlier request, so that this one must never be applied.
    pub misuses_key: bool,
    /// Each is a witness, followed by items for the same partition of the main index.
    pub parts: Vec<Vec<Item>>,
    /// A last item, for this other index, which may or may not exist.
    pub aside: Option<(String, Item)>,
}

impl Request {
    pub fn writes(&self) -> Vec<Write> {
        let main = self.parts.iter().flatten().map(|item| item.write(MAIN_INDEX));
        main.chain(self.aside.iter().map(|(index, item)| item.write(index))).collect()
    }
}

impl Item {
    fn write(&self, index: &str) -> Write {
        let action = match &self.edit {
            Edit::Index(listing) => Action::Index(listing.source()),
            Edit::Create(listing) => Action::Create(listing.source()),
            Edit::Reprice { price, upsert } => Action::Update(Update {
                patch: format!(r#"{{"price":{price}}}"#).into(),
                upsert: upsert.as_ref().map(Listing::source),
                detect_noop: true,
            }),
            Edit::Sell(count) => Action::Script(
                ScriptedUpdate {
                    script: SELL.into(),
                    params: format!(r#"{{"n":{count}}}"#).into(),
                    upsert: None,
                    runs_on_upsert: false,
                    now: WallTime(0),
                }
                .into(),
            ),
            Edit::Delete => Action::Delete,
            Edit::Garble => Action::Index(Bytes::from_static(br#"{"title":"oak","price":"dear"}"#)),
        };
        Write {
            index: index.into(),
            expect: Expect::Index,
            id: self.id.clone(),
            action,
            if_seq: self.if_seq,
            extras: None,
        }
    }
}

impl Listing {
    fn source(&self) -> Bytes {
        serde_json::to_vec(self).expect("a listing is plain data").into()
    }

    pub fn parse(source: &Option<Bytes>) -> Listing {
        let listing = source.as_ref().and_then(|source| serde_json::from_slice(source).ok());
        listing.unwrap_or_else(|| panic!("a document came back with a source that nobody wrote: {source:?}"))
    }
}

//! What a client can ask for, and how each request is spelled in HTTP.

use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use crate::http::Request;

#[derive(Clone, Serialize, Deserialize)]
pub enum Op {
    Write(Write),
    /// A write under a key that another write has already used.
    ReuseKey(Write),
    /// A write with an API key that nobody was given.
    Trespass(Write),
    Read {
        index: String,
        read: Read,
        min_epoch: Option<u64>,
    },
    OpenPin {
        index: String,
        keep_alive_s: u64,
    },
    ClosePin(String),
    /// Must get a 400.
    Nonsense {
        path: String,
        body: String,
    },
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Write {
    pub key: Option<String>,
    /// Sent as `_bulk`. Otherwise there is just one action.
    pub bulk: bool,
    /// A write without a key ends with a *receipt*: a document of its own, whose `_epoch` later tells whether and
    /// when the write took effect, even if its answer was lost.
    pub actions: Vec<Action>,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Action {
    pub verb: Verb,
    pub index: String,
    /// `None` has the server make one up.
    pub id: Option<String>,
    pub doc: Value,
    pub if_seq_no: Option<u64>,
    /// Spaces inside the document, which make it heavy for the server but not for the history.
    #[serde(default)]
    pub padding: usize,
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub enum Verb {
    Index,
    Create,
    Update,
    Upsert,
    Delete,
}

#[derive(Clone, Serialize, Deserialize)]
pub enum Read {
    Search(Value),
    MultiSearch(Vec<Value>),
    Count(Value),
    Get(String),
    MultiGet(Vec<String>),
}

impl Op {
    /// The point in time that this reads.
    pub fn pin(&self) -> Option<&str> {
        match self {
            Op::Read { read: Read::Search(search), .. } => search["pit"]["id"].as_str(),
            _ => None,
        }
    }

    pub fn request(&self) -> Request {
        match self {
            Op::Write(write) | Op::ReuseKey(write) => Request { idempotency_key: write.key.clone(), ..write.request() },
            Op::Trespass(write) => write.request(),
            Op::Read { index, read, min_epoch } => {
                let prefix = if self.pin().is_some() { String::new() } else { format!("/{index}") };
                read.request(&prefix).with_optional("min_epoch", *min_epoch)
            }
            Op::OpenPin { index, keep_alive_s } => {
                Request::new("POST", format!("/{index}/_search/point_in_time?keep_alive={keep_alive_s}s"), "")
            }
            Op::ClosePin(id) => Request::new("DELETE", "/_search/point_in_time", json!({"pit_id": [id]}).to_string()),
            Op::Nonsense { path, body } => Request::new("POST", path, body),
        }
    }
}

impl Read {
    fn request(&self, prefix: &str) -> Request {
        let post = |endpoint, body: String| Request::new("POST", format!("{prefix}/{endpoint}"), body);
        match self {
            Read::Search(search) => post("_search", search.to_string()),
            Read::MultiSearch(searches) => post("_msearch", searches.iter().map(|s| format!("{{}}\n{s}\n")).collect()),
            Read::Count(query) => post("_count", json!({"query": query}).to_string()),
            Read::Get(id) => Request::new("GET", format!("{prefix}/_doc/{id}"), ""),
            Read::MultiGet(ids) => post("_mget", json!({"ids": ids}).to_string()),
        }
    }
}

impl Write {
    pub fn receipt(&self) -> Option<&Action> {
        self.actions.last().filter(|_| self.key.is_none())
    }

    /// One result for each action, each with its `status`.
    pub fn results(&self, status: u16, mut body: Value) -> Vec<Value> {
        if self.bulk {
            let items = body["items"].as_array().into_iter().flatten();
            return items.zip(&self.actions).map(|(item, action)| item[action.name()].clone()).collect();
        }
        if let Some(result) = body.as_object_mut() {
            result.insert("status".into(), status.into());
        }
        vec![body]
    }

    fn request(&self) -> Request {
        if self.bulk {
            return Request::new("POST", "/_bulk", self.actions.iter().map(Action::bulk_lines).collect::<String>());
        }
        let action = &self.actions[0];
        let (method, endpoint) = match action.verb {
            Verb::Index => ("POST", "_doc"),
            Verb::Create => ("PUT", "_create"),
            Verb::Update | Verb::Upsert => ("POST", "_update"),
            Verb::Delete => ("DELETE", "_doc"),
        };
        let id = action.id.as_ref().map(|id| format!("/{id}")).unwrap_or_default();
        Request::new(method, format!("/{}/{endpoint}{id}", action.index), action.body())
            .with_optional("if_seq_no", action.if_seq_no)
            .with_optional("if_primary_term", action.if_seq_no.map(|_| 1))
    }
}

impl Action {
    pub fn new(verb: Verb, index: &str, id: String, doc: Value) -> Self {
        Self { verb, index: index.into(), id: Some(id), doc, if_seq_no: None, padding: 0 }
    }

    fn name(&self) -> &'static str {
        match self.verb {
            Verb::Index => "index",
            Verb::Create => "create",
            Verb::Update | Verb::Upsert => "update",
            Verb::Delete => "delete",
        }
    }

    fn body(&self) -> String {
        match self.verb {
            Verb::Index | Verb::Create => format!("{{{}{}\n", " ".repeat(self.padding), &self.doc.to_string()[1..]),
            Verb::Update => format!("{}\n", json!({"doc": self.doc})),
            Verb::Upsert => format!("{}\n", json!({"doc": self.doc, "doc_as_upsert": true})),
            Verb::Delete => String::new(),
        }
    }

    fn bulk_lines(&self) -> String {
        let mut target = json!({"_index": self.index});
        if let Some(id) = &self.id {
            target["_id"] = json!(id);
        }
        if let Some(seq_no) = self.if_seq_no {
            target["if_seq_no"] = json!(seq_no);
            target["if_primary_term"] = json!(1);
        }
        format!("{}\n{}", json!({self.name(): target}), self.body())
    }
}

//! Scripts and templates that repeat one operation. The trial lets the [rounds](ROUNDS) of a script grow until it is refused, so
//! it meets the costliest that is taken, whatever the price of the operation.

use crate::generate::dice::{Dice, joined, list};
use crate::generate::index::Index;
use crate::generate::{Draft, MAX_COPIES, ROUNDS, Race, SLOWEST};
use referee::http::Request;
use std::time::Duration;

const ONE_DOCUMENT: &str = r#"{"ids":{"values":["small0"]}}"#;
const MANY_SEARCHES: usize = 24;

/// Each is a statement about the string `s`, the list `l`, the map `m`, the double `x` or the date `d`. The long number lies
/// almost halfway between two doubles.
const OPERATIONS: &str = "r = Double.parseDouble(s); r = Double.parseDouble('2.4703282292062327208828e-324'); \
    r = Long.parseLong('9223372036854775807'); r = String.valueOf(x); r = s + x; \
    r = s.indexOf(t); r = s.lastIndexOf(t); r = s.contains(t); r = s.replace('', 'b'); r = s.toUpperCase(); r = s.toLowerCase(); \
    r = s.trim(); r = s.substring(s.length() / 2); r = s.charAt(s.length() - 1); r = s.equalsIgnoreCase(s); r = s.compareTo(t); \
    r = s.splitOnToken('a'); r = String.join(s, ['a', 'b', 'c']); r = new StringBuilder(s).append(s).toString(); r = '' + l; \
    r = l.contains(t); r = l.containsAll(l); r = l.indexOf(t); r = l.subList(0, l.size()); r = new ArrayList(l); r = new HashSet(l); \
    r = [l, r]; r = l == new ArrayList(l); l.add(0, s); l.addAll(l); l.retainAll(l); l.removeAll([t]); l.removeIf(v -> v == t); \
    l.sort((a, b) -> 1); Collections.sort(l); Collections.reverse(l); r = Collections.max(l); r = l.join(s); \
    r = l.stream().distinct().count(); r = l.stream().sorted().findFirst(); r = l.stream().map(v -> [v]).collect(Collectors.toList()); \
    m[s + i] = l; m[i * 4294967296L] = 1; m[l] = 1; r = m.containsValue(t); r = new HashMap(m); r = new ArrayList(m.entrySet()); \
    m.put(0, m.remove(0)); r = Math.tan(x); r = Math.pow(x, 1.0001); r = x % 3e-300; r = Math.exp(x); r = sigmoid(x, 2, 0.6); \
    r = ZonedDateTime.parse('2025-01-31T00:00:00Z'); r = d.plusDays(i).toString(); r = ChronoUnit.DAYS.between(d, d)";

fn any_loop(dice: &mut Dice) -> String {
    let operation = dice.pick(&Vec::from_iter(OPERATIONS.split("; ")));
    looped(dice, operation)
}

/// Some loops run on one document until their budget is used up. The slowest has the price that is furthest from the truth.
fn race(dice: &mut Dice, index: &Index) -> Race {
    let odds = dice.pick(&[1, 4, 16]);
    let mut texts = vec![any_loop(dice)];
    let chosen = Vec::from_iter(OPERATIONS.split("; ").filter(|_| dice.one_in(odds)));
    texts.extend(chosen.into_iter().map(|operation| looped(dice, operation)));
    let body = on_one_document(SLOWEST);
    Race { request: Request::new("POST", format!("/{}/_search?timeout=1s", index.name), body), texts }
}

fn looped(dice: &mut Dice, operation: &str) -> String {
    let text = dice.pick(&["a", "ßİ", "😀", " ", "7"]);
    let double = dice.pick(&["0.1", "1e308", "4.9e-324"]);
    let (texts, lists) = (dice.size("string_doublings", 12) - 1, dice.size("list_doublings", 12) - 1);
    let entries = dice.size("entries", 1000) - 1;
    // Only what the operation uses is made, which leaves the budget to that.
    let uses = |name| operation.split(|it: char| !it.is_alphanumeric()).any(|word| word == name);
    let preparations = [
        ("s", format!("for (int i = 0; i < {texts}; i++) {{ s += s }}")),
        ("t", "def t = s + 'z';".into()),
        ("l", format!("def l = [s]; for (int i = 0; i < {lists}; i++) {{ l.addAll(l) }}")),
        ("m", format!("def m = [:]; for (int i = 0; i < {entries}; i++) {{ m[i] = s }}")),
        ("d", "def d = ZonedDateTime.parse('2025-01-31T00:00:00Z');".into()),
    ];
    let preparations = String::from_iter(preparations.into_iter().filter(|(name, _)| uses(*name)).map(|(_, it)| it));
    format!("def r, s = '{text}', x = {double}; {preparations} for (int i = 0; i < {ROUNDS}; i++) {{ {operation} }}")
}

/// For each place of a script in a search: how many there may be, the script's result, the search, and each of its PARTS.
const PLACES: [Place; 11] = [
    (30, "true", r#""query":{"bool":{"filter":[PARTS]}}"#, r#"{"script":{SCRIPT}}"#),
    (30, "1", r#""query":{"function_score":{"functions":[PARTS]}}"#, r#"{"script_score":{SCRIPT}}"#),
    (
        8,
        "1",
        r#""rescore":[PARTS]"#,
        r#"{"window_size":10000,"query":{"rescore_query":{"script_score":{"query":{"match_all":{}},SCRIPT}}}}"#,
    ),
    (31, "s", r#""sort":[PARTS]"#, r#"{"_script":{"type":"string",SCRIPT}}"#),
    (31, "params._source.size()", r#""sort":[PARTS]"#, r#"{"_script":{"type":"number",SCRIPT}}"#),
    (32, "s", r#""size":10000,"script_fields":{PARTS}"#, r#""NAME":{SCRIPT}"#),
    (64, "s + doc.price", r#""aggs":{PARTS}"#, r#""NAME":{"terms":{SCRIPT}}"#),
    (64, "_value", r#""aggs":{PARTS}"#, r#""NAME":{"cardinality":{"field":"tags",SCRIPT}}"#),
    (64, "true", r#""aggs":{PARTS}"#, r#""NAME":{"filter":{"script":{SCRIPT}}}"#),
    (
        60,
        "1",
        r#""aggs":{"a":{"terms":{"field":"group","size":BUCKETS},"aggs":{PARTS}}}"#,
        r#""NAME":{"bucket_script":{"buckets_path":"_count",SCRIPT}}"#,
    ),
    (
        60,
        "true",
        r#""aggs":{"a":{"terms":{"field":"group","size":BUCKETS},"aggs":{PARTS}}}"#,
        r#""NAME":{"bucket_selector":{"buckets_path":"_count",SCRIPT}}"#,
    ),
];

type Place = (usize, &'static str, &'static str, &'static str);

/// Small searches from many clients, which can take time.
pub fn few_on_all_documents(dice: &mut Dice, index: &Index) -> Draft {
    let path = format!("/{}/_search", index.name);
    let (count, buckets) = (dice.size("scripts", 4), dice.size("buckets", 4000));
    let [first, others @ ..] = PLACES.map(|place| format!("{{{}}}", with_scripts(place, SLOWEST, count, buckets)));
    let draft =
        others.into_iter().fold(Draft::plain("POST", &path, first), |draft, body| draft.then("POST", &path, body));
    Draft { race: Some(race(dice, index)), sending: Some((MAX_COPIES, Duration::from_secs(1))), ..draft }
}

/// Large requests with little to do for each script, which can take memory.
pub fn many_on_one_document(dice: &mut Dice, index: &Index) -> Draft {
    let program = any_loop(dice);
    let mut draft = Draft::plain("POST", format!("/{}/_search", index.name), on_one_document(&program));
    for place @ (count, ..) in PLACES {
        let members = with_scripts(place, &program, count, 1);
        let members = match members.strip_prefix(r#""query":"#) {
            Some(query) => format!(r#""query":{{"bool":{{"filter":{ONE_DOCUMENT},"must":{query}}}}}"#),
            None => format!(r#""query":{ONE_DOCUMENT},{members}"#),
        };
        draft = draft.then(
            "POST",
            format!("/{}/_msearch", index.name),
            format!("{{}}\n{{{members}}}\n").repeat(MANY_SEARCHES),
        );
    }
    Draft { sending: Some((8, Duration::from_secs(2))), ..draft }
}

fn on_one_document(program: &str) -> String {
    format!(r#"{{"query":{ONE_DOCUMENT},"script_fields":{{"a":{{"script":"{program}"}}}}}}"#)
}

/// The members of a search with so many scripts in one place.
fn with_scripts((_, result, whole, part): Place, program: &str, count: usize, buckets: usize) -> String {
    let parts = list(count, |number| {
        let script = format!(r#""script":{{"source":"{program} return {result}","params":{{"n":{number}}}}}"#);
        part.replace("NAME", &format!("s{number}")).replace("SCRIPT", &script)
    });
    whole.replace("BUCKETS", &buckets.to_string()).replace("PARTS", &parts)
}

pub fn write(dice: &mut Dice, index: &Index) -> Draft {
    let name = &index.name;
    let last = dice.pick(&["ctx._source.price++", "ctx._source.kept = r", "ctx._source.title = s", "ctx.op = 'noop'"]);
    let script = format!(r#""script":"{SLOWEST} {last}""#);
    let draft = match dice.below(5) {
        0 => Draft::plain("POST", format!("/{name}/_update/0"), format!("{{{script}}}")),
        1 => Draft::plain(
            "POST",
            format!("/{name}/_update_by_query"),
            format!(r#"{{{script},"conflicts":"proceed","max_docs":100}}"#),
        ),
        2 => {
            let ends = format!(r#""source":{{"index":"{name}"}},"dest":{{"index":"{name}copy"}}"#);
            Draft::plain("POST", "/_reindex", format!(r#"{{{script},{ends},"max_docs":100}}"#))
        }
        _ => {
            let item = |id| {
                format!(
                    "{{\"update\":{{\"_id\":\"{id}\"}}}}\n{{{script},\"scripted_upsert\":true,\"upsert\":{{\"price\":1}}}}\n"
                )
            };
            Draft::plain("POST", format!("/{name}/_bulk"), joined(dice.size("updates", 10_000), "", item))
        }
    };
    Draft { race: Some(race(dice, index)), ..draft }
}

/// A small request can name a large script many times.
pub fn stored(dice: &mut Dice, index: &Index) -> Draft {
    let padding = "x += 1; ".repeat(dice.size("statements", 8000));
    let script = format!(
        r#"{{"script":{{"lang":"painless","source":"{} {padding}return true"}}}}"#,
        any_loop(dice).replace(ROUNDS, "1")
    );
    let filters =
        list(dice.size("scripts", 30), |n| format!(r#"{{"script":{{"script":{{"id":"one","params":{{"n":{n}}}}}}}}}"#));
    Draft::plain("PUT", "/_scripts/one", script)
        .then("POST", format!("/{}/_search", index.name), format!(r#"{{"query":{{"bool":{{"filter":[{filters}]}}}}}}"#))
        .then("DELETE", "/_scripts/one", "")
}

pub fn template(dice: &mut Dice, index: &Index) -> Draft {
    let tag = dice.pick(&[
        "{{#join delimiter=''}}list{{/join delimiter=''}}",
        "{{#toJson}}text{{/toJson}}",
        "{{#text.toUpperCase.isEmpty}}{{/text.toUpperCase.isEmpty}}",
        "{{text.trim}}",
        "{{^list.size}}{{/list.size}}",
        "{{absent.a.b.c}}",
    ]);
    let depth = dice.size("sections", 4);
    let source = format!("{}{tag}{} {{}}", "{{#rounds}}".repeat(depth), "{{/rounds}}".repeat(depth));
    let rounds = list(dice.size("rounds", 2000), |_| "1".into());
    let (text, items) =
        (" ".repeat(dice.size("text_bytes", 100_000)), list(dice.size("items", 500), |_| r#""""#.into()));
    let body = format!(r#"{{"source":"{source}","params":{{"rounds":[{rounds}],"text":"{text}","list":[{items}]}}}}"#);
    match dice.one_in(2) {
        true => Draft::plain("POST", "/_render/template", body),
        false => {
            let lines = format!("{{}}\n{body}\n").repeat(dice.size("searches", 50));
            Draft::plain("POST", format!("/{}/_msearch/template", index.name), lines)
        }
    }
}

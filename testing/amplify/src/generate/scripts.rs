//! Scripts that take long, or much memory, in each of their places.

use super::dice::{Dice, joined};
use super::index::Index;
use super::{BULK_ROOM, Draft};

fn script(dice: &mut Dice) -> String {
    let times = dice.size("iterations", 2_000_000);
    let step = dice.pick(&[
        "n += i",
        "s += s",
        "s += 'x'",
        "l.add(i)",
        "l.addAll(l)",
        "l = [l, l]",
        "m[i] = s",
        "m[[m]] = 1",
        "l.sort((a, b) -> 1)",
    ]);
    let source = format!("def n = 0, s = 'ab', l = [1, 2], m = [:]; for (int i = 0; i < {times}; i++) {{ {step} }}");
    let list = joined(dice.size("parameters", 20_000), ",", |number| number.to_string());
    format!(r#"{{"params":{{"list":[{list}]}},"source":"{source} RESULT"}}"#)
}

pub fn write(dice: &mut Dice, index: &Index) -> Draft {
    let result =
        dice.pick(&["ctx._source.revision = n", "ctx._source.picture = s", "ctx._source['f' + ctx._version] = l"]);
    let body = format!(r#"{{"script":{}}}"#, script(dice).replace("RESULT", result));
    if dice.one_in(3) {
        return Draft::new("POST", format!("/{}/_update_by_query", index.name), "&conflicts=proceed".into(), body);
    }
    let item = |place| format!("{{\"update\":{{\"_id\":\"{}\"}}}}\n{body}\n", place % index.documents);
    let body = joined(dice.size("updates", BULK_ROOM / (body.len() + 40)), "", item);
    Draft::new("POST", format!("/{}/_bulk", index.name), String::new(), body)
}

pub fn search(dice: &mut Dice, index: &Index) -> Draft {
    let (result, body) = dice.pick(&[
        ("true", r#"{"query":{"script":{"script":SCRIPT}}}"#),
        ("_score", r#"{"query":{"script_score":{"query":{"match_all":{}},"script":SCRIPT}}}"#),
        ("s", r#"{"size":1000,"sort":{"_script":{"type":"string","script":SCRIPT}}}"#),
        ("doc._id.value + params['_source'].size()", r#"{"sort":{"_script":{"type":"string","script":SCRIPT}}}"#),
        ("[s, l]", r#"{"size":1000,"script_fields":{"a":{"script":SCRIPT}}}"#),
        ("s + doc.price", r#"{"aggs":{"a":{"terms":{"size":10000,"script":SCRIPT}}}}"#),
        ("s + _value", r#"{"aggs":{"a":{"cardinality":{"field":"tags","script":SCRIPT}}}}"#),
        ("params.list", r#"{"aggs":{"a":{"terms":{"field":"group"},"aggs":{"b":{"percentiles":{"script":SCRIPT}}}}}}"#),
        ("n", r#"{"aggs":{"a":{"terms":{"field":"tags","size":60000},
                  "aggs":{"b":{"bucket_script":{"buckets_path":"_count","script":SCRIPT}},"c":{"bucket_sort":{"sort":["b","_key"]}}}}}}"#),
    ]);
    let body = body.replace("SCRIPT", &script(dice).replace("RESULT", &format!("return {result}")));
    Draft::new("POST", format!("/{}/_search", index.name), String::new(), body)
}

//! Requests about indexes, aliases, pins and the cluster.

use super::dice::{Dice, list};
use super::index::Index;
use super::patterns::{parameters, patterns, quoted};
use super::{Draft, JSON_ROOM};

pub fn remap(dice: &mut Dice, index: &Index) -> Draft {
    let padding = "f".repeat(dice.size("name_bytes", 200));
    let mut properties = list(dice.size("fields", 450), |number| format!(r#""{padding}{number}":{{"type":"text"}}"#));
    for _ in 1..dice.size("depth", 15) {
        properties = format!(r#""o":{{"properties":{{{properties}}}}}"#);
    }
    let body = format!(r#"{{"properties":{{{properties}}}}}"#);
    Draft::new("PUT", format!("/{}/_mapping", index.name), parameters(dice, &[]), body)
}

/// Every index that a later write of the case creates gets all of it. It replaces the template of an earlier case.
pub fn template(dice: &mut Dice, index: &Index) -> Draft {
    let aliases = list(dice.size("aliases", 1000) - 1, |alias| format!(r#""alias-{alias}":{{}}"#));
    let definition = index.definition(dice);
    let members = definition.strip_prefix('{').expect("it is an object");
    let body = format!(r#"{{"index_patterns":["{}-*"],"template":{{"aliases":{{{aliases}}},{members}}}"#, index.name);
    Draft::new("PUT", "/_index_template/cases".into(), String::new(), body)
}

/// Each action names several indexes and several aliases, and stands for every pair.
pub fn add_aliases(dice: &mut Dice, index: &Index) -> Draft {
    let actions = dice.size("actions", 1000);
    let aliases = dice.size("aliases", 1000 / actions);
    let padding = "k".repeat(dice.size("name_bytes", 200));
    let action = |action| {
        let names: Vec<_> = (0..aliases).map(|alias| format!("alias-{padding}-{action}-{alias}")).collect();
        format!(r#"{{"add":{{"indices":["{}*"],"aliases":{}}}}}"#, index.name, quoted(&names))
    };
    Draft::new(
        "POST",
        "/_aliases".into(),
        parameters(dice, &[]),
        format!(r#"{{"actions":[{}]}}"#, list(actions, action)),
    )
}

/// The coordinator matches these patterns.
pub fn remove_aliases(dice: &mut Dice, index: &Index) -> Draft {
    let names = quoted(&patterns(dice, 1000, JSON_ROOM));
    let body = format!(r#"{{"actions":[{{"remove":{{"index":"{}*","aliases":{names}}}}}]}}"#, index.name);
    Draft::new("POST", "/_aliases".into(), parameters(dice, &[]), body)
}

/// What describes indexes, for a list of names that may repeat itself or match nothing.
pub fn describe(dice: &mut Dice, index: &Index) -> Draft {
    let names = match dice.below(2) {
        0 => list(dice.size("names", 1000), |_| format!("{}*", index.name)),
        _ => patterns(dice, 1000, 50_000).iter().map(|pattern| format!("{pattern}*")).collect::<Vec<_>>().join(","),
    };
    let (before, after) = dice.pick(&[
        ("/", ""),
        ("/", "/_mapping"),
        ("/", "/_settings"),
        ("/", "/_alias"),
        ("/", "/_refresh"),
        ("/", "/_flush"),
        ("/", "/_forcemerge"),
        ("/_alias/", ""),
        ("/_cat/indices/", ""),
        ("/_cat/shards/", ""),
    ]);
    let method = if after == "/_forcemerge" { "POST" } else { "GET" };
    Draft::new(method, format!("{before}{names}{after}"), parameters(dice, &[]), String::new())
}

pub fn field_caps(dice: &mut Dice, index: &Index) -> Draft {
    let fields = format!("&fields={},*&include_unmapped={}", patterns(dice, 1000, 50_000).join(","), dice.one_in(2));
    Draft::new("GET", format!("/{}*/_field_caps", index.name), fields, String::new())
}

pub fn observe(dice: &mut Dice, _: &Index) -> Draft {
    let path = dice.pick(&["/_epochal/status", "/metrics", "/_cluster/health", "/_cat/nodes", "/_cat/shards", "/"]);
    let parameters = match path {
        "/_cat/shards" => {
            let columns = list(dice.size("columns", 5000), |_| "index".into());
            format!("&h={columns}&s={columns}&format={}", dice.pick(&["json", "text"]))
        }
        _ => parameters(dice, &[]),
    };
    Draft::new("GET", path.into(), parameters, String::new())
}

/// A pin keeps the versions that later requests replace.
pub fn pin(dice: &mut Dice, index: &Index) -> Draft {
    match dice.below(4) {
        0 => {
            let ids = list(dice.size("pins", 1000), |number| format!(r#""{number:032x}""#));
            Draft::new("DELETE", "/_search/point_in_time".into(), String::new(), format!(r#"{{"pit_id":[{ids}]}}"#))
        }
        1 => Draft::new("GET", "/_search/point_in_time/_all".into(), String::new(), String::new()),
        _ => {
            Draft::new("POST", format!("/{}/_search/point_in_time", index.name), "&keep_alive=1m".into(), String::new())
        }
    }
}

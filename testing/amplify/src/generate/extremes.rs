//! What the limits on one request do not bound: the size of the catalog, recursion, and odd zones and encodings.

use super::dice::{Dice, joined, list};
use super::index::Index;
use super::{BULK_ROOM, Draft};

/// One request writes to no more.
const MAX_INDEXES: usize = 256;
const MAX_FIELDS: usize = 998;
const MAX_LEVELS: usize = 28;

/// A bulk that makes many indexes, and gives each a wide mapping.
pub fn wide_mappings(dice: &mut Dice, index: &Index) -> Draft {
    let (indexes, fields) = (dice.size("new_indexes", MAX_INDEXES), dice.size("new_fields", MAX_FIELDS));
    // The name of an object is sent once, and is part of the name of each field in it.
    let object = "o".repeat(dice.size("name_bytes", 240));
    let members = list(fields.min(BULK_ROOM / indexes / 10), |field| format!(r#""{field}":1"#));
    bulk(&format!("{}-wide", index.name), indexes, &format!(r#"{{"{object}":{{{members}}}}}"#))
}

pub fn many_indexes(dice: &mut Dice, index: &Index) -> Draft {
    let stem = format!("{}-{}{}", index.name, "k".repeat(dice.size("name_bytes", 220)), dice.below(1000));
    bulk(&stem, dice.size("new_indexes", MAX_INDEXES), r#"{"title":"w0"}"#)
}

fn bulk(stem: &str, indexes: usize, document: &str) -> Draft {
    let item = |number| format!("{{\"index\":{{\"_index\":\"{stem}-{number}\"}}}}\n{document}\n");
    Draft::new("POST", "/_bulk".into(), String::new(), joined(indexes, "", item))
}

/// A small request whose work is in proportion to the catalog, or to that times its patterns.
pub fn listing(dice: &mut Dice, _: &Index) -> Draft {
    let pattern = "*k".repeat(dice.size("pattern_pieces", 28)) + dice.pick(&["*", "*z*"]);
    let names = list(dice.size("names", 1000), |_| pattern.clone());
    let (before, after) = dice.pick(&[
        ("/", ""),
        ("/", "/_mapping"),
        ("/", "/_count"),
        ("/", "/_validate/query"),
        ("/_alias/", ""),
        ("/_index_template/", ""),
        ("/_cat/aliases/", ""),
        ("/_cat/indices/", ""),
    ]);
    let path = match dice.below(4) {
        0 => dice.pick(&["/_cat/indices", "/_cat/nodes", "/_cluster/health", "/metrics"]).into(),
        _ => format!("{before}{names}{after}"),
    };
    Draft::new("GET", path, String::new(), String::new())
}

/// Compound queries inside each other, in or around `nested`. Whatever walks one of them twice doubles with each level.
pub fn recursion(dice: &mut Dice, index: &Index) -> Draft {
    let is_inside = !dice.one_in(4);
    let leaf = |number| format!(r#"{{"range":{{"variants.price":{{"gte":{number}}}}}}}"#);
    let nest = |query| format!(r#"{{"nested":{{"path":"variants","query":{query}}}}}"#);
    let mut query = format!(r#"{{"dis_max":{{"queries":[{}]}}}}"#, list(dice.size("clauses", 500), leaf));
    if !is_inside {
        query = nest(query);
    }
    let wrappers = [(); 2].map(|()| {
        dice.pick(&[
            (r#"{"dis_max":{"queries":[{"match_all":{}},"#, "]}}"),
            (r#"{"dis_max":{"tie_breaker":0.5,"queries":[{"match_all":{}},"#, "]}}"),
            (r#"{"bool":{"minimum_should_match":2,"should":[{"match_all":{}},"#, "]}}"),
            (r#"{"bool":{"must_not":"#, "}}"),
            (r#"{"boosting":{"negative_boost":0.5,"negative":{"match_all":{}},"positive":"#, "}}"),
            (r#"{"function_score":{"weight":2,"query":"#, "}}"),
        ])
    });
    for (before, after) in wrappers.iter().cycle().take(dice.size("query_depth", MAX_LEVELS) - 1) {
        query = format!("{before}{query}{after}");
    }
    if is_inside {
        query = nest(query);
    }
    let extra = dice.pick(&["", r#","explain":true"#, r#","highlight":{"fields":{"*":{}}}"#]);
    Draft::new("POST", format!("/{}/_search", index.name), String::new(), format!(r#"{{"query":{query}{extra}}}"#))
}

/// Zones that have skipped a day or change by half an hour, and rules that are no zones, at the ends of time.
pub fn time_zone(dice: &mut Dice, index: &Index) -> Draft {
    let zone = dice.pick(&[
        "Pacific/Apia",
        "Australia/Lord_Howe",
        "Antarctica/Troll",
        "Africa/Casablanca",
        "America/Sao_Paulo",
        "-18:00",
        "AAA0BBB5,M3.2.0,365",
        "AAA-24BBB24,J1/0,J365/24",
    ]);
    let (interval, millis) = dice.pick(&[
        (r#""fixed_interval":"1ms""#, 1),
        (r#""fixed_interval":"7m""#, 420_000),
        (r#""calendar_interval":"day""#, 86_400_000),
        (r#""fixed_interval":"1000d""#, 86_400_000_000),
        (r#""calendar_interval":"year""#, 31_536_000_000),
    ]);
    let min: i64 = dice.pick(&[-62_135_596_800_000, 0, 1_325_239_200_000, 1_710_054_000_000, 250_000_000_000_000]);
    let count = dice.size("aggregations", 64);
    let max = min + millis * (dice.size("buckets", 65_000 / count) as i64 - 1);
    let options =
        format!(r#""field":"listed",{interval},"time_zone":"{zone}","extended_bounds":{{"min":{min},"max":{max}}}"#);
    let aggregations = list(count, |number| format!(r#""a{number}":{{"date_histogram":{{{options}}}}}"#));
    let body = format!(r#"{{"size":0,"aggs":{{{aggregations}}}}}"#);
    Draft::new("POST", format!("/{}/_search", index.name), String::new(), body)
}

/// A count in gzip, after bytes that take time to inflate and make nothing, or that make a thousand times as many.
pub fn gzip(dice: &mut Dice, index: &Index) -> Draft {
    const HEAD: &[u8] = b"\x1f\x8b\x08\0\0\0\0\0\0\x03";
    const END: &[u8] = b"\x03\0\0\0\0\0\0\0\0\0";
    const FOUR_EMPTY_BLOCKS: &[u8] = b"\x02\x08\x20\x80\x00";
    let bytes = dice.size("gzip_bytes", BULK_ROOM);
    let fill = |piece: &[u8]| piece.repeat(bytes.div_ceil(piece.len()));
    let mut gzip = match dice.below(3) {
        0 => [HEAD, &fill(FOUR_EMPTY_BLOCKS), END].concat(),
        1 => fill(&[HEAD, END].concat()),
        _ => fill(&compress(&vec![b' '; 1 << 20])),
    };
    let body = r#"{"query":{"match_all":{}}}"#;
    gzip.extend(compress(body.as_bytes()));
    Draft { gzip: Some(gzip), ..Draft::new("POST", format!("/{}/_count", index.name), String::new(), body.into()) }
}

fn compress(bytes: &[u8]) -> Vec<u8> {
    let mut encoder = flate2::write::GzEncoder::new(Vec::new(), flate2::Compression::default());
    std::io::Write::write_all(&mut encoder, bytes).and_then(|()| encoder.finish()).expect("it writes to memory")
}

//! What an import of a file leaves in the index. The many spellings of files are tested beside the code that reads them.

use super::complaint;
use crate::harness::{Client, Server, epochal, stdout};
use flate2::{Compression, write::GzEncoder};
use serde_json::{Value, json};
use std::io::Write;
use std::process::{Output, Stdio};

/// Through a pipe and gzipped, since that is the hardest to read twice.
fn import(client: &Client, text: impl AsRef<[u8]>, options: &[&str]) -> Output {
    let mut command = epochal();
    command.args(["import", "shop", "-", "--url", &client.url]).args(options);
    let mut child = command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    let mut gzip = GzEncoder::new(child.stdin.take().unwrap(), Compression::fast());
    gzip.write_all(text.as_ref()).unwrap();
    drop(gzip.finish().unwrap());
    child.wait_with_output().unwrap()
}

fn count(client: &Client, query: Value) -> Value {
    client.post("/shop/_count", json!({"query": query})).ok()["count"].take()
}

#[test]
fn the_last_of_many_documents_still_decides_a_type_which_is_printed() {
    let server = Server::start();
    let client = server.client();
    let (whole, last) =
        (r#"{"price": 10, "sum": 1234567, "code": 7}"#, r#"{"price": 9.99, "sum": 1234567.01, "code": "007"}"#);
    let texts = [
        format!("price\tsum\tcode\n{}9.99\t1234567.01\t007\n", "10\t1234567\t7\n".repeat(20_000)),
        format!("{whole}\n").repeat(20_000) + last,
        format!("[{}{last}]", format!("{whole},").repeat(20_000)),
    ];
    for (text, place) in texts.into_iter().zip(["line 20002", "line 20001", "item 20001"]) {
        let remark = format!(r#""007" in {place} is a code, not a number"#);
        let types = format!("Fields:\n  price  float\n  sum    double\n  code   text     {remark}\n");
        assert_eq!(stdout(import(&client, &text, &["--dry-run"])), types);
        client.get("/shop").expect(404);
        let output = import(&client, &text, &[]);
        assert_eq!(String::from_utf8_lossy(&output.stderr), types);
        assert_eq!(stdout(output), "Imported 20001 documents into shop.\n");
        for term in [json!({"price": 9.99}), json!({"sum": 1234567.01}), json!({"code.keyword": "007"})] {
            assert_eq!(count(&client, json!({"term": term})), 1, "{term}");
        }
        client.delete("/shop").ok();
    }
}

#[test]
fn a_doubt_leaves_no_index_behind_so_that_an_option_can_settle_it() {
    let server = Server::start();
    let client = server.client();
    let csv = "barcode,listed\n2000000111117,01/02/2024\n2000000111124,\n2.10001E+12,\n";
    let complaint = complaint(import(&client, csv, &[]));
    assert!(complaint.contains("[barcode]") && complaint.contains("[listed]"), "{complaint}");
    client.get("/shop").expect(404);
    stdout(import(&client, csv, &["--type", "barcode=keyword", "--date-order", "dmy"]));
    assert_eq!(client.get("/shop/_mapping").ok()["shop"]["mappings"]["properties"]["barcode"]["type"], "keyword");
    assert_eq!(count(&client, json!({"term": {"barcode": "2000000111117"}})), 1);
    assert_eq!(count(&client, json!({"term": {"listed": "2024-02-01"}})), 1);
}

#[test]
fn rows_that_replace_others_are_counted() {
    let server = Server::start();
    let client = server.client();
    for (csv, imported, note) in [
        ("sku,size\nhat,S\nhat,M\nhat,L\npin,\npin,\ntote,\nmug,\n", 4, "3 more were replaced"),
        ("sku,size\nhat,S\npin,\nrug,\n", 3, "1 were new, and 2 replaced"),
    ] {
        let output = import(&client, csv, &["--id-field", "sku"]);
        assert!(String::from_utf8_lossy(&output.stderr).contains(note), "{output:?}");
        assert_eq!(stdout(output), format!("Imported {imported} documents into shop.\n"));
    }
    assert_eq!(client.get("/shop/_count").ok()["count"], 5);
}

#[test]
fn no_kind_of_template_has_an_integer_cut_a_fraction_off_unasked() {
    let rule = json!({"match_mapping_type": "double", "mapping": {"type": "integer"}});
    let mappings = json!({"dynamic_templates": [{"numbers": rule}]});
    for (path, body) in [
        ("/shop", json!({"mappings": mappings})),
        ("/_template/shop", json!({"index_patterns": ["sh*"], "mappings": mappings})),
        ("/_index_template/shop", json!({"index_patterns": ["sh*"], "template": {"mappings": mappings}})),
    ] {
        let server = Server::start();
        let client = server.client();
        client.put(path, body).ok();
        assert!(complaint(import(&client, r#"{"price": 9.99}"#, &[])).contains("--cut-fractions"));
        let complaint = complaint(import(&client, "sku,price\na,8\nb,9.99\n", &[]));
        assert!(complaint.starts_with("line 3: its [price] has a fraction"), "{complaint}");
        assert_eq!(client.get("/shop/_count").ok()["count"], 1);
        stdout(import(&client, r#"{"price": 9.99}"#, &["--cut-fractions"]));
        assert_eq!(count(&client, json!({"term": {"price": 9}})), 1);
    }
}

#[test]
fn a_field_that_is_listed_as_a_date_is_one_however_the_index_detects_dates() {
    let server = Server::start();
    let client = server.client();
    for mappings in [json!({"date_detection": false}), json!({"dynamic_date_formats": ["dd.MM.yyyy"]})] {
        client.put("/shop", json!({"mappings": mappings})).ok();
        stdout(import(&client, "sku,listed\nA,31.01.2024\n", &[]));
        assert_eq!(client.get("/shop/_mapping").ok()["shop"]["mappings"]["properties"]["listed"]["type"], "date");
        assert_eq!(count(&client, json!({"range": {"listed": {"gte": "2024-01-30||+1d"}}})), 1);
        client.delete("/shop").ok();
    }
}

#[test]
fn the_last_line_of_an_id_wins_and_has_the_highest_version_of_the_file() {
    let server = Server::start();
    let client = server.client();
    let line =
        |id, (place, version)| format!("{}\n", json!({"_id": id, "_version": version, "_source": {"place": place}}));
    let histories = [&[5, 3][..], &[5, 3, 7], &[9, 2, 4, 1], &[1, 2, 2]];
    // With so many others between them, the lines of an id are in different bulks.
    for between in [String::new(), "{}\n".repeat(150)] {
        let lines =
            (0..).zip(histories).flat_map(|(id, it): (u32, _)| it.iter().enumerate().map(move |it| line(id, it)));
        let text = Vec::from_iter(lines).join(&between);
        for _ in 0..2 {
            stdout(import(&client, &text, &[]));
            for (id, versions) in histories.into_iter().enumerate() {
                let stored = client.get(&format!("/shop/_doc/{id}")).ok();
                assert_eq!(stored["_version"], *versions.iter().max().unwrap(), "{versions:?}");
                assert_eq!(stored["_source"]["place"], versions.len() - 1);
            }
        }
        client.delete("/shop").ok();
    }
}

#[test]
fn the_target_of_a_copy_gets_a_type_for_all_that_is_copied_into_it() {
    let server = Server::start();
    let client = server.client();
    let copied = json!({"type": "float", "copy_to": "sizes"});
    let template = json!({"dynamic_templates": [{"sides": {"match": "*th", "mapping": copied}}]});
    for mappings in [json!({"properties": {"width": copied, "depth": copied}}), template] {
        for text in ["{\"width\": 1}\n{\"width\": 2.5}", "width,depth\n1,\n3,2.5\n", "sizes,width\n1,\n3,2.5\n"] {
            client.put("/shop", json!({"mappings": mappings})).ok();
            stdout(import(&client, text, &[]));
            let counts = [2.0, 2.5].map(|size| count(&client, json!({"term": {"sizes": size}})));
            assert_eq!(counts, [0, 1], "{text} with {mappings}");
            client.delete("/shop").ok();
        }
    }
}

#[test]
fn bytes_that_the_encoding_does_not_have_are_named_and_never_replaced() {
    let server = Server::start();
    let client = server.client();
    let units = "\u{feff}sku,name\n1,oak\n2,".encode_utf16().chain([0xd800, 0x41, 0x0a]);
    let utf_16 = Vec::from_iter(units.flat_map(u16::to_le_bytes));
    for (bytes, options, cause) in [
        (&b"sku,name\n1,\x8a\x7e\n2,\x8a\n"[..], &["--encoding", "shift_jis"][..], "line 3 is not Shift_JIS"),
        (b"{\"name\": \"\xff\"}", &["--encoding", "shift_jis"], "line 1 is not Shift_JIS"),
        (&utf_16, &[], "line 3 is not UTF-16LE"),
        (&utf_16[..29], &[], "line 2 is not UTF-16LE"),
    ] {
        let complaint = complaint(import(&client, bytes, options));
        assert!(complaint.contains(cause), "{complaint}");
        client.get("/shop").expect(404);
    }
    assert!(
        complaint(import(&client, b"{\"a\": \"\xff\"}\n{\"a\": \"\xef\xbf\xbd\"}", &[]))
            .contains("line 1: it is not UTF-8")
    );
    assert_eq!(count(&client, json!({"match_all": {}})), 1);
}

#[test]
fn a_member_beside_a_source_is_not_dropped_in_silence() {
    let server = Server::start();
    let text = "{\"sku\": 7, \"_source\": {\"feed\": 1}}\n{\"_id\": 1, \"_score\": 1, \"sort\": [1], \"_source\": {}}";
    let complaint = complaint(import(&server.client(), text, &[]));
    assert!(complaint.starts_with("line 1: it has [sku] beside"), "{complaint}");
    assert_eq!(count(&server.client(), json!({"match_all": {}})), 1);
}

#[test]
fn no_field_is_mapped_where_only_templates_may_add_one() {
    let server = Server::start();
    let client = server.client();
    let templates = json!([{"counts": {"match": "n_*", "mapping": {"type": "integer"}}}]);
    client
        .put("/shop", json!({"mappings": {"dynamic": "strict_allow_templates", "dynamic_templates": templates}}))
        .ok();
    complaint(import(&client, "n_sold,sum\n1,\n2,1234567.01\n", &[]));
    assert_eq!(
        client.get("/shop/_mapping").ok()["shop"]["mappings"]["properties"],
        json!({"n_sold": {"type": "integer"}})
    );
}

#[test]
fn a_field_of_numbers_takes_one_that_ends_in_its_decimal_mark() {
    let server = Server::start();
    let client = server.client();
    client.put("/shop", json!({"mappings": {"properties": {"price": {"type": "float"}}}})).ok();
    stdout(import(&client, "price,rank\n8.,1.\n9.5,2.\n", &[]));
    assert_eq!(count(&client, json!({"term": {"price": 8}})), 1);
    assert_eq!(count(&client, json!({"term": {"rank.keyword": "1."}})), 1);
}

fn create_shop(client: &Client, mappings: Value) {
    client.delete("/shop?ignore_unavailable=true").ok();
    client.put("/shop", json!({"mappings": mappings})).ok();
}

#[test]
fn the_cells_inside_a_flat_object_stay_as_they_are_spelled() {
    let server = Server::start();
    let client = server.client();
    let flat = json!({"type": "flat_object"});
    let rule = json!({"match": "attrs", "mapping": flat});
    for mappings in [json!({"properties": {"attrs": flat}}), json!({"dynamic_templates": [{"flat": rule}]})] {
        create_shop(&client, mappings);
        stdout(import(&client, "_id,attrs.power,attrs.firmware,attrs.coated\na,+1.50,13.11.2024,TRUE\n", &[]));
        let attrs = json!({"power": "+1.50", "firmware": "13.11.2024", "coated": "TRUE"});
        assert_eq!(client.get("/shop/_source/a").ok()["attrs"], attrs);
        assert_eq!(count(&client, json!({"term": {"attrs.power": "+1.50"}})), 1);
    }
}

#[test]
fn every_field_that_indexes_a_column_has_a_say_in_how_it_is_read() {
    let server = Server::start();
    let client = server.client();
    let integer = json!({"type": "integer"});
    for fields in [
        json!({"size": {"type": "keyword", "fields": {"n": integer}}}),
        json!({"size": {"type": "float", "copy_to": "n"}, "n": integer}),
    ] {
        create_shop(&client, json!({"properties": fields}));
        for file in ["sku,size\na,9.5\n", r#"{"size": 9.5}"#] {
            assert!(complaint(import(&client, file, &[])).contains("--cut-fractions"), "{fields}");
            stdout(import(&client, file, &["--cut-fractions"]));
        }
    }
    let zip = json!({"type": "integer", "fields": {"raw": {"type": "keyword"}}});
    let fields = json!({"zip": zip, "sold": {"type": "rank_feature"}, "by": {"type": "rank_features"}});
    create_shop(&client, json!({"properties": fields}));
    stdout(import(&client, "_id;zip;sold;by.post\na;01067;1.234,5;2.345,5\nb;+5,0;1;1\n", &[]));
    assert_eq!(client.get("/shop/_source/b").ok()["zip"], 5);
    assert_eq!(client.get("/shop/_source/a").ok(), json!({"zip": "01067", "sold": 1234.5, "by": {"post": 2345.5}}));
}

#[test]
fn no_number_is_put_in_quotes_for_an_index_that_refuses_those() {
    let zip = json!({"type": "integer", "fields": {"raw": {"type": "keyword"}}});
    let index = json!({"settings": {"mapping.coerce": false}, "mappings": {"properties": {"zip": zip}}});
    let template = json!({"index_patterns": ["sh*"], "template": index});
    for (path, body) in [("/shop", index), ("/_index_template/shop", template)] {
        let server = Server::start();
        let client = server.client();
        client.put(path, body).ok();
        stdout(import(&client, "town,zip\nDresden,01067\n", &[]));
        assert_eq!(count(&client, json!({"term": {"zip": 1067}})), 1);
    }
}

#[test]
fn a_field_of_vectors_takes_arrays_and_cells_in_brackets() {
    let server = Server::start();
    let client = server.client();
    create_shop(&client, json!({"properties": {"picture": {"type": "knn_vector", "dimension": 2}}}));
    stdout(import(&client, "{\"picture\": [1, 2]}\n{\"picture\": null}\n", &[]));
    let csv = "name,picture\noak,\"[0.5, -1e-3]\"\npine,\nteak,[0.5 ... 1]\nash,\"[1,2,3]\"\n";
    let complaint = complaint(import(&client, csv, &[]));
    assert!(
        complaint.contains("is not a vector such as") && complaint.contains("Expected: 2, Given: 3"),
        "{complaint}"
    );
    assert_eq!(count(&client, json!({"knn": {"picture": {"vector": [0, 0], "k": 10}}})), 2);
    assert_eq!(count(&client, json!({"match_all": {}})), 4);
}

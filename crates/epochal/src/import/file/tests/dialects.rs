//! Files of databases and of APIs. Each is refused until the options that the messages name are given.

use super::*;

/// For the files of `INTO OUTFILE`, which have no header.
const NAMES: &str = "--header-line 0 --column 1=sku --column 2=title --column 3=note --column 4= --column 5=stock \
    --column 6= --column 7=";

fn export(name: &str) -> Vec<u8> {
    std::fs::read(format!("{}/src/import/file/tests/exports/{name}", env!("CARGO_MANIFEST_DIR"))).expect(name)
}

/// Adds each option once a refusal has named its first two words, and gives the documents, of which none may be bad.
#[track_caller]
fn follow(text: impl AsRef<[u8]>, advice: &[&str]) -> Vec<Value> {
    let mut options = String::new();
    for option in advice {
        let refusal = format!("{:#} ", read(&text, &options).expect_err(option)).replace('\'', "").replace(',', " ");
        let named = Vec::from_iter(option.split(' ').take(2)).join(" ").replace("--null=", "--null ");
        assert!(refusal.contains(&format!("{named} ")), "{option} is not in: {refusal}");
        options += &format!(" {option}");
    }
    read(&text, &options).unwrap().1.iter().map(|document| serde_json::from_str(document).expect(document)).collect()
}

fn values(documents: &[Value], field: &str) -> Value {
    documents.iter().map(|document| document[field].clone()).collect()
}

fn titles() -> Value {
    json!(["27\" screen", "\"Big\" chair", "\"Quoted\"", "NULL", "\\N", " padded "])
}

#[test]
fn what_postgresql_exports_gives_the_values_of_its_table() {
    let follow = |name, advice: &[&str]| {
        // That message cannot know which word stands for no value.
        let text = String::from_utf8(export(name)).unwrap().replace("infinity", "NaN");
        follow(text, advice)
    };
    let (table, path) = ("Solid table.\nWalnut finish", r"C:\new\table\");
    let notes = json!([table, path, null, "tab\there\r\nback\x08\x0c\x0b, comma", null, r"\."]);
    for documents in [
        follow("postgres.tsv", &["--dialect postgres", "--null="]),
        follow("postgres-comma.txt", &["--dialect postgres", "--quoting none", "--null="]),
        follow("postgres.csv", &["--dialect postgres-csv", "--null="]),
        follow("postgres-null.csv", &[r"--null \N", "--dialect postgres-csv"]),
    ] {
        assert_eq!([values(&documents, "title"), values(&documents, "note")], [titles(), notes.clone()]);
        assert_eq!(values(&documents, "active"), json!([true, false, null, true, true, true]));
        assert_eq!(values(&documents, "price"), json!([120.5, null, 12.5, 9, 1, 1]));
        assert_eq!(documents[0]["listed"], "2026-01-31T11:30:00.25+01");
        assert_eq!(documents[0]["attrs"], r#"{"a": "x\"y"}"#);
    }
    let documents = follow("postgres-escape.csv", &["--dialect backslash", "--type active=boolean", "--null="]);
    assert_eq!([values(&documents, "title"), values(&documents, "note")], [titles(), notes]);
    assert!(read(export("postgres.tsv"), "--dialect postgres --null= --missing infinity").is_ok());

    let documents = follow("postgres-rows.json", &["--dialect postgres"]);
    assert_eq!([values(&documents, "title"), documents[0]["note"].clone()], [titles(), json!(table)]);
}

#[test]
fn what_mysql_exports_gives_the_values_of_its_table() {
    let notes = json!([
        "Solid table.\nWalnut finish",
        r"C:\new\table\",
        null,
        "tab\there\r\nnul\0\x1a, comma",
        null,
        "cr\ronly"
    ]);
    for (name, advice) in [
        ("mysql.tsv", &["--dialect mysql", NAMES, "--null="][..]),
        ("mysql-comma.csv", &["--dialect mysql", NAMES, "--quoting none", "--null="]),
        ("mysql-enclosed.csv", &["--dialect mysql-csv", NAMES]),
        ("mysql-all.csv", &["--dialect mysql-csv", NAMES]),
        ("mysql-batch.tsv", &["--dialect mysql-batch"]),
    ] {
        let (documents, mut titles) = (follow(export(name), advice), titles());
        if name == "mysql-batch.tsv" {
            // The client itself writes that text as it writes no value.
            titles[3] = Value::Null;
        }
        assert_eq!([values(&documents, "title"), values(&documents, "note")], [titles, notes.clone()], "{name}");
        assert_eq!(values(&documents, "stock"), json!([5, -3, 0, 1, 2, 2]), "{name}");
    }
}

#[test]
fn a_quote_after_a_backslash_is_read_as_each_dialect_that_is_named_means_it() {
    for separator in [",", "\t"] {
        let text = "sku,title\n\"A1\",\"27\\\" screen\"\n\"A2\",\"Desk\"\n".replace(',', separator);
        let refusal = read(&text, "").unwrap_err().to_string();
        assert!(!refusal.contains("--quoting") && !refusal.contains("plain"), "{refusal}");
        assert!(read(&text, "--quoting none").unwrap_err().to_string().contains("leave --quoting out"));
        for (dialect, title) in [("mysql-csv", "27\" screen"), ("backslash", "27\" screen"), ("php", "27\\\" screen")] {
            let expected = [json!({"sku": "A1", "title": title}), json!({"sku": "A2", "title": "Desk"})];
            assert_eq!(follow(&text, &[&format!("--dialect {dialect}")]), expected);
        }
    }
    assert!(read("\"A1\";\"27\\\"\"\n\"A2\";\"Desk\"\n", "").unwrap_err().to_string().contains("--dialect mysql-csv"));
    assert!(read(export("php.csv"), "").unwrap_err().to_string().contains("--dialect php"));
    let documents = read(export("php.csv"), "--dialect php").unwrap().1;
    let title = |place: usize| serde_json::from_str(&documents[place]).map(|it: Value| it["title"].clone()).ok();
    let expected =
        [Some(r#"27" screen"#), Some(r#"27\" screen"#), Some(r"C:\new dir\"), Some(r#"{"a":"x\"y"}"#), Some("x")];
    assert_eq!([0, 1, 2, 3, 4].map(title), expected.map(|title| title.map(Value::from)));
}

#[test]
fn a_bad_quote_among_quoted_cells_gets_no_advice_that_would_spoil_those() {
    for separator in [",", "\t"] {
        let text = "sku,title\n\"A1\",\"27\" screen\"\n\"A2\",\"Desk\"\n".replace(',', separator);
        let documents = read(&text, "").unwrap().1;
        assert!(documents[0].ends_with("write each quote inside it twice"), "{documents:?}");
        assert_eq!(follow(text.replace("27\"", "27\"\""), &[])[0], json!({"sku": "A1", "title": "27\" screen"}));
    }
    let text = "sku,title\nA1,\"Big\" chair\nA2,Desk\n";
    assert!(read(text, "").unwrap().1[0].contains("--quoting none"));
    assert_eq!(read(text, "--quoting none").unwrap().1[0], r#"{"sku":"A1","title":"\"Big\" chair"}"#);
}

#[test]
fn a_dialect_that_cannot_have_written_a_file_refuses_it() {
    for (text, options, cause) in [
        (export("postgres.csv"), "--dialect postgres", "--dialect postgres-csv"),
        (export("mysql-enclosed.csv"), "--dialect mysql", "no escape of --dialect mysql"),
        (export("mysql-enclosed.csv"), "--dialect mysql-csv --quoting none", "leave --quoting none out"),
        (b"sku\ttitle\n\"A1\"\t\"Oak\"\n".into(), "--dialect mysql", "--dialect mysql-csv"),
        (b"sku\tfile\nA1\tC:\\new\nA2\tC:\\Users\n".into(), "--dialect postgres", "line 3"),
        (b"sku\ttitle\nA1\tNULL\n".into(), "--dialect mysql", "--null NULL"),
        (export("mongo-relaxed.json"), "--dialect php", "is for tables"),
    ] {
        let refusal = read(text, options).expect_err(options).to_string();
        assert!(refusal.contains(cause), "{options}: {refusal}");
    }
}

#[test]
fn the_line_that_ends_a_table_of_pg_dump_is_no_row() {
    assert_eq!(
        follow("name\tcity\nx\\ny\tBonn\n\\.\n", &["--dialect postgres"]),
        [json!({"name": "x\ny", "city": "Bonn"})]
    );
}

#[test]
fn backslashes_and_dollars_of_a_sound_file_stay() {
    for (cells, advice) in [
        (&[r"C:\new\table.txt", r"D:\temp"][..], &[][..]),
        (&[r"images\new.jpg", r"images\oak.jpg"], &[]),
        (&[r"\\server\share", r"C:\dir\", r"\d+"], &[]),
        (&[r"images\new.jpg"], &["--dialect plain"]),
    ] {
        let spellings: [fn(&str) -> String; 4] = [
            |cell| format!("A,{cell}\n"),
            |cell| format!("A\t{cell}\n"),
            |cell| format!("\"A\",\"{cell}\"\n"),
            |cell| format!("{}\n", json!({"sku": "A", "file": cell})),
        ];
        for (header, spell) in ["sku,file\n", "sku\tfile\n", "sku,file\n", ""].into_iter().zip(spellings) {
            let text = header.to_owned() + &String::from_iter(cells.iter().map(|cell| spell(cell)));
            assert_eq!(values(&follow(&text, advice), "file"), json!(cells), "{text}");
        }
    }
    for (document, advice) in [
        (r##"{"$schema": "x", "a": {"$ref": "#/b"}, "price": "$oid", "q": {"$date": 1, "$gt": 2}}"##, &[][..]),
        (r#"{"_id": {"$oid": "65a1b2c3d4e5f60718293a41"}, "a": "x\ny"}"#, &[]),
        (r#"{"template": {"$date": "today"}}"#, &["--dialect plain"]),
    ] {
        assert_eq!(follow(document, advice), [serde_json::from_str::<Value>(document).unwrap()]);
    }
}

#[test]
fn a_mark_for_no_value_is_not_stored_as_text_unasked() {
    for mark in ["NULL", r"\N"] {
        let text = format!("sku,note,price\nA1,{mark},{mark}\nA2,\"{mark}\",5\n");
        assert_eq!(values(&follow(&text, &[&format!("--null {mark}")]), "note"), json!([null, mark]));
        assert_eq!(values(&follow(&text, &["--null="]), "note"), json!([mark, mark]));
    }
    assert_eq!(values(&follow("sku,size\nA1,t\nA2,f\n", &["--type size=text"]), "size"), json!(["t", "f"]));
}

#[test]
fn each_form_of_mongoexport_gives_the_values_without_their_wrappers() {
    let reference = |to| json!({"$ref": to, "$id": "65a1b2c3d4e5f60718293a00"});
    let expected = [
        json!({"_id": 7, "price": 19.99}),
        json!({
            "_id": "65a1b2c3d4e5f60718293a41", "price": 120.0, "exp": 1500.0, "stock": 5, "views": 9007199254740993_u64,
            "w": 2.0, "big": 1.5e300, "listed": "2026-01-31T10:30:00.25Z", "old": "1969-12-31T00:00:00Z",
            "far": 253402300800000_u64, "seller": reference("sellers"), "offers": [{"at": "2026-02-01T00:00:00Z", "p": [1.1]}],
            "bin": "AQID", "uuid": "73ffd264-44b3-4c69-90e8-e7d1dfc035d4", "re": r"/^a\d/i", "ts": {"t": 1700000000, "i": 2},
            "min": "MinKey", "max": "MaxKey", "code": "f()", "scoped": {"code": "g()", "scope": {"x": 1}}, "sym": "s",
            "ptr": reference("c"), "und": null, "nan": null, "inf": null, "path": r"C:\new $oid",
        }),
    ];
    for name in ["mongo-relaxed.json", "mongo-canonical.json", "mongo-pretty.json"] {
        assert!(read(export(name), "").unwrap_err().to_string().contains("--dialect mongodb"), "{name}");
        assert!(read(export(name), "--dialect mongodb").unwrap().1[1].contains("--missing -Infinity"), "{name}");
        let documents = read(export(name), "--dialect mongodb --missing -Infinity --type big=double").unwrap().1;
        assert!(documents[1].contains(r#""price":120.00,"#), "{name}");
        assert_eq!(Vec::from_iter(documents.iter().map(|it| serde_json::from_str::<Value>(it).unwrap())), expected);
    }
    let legacy = r#"{"at": {"$date": 253402300799000}, "b": {"$binary": "AQID", "$type": "00"}, "r": {"$regex": "a", "$options": ""}}"#;
    assert_eq!(
        follow(legacy, &["--dialect mongodb"]),
        [json!({"at": "9999-12-31T23:59:59Z", "b": "AQID", "r": "/a/"})]
    );
    let documents = follow(export("mongo.csv"), &["--dialect mongodb"]);
    assert_eq!(values(&documents, "_id"), json!(["7", "65a1b2c3d4e5f60718293a41"]));
}

#[test]
fn an_envelope_is_not_taken_for_a_document() {
    let products = json!([{"sku": "A1", "variants": [{"size": 1}]}, {"sku": "A2"}]);
    for (envelope, path) in [
        (json!({"products": products}), "products"),
        (json!({"links": [{"next": null}], "count": 2, "data": {"items": products}}), "data.items"),
        (json!({"sku": "all", "products": products}), "products"),
        (json!([{"products": products}]), "products"),
    ] {
        for text in [envelope.to_string(), format!("{envelope:#}")] {
            assert_eq!(json!(follow(&text, &[&format!("--documents-at {path}")])), products);
            assert_eq!(follow(&text, &["--documents-at ."]).len(), 1);
            assert!(read(&text, "--id-field sku").unwrap_err().to_string().contains("--documents-at"));
        }
    }
    let page = format!("{}\n", json!({"page": 1, "products": products, "next_cursor": null}));
    assert_eq!(follow(page.repeat(3), &["--documents-at products"]).len(), 6);
    assert_eq!(follow(r#"{"products": []}"#, &["--documents-at products"]).len(), 0);
    assert_eq!(follow(r#"{"A1": {"price": 1}, "A2": {"price": 2}}"#, &["--documents-at ."]).len(), 1);

    let long = json!({"products": vec![json!({"title": "a".repeat(1 << 20)}); 18]}).to_string();
    assert!(read(&long, "").unwrap_err().to_string().contains("--documents-at"));
    assert_eq!(read(&long, "--documents-at products").unwrap().1.len(), 18);
}

#[test]
fn documents_with_lists_of_their_own_need_no_option() {
    let product = r#"{"sku": "A1", "variants": [{"size": 1}]}"#;
    assert_eq!(follow(format!("{product}\n{product}\n"), &[]).len(), 2);
    assert_eq!(follow(format!("{product}\r{product}\r"), &[]).len(), 2);
    assert_eq!(read(product, "--id-field sku").unwrap().1, [product]);
    assert_eq!(follow(r#"{"title": "Oak", "tags": ["a"], "offers": []}"#, &[]).len(), 1);
    // A first line that is cut short does not take the others with it.
    assert_eq!(read(format!("{{\"sku\":\n{product}\n{product}\n"), "").unwrap().1.len(), 3);
}

#[test]
fn an_escaped_array_is_cut_only_between_its_items() {
    for marks in 0..4 {
        let titles = Vec::from_iter((0..4).map(|it| if it < marks { "27\" \\ screen\n" } else { "Lamp" }));
        for separator in [", \n ", ", "] {
            let items = Vec::from_iter(titles.iter().map(|title| json!({"title": title}).to_string()));
            let export = format!("[{}]", items.join(separator)).replace('\\', r"\\").replace('\n', r"\n") + "\n";
            let documents = read(&export, "--dialect postgres").unwrap().1;
            assert_eq!(documents, items);
            assert!(marks == 0 || format!("{:#}", read(&export, "").unwrap_err()).contains("--dialect postgres"));
        }
    }
}

#[test]
fn every_dialect_keeps_or_trims_spaces_as_it_is_told() {
    for dialect in ["postgres", "postgres-csv", "mysql", "mysql-csv", "mysql-batch", "backslash", "php", "mongodb"] {
        for (spaces, sku) in [("", " A-1  "), ("--spaces keep", " A-1  "), ("--spaces trim", "A-1")] {
            let read = read("sku\tnote\tstock\n A-1  \t  \t5\n", &format!("--dialect {dialect} {spaces}"));
            assert_eq!(read.unwrap().1, [format!(r#"{{"sku":"{sku}","stock":5}}"#)], "{dialect} {spaces}");
        }
    }
}

#[test]
fn a_line_feed_in_any_column_stays_in_rows_that_end_in_both() {
    let options = "--dialect mysql --header-line 0 --column 1=a --column 2=b --column 3=c";
    for (row, column) in (0..3).flat_map(|row| (0..3).map(move |column| (row, column))) {
        for (text, end) in [("two\nlines", ""), ("\nbelow", ""), ("above\n", ""), ("one", "\n")] {
            let mut cells = [["oak", "elm", "ash"]; 3];
            cells[row][column] = text;
            let export = String::from_iter(cells.map(|row| row.join("\t") + "\r\n")) + end;
            let documents = cells.map(|[a, b, c]| json!({"a": a, "b": b, "c": c}).to_string());
            assert_eq!(read(&export, options).unwrap().1, documents, "{export:?}");
        }
    }
    let refusal = read("a\tb\tc\r\nd\ne\tf\r\n", options).unwrap_err();
    assert!(refusal.to_string().contains("LINES TERMINATED BY"), "{refusal}");
}

#[test]
fn no_other_column_makes_thousands_of_zero_decimals() {
    let export = "sku\tbottle\tstock\nA1\t0,75\t5.000\nA2\t1,5\t140.000\n";
    for bottle in ["keyword", "float"] {
        let mappings = json!({"properties": {"bottle": {"type": bottle}, "stock": {"type": "integer"}}});
        for options in ["--dialect postgres", ""] {
            match read_into(mappings.clone(), export, options) {
                Ok((_, documents)) => assert_eq!(documents[0].parse::<Value>().unwrap()["stock"].as_f64(), Some(5.0)),
                Err(refusal) => assert!(options.is_empty() && refusal.to_string().contains("--decimal"), "{refusal}"),
            }
        }
    }
}

#[test]
fn an_id_that_is_left_out_is_named() {
    for text in ["_id,sku,stock\nx1,A1,5\n", "{\"sku\":\"A1\"}\n{\"_id\":\"x1\",\"sku\":\"A2\"}\n"] {
        let notes = |options| plan_and_read(Value::Null, text, options).unwrap().0.notes.concat();
        assert!(notes("--id-field sku").contains("_id is not stored") && !notes("").contains("_id"));
    }
}

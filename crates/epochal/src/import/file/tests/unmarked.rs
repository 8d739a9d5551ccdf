//! Files that give no sign of their form. Each loses nothing, or the command says what it has left out.

use super::*;

#[track_caller]
fn documents(text: &str, options: &str) -> Value {
    read(text, options).unwrap().1.iter().map(|it| serde_json::from_str::<Value>(it).expect(it)).collect()
}

#[track_caller]
fn refusal(text: &str) -> String {
    read(text, "").expect_err(text).to_string()
}

#[track_caller]
fn report(text: &str, options: &str) -> String {
    let mut shown = Vec::new();
    plan_and_read(Value::Null, text, options).unwrap().0.show(&mut shown).unwrap();
    String::from_utf8(shown).unwrap()
}

#[test]
fn spaces_around_a_text_are_part_of_it() {
    for separator in [",", "\t"] {
        let text = "sku,title,price,day\nA1, Oak , 5 , 2026-01-31\n  \nA2,Elm, ,\n".replace(',', separator);
        let with = |title| json!([{"sku": "A1", "title": title, "price": 5, "day": "2026-01-31"}, {"sku": "A2", "title": "Elm"}]);
        assert_eq!(documents(&text, ""), with(" Oak "));
        assert!(report(&text, "").contains(r#"spaces stay around 1, such as " Oak " in line 2; --spaces trim"#));
        assert_eq!(documents(&text, "--spaces trim"), with("Oak"));
    }
}

#[test]
fn a_padded_header_shows_that_spaces_are_padding_which_is_said() {
    for text in ["sku, title\nA1, Oak\n", "sku |title\nA1  | Oak\n"] {
        assert!(report(text, "").contains("--spaces keep"), "{text}");
        assert_eq!(documents(text, ""), json!([{"sku": "A1", "title": "Oak"}]));
        assert_eq!(documents(text, "--spaces keep")[0]["title"], " Oak");
    }
    assert_eq!(documents("sku,title ,note\nA1,Oak ,x\n", "")[0]["title"], "Oak ");
}

#[test]
fn quotes_between_tabs_are_not_dropped_unless_some_cell_needs_them() {
    for title in [r#""Quoted""#, r#""""#] {
        let text = format!("sku\ttitle\nA1\t{title}\nA2\tElm\n");
        assert!(refusal(&text).contains("line 2") && refusal(&text).contains("--quoting none"));
        assert_eq!(documents(&text, "--quoting none")[0]["title"], title);
        assert_eq!(documents(&text, "--dialect postgres --quoting none")[0]["title"], title);
        assert_ne!(documents(&text, "--quoting standard")[0]["title"], title);
    }
    for (text, title) in [
        ("sku\ttitle\nA1\t\"27\"\" screen\"\n", "27\" screen"),
        ("sku\ttitle\nA1\t\"Oak, waxed\"\n", "Oak, waxed"),
        ("\"sku\"\t\"title\"\nA1\t\"Oak\"\n", "Oak"),
    ] {
        assert_eq!(documents(text, "")[0]["title"], title);
        assert!(report(text, "").contains("--quoting none"), "{text}");
    }
}

#[test]
fn an_empty_text_is_not_left_out_unannounced() {
    let text = "sku,title\nA1,\"\"\nA2,\nA3,Elm\n";
    assert!(report(text, "").contains(r#"1 blank and left out, such as "" in line 2"#));
}

#[test]
fn one_common_word_does_not_make_a_header_of_a_row() {
    let rows = "Pine chair,Bonn\nElm shelf,Köln\n";
    let text = format!("Color,Berlin\n{rows}");
    assert!(refusal(&text).contains("--header-line 0"));
    assert_eq!(documents(&text, "--header-line 0 --column 1=a --column 2=b")[0], json!({"a": "Color", "b": "Berlin"}));
    assert!(report(&format!("Color,Size\n{rows}"), "").contains("Line 1 names the columns"));
}

#[test]
fn several_envelopes_do_not_pass_for_documents() {
    let lines = |beside: [&str; 2]| {
        let line = |(sku, beside)| format!("{{{beside}, \"products\": [{{\"sku\": {sku}}}]}}\n");
        String::from_iter(beside.into_iter().enumerate().map(line))
    };
    for beside in [
        [r#""status": "ok", "shop": "Oak""#; 2],
        [r#""request": "a", "has_more": true"#, r#""request": "b", "has_more": false"#],
        [r#""took": 3, "meta": {"nextPageToken": "x"}"#, r#""took": 4, "meta": {}"#],
    ] {
        let text = lines(beside);
        assert!(refusal(&text).contains("--documents-at products"));
        assert_eq!(documents(&text, "--documents-at products"), json!([{"sku": 0}, {"sku": 1}]));
    }
    // Nothing tells these from orders with their items.
    let text = lines([r#""number": 7, "total": 5"#, r#""number": 8, "total": 6"#]);
    assert_eq!(documents(&text, "")[1]["number"], 8);
    assert!(report(&text, "").contains("--documents-at products"));
    assert!(!report(&text, "--id-field number").contains("--documents-at"));
}

#[test]
fn a_carriage_return_ends_a_row_of_mysql_only_if_all_rows_end_so() {
    for dialect in ["--dialect mysql-batch", "--dialect mysql"] {
        let expected = json!([{"sku": "A1", "note": "Oak\r"}, {"sku": "A2", "note": "Elm"}]);
        let text = "sku\tnote\nA1\tOak\r\nA2\tElm\n";
        assert_eq!(documents(text, dialect), expected);
        assert_eq!(documents(&text.replace('\n', "\r\n"), dialect), expected);
    }
}

//! Files as people save them, read without a cluster.

mod dialects;
mod unmarked;

use super::*;
use indicatif::ProgressBar;
use serde_json::{Value, json};

/// The plan, and each document or its fault.
fn plan_and_read(mappings: Value, text: impl AsRef<[u8]>, options: &str) -> Result<(Plan, Vec<String>)> {
    #[derive(clap::Parser)]
    struct Command {
        #[command(flatten)]
        options: Options,
    }
    let words = ["import", "shop", "-"].into_iter().chain(options.split_whitespace());
    let options = <Command as clap::Parser>::try_parse_from(words)?.options.reading;
    let mut file = tempfile::NamedTempFile::with_suffix(".txt")?;
    file.write_all(text.as_ref())?;
    let input = Input::open(file.path(), options.encoding)?;
    let plan =
        Plan::make(&input, file.path(), &Mapping { json: mappings, exists: true, refuses_quotes: false }, &options)?;
    let mut records = plan.records(input.text(&ProgressBar::hidden())?, &options)?;
    let (mut documents, mut text) = (Vec::new(), Vec::new());
    while let Some(record) = records.next(&mut text)? {
        documents.push(record.fault.unwrap_or(String::from_utf8(std::mem::take(&mut text))?));
    }
    drop(records);
    Ok((plan, documents))
}

/// Each field's type, and each document or its fault.
fn read_into(mappings: Value, text: impl AsRef<[u8]>, options: &str) -> Result<(String, Vec<String>)> {
    let (plan, documents) = plan_and_read(mappings, text, options)?;
    Ok((Vec::from_iter(plan.choices.iter().map(|it| it.type_name.as_str())).join(" "), documents))
}

fn read(text: impl AsRef<[u8]>, options: &str) -> Result<(String, Vec<String>)> {
    read_into(Value::Null, text, options)
}

/// The type and the values of a column `v`, whose cells are given with bars between them.
fn column_into(mappings: Value, cells: &str, options: &str) -> Result<String> {
    let rows = String::from_iter(cells.split('|').map(|cell| format!("x,\"{cell}\"\n")));
    let (types, documents) = read_into(mappings, format!("name,v\n{rows}"), options)?;
    let value = |text: &String| serde_json::from_str(text).map_or("bad".into(), |it: Value| it["v"].to_string());
    Ok(format!("{} {}", &types["text ".len()..], Vec::from_iter(documents.iter().map(value)).join(" ")))
}

fn column(cells: &str, options: &str) -> Result<String> {
    column_into(Value::Null, cells, options)
}

#[test]
fn a_table_gives_the_same_however_it_was_saved() {
    let clean = "sku,title,price\n007,\"Café, oak\",1299.50\nNA,Mug,7.25\n";
    let documents =
        [r#"{"sku":"007","title":"Café, oak","price":1299.50}"#, r#"{"sku":"NA","title":"Mug","price":7.25}"#];
    let expected = ("text text float".into(), documents.map(String::from).into());
    for text in [
        clean,
        &clean.replace('\n', "\r"),
        &clean.replace('\n', ",\r\n"),
        &clean.replacen('\n', ",\n", 1),
        &clean.replace('\n', "\n \n,,\n"),
        &clean.replace("NA,", "sku,title,price\nNA,"),
        &clean.replace("NA,", "\u{feff}\"sku\",title,price\nNA,"),
        &format!("\u{feff}Spring catalogue\n{clean}"),
        &format!("Catalogue, spring\n\n{clean}"),
        &format!("Catalogue,,\nExported,2024-01-31,\n,,\n{clean}"),
        "sku,title,price\n007,\"Café, oak\",1299.50,\nNA,Mug,7.25,",
        "sku, title, price\n007, \"Café, oak\", 1299.50\nNA, Mug , 7.25\n",
        "sku,title,price\n007,\"Café, oak\",\"$1,299.50\",\nNA,Mug,$7.25,\n",
        "sep=;\nsku;title;price\n007;Café, oak;1.299,50 €\nNA;Mug;7,25 €\n",
        "Catalogue, spring\nsku;title;price\n007;Café, oak;1\u{a0}299,50\nNA;Mug;7,25\n",
        "sku\ttitle\tprice\n007\tCafé, oak\t1299.50 USD\nNA\tMug\t7.25 USD\n",
    ] {
        assert_eq!(read(text, "").expect(text), expected, "{text}");
    }
    let utf16 = Vec::from_iter(format!("\u{feff}{clean}").encode_utf16().flat_map(u16::to_le_bytes));
    assert_eq!(read(utf16, "").unwrap(), expected);
    let (western, ..) = encoding_rs::WINDOWS_1252.encode(clean);
    assert!(read(&western, "").unwrap_err().to_string().contains("--encoding"));
    assert_eq!(read(&western, "--encoding windows-1252").unwrap(), expected);
}

#[test]
fn a_column_gets_the_type_that_holds_all_of_its_cells() {
    for (cells, expected) in [
        ("12|.5| 3", "float 12 0.5 3"),
        ("12|n/a|NULL|-|#DIV/0!|7", "long 12 null null null null 7"),
        ("1.234|2.500", "float 1.234 2.5"),
        ("1,234|2.5", "float 1234 2.5"),
        ("1,234|0,5", "float 1.234 0.5"),
        ("1234567.89|1", "double 1234567.89 1"),
        ("2000000111117|2000000111124.0|2.000000111131E+12", "long 2000000111117 2000000111124 2000000111131"),
        ("5|'-3|'+2", "long 5 -3 2"),
        ("'-1.50|2", "float -1.5 2"),
        ("TRUE|false|n/a", "boolean true false null"),
        ("31/01/2024|01/02/2024", r#"date "2024-01-31" "2024-02-01""#),
        ("1/31/2024|1/2/2024 2:05 PM", r#"date "2024-01-31" "2024-01-02T14:05""#),
        ("2024-01-31 10:30:00|0000-00-00", r#"date "2024-01-31T10:30:00" null"#),
    ] {
        assert_eq!(column(cells, "").expect(cells), expected);
    }
}

#[test]
fn text_is_never_altered() {
    for cells in [
        "NA|Smith|n/a| padded ",
        "NA|null",
        "007|12|13",
        "12|13|A14",
        "12E4|13E2",
        "+4930123456|+4930123457",
        "12345678901234567890123|1",
        "2024-01-31|Oak|Pine",
        "1.2.10|1.3.0",
        "16 GB|32 GB",
        "yes|no",
        "'-3|'=A1|Oak",
        "'+4930123456|'+4930123457",
    ] {
        let expected = String::from_iter(cells.split('|').map(|cell| format!(" {cell:?}")));
        assert_eq!(column(cells, "").expect(cells), format!("text{expected}"));
    }
}

#[test]
fn a_column_in_doubt_is_named_with_an_option_that_settles_it() {
    for (cells, option, value, expected) in [
        ("1,234|12", "--decimal point", "", "long 1234 12"),
        ("1,234|12", "--decimal comma", "", "float 1.234 12"),
        ("1,234|2,5", "--type v=float", "", "float 1.234 2.5"),
        ("1.5|2,5", "--type v=text", "", r#"text "1.5" "2,5""#),
        ("9.99|12|POA", "--missing", "POA", "float 9.99 12 null"),
        ("9|12|ca. 15", "--type v=long", "", "long 9 12 bad"),
        ("2000000111117|2.10001E+12", "--type v=text", "", r#"text "2000000111117" "2.10001E+12""#),
        ("0200000111117|2,1E+12", "--type v=text", "", r#"text "0200000111117" "2,1E+12""#),
        ("$5|€6", "--type v=text", "", r#"text "$5" "€6""#),
        ("1.5 kg|2 kg", "--type v=float", "", "float 1.5 2"),
        ("9|12|10-15", "--type v=long", "", "long 9 12 bad"),
        ("9|12 pcs", "--type v=long", "", "long 9 12"),
        ("1.299 €|12 €", "--decimal comma", "", "long 1299 12"),
        ("555 123 456", "--type v=long", "", "long 555123456"),
        ("01/02/2024", "--date-order mdy", "", r#"date "2024-01-02""#),
        ("03.04.2026", "--date-order dmy", "", r#"date "2026-04-03""#),
        ("03.04.2026", "--date-order mdy", "", r#"date "2026-03-04""#),
        ("31/01/24", "--date-order dmy", "", r#"date "2024-01-31""#),
    ] {
        let doubt = column(cells, "").expect_err(cells).to_string();
        assert!(doubt.contains("[v]") && doubt.contains(" in line ") && doubt.contains(option), "{doubt}");
        assert_eq!(column(cells, &format!("{option} {value}")).expect(cells), expected);
    }
}

#[test]
fn a_table_in_doubt_is_refused_with_an_option_that_settles_it() {
    for (text, named, options, expected) in [
        ("a;b\nx;1.234\n", "--decimal comma", "--decimal comma", r#"{"a":"x","b":1234}"#),
        ("a,b\n1.5,\"12,15\"\n", "--type b=text", "--type b=text", r#"{"a":1.5,"b":"12,15"}"#),
        (",a\n0,x\n", "--column 1= ", "--column 1=", r#"{"a":"x"}"#),
        ("a,a\nx,y\n", "--column 2=NAME", "--column 2=b", r#"{"a":"x","b":"y"}"#),
        ("x,5\n\n", "--header-line 0", "--header-line 0 --column 1=a --column 2=b", r#"{"a":"x","b":5}"#),
        ("Item,,Sale\na,b,c\nx,y,5\n", "--header-line", "--header-line 2", r#"{"a":"x","b":"y","c":5}"#),
        ("a,b\nx,5\nTotal,5\n", "--last-line 2", "--last-line 2", r#"{"a":"x","b":5}"#),
    ] {
        let doubt = read(text, "--format csv").expect_err(text).to_string();
        assert!(doubt.contains(named), "{doubt}");
        assert_eq!(read(text, &format!("--format csv {options}")).expect(text).1, [expected]);
    }
}

#[test]
fn tabs_inside_quoted_cells_are_not_taken_for_the_separator() {
    let options = "--format csv --header-line 0 --column 1=a --column 2=b";
    assert_eq!(read("\"A1\",\"Oak\ttable\"\n", options).unwrap().1, [r#"{"a":"A1","b":"Oak\ttable"}"#]);
}

#[test]
fn a_stray_separator_shifts_no_cell_into_another_column() {
    let (_, documents) = read("sku,title,note\na,Oak,\nb,Oak, large,\nc,Pine,\n", "").unwrap();
    assert_eq!(documents[1], "it has 4 cells, where the table has 3 columns");
}

#[test]
fn a_mapping_or_a_dynamic_template_comes_before_what_cells_look_like() {
    let fractions = "8.0|9.99|9.0071992547409935e15|15E-1|.5|+1.5";
    for (kind, cells, expected) in [
        ("keyword", "7|7.50|n/a|big", r#""7" "7.50" "n/a" "big""#),
        ("float", "7,5|n/a|big|007", "7.5 null bad 7"),
        ("long", fractions, "8 bad bad bad bad bad"),
        ("integer", fractions, "8 bad bad bad bad bad"),
        ("boolean", "yes|0|big", "true false bad"),
        ("date", "31.01.2024|45322", r#""2024-01-31" bad"#),
    ] {
        let template = json!({"dynamic_templates": [{"all": {"match": "v", "mapping": {"type": kind}}}]});
        for mappings in [json!({"properties": {"v": {"type": kind}}}), template] {
            assert_eq!(column_into(mappings, cells, "").expect(cells), format!("{kind} {expected}"));
        }
    }
}

#[test]
fn json_gets_its_types_from_all_documents_and_is_sent_as_it_is() {
    let lines = |values: &str| String::from_iter(values.split('|').map(|it| format!("{{\"a\": {{\"v\": {it}}}}}\n")));
    for (values, expected) in [
        ("1299|null|[7, 19.99]", "float"),
        ("1|52.5200066", "double"),
        ("2000000111117|2.10001E+12", "long"),
        (r#"12|"19.99""#, "float"),
        (r#""1299.00"|"19.99""#, "float"),
        (r#""10115"|"80331""#, "text"),
        (r#"12|13|"007""#, "text"),
        (r#""2024-01-31"|"Oak"|"Pine""#, "text"),
        (r#""2024-01-31"|"2024-02-01T10:30:00Z""#, "date"),
        (r#""true"|"false""#, "text"),
    ] {
        let (types, documents) = read(lines(values), "").expect(values);
        assert_eq!((&*types, documents.concat()), (expected, lines(values)));
    }
    for values in [r#"1.5|2|"n/a""#, r#""$5"|"$7""#, r#""19,99""#, r#""31/01/2024""#, r#""7"|"7.5""#] {
        let doubt = read(lines(values), "").expect_err(values).to_string();
        assert!(doubt.contains("--type a.v=text"), "{doubt}");
        assert_eq!(read(lines(values), "--type a.v=text").unwrap().0, "text");
    }
    assert_eq!(read(r#"[{"_id": 1, "v": 1}, {"_id": 2, "_source": {"v": 1.5}}]"#, "").unwrap().0, "float");
}

#[test]
fn a_code_with_a_point_loses_no_leading_zero_unasked() {
    let cells = "9403.61|0101.21";
    for doubt in [column(cells, "").unwrap_err(), read(r#"[{"v": "47.19"}, {"v": "01.11"}]"#, "").unwrap_err()] {
        assert!(doubt.to_string().contains("--type v=text"), "{doubt}");
    }
    assert_eq!(column(cells, "--type v=text").unwrap(), r#"text "9403.61" "0101.21""#);
    assert_eq!(column(cells, "--type v=double").unwrap(), "double 9403.61 101.21");
}

#[test]
fn a_header_without_its_first_name_is_no_title() {
    let text = "\"\",\"colour\"\noak,red\nelm,blue\n";
    assert!(read(text, "").unwrap_err().to_string().contains("--column 1=NAME"));
    let documents = [r#"{"wood":"oak","colour":"red"}"#, r#"{"wood":"elm","colour":"blue"}"#];
    assert_eq!(read(text, "--column 1=wood").unwrap().1, documents);
}

#[test]
fn a_table_with_two_fair_readings_is_refused_until_an_option_chooses() {
    for (text, option, first) in [
        ("a,v\nx,\"38,40\"\ny,\"42,44\"\n", "--type v=text", r#"{"a":"x","v":"38,40"}"#),
        ("a;v\n1,05;38,40\n2,5;42\n", "--type v=text", r#"{"a":1.05,"v":"38,40"}"#),
        ("a\tv\nx\t3,17\ny\t25,4\n", "--type v=float", r#"{"a":"x","v":3.17}"#),
        ("a,v\n1.5,\"12,345\"\n2,\"101,102,103\"\n", "--type v=text", r#"{"a":1.5,"v":"12,345"}"#),
        ("a,v\n1.5,\"12,345\"\n", "--decimal point", r#"{"a":1.5,"v":12345}"#),
        ("a;v\n19,99;52.521\n", "--type v=text", r#"{"a":19.99,"v":"52.521"}"#),
        ("a;v\n19,99;52.521\n", "--decimal comma", r#"{"a":19.99,"v":52521}"#),
        ("a,v\nx,1200-11\ny,1300-02\n", "--type v=text", r#"{"a":"x","v":"1200-11"}"#),
        ("a,v\nx,1200-11-05\ny,4300.02.11\n", "--type v=text", r#"{"a":"x","v":"1200-11-05"}"#),
        ("a,v\nx,4.4-\ny,5.1\n", "--type v=float", r#"{"a":"x","v":-4.4}"#),
        ("a,v\nx,(2015)\ny,2019\n", "--type v=text", r#"{"a":"x","v":"(2015)"}"#),
        ("v\nOak, solid\nPine, waxed\nElm, oiled\n", "--delimiter", r#"{"v":"Oak, solid"}"#),
        ("Woods,,\na,b,c\nPine,white,waxed\n", "--header-line 2", r#"{"a":"Pine","b":"white","c":"waxed"}"#),
    ] {
        let doubt = read(text, "--format csv").expect_err(text).to_string();
        assert!(doubt.contains(option) && doubt.contains("line "), "{doubt}");
        let value = if option == "--delimiter" { r"\t" } else { "" };
        assert_eq!(read(text, &format!("--format csv {option} {value}")).expect(text).1[0], first);
    }
    let mapped = json!({"properties": {"v": {"type": "float"}}});
    assert!(read_into(mapped, "a;v\n19,99;52.521\n", "").is_err());
}

#[test]
fn a_table_that_rules_the_other_reading_out_needs_no_option() {
    for (text, first) in [
        ("a;v\n1,5;192.168.100.200\n", r#"{"a":1.5,"v":"192.168.100.200"}"#),
        ("a,v\nx,\"38,40\"\ny,\"7,00\"\n", r#"{"a":"x","v":38.40}"#),
        ("a,v\nx,\"89,99\"\ny,\"5,50\"\n", r#"{"a":"x","v":89.99}"#),
        ("a;v\nx;38,40\ny;7,25\n", r#"{"a":"x","v":38.40}"#),
        ("a,v\n1.5,\"12,345\"\n2,\"1,000\"\n", r#"{"a":1.5,"v":12345}"#),
        ("a;v\n1,5;12.345\n2;1.234.567\n", r#"{"a":1.5,"v":12345}"#),
        ("a;v\n1,5;1.299 €\n", r#"{"a":1.5,"v":1299}"#),
        ("Woods\n\na,b\nPine,white\nElm,grey\n", r#"{"a":"Pine","b":"white"}"#),
    ] {
        assert_eq!(read(text, "--format csv").expect(text).1[0], first);
    }
}

#[test]
fn a_first_row_that_is_like_the_others_is_not_taken_for_a_header() {
    for rows in [
        "Oak table,Berlin\nPine chair,Bonn\nElm shelf,Berlin\n",
        "Oak table,Berlin\nPine chair,Bonn\nElm shelf,Köln\n",
        "oak,red\nelm,blue\n",
        "Red label,Side table\nBlue Moon,Desk\n",
        "A-100,Oak table\nA-7,Pine chair\n",
        "B07XJ8,Oak table\nC11KQ2,Pine chair\n",
        "Oak table,2019\nPine chair,2021\n",
        "Anna,anna@example.com\nBob,bob@example.org\n",
        "Oak,https://example.com/oak\nPine,https://example.com/pine\n",
    ] {
        let doubt = read(rows, "--format csv").expect_err(rows).to_string();
        assert!(doubt.contains("--header-line 0") && doubt.contains("--header-line 1"), "{doubt}");
        let all = read(rows, "--format csv --header-line 0 --column 1=a --column 2=b").unwrap().1;
        assert_eq!(all.len(), rows.lines().count());
        assert_eq!(read(format!("a,b\n{rows}a,b\n"), "--format csv").expect(rows).1, all);
        assert_eq!(read(rows, "--format csv --header-line 1").unwrap().1.len(), all.len() - 1);
    }
    for (text, options) in
        [("col1,col2\nval1,val2\n", ""), ("name,width\nname,40\n", ""), ("name,type\nname,text\n", "--id-field name")]
    {
        assert_eq!(read(text, &format!("--format csv {options}")).expect(text).1.len(), 1);
    }
}

#[test]
fn an_ordinary_header_above_texts_needs_no_option() {
    let rows = "Oak table,Berlin\nPine chair,Bonn\n";
    for header in ["Product name,Origin", "Artikel,Stadt", "furniture,made_in", "itemTitle,City", "WHAT,WHERE", "A,B"] {
        assert_eq!(read(format!("{header}\n{rows}"), "").expect(header).1.len(), 2);
    }
    for text in ["Möbel,Baujahr\nTisch,2019\n", "Who,Contact\nAnna,anna@example.com\n", "Möbel,Nr\nTisch,A-7\n"] {
        assert_eq!(read(text, "").expect(text).1.len(), 1);
    }
    let text = format!("Möbel,Herkunft\n{rows}");
    assert!(read(&text, "").is_err() && read(&text, "--id-field Möbel").is_ok());
    assert!(read_into(json!({"properties": {"Herkunft": {"type": "keyword"}}}), &text, "").is_ok());
}

#[test]
fn a_short_barcode_that_a_spreadsheet_has_rounded_is_named() {
    for cells in ["88590950805|8.8591E+10", "8,8591E+10", "4.01E+07|40123455", "088590950805|8.8591E+10"] {
        for mappings in [Value::Null, json!({"properties": {"v": {"type": "keyword"}}})] {
            let doubt = column_into(mappings, cells, "").expect_err(cells).to_string();
            assert!(doubt.contains("what a spreadsheet leaves"), "{doubt}");
        }
    }
    assert_eq!(column("8.8591E+10", "--type v=long").unwrap(), "long 88591000000");
    assert_eq!(column("1e+08|1.5E+03", "").unwrap(), "long 100000000 1500");
    assert_eq!(column("2.5E+08|1.5E-01", "").unwrap(), "double 250000000.0 0.15");
}

#[test]
fn a_version_or_a_grade_is_not_taken_for_money() {
    for cells in ["PHP 8.1|PHP 7.4|PHP 8.10", "RON 95|RON 98"] {
        let doubt = column(cells, "").expect_err(cells).to_string();
        assert!(doubt.contains("money or a name") && doubt.contains("--type v=text"), "{doubt}");
    }
    assert_eq!(column("PHP 8.1", "--type v=text").unwrap(), r#"text "PHP 8.1""#);
    for (cells, options) in
        [("PHP 8.5", "--type v=float"), ("PHP 8.50", ""), ("8.5 PHP", ""), ("USD 8.5", ""), ("₱8.5", "")]
    {
        assert_eq!(column(cells, options).expect(cells), "float 8.5");
    }
}

#[test]
fn a_hyphen_behind_a_whole_number_is_no_minus() {
    assert_eq!(column("2015-|2019-|2021", "").unwrap(), r#"text "2015-" "2019-" "2021""#);
    assert_eq!(column("¥980-|¥500", "--type v=long").unwrap(), "long bad 500");
    assert!(column("2015-|2019|2021", "").unwrap_err().to_string().contains("2015-"));
}

#[test]
fn the_order_that_is_given_holds_for_dates_with_dots() {
    assert_eq!(column("03.04.2024|31.01.2024", "").unwrap(), r#"date "2024-04-03" "2024-01-31""#);
    assert_eq!(read("a,b\n31/01/2024,03.04.2024\n", "").unwrap().1, [r#"{"a":"2024-01-31","b":"2024-04-03"}"#]);
    assert!(read("a,b\n01/31/2024,03.04.2024\n", "").unwrap_err().to_string().contains("--date-order"));
    assert_eq!(column("03.04.2024|01.31.2024", "--date-order mdy").unwrap(), r#"date "2024-03-04" "2024-01-31""#);
    assert!(column("31.01.2024", "--date-order mdy").unwrap_err().to_string().contains("31.01.2024"));
}

#[test]
fn digits_that_are_no_milliseconds_make_no_date_in_1970() {
    let cells = "20240131|1706659200000|1706659200|202401311030|240131";
    assert_eq!(column(cells, "--type v=date").unwrap(), r#"date "2024-01-31" "1706659200000" bad bad bad"#);
    for (text, options) in [(r#"{"v": 20240131}"#, "--type v=date"), (r#"{"v": "2024/01/31 10:00"}"#, "")] {
        assert!(read(text, options).expect_err(text).to_string().contains("JSON is stored as it is"));
    }
}

#[test]
fn half_an_emoji_hides_no_later_value() {
    for odd in [r#""t": "\ud83d""#, r#""t": ["\ude00", "x"]"#, r#""\ud83d": 1"#] {
        let text = format!("{{\"t\": \"oak\", \"v\": 10}}\n{{{odd}, \"v\": 2.5}}\n");
        assert_eq!(read(text, "").unwrap().0, "text float", "{odd}");
    }
}

#[test]
fn a_point_beside_dotted_dates_may_separate_thousands() {
    for separator in ["\t", ",", "|"] {
        let text = "Preis;Datum\n1.200;31.01.2024\n950;01.02.2024\n".replace(';', separator);
        let doubt = read(&text, "").unwrap_err().to_string();
        assert!(doubt.contains("[Preis]") && doubt.contains("--decimal comma"), "{doubt}");
        assert_eq!(read(&text, "--decimal comma").unwrap().1[0], r#"{"Preis":1200,"Datum":"2024-01-31"}"#);
        assert_eq!(read(text.replace("950", "9.50"), "").unwrap().0, "float date");
    }
}

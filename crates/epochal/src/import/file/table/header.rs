//! Tells a table's header from the titles above it, and from a first row of data.
//!
//! A row is taken for the header only if something speaks for that, and nothing against it.

use super::layout::usual_width;
use super::row::Row;
use crate::import::file::FileOptions;
use crate::import::file::date::{self, DateOrder};
use crate::import::file::mapping::{Mapping, Slot};
use crate::import::file::number::{DecimalMark, Number, is_currency};
use crate::import::file::profile::is_missing;
use anyhow::{Result, bail, ensure};

/// What columns are commonly called, in English, German, French, Spanish, Italian, Portuguese, Dutch, Polish, Swedish,
/// Russian, Japanese and Chinese.
const WORDS_OF_NAMES: &str = "address answer article author body brand caption category city code col color colour column \
    comment comments company condition content country customer date department desc description email field first \
    firstname full gender genre group handle headline id image item key keyword keywords kind label language last lastname \
    link location long manufacturer material message model name names note notes number origin phone price product query question \
    region seller short size sku slug source state status street subject summary supplier surname tag tags target term text \
    title topic type url user username value vendor word \
    artikel artikelnummer beschreibung bezeichnung farbe hersteller kategorie marke nachname ort produkt produktname stadt \
    titel vorname catégorie couleur libellé marque nom pays prénom produit titre ville apellido categoría ciudad descripción \
    marca nombre país producto título categoria città descrizione nome prodotto titolo cidade descrição produto categorie \
    merk naam omschrijving plaats kategoria miasto nazwa opis beskrivning namn город имя категория наименование название \
    описание 名前 名称 商品名 説明 タイトル カテゴリ 姓名 标题 描述 商品名称 城市";

/// Fails if it is in doubt whether the first row below some titles is the header.
pub fn ensure_names_columns(rows: &[Row], titles: usize, mapping: &Mapping, options: &FileOptions) -> Result<()> {
    const WITHOUT: &str = "--header-line 0 and a --column NUMBER=NAME for each";
    let Some((header, body)) = rows[titles..].split_first() else { return Ok(()) };
    let line = header.line;
    if let Some((_, value)) = header.filled().find(|(_, cell)| is_value(cell)) {
        let value = String::from_utf8_lossy(value);
        bail!(
            "line {line} should name the columns, but has {value:?}. Give --header-line with the line that does, or {WITHOUT}"
        );
    }
    if let Some(title) = rows[..titles].last() {
        ensure!(
            is_surely_a_header(title, header, body),
            "line {0} may be a title, or may name the columns. Give --header-line {line} if it is a title. Otherwise give \
             --header-line {0}, or --delimiter '\\t' if each line is one cell",
            title.line
        );
    }
    let mut named = options.types.iter().map(|(name, _)| name).chain(&options.id_field);
    if named.any(|name| header.filled().any(|(_, cell)| cell == name.as_bytes())) {
        return Ok(());
    }
    // Files that were joined have their header again.
    let body = Vec::from_iter(body.iter().filter(|row| !row.repeats(header)).cloned());
    if let Some(cell) = like_its_column(header, &body) {
        bail!(
            "line {line} should name the columns, but has {:?}, which is like the cells below it. Give --header-line \
             {line} if it does name them, or {WITHOUT}",
            String::from_utf8_lossy(cell)
        );
    }
    let names = Vec::from_iter(header.filled().map(|(_, cell)| String::from_utf8_lossy(cell)));
    let common = names.iter().filter(|name| is_common_name(name)).count();
    ensure!(
        names_values(header, &body)
            || names.iter().any(|name| matches!(mapping.slot(name), Slot::Mapped(_)))
            // A row of data may well have one such word, but hardly beside nothing but identifiers.
            || 2 * common > names.len()
            || common > 0 && header.filled().all(|(_, name)| is_identifier(name))
            || is_spelled_apart(header, &body),
        "line {line} may name the columns, or may be data: nothing sets {:.80} apart from the texts below it. Give \
         --header-line {line} if it names them, or {WITHOUT}",
        format!("{names:?}")
    );
    Ok(())
}

/// Whether it has only common words, as `Product name`, `product_id`, `productId` and `col2` do.
fn is_common_name(name: &str) -> bool {
    let mut spaced = String::new();
    for letter in name.chars() {
        spaced.extend((letter.is_uppercase() && spaced.ends_with(char::is_lowercase)).then_some(' '));
        spaced.push(letter);
    }
    let spaced = spaced.to_lowercase();
    let mut words = spaced.split(|it: char| !it.is_alphabetic()).filter(|word| !word.is_empty()).peekable();
    words.peek().is_some() && words.all(|word| WORDS_OF_NAMES.split(' ').any(|it| it == word))
}

fn is_identifier(cell: &[u8]) -> bool {
    cell.first().is_some_and(|first| first.is_ascii_lowercase() || *first == b'_')
        && cell.iter().all(|byte| byte.is_ascii_alphanumeric() || b"_.".contains(byte))
}

/// Whether a row is spelled as names are, and the rows below it are not.
fn is_spelled_apart(header: &Row, body: &[Row]) -> bool {
    type Trait = fn(&[u8]) -> bool;
    let is_in_capitals: Trait = |cell| cell.is_ascii() && !cell.iter().any(u8::is_ascii_lowercase);
    let is_letter: Trait = |cell| matches!(cell, [letter] if letter.is_ascii_alphabetic());
    let traits_of_data: [Trait; 4] = [
        |cell| cell.iter().any(u8::is_ascii_digit),
        |cell| cell.contains(&b'@'),
        |cell| cell.starts_with(b"http://") || cell.starts_with(b"https://"),
        |cell| cell.eq_ignore_ascii_case(b"true") || cell.eq_ignore_ascii_case(b"false"),
    ];
    let are_all = |place: usize, holds: &dyn Fn(&[u8]) -> bool| {
        let mut cells = body.iter().map(|row| row.cell(place)).filter(|cell| !cell.is_empty()).peekable();
        cells.peek().is_some() && cells.all(holds)
    };
    let is_style_of_header = |style: Trait| {
        header.filled().all(|(_, name)| style(name))
            && header.filled().any(|(place, _)| are_most(body, place, |cell| !style(cell)))
    };
    let mut words = header.filled().filter(|(_, name)| !is_missing(&String::from_utf8_lossy(name), &[]));
    [is_identifier, is_in_capitals].into_iter().any(is_style_of_header)
        || header.filled().all(|(_, name)| is_letter(name))
        // R and pandas give the first column no name.
        || header.cell(0).is_empty() && body.iter().all(|row| !row.cell(0).is_empty())
        || words.any(|(place, name)| traits_of_data.iter().any(|has| !has(name) && are_all(place, has)))
}

/// Counts the rows above the header, such as a title or the date of an export. They fill fewer cells than it does.
pub fn count_titles(rows: &[Row]) -> usize {
    let usual_width = usual_width(rows[rows.len() / 2..].iter());
    let usual = rows.iter().filter(|row| row.width() == usual_width);
    let fullest = usual.map(|row| row.filled().count()).max().unwrap_or(0);
    let is_title = |(row, next): &(&Row, &Row)| {
        let filled = row.filled().count();
        let is_remark = row.cell(0).starts_with(b"#") || row.cell(0).ends_with(b":");
        let stands_apart = next.line > row.line + 1 && row.width() < next.width();
        let is_odd = 2 * filled <= fullest || is_remark || stands_apart || row.filled().any(|(_, it)| is_value(it));
        // R and pandas give the first column no name.
        let lacks_only_first = row.cell(0).is_empty() && filled + 1 == fullest;
        row.fault.is_none() && filled < fullest && is_odd && !lacks_only_first
    };
    let titles = rows.iter().zip(rows.iter().skip(1)).take_while(is_title).count();
    // If data comes next, the last of them was a header with gaps.
    let is_data = |row: &Row| row.width() == rows[titles - 1].width() && row.filled().any(|(_, it)| is_value(it));
    titles - usize::from(titles > 0 && is_data(&rows[titles]))
}

/// Whether the row below the last title cannot as well be data, under a header that names few columns.
fn is_surely_a_header(title: &Row, header: &Row, body: &[Row]) -> bool {
    let stands_apart = header.line - title.line > body.first().map_or(1, |first| first.line - header.line);
    let is_no_header = title.cell(0).starts_with(b"#") || title.filled().any(|(_, cell)| is_value(cell));
    stands_apart || is_no_header || names_values(header, body)
}

/// Whether a row has a word above a column of numbers or dates.
pub fn names_values(header: &Row, body: &[Row]) -> bool {
    let mut words = header.filled().filter(|(_, name)| !is_missing(&String::from_utf8_lossy(name), &[]));
    words.any(|(place, _)| are_most(body, place, is_value))
}

/// Whether something holds for most of the filled cells of a column.
fn are_most(body: &[Row], place: usize, holds: impl Fn(&[u8]) -> bool) -> bool {
    let cells = body.iter().map(|row| row.cell(place)).filter(|cell| !cell.is_empty());
    2 * cells.clone().filter(|cell| holds(cell)).count() > cells.count()
}

/// A cell which suggests that a table of texts has no header: it comes again in its column, or is built as most there are.
fn like_its_column<'a>(header: &'a Row, body: &[Row]) -> Option<&'a [u8]> {
    let is_data = |&(place, name): &(usize, &[u8])| {
        body.iter().any(|row| row.cell(place) == name) || are_most(body, place, |cell| are_built_alike(name, cell))
    };
    header.filled().find(is_data).map(|(_, cell)| cell).filter(|_| !names_values(header, body))
}

/// Whether both are addresses of mail or of the web, differ only in their numbers, or are codes of one form.
fn are_built_alike(a: &[u8], b: &[u8]) -> bool {
    let both = |holds: fn(&[u8]) -> bool| holds(b) && holds(a);
    let is_kept = |byte: &&u8| !byte.is_ascii_digit();
    let form = |byte: &u8| if byte.is_ascii_alphanumeric() { b'0' } else { *byte };
    // Unlike the name `col12`.
    let is_code = |cell: &[u8]| {
        !cell.iter().any(u8::is_ascii_lowercase) || cell.iter().filter(|byte| byte.is_ascii_digit()).count() > 2
    };
    both(|cell| cell.starts_with(b"http://") || cell.starts_with(b"https://"))
        || both(|cell| cell.iter().skip(1).skip_while(|&&byte| byte != b'@').any(|&byte| byte == b'.'))
        || both(|cell| cell.iter().any(u8::is_ascii_digit))
            && (a.iter().filter(is_kept).eq(b.iter().filter(is_kept))
                || both(is_code) && a.iter().map(form).eq(b.iter().map(form)))
}

/// Whether it is a number or a date. A year is neither, since it often names a column.
pub fn is_value(cell: &[u8]) -> bool {
    let text = str::from_utf8(cell).unwrap_or_default();
    let is_number = |mark| Number::parse(text, mark).is_some_and(|it| it.unit.is_empty() || is_currency(it.unit));
    let is_date = |order| date::parse(text, order).is_some();
    !matches!(text.parse(), Ok(1990..2100))
        && ([DecimalMark::Point, DecimalMark::Comma].into_iter().any(is_number)
            || [DateOrder::Dmy, DateOrder::Mdy].into_iter().any(is_date))
}

//! The options that say how a file is read. Most settle a doubt, and are named by the message that raises it.

use super::date::DateOrder;
use super::dialect::Dialect;
use super::input::Format;
use super::mapping::Type;
use super::number::DecimalMark;
use super::table::{Quoting, Spaces};
use clap::ValueEnum;
use encoding_rs::Encoding;
use std::num::NonZeroUsize;

#[derive(clap::Args)]
#[command(next_help_heading = "Reading a file")]
#[group(conflicts_with = "from")]
pub struct FileOptions {
    /// Take each document's id from this field of it [default: its _id, or else a new one]
    #[arg(long, value_name = "FIELD")]
    pub id_field: Option<String>,
    // Shows the types before they are fixed for good. Off, since it imports nothing. Give it first for a file of a new
    // kind. See journal/operations/types-from-the-whole-file.md.
    /// Only show the type that each field would get
    #[arg(long)]
    pub dry_run: bool,
    /// A new field's type: text, keyword, long, float, double, boolean or date. May be repeated [default: by all of its values]
    #[arg(long = "type", value_name = "FIELD=TYPE", value_parser = parse_type)]
    pub types: Vec<(String, Type)>,
    // Gains documents as OpenSearch would index them. Off, since a search would take 9.99 for 9. Give it for the dump of
    // an index that did just that. See journal/operations/types-from-the-whole-file.md.
    /// Let a field of whole numbers take a fraction, and index only its whole part
    #[arg(long)]
    pub cut_fractions: bool,
    /// [default: by the file's name and how it begins]
    #[arg(long)]
    pub format: Option<Format>,
    /// What wrote the file, if it has escapes or wrappers [default: plain, unless the file shows signs of another]
    #[arg(long)]
    pub dialect: Option<Dialect>,
    /// The field of JSON that lists the documents, such as products or hits.hits, or . if there is none around them
    #[arg(long, value_name = "FIELD")]
    pub documents_at: Option<String>,
    /// Such as windows-1252 or shift_jis [default: UTF-8, or what a byte order mark says]
    #[arg(long, value_parser = parse_encoding)]
    pub encoding: Option<&'static Encoding>,
    /// What separates the cells of CSV [default: whichever of , ; | and tab fits the first rows best]
    #[arg(long, value_name = "CHARACTER", value_parser = parse_delimiter)]
    pub delimiter: Option<u8>,
    /// What a quote means in CSV [default: standard, unless that would join what look like rows]
    #[arg(long)]
    pub quoting: Option<Quoting>,
    /// What becomes of spaces around a text of CSV, outside quotes [default: keep, unless the header is padded]
    #[arg(long)]
    pub spaces: Option<Spaces>,
    /// The line of CSV that names the columns, or 0 if none does [default: the first below any titles]
    #[arg(long, value_name = "NUMBER")]
    pub header_line: Option<u64>,
    /// Leave out the rows of CSV that begin below this line
    #[arg(long, value_name = "NUMBER")]
    pub last_line: Option<u64>,
    /// Name a column of CSV, counting from 1. Without a name, it is left out. May be repeated
    #[arg(long, value_name = "NUMBER=NAME", value_parser = parse_column)]
    pub column: Vec<(NonZeroUsize, String)>,
    /// What comes before decimals in CSV [default: what the numbers show]
    #[arg(long, value_name = "MARK")]
    pub decimal: Option<DecimalMark>,
    /// Whether the day or the month comes first in CSV [default: what the dates show]
    #[arg(long, value_name = "ORDER")]
    pub date_order: Option<DateOrder>,
    /// What stands for a missing number, date or boolean in CSV, besides n/a, NULL, - and the like. May be repeated
    #[arg(long, value_name = "TEXT", allow_hyphen_values = true)]
    pub missing: Vec<String>,
    /// What stands for no value in any column of CSV, such as NULL, where it is not in quotes
    #[arg(long, value_name = "TEXT", allow_hyphen_values = true)]
    pub null: Option<String>,
}

impl FileOptions {
    /// Whether they have one that no file of JSON can use.
    pub fn are_for_a_table(&self) -> bool {
        self.header_line.is_some() || !self.column.is_empty() || self.delimiter.is_some()
    }

    /// No document may have a field called `_id`, so that is lost where another field is the id.
    pub fn note_on_ids(&self, has_ids: bool, cure: &str) -> Option<String> {
        let id = self.id_field.as_ref().filter(|id| has_ids && *id != "_id")?;
        Some(format!(
            "The file's own _id is not stored, since [{id}] is the id. To keep it, {cure}, or leave --id-field out."
        ))
    }
}

/// An option's value as it is typed in a shell.
pub fn for_shell(value: &str) -> String {
    match value.chars().all(|it| it.is_alphanumeric() || "._-=".contains(it)) {
        true => value.into(),
        false => format!("'{}'", value.replace('\'', r"'\''")),
    }
}

fn parse_type(text: &str) -> Result<(String, Type), String> {
    let (field, kind) = text.rsplit_once('=').ok_or("it must be like price=float")?;
    let known = || Vec::from_iter(Type::value_variants().iter().map(Type::to_string)).join(", ");
    Ok((field.into(), Type::from_str(kind, true).map_err(|_| format!("the type must be one of {}", known()))?))
}

fn parse_column(text: &str) -> Result<(NonZeroUsize, String), &'static str> {
    let column = text.split_once('=').and_then(|(number, name)| Some((number.parse().ok()?, name.into())));
    column.ok_or("it must be like 1=sku, or 1= to leave the first column out")
}

fn parse_encoding(name: &str) -> Result<&'static Encoding, &'static str> {
    Encoding::for_label_no_replacement(name.as_bytes()).ok_or("no encoding has this name")
}

fn parse_delimiter(text: &str) -> Result<u8, &'static str> {
    match text.as_bytes() {
        br"\t" => Ok(b'\t'),
        &[byte] => Ok(byte),
        _ => Err(r"it must be one ASCII character, or \t"),
    }
}

//! Finds, in the sources, all that decides the bytes of a message or of a stored value.
//!
//! Nothing has to be registered, so a new type cannot be forgotten.

use quote::ToTokens;
use std::collections::BTreeSet;
use std::fs;
use std::path::Path;
use syn::{Attribute, Fields, Item};
use xxhash_rust::xxh3::xxh3_64;

pub const AFTER_NAME: &str = " = ";
pub const BETWEEN_MEMBERS: &str = " | ";

/// No other node reads what these serialize.
const OTHER_CRATES: [&str; 2] = ["epochal", "source"];
/// These crates write JSON: scroll ids, and the cursors of jobs, which any gateway may have to read.
pub const JSON_CRATES: [&str; 2] = ["api", "jobs"];
/// The constants that name a layout which is written by hand.
const LAYOUT_NAMES: [&str; 2] = ["MAGIC", "VERSION"];

/// A line for each item of each crate.
pub fn read(crates: &Path) -> BTreeSet<String> {
    let mut items = Vec::new();
    for entry in fs::read_dir(crates).unwrap().map(Result::unwrap) {
        let name = entry.file_name().into_string().unwrap();
        if entry.path().is_dir() && !OTHER_CRATES.contains(&name.as_str()) {
            // The records name these by the crates that they were taken out of.
            let name = match name.as_str() {
                "segment" => "store",
                "edits" | "routes" | "salvage" => "replica",
                name => name,
            };
            read_folder(name, &entry.path().join("src"), &mut items);
        }
    }
    let (aliases, items): (Vec<_>, Vec<_>) = items.into_iter().partition(|item| item.split(' ').nth(1) == Some("type"));
    let words: BTreeSet<&str> = items.iter().flat_map(|item| item.split(|c: char| !c.is_alphanumeric())).collect();
    let used = aliases.iter().filter(|alias| alias.split(' ').nth(2).is_some_and(|name| words.contains(name)));
    used.chain(&items).cloned().collect()
}

fn read_folder(of_crate: &str, folder: &Path, items: &mut Vec<String>) {
    for path in fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path()) {
        if path.file_stem().is_some_and(|stem| stem == "tests") {
            continue;
        } else if path.is_dir() {
            read_folder(of_crate, &path, items);
        } else if path.extension().is_some_and(|extension| extension == "rs") {
            let source = fs::read_to_string(&path).unwrap();
            // A file that only deserializes JSON reads clients' requests.
            if !JSON_CRATES.contains(&of_crate) || source.contains("Serialize") {
                items.extend(describe_file(of_crate, &source));
            }
        }
    }
}

pub fn describe_file(of_crate: &str, source: &str) -> Vec<String> {
    let items = syn::parse_file(source).unwrap().items;
    items.iter().flat_map(describe).map(|line| format!("{of_crate} {}", line.trim_end())).collect()
}

fn describe(item: &Item) -> Vec<String> {
    let line = |kind: &str, name: String, members: Vec<String>| {
        let after_name = if members.is_empty() { "" } else { AFTER_NAME };
        format!("{kind} {name}{after_name}{}", members.join(BETWEEN_MEMBERS))
    };
    let hash = || vec![format!("{:016x}", xxh3_64(text(item).as_bytes()))];
    match item {
        Item::Struct(it) if is_serialized(&it.attrs) => {
            vec![line("struct", text(&it.ident) + &text(&it.generics) + &options(&it.attrs), fields(&it.fields))]
        }
        Item::Enum(it) if is_serialized(&it.attrs) => {
            let variant = |it: &syn::Variant| match fields(&it.fields).join(", ") {
                fields if fields.is_empty() => format!("{}{}", it.ident, options(&it.attrs)),
                fields => format!("{}({fields}){}", it.ident, options(&it.attrs)),
            };
            let name = text(&it.ident) + &text(&it.generics) + &options(&it.attrs);
            vec![line("enum", name, it.variants.iter().map(variant).collect())]
        }
        Item::Type(it) => vec![line("type", text(&it.ident), vec![text(&it.ty)])],
        Item::Const(it) if LAYOUT_NAMES.contains(&text(&it.ident).as_str()) || text(&it.ty) == "Envelope" => {
            vec![line("const", text(&it.ident), vec![text(&it.expr)])]
        }
        Item::Impl(it) => match it.trait_.as_ref().and_then(|(_, path, _)| path.segments.last()) {
            Some(of) if of.ident == "Serialize" || of.ident == "Deserialize" => {
                vec![line("impl", format!("{} for {}", of.ident, text(&it.self_ty)), hash())]
            }
            Some(of) if of.ident == "Request" => {
                let member = |it: &syn::ImplItem| match it {
                    syn::ImplItem::Const(it) => text(&it.expr),
                    syn::ImplItem::Type(it) => text(&it.ty),
                    other => text(other),
                };
                vec![line("request", text(&it.self_ty), it.items.iter().map(member).collect())]
            }
            _ => Vec::new(),
        },
        Item::Macro(it) if it.mac.path.segments.last().is_some_and(|name| name.ident == "requests") => {
            let requests = it.mac.parse_body_with(|input: syn::parse::ParseStream| {
                input.parse_terminated(parse_request, syn::Token![,])
            });
            requests.unwrap().into_iter().map(|(name, members)| line("request", name, members)).collect()
        }
        Item::Macro(it) if text(&it.mac.tokens).contains("Serialize") => {
            vec![line("macro", it.ident.as_ref().map_or(text(&it.mac.path), text), hash())]
        }
        Item::Mod(it) if it.ident != "tests" => {
            it.content.iter().flat_map(|(_, items)| items).flat_map(describe).collect()
        }
        _ => Vec::new(),
    }
}

/// One line of `requests!`: the request's name, then its number and its reply.
fn parse_request(input: syn::parse::ParseStream) -> syn::Result<(String, Vec<String>)> {
    let method: syn::LitInt = input.parse()?;
    input.parse::<syn::Token![=>]>()?;
    let request: syn::Ident = input.parse()?;
    input.parse::<syn::Token![->]>()?;
    let reply: syn::Type = input.parse()?;
    Ok((text(&request), vec![text(&method), text(&reply)]))
}

fn is_serialized(attributes: &[Attribute]) -> bool {
    attributes.iter().any(|it| it.path().is_ident("derive") && text(it).to_lowercase().contains("serialize"))
}

fn options(attributes: &[Attribute]) -> String {
    attributes.iter().filter(|it| it.path().is_ident("serde")).map(|it| format!(" {}", text(it))).collect()
}

fn fields(fields: &Fields) -> Vec<String> {
    let name = |field: &syn::Field| field.ident.as_ref().map_or(String::new(), |name| format!("{name}: "));
    let is_written = |field: &&syn::Field| options(&field.attrs) != " #[serde(skip)]";
    fields.iter().filter(is_written).map(|field| name(field) + &text(&field.ty) + &options(&field.attrs)).collect()
}

/// Some tokens, with a space only where two words would run together.
fn text(tokens: &impl ToTokens) -> String {
    let is_of_word = |c: char| c.is_alphanumeric() || c == '_';
    let mut text = String::new();
    for token in tokens.to_token_stream().to_string().split_whitespace() {
        if text.ends_with(is_of_word) && token.starts_with(is_of_word) {
            text.push(' ');
        }
        text.push_str(token);
    }
    text
}

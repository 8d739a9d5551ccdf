//! The part of a case that uses what came with release 0.8, on an index of its own.

mod index;
mod jobs;
mod programs;
mod searches;

use super::{Kind, read, write};

pub static SETUP: [Kind; 3] = [
    write("create-shop", 0, index::create),
    write("crowd-shop", 0, index::crowd),
    write("stock-shop", 0, index::stock),
];
pub static KINDS: [Kind; 17] = [
    read("few-scripts", 2, programs::few_on_all_documents),
    read("many-scripts", 2, programs::many_on_one_document),
    write("growing-write", 3, programs::write),
    read("mustache", 2, programs::template),
    write("stored-script", 1, programs::stored),
    read("shop-search", 8, searches::search),
    read("completion", 2, searches::completion),
    read("explain", 1, searches::explain),
    read("filtered-alias", 1, searches::through_alias),
    write("restock-shop", 2, index::stock),
    write("settings", 1, index::change),
    read("statistics", 1, index::statistics),
    read("changes", 2, jobs::changes),
    write("task", 2, jobs::task),
    write("snapshot", 1, jobs::snapshot),
    write("backup", 1, jobs::backup),
    write("replication", 1, jobs::replication),
];

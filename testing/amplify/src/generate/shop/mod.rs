//! The part of a case that uses what came with cluster version 8, on an index of its own.

mod index;
mod jobs;
mod programs;
mod searches;

use super::{Kind, read, write};

pub static SETUP: [Kind; 2] = [write("create-shop", 0, index::create), write("stock-shop", 0, index::stock)];
pub static KINDS: [Kind; 15] = [
    read("growing-search", 10, programs::search),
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
];

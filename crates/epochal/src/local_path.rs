//! Refuses an address where a path is expected. The file system would take `s3://bucket/x` for a folder called `s3:`.

use anyhow::{Result, ensure};
use clap::Command;
use clap::builder::{PathBufValueParser, TypedValueParser};
use std::any::TypeId;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};

/// Has every argument of a command and of its subcommands that is a path go through [`check`].
pub fn check_arguments(command: Command) -> Command {
    let parser = PathBufValueParser::new().try_map(|path| check(&path).map(|()| path));
    command.mut_subcommands(check_arguments).mut_args(|argument| {
        let is_path = argument.get_value_parser().type_id() == TypeId::of::<PathBuf>();
        if is_path { argument.value_parser(parser.clone()) } else { argument }
    })
}

pub fn check(path: &Path) -> Result<()> {
    ensure!(
        !is_address(&path.to_string_lossy()),
        "this looks like a URL or a remote address, but only a local path works here. Mount that storage, or copy the \
         files to or from it yourself. A backup reaches S3 by --repository. If you do mean a local path of this name, begin it with ./"
    );
    Ok(())
}

/// Knows URLs, and the `remote:path` of scp, rclone and restic. A time of day in a name is neither.
fn is_address(text: &str) -> bool {
    let first = text.split('/').next().unwrap_or_default();
    let is_digit = |letter: char| letter.is_ascii_digit();
    let is_time = |(before, after): (&str, &str)| before.ends_with(is_digit) && after.starts_with(is_digit);
    first.split_once(':').is_some_and(|around| !is_time(around))
        || first.parse::<SocketAddr>().is_ok()
        || first != "." && text.contains("://")
}

#[test]
fn addresses_are_told_from_paths_with_colons() {
    for address in ["s3://b/x", "S3:/b", "s3:b/x", "file:///x", "me@host:/x", "10.0.0.1:9000/b", "/backups/gs://b"] {
        assert!(is_address(address), "{address}");
    }
    for path in ["monday", "-", "/backups/a:b", "2027-01-08T09:00:00/shop", "./s3:/b", "./s3://b"] {
        assert!(!is_address(path), "{path}");
    }
}

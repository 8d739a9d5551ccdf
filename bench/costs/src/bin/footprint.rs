//! Prints where the bytes of a stopped node's partitions and groups go, for each document.
//!
//! ```sh
//! cargo run --profile perf -p costs --bin footprint -- DATA_DIRECTORY --documents 42994 --mapping mapping.json
//! ```
//!
//! It changes nothing. What is only in the logs is left out, so stop the node half a minute after its last write.

use anyhow::Result;
use clap::Parser;
use epochal_model::{Epoch, FieldId};
use epochal_platform::Host;
use epochal_store::{Footprint, Options, Soundness, Store};
use std::{collections::BTreeMap, fs, path::PathBuf, time::Duration};

/// Prints where the bytes of a stopped node's partitions and groups go.
#[derive(Parser)]
struct Arguments {
    /// The node's data directory. It should have one index.
    directory: PathBuf,
    /// How many that has.
    #[arg(long)]
    documents: u64,
    /// A file with the `mappings` that it was created with, for the names of its fields.
    #[arg(long)]
    mapping: Option<PathBuf>,
    /// Leave out a field's items of fewer bytes.
    #[arg(long, default_value_t = 2.0)]
    least: f64,
}

#[tokio::main]
async fn main() -> Result<()> {
    let Arguments { directory, documents, mapping, least } = Arguments::parse();
    let mapping = mapping.map(|path| anyhow::Ok(serde_json::from_slice(&fs::read(path)?)?)).transpose()?;
    let schema = mapping.as_ref().map(epochal_source::parse_mapping).transpose()?.unwrap_or_default();
    let name_of = |FieldId(id)| schema.fields.get(usize::from(id)).map_or(format!("field {id}"), |it| it.name.clone());
    let for_each = |bytes: u64| bytes as f64 / documents as f64;

    for (kind, searched) in [("partition", false), ("group", true)] {
        let (mut footprint, mut stores, mut segments, mut garbage) = (Footprint::default(), 0, 0, 0);
        for entry in fs::read_dir(&directory)? {
            let entry = entry?;
            if entry.file_name().to_string_lossy().starts_with(kind) {
                let host = Host::read_only(&entry.path().join("store"))?;
                let options = Options { searched, memtable_bytes: 1 << 20, memtable_age: Duration::MAX };
                let (store, _) = Store::salvage(&host, host.dir(), options, Epoch(0), Soundness::Whole)?;
                store.measure(&mut footprint)?;
                stores += 1;
                for table in store.usage().tables {
                    (segments, garbage) = (segments + table.segments, garbage + table.garbage_bytes);
                }
            }
        }
        let (all, garbage) = (for_each(footprint.0.values().sum()), for_each(garbage));
        println!("{all:8.1} in {stores} {kind}s, with {segments} segments and {garbage:.1} of garbage");
        let mut by_purpose = BTreeMap::<_, (u64, Vec<_>)>::new();
        for (&(field, purpose), &bytes) in &footprint.0 {
            let (all, by_field) = by_purpose.entry(purpose).or_default();
            *all += bytes;
            by_field.extend(field.filter(|_| searched && for_each(bytes) >= least).map(|field| (field, bytes)));
        }
        for (purpose, (bytes, by_field)) in by_purpose.into_iter().filter(|(_, (bytes, _))| *bytes > 0) {
            let by_field =
                by_field.into_iter().map(|(field, bytes)| format!("{} {:.0}", name_of(field), for_each(bytes)));
            println!("{:8.1}   {purpose:18} {}", for_each(bytes), Vec::from_iter(by_field).join(", "));
        }
    }
    Ok(())
}

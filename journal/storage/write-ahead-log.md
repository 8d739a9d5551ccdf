# The write-ahead log

> **In short.** Logs are plain appends. A small seal after each sync tells a torn end, which may be dropped, from damage, which may not.

**Problem.** Every edit waits for log syncs, and the disk's write bandwidth is the scarcest thing we have.

**Options.** Writing 30 kB and calling `fdatasync`, 300 times, on ext4 without a journal. Medians of two runs:

| File | Write and sync |
|---|---|
| grows with each append | 435 and 342 µs |
| reserved with `fallocate` | 332 and 288 µs |
| filled with zeros beforehand | 146 and 138 µs |

**Choice.** Plain appends. Zero-filling is fastest but writes every byte twice. `fallocate` saves 0.1 ms at most, and the
file's length would no longer say where its records end. Measure again on a journalling file system, where growing a file
should cost more.

**Torn or corrupt?** The usual rule is that a bad record is a torn tail unless a good one follows it. That silently drops
the last append if a bit flips in it, although it was acknowledged. So after each sync we write a 12-byte seal, which
rides with the next sync. A bad spot before a seal is damage, and any other is a torn tail. `tests/disk.rs` flips 2,000
random bytes, and none changes the records without an error.

What the log cannot notice by itself: damage to the last append when a power cut also took its seal, a last file that was
cut short, and a missing first or last file. These look like an older disk, which the layers above must detect anyway.

**Smaller rules.** Opening a log rewrites its unsealed records before syncing them, since after a failed sync the page
cache believes them written. Trimming syncs the directory after each removal, or a power cut could leave a gap. Large files
are synced every megabyte, so that a log's sync never queues behind much; that step was reasoned about, not tuned.

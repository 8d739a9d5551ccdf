# The oldest compiler had other tables of Unicode

An independent reading of the code suspected this. Analysis and scripts take letters and their cases from Rust's standard library, and nothing asserted its version of Unicode.

It was real. `Cargo.toml` allowed Rust 1.91, which does not have Unicode 17, while the pinned 1.95 does. Nodes of the two builds would treat the newest letters differently within one epoch. No such cluster was run.
Releases were never affected, nor was any build that followed `rust-toolchain.toml`.

An assertion in `source/lib.rs` now fails the build unless the tables are those of Unicode 17, and `rust-version` is 1.92. The same assertion, compiled alone, fails on 1.91.1 and passes on 1.92.
It costs a new cluster version, or tables of our own, before a compiler with Unicode 18 can be used. The size of a script's value, on which prices depend, is asserted in `script/heap.rs`.

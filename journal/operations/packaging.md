# Packaging it, and building it sooner

> **In short.** A release is one static program, linked with glibc, and an image that holds nothing else. The Helm chart never restarts pods by itself. A first
> build takes under two minutes on 32 cores, by reckoning, because the slowest optimisation has a profile of its own.

**The problem.** The only way to install Epochal was to build it and write a node's settings by hand, and the README's first command took over five minutes.

## The program

| Option | Why, or why not |
| --- | --- |
| A static program with musl | The usual way. But it needs another target of Rust and another C compiler, and runs on a library that none of our tests or benchmarks have used. Its `malloc` and `memcpy` are known to be slower. Not built. |
| A dynamic program, on a distribution's image | The image needs that distribution's updates, and the archive works only where glibc is as new. |
| **A static program with glibc** | Chosen. It is the code that was tested, with mimalloc as before. The archive and the image are 16 and 17 MB. |

A static glibc used to load shared libraries to look up a name, which fails in an empty image. Since 2.34 it has files and DNS built in, and the script refuses an older one. Nodes find each
other by name in Kubernetes, so `tools/release/check` gives them a real DNS server. The price is the LGPL: a release carries its text, and says how to link anew.

The image is put together by `umoci`, so making it takes no container engine and no privileges.

## The chart

- **A StatefulSet for each pool and zone.** Only three nodes may have the role `coordinator`, and the image has no shell to tell pod 0 from the others. And a node's zone must
  never change, which spreading one set over the zones does not promise.
- **`OnDelete`.** Kubernetes rolls each StatefulSet apart, so it would restart the three zones at once. An operator that goes zone by zone would be the real answer.
- **Founding is a value that somebody sets.** Helm knows whether it is installing, but tools that only render the templates always say yes. Three lost volumes would then found an empty cluster.
- **One certificate with a wildcard.** A certificate for each pod would make growing a matter of new secrets. Every node is trusted in full anyway.

## The first build

Most of the five minutes was fat LTO, which is in the `dist` profile now. What is left is a chain of crates, each of which waits for the last: `aws-lc-sys`, `rustls`, `platform`, `store`,
`search`, `replica`, `gateway`, `http` and the program.

The machine was never idle, so a wrapper around `rustc` took the CPU time of each of its threads. The chain's length is each crate's time until its metadata is out, and for the last two
their serial part and their longest unit of code. It allows 12 s for the C of `aws-lc-sys`, which was not measured apart.

| `cargo build --release`, in seconds | The chain | `http`: on the chain, CPU | The program: on the chain, CPU | All of `rustc`'s CPU |
| --- | --: | --- | --- | --: |
| Before | 110 | 33, 140 | 38, 201 | 1,035 |
| With the server's and the node's futures boxed | 104 | 40, 218 | 19, 76 | 1,026 |

An `async fn` is compiled in the crate that polls it. So most of `http` was compiled in the program, which cannot begin until every other crate has ended. The second row also has a
few new features. **Neither is a wall time on an idle machine.** The first took 154 s on 22 cores with a load of about 35, which also inflates CPU times.

**A wrong guess** was that the dependencies were the cost. They are done within 30 s, side by side.

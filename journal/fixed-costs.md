# What a search pays whatever its lists

**The problem.** At 10 million listings on one machine, every workload [took more CPU](../docs/benchmarks.md#against-the-search-before-this-one-on-one-machine)
than on `2cfd397`, and nobody knew why.

## One fetch for a wave

A page's hits lie on nearly every partition, so a search made four calls to fetch them, or six to eight in a large cluster.
The pages of a wave now share one call to each partition (`gateway/read/joint_fetch.rs`).

# C9: flags for one start lingered on pods, and two procedures did not work

**How it showed.** By reading. After `--set found=false`, running pods kept `--found`, so three containers that restarted on emptied volumes would have founded an empty cluster. `withoutSeed` lingered likewise, and
to be rid of it the pod had to be deleted again, which stops the cluster while a zone is down.

**The cause.** The flags were among a pod's arguments, which are fixed for as long as it lives.

**The fix.** The chart keeps them in a ConfigMap, which Kubernetes reads into `EPOCHAL_ONCE` whenever a container starts, and `epochal node` adds that to its flags. A `withoutSeed` that names no zone is refused.

The manual's procedure for a disk that is put back was tried on real processes. It worked for a data node that had been replaced at a new address. For a member of the coordinator it did not: while two
have lost their disks no replacement can join, so the others go on calling the old address. The manual now says so. Moving a disputed replica aside, and restoring one index by `import`, worked as written.

**The tests.** `a_node_is_told_to_found_a_cluster_by_its_environment`, in `crates/epochal/tests/cluster.rs`, which fails with the build before. `tools/release/check` now requires that taking a flag back changes no pod, which the old chart fails. It also founds with `afterEpoch`,
starts a seed with `withoutSeed`, and replaces a volume. Its checks of the chart and of the cluster were run with Helm 3, on a debug build in place of the image. No real Kubernetes has run it.

**What it cost.** While `withoutSeed` is set, a seed whose container restarts for any reason takes that word too. Pods that an earlier chart made keep their arguments until they are deleted.

## Attacked

By reading only. An image of version 6 does not read `EPOCHAL_ONCE`, so the three values do nothing for a pod that has gone back to it. The manual now says so.

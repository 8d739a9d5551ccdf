# The retention deleted another cluster's backup

**How it showed.** An independent test of backups found it. A second cluster with a short retention left the first with no snapshot.

**The cause.** Whatever was named `continuous-` counted as its own.

**The fix.** It goes by the cluster, and by a mark on clients' snapshots. A stream that no job here is writing goes only once all of it has expired, since it may be that of a clone. A store with several names has the longest of their retentions.
Nothing expires while a manifest is damaged, or while this cluster restores from the store.

**The test.** `the_retention_spares_the_backup_of_another_cluster_and_the_snapshots_of_clients`.

**The cost.** A lost cluster's log stays until an operator removes it. A stream that has ended may stay for twice the retention.

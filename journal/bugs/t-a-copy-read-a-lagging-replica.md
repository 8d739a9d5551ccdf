# T: A copy read a replica that had not fetched the last segments

**How it showed.** Found by a tester of clients and connectors, with `testing/reproducers/reindex/copy_reads_a_lagging_replica.py` and two nodes of OpenSearch 3.9. Of an index with `replication.type: SEGMENT`,
`import --from` left out acknowledged writes in 8 of 9 copies, and exited with 0.

**The cause.** There a [refresh](t-a-copy-missed-unrefreshed-writes.md) is answered once the primaries have refreshed. The replicas fetch the segments afterwards, and the scroll could read any of them.

**The fix.** Such a source is read with `preference=_primary`. Others are not, since old versions do not know it.

**The test.** `a_source_that_replicates_segments_is_read_from_its_primaries` failed without the fix. The script holds.

**What it cost.** The source's primaries bear the whole copy.

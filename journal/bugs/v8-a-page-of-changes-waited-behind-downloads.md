# A page of changes waited behind downloads

**How it showed.** With seed 8112 and `--speculate`, one `_changes` got a 429 after 1.9 s under `cut-short`, as if its own work had outlasted its timeout. The record is gone, and one more run of that fault did not
repeat it. So the cause below is read from the code, and only its second part was measured.

1. **Every read of changes took the connection for downloads,** even that of a reader with nothing new. Under `cut-short`, a zone's replica is damaged, so its gateways ask the other zones, on the very connections that carry the replica's copy and log.
   Searches and health checks take another connection. That would explain both why only `_changes` failed, and why the gateway found the set in reach and blamed the request.
2. **The continuous backup filled those connections.** An epoch's seqs are dealt out partition by partition. Each round asked all partitions for megabytes, kept the first one's changes, and threw the rest away. A reply that was late was asked of a second zone as well.

Each partition is now first asked for 64 KB, on the connection for ordinary large calls. What it gives is kept until its turn, and it is asked for more only once half of that is used. Such a download goes to a second replica only if the first is silent or very late.

One bulk of 10 MB was read back on six nodes with four partitions. Half of it was on the gateway's own node, so 5 MB had to travel.

| Changes in a page | Megabytes between nodes, before | After |
| --: | --: | --: |
| 1,000 | 14.8 | 7.1 |
| 100,000 | 22.3 | 5.1 |

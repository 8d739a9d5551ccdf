# Lasting failures of a store were silent

**Who found it.** Leads of the independent tests, and a test of each kind of call that fails for good in each way.

**How it showed.**

| The store | What happened | Now |
| --- | --- | --- |
| Hangs or trickles | The status said nothing for 2 to 18 minutes, since only a step that ends could change it. | After 40 s the call is logged and counted, and the heartbeat puts it in the status. |
| Fails a backup's snapshot | The status said only that it had failed. | It has the cause. |
| Lists a manifest that it does not give | "Its snapshots keep changing" | The file is named. |
| Loses the first answer to each segment | The backup took its own segment for another run's, and so never began a snapshot. | It knows its own, and any segment will do for a snapshot. |
| Loses or damages the beacon, or gets an old one from a paused gateway | That lasted until the next snapshot. | It is written again within seconds. |
| Is on NFS, which remembers that a file was missing | By nfs(5), segments and claims could be seen a minute late. | The folders are opened before a read, which has the client ask the server. **No NFS was at hand to try that.** |

**The test.** `snapshots::lasting`.

**What it cost.** A field in a job's record, from cluster version 11, and a `GET` every five seconds.

**Left as it is.** The retention keeps each distinct file of definitions for as long as its log goes on. A file is named by its hash, so a deletion that is on its way could hit one that a new segment has just written again.

# The later promises

An independent check judged [the promises](../../testing/promises/PROMISES.md) from 260 on, and some earlier ones under faults, on `974fdc86`. Its scripts were not kept, so it cannot be run again as it was.

A case is one assertion on real processes. Only the runs under faults kept a full record, and the others judged each answer as it came. No checker was tested by spoiling a record.

## One promise at a time

| # | What was done | Cases | Verdict |
| --- | --- | --- | --- |
| 260 | Reindexing with a switch: a second one, its rate, and the rights that it needs | 14 | held |
| 262 | Backups and restores: existing, closed and aliased names; cancels; damage | 13 | held |
| 263 | Backups and restores (1.5 s allowed); the same under faults (3.5 s allowed) | 33 + 21 | held |
| 264 | Backups and restores: new cluster, read-only, files hashed | 9 | held |
| 265 | Backups and restores: epochs amid changes of aliases and settings, and deletions | 32 | held: version 9 restores them exactly, and refuses none |
| 266 | Runs under faults: store full for 5 to 10 s | 3 | backup went on. An outage of over ten minutes was **not judged** (no time) |
| 267 | Backups and restores: interval 10 s, retention 20 s | 33 | held |
| 268 | Backups and restores | 2 | held |
| 269 | Backups and restores: flipped, cut, missing and empty objects | 4 | held; the order of the manifest's write was not observed |
| 270 | Backups and restores, also with API keys | 10 | held; API keys were looked for only in a directory backup's manifest |
| 271 | Backups and restores | 13 | held |
| 272 | Backups and restores: own S3 mock; proxy and keys in the environment; redirects; If-None-Match | 4 | held; the metadata service was **not judged** (the test was not allowed to reach it) |
| 273 | Backups and restores: 12 s of 503; a 403 | 2 | retries held. A snapshot whose first write gets a 403 is a 500 to its client, and is neither logged nor counted; it is no task yet, so arguably no breach. The two minutes were **not judged** |
| 274 | Backups and restores, also with API keys | 13 | held |
| 275 | Backups and restores: writes and deletes during a restore, one kill | 57 | held |
| 276 | Backups and restores | 16 | held |
| 277 | Backups and restores: each file damaged | 19 | held |
| 278 | Imports | 55 | held |
| 279 | Imports: random tables and JSON | 158 | held |
| 280 | Imports | 11 | held |
| 281 | Imports, also with API keys | 3 | held |
| 282 | Imports: 60,000 lines of 3,000 ids, with kills | 4 | held |
| 283 | Imports: random tables (3 more were refused as in doubt) | 147 | held |
| 284 | Imports from a real OpenSearch | 3 | held |
| 285 | The same, with clients' writes and a kill | 5 | documents right. If a client wrote a copied id first, the command fails and gives no aliases; the check reported a failure, which the tester took for the promised case "counts do not agree" |
| 286 | The same: lost scroll, excluded fields, `--documents-only` | 5 | held (one reported failure follows from 285's missing alias) |
| 287 | Two zones lost under load | 12 salvages | versions held. No run made an estimated version or a set-aside write, so those halves were **not judged** |
| 288 | Lost zones: probes from the first moment | 12 | held in 11. In one, the cluster served without acknowledged writes: one disk was empty, one an older copy and the third zone behind, which the assumptions exempt |
| 291 | Lost zones | 7 x 12 | held; a zone's last data node that is no coordinator was not tried |
| 292 | Upgrades from b2e1ba4 and bb576157 | 10 | held |
| 293 | The same, plain queries only | 8 | held |
| 295 | Upgrades from de33e19 | 4 | held |
| 296 | Upgrades from 2cfd397 | 2 | held |
| 297 | The same, with three kills | 5 | held |
| 300 | Requests to a secured cluster | 40 | held |
| 301 | Requests to a secured cluster, also by `_msearch` and templates | 34 | held; a `term` suggestion of a word too short to look up gets an empty 200 |
| 302 | Requests to a secured cluster, with paused gateways | 37 | held |
| 303 | Requests to a secured cluster: 8 MB filled with large keys; both peers paused | 4 | held |
| 304 | Requests to a secured cluster: authority changed under writes | 11 | held |

Not judged: 294 (needs a large index and settled merges), 298 (thresholds of latency mean nothing on four shared cores), 299 and 306 (no time), 305 (needs real pressure on a shared machine's memory), 307 and 308 (need 32 cores or more).

## Under faults

Four runs, on 3 and 6 nodes, with 64 faults: true power cuts of one or all nodes (9 as a merge's output was built, 24 within 1.5 s of a wiped node showing `catching_up`, 7 with all disks full), cuts of links, pauses, full disks and a full repository.

| # | What was compared with the history of acknowledged writes | Verdict |
| --- | --- | --- |
| 1-3, 19, 170, 211-213 | 1,035,000 keyed writes, retried until decided | held |
| 9, 23, 27, 36 | 27,995 counts and sums at their epochs | held |
| 181, 182 | 690,000 changes, with old sources. Each of four 410s came as disks were filled (253) | held |
| 55, 56, 58, 179 | 201 writes by a query, each applied once | held |
| 185 | 125 switches | held |
| 188, 189, 191 | 78 restores, document by document | right, but [a restore stalled beside writers](../bugs/v8-a-restore-stood-still-beside-small-writes.md) |
| 72, 77, 133 | green again after each fault | held |

The other promises up to 261, and 289 and 290, were not judged here, for want of time.

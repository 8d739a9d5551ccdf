# K54: Each instalment of a costly bulk held up all writes

**How it showed.** Beside the bulks of `costliest_bulks_fail_other_writes.py`, a small write waited for up to 4.9 s. Since [the rest of a bulk goes on](v11-w3-a-costly-bulk-was-left-to-its-client.md), that came again and again.

**The cause.** An instalment was granted as much as a request that must fit one epoch, and two could be under way.

**The fix.** From cluster version 11, an instalment or a task's batch has 96 million with its draw, or 48 for each byte of ordinary documents. A thousand listings cost under half of that.
A single document, an outlier and a request of heavy documents keep their draws, since they cannot be divided.

These are the longest waits, in seconds, once each. Three optimised nodes shared six cores of a machine whose load was over 100, so each figure has the work of three replicas.

| Bulk of | 10 MB, before | 10 MB, after | 11 MB, after |
| --- | --- | --- | --- |
| Letters in 200 fields | 3.4 | 0.8 | |
| Titles in 8 fields | 4.9, and writes failed | The same | 0.3 |
| Keywords | 1.6 | 1.8 | 0.3 |
| Completions | 1.2 | 1.2 | 0.4 |
| Empty documents | 2.7 | | 1.2 |
| Patches of keywords | 1.8 | 1.4 | |
| Patches with recorded changes | 1.2 | 1.8 | |
| Scripts that calculate | 1.3 | 1.1 | |
| N-grams | 0.5 | 0.8 | |

**The test.** `an_instalment_is_far_less_work_than_a_request_may_be_and_one_of_listings_still_fits`.

**What it cost.** A costly bulk takes more epochs, and a costly task counts more `batches`. Of the eight bulks, the scripts took 69 s where they had taken 53, and recorded changes 20 where they had taken 15. The others were no slower, but for n-grams by a second.

## What stays open

**The first epoch of a bulk of up to 10 MB has its old grant,** and that is now its long wait: `first_epoch_of_a_bulk_holds_up_writes.py`. The contract says that a bulk which 0.10 applies whole in one epoch still is.
Some of those take seconds by themselves: 655,360 empty documents took 2.7, and 101,437 replaced titles 3.1. So no grant keeps both that promise and the second.

| Option | Verdict |
| --- | --- |
| Give the first epoch an instalment's grant too, unless the bulk is `atomic` | [A patch](v11-k54-a-small-first-grant.patch) of a few lines, which was not run. Listings would keep their one epoch by their bytes. The last column shows what small grants throughout come to, and a first epoch would have up to five times an instalment's. It breaks that promise. |
| Find out earlier that a bulk cannot fit | It helps only those that do not. One that just fits takes as long, and a look at its first items misjudges an uneven one. |
| Share the allowance among the chunks | Likewise, and it gains nothing where the cores are all busy. |

An instalment that has many megabytes for one id is still granted by its bytes.

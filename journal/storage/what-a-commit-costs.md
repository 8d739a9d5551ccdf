# What a commit and a merge of rows cost

> **In short.** Each commit saved every dead row of its store, which in a large group was more bytes than its merges wrote. They are now in a file that is written at one commit in dozens. Rows are merged a batch at a time, and not a column at a time.

**The problem.** [Runs and slabs](runs-and-slabs.md) halved the versions that are merged, but hardly lowered merging's CPU. This is a profile of 45 s of `search_cost --listings 40000000 --edits 40000000 --edit-rate 6000 --tight`, of the
threads that apply, flush and merge. Merges took about two fifths of those.

| | Share |
| --- | --: |
| Writing rows again | About 16% |
| Encoding the manifest, without its share of the copying | 3.1% |
| Telling the live docs of rows that they had been told of | 2.4% |
| Verifying the dead rows of all segments, twice at each commit | 1.3% |

The manifest and the verifying grow with the table, and not with the edits. The manifest had 6.9 MB there, and so would have about 55 at 400 million listings. A group then commits about three times in 8 s, for a flush, a slab and a merge of rows.
That is 20 MB a second, each byte synced, beside the 12 of the merges. The model that chose the slabs had counted none of it, and smaller merges had made it worse.

## Dead rows

| Option | Bytes for three commits, reckoned | Why, or why not |
| --- | --: | --- |
| A bitmap in the manifest | 165 MB | As it was |
| Gaps in the manifest | 100 MB | A tenth of the rows are dead. |
| A file for each segment, written when it changes | 55 MB | Every flush kills rows in every segment. |
| A log of deaths | 1 MB, and its compactions | Copies, scrubs and salvage all rest on files that never change. |
| **One file, and later deaths in the manifest** | **16 MB** | **Chosen.** The file is written anew when those take an eighth as much. |

A pin's record still has all of its dead rows, since it is written once. A store with under 256 KB of them has no such file.

## Rows

The writer took each column in turn through all rows, two or three times. So each record was verified some twenty times, and the list of living rows made as often. Now all columns take their turns at a batch of 1,024 rows,
and dates are divided by multiplying. Files of version 7 still have the bytes that release b2e1ba4 writes.

To copy the records' bits was the first plan. But that needs the same layout in all sources, and bounds, keywords and columns of dead rows would then stay for ever.

## What it gained

**Nothing here was timed on quiet cores, or at the true size.** A test with 60,000 rows shows that commits write under a third as much. In the profile above, writing rows took 6.5 times as long as finding which postings are alive, which has not changed.
In one at 4 million listings it now takes 1.4 times as long. Side by side, once, `search_cost --listings 3000000 --dead-one-in 6 --edits 1000000 --edit-rate 600 --tight` had merges take 38.7 µs an edit for 41.9, though the two did not make the same merges.

Later the directory of the run at 40 million was polled every 10 ms for five minutes of its edits, on `1578a5ae`. Its 141 commits wrote 48 MB of manifests, none over 0.74 MB, and 46 MB in seven files of dead rows.
That is **0.67 MB for a commit, where it was 6.9,** and a tenth of all that the store wrote. By proportion a commit takes about 6 MB at 400 million, where it took 45.

# The peak at 400 million, after the changes to the request path

## The questions

One machine holds a fortieth of the data, and its nodes share one kernel and no network. So it cannot answer these, and the smallest cluster that holds the data is [the last one](settings-between-machines.md), of 255 cores.

1. That merges which keep their cores make the tail was only inferred from one node. Does the p99 at the peak now stay where it was while a pin held them back?
2. What is the floor on these hosts, and what multiple of it is a search's p99?
3. How many round trips do searches take behind 36 gateways, and how much CPU?
4. Are searches still refused while a term node is frozen, and in a flash sale?
5. What do a shop's searches cost at that size, and are their answers right?

## The answers

[These are the figures.](../../results/cluster-sizes.md#the-peak-at-400-million-listings-with-two-round-trips) The limits were missed in every minute.

1. **No.** The p99 was 63 to 88 ms in most minutes before the pin was closed, and 140 to 180 in all of the next thirteen. The nodes then took 25 more cores, and had thousands of major faults a second. So merges still make the tail, though they now run on spare cores.
   Our guess had been the cores alone. What is left points to memory and the disks, which the rig does not have. The runs and slabs, which are meant for that, landed after this build.
2. **The floor's p99 was 41 to 137 ms,** but for one minute of 313, and a search's was 1.0 to 2.4 times that. It was 17 to 38 ms under the edits alone, and 60 to 83 during the load. So it also rises with our own traffic, which shares each machine's tunnel, and is no pure measure of the hosts.
3. **88.5% take at most two, and 99.0% at most four.** Probes fell from 2.5 ms of the mean search to 1.0. The CPU did not fall: a search took 3.1 ms, against 2.5 on other hosts and a newly trained profile. The fetch is now the largest phase, with 6 to 8 ms.
4. **Far fewer.** A frozen term node had 0.39% refused, where it had 8.9%, and a flash sale none, where it had 20%. The sale's searches were even cheaper than the usual ones. Its edits' p99 was 950 ms, which is not traced.
5. **2,500 a second are answered,** where 1,870 were. The edge is near 5,000, and the aim is 10,000. The oracle agreed with all 100 answers that were compared.

## What got worse

- **Edits miss their limit at all times.** Their median was 195 ms, and their p99 290 at best, where it had been 200. The epochs were 70 ms long. They now get shorter at a lower transit, which has not been measured.
- **Closing the pin had 720,000 edits refused within a minute.** The last run had 150 in all. The merges that it had held back no longer rest, and wrote 3.8 GB a second.
- **For 40 s, a minute after a restart, edits took 3 s and most were never sent.** No log of a document node or a member had a warning for that time. It did not happen again.
- The load took 1,500 s, against 1,366.

## For the next run

Build first: a release build takes 10 to 14 minutes beside other work, and the load 25. Watch the machines that are lost, and replace them before any planned fault.

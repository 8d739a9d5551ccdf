# Covering lists at 400 million, on separate machines

## The questions

One machine [holds one group at its true size](../search/measuring-at-true-size.md), and so gives a search's CPU without a network. It cannot answer these:

1. Do covering lists fit the memory and the disks of 256 cores? By their size on disk they do not, but rows should now be cold.
2. What rate does the whole cluster hold within the limits, and what stops it there: CPU, page faults, one busy group, or waiting?
3. What do a load and the peak's 60,000 edits a second cost with 20 groups?

The smallest cluster that holds the data has 60 term nodes, since a machine has 24 GB of disk. They get 4 cores and 16 GiB at first, so that the second question has an answer even if
the first is no. Then each loses a core and 4 GiB, which leaves 255 cores in all.

# The peak with cheaper searches

## The questions

One machine holds a fortieth of the data, or one group of 13 without its network, partitions or merges. So it cannot answer these. The smallest cluster that holds the data has 255 cores.

1. Do the nodes take at most 70 cores at the peak, where [they took 110](where-the-time-goes.md) and [then 99](the-last-run-at-true-size.md)? How much of a search's work is CPU, and how much is waiting for a core?
2. Do two zones now bear the peak, while the third is cut off?
3. What searches keep beside the lists is built as they go, and lost with each sweep. Does it pay under real merges and edits, and does it fit in the memory?
4. Where does the time go now?

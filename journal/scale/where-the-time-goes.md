# Where the time goes at 400 million

## The questions

One machine holds a fortieth of the data, and its nodes share one kernel, one disk and no network. So it cannot answer these. The smallest cluster that holds the data has 255 cores.

1. What do the machines do at the peak, what do they wait for, and how far is that from the hardware's limit?
2. Which phase of an epoch makes edits miss their limit, and which replicas are waited for?
3. Runs and slabs have not run above 10 million listings. Do they keep merges and major faults out of the tail, also after a pin is closed?
4. Where is the cluster's capacity, and what gives way first?

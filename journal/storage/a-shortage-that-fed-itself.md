# A shortage of memory that fed itself

> **In short.** What a node did when it was slightly short of memory made it very short. It now does that only if many of its reads miss.

**The problem.** [At 400 million listings](../scale/the-peak-for-half-an-hour.md#what-limits-it), a document node's `--memory` seemed to have no good value. With 4G the throttle held the edits back, and with 6G the heap grew to 3.5 GB and pushed documents out.

**Our wrong guess was that the writes took that heap.** One node's record of the run says otherwise:

| Second of the peak | Heap, GB | Major faults a second | The node's cores |
| --: | --: | --: | --: |
| 98 | 1.4 | 0 | 0.94 |
| 188 | 2.1 | 120 | 1.02 |
| 278 | 3.2 | 1,577 | 1.50 |
| 1,178 | 3.6 | 1,392 | 1.33 |

A hundred faults a second make a node [short of memory](when-memory-is-short.md). From then on every fetch left its worker, which hands the worker's part to another thread. The pool may have 384 of those, and the allocator keeps megabytes for each.
That cause was found by reading, and the threads were not counted.

## What changed

- **One read in 61 looks whether its pages are there,** while memory is short. Hints to the kernel, and fetches off the workers, begin only if one in 16 of those misses. A term node with 98% of its pages had been making a system call for every list of every segment.
- **Such a fetch is a job on one of 32 threads,** and the workers stay where they are. At first those were of the pool that also applies epochs and writes logs. At 400 million, a node so came to have 113 threads and a heap of 3.4 GB,
  while another had 17 and 1.2. Now they are a pool of their own, and while memory is short, all threads give up what they keep every five seconds.
- **A node without terms takes twice the rate of writes,** if there are twice as many nodes with only terms. The rate had allowed for groups' memtables that such a node does not have: at the peak's 12,000 edits a second it took 1.3 GB of its 4G.
  Measuring the memory instead, as a node with both roles does, would say nothing of the groups' nodes.

With all of these, no document node's heap passed 1.35 GB in [half an hour of the peak](../../results/cluster-sizes.md#the-peak-at-400-million-listings-with-smaller-groups) with `--memory 4G`, though nearly all were short of memory at times.

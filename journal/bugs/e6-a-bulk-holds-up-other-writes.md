# E6: A large bulk holds up other writes (partly open)

[A later entry](../overload/a-large-epochs-timeline.md) has the present figures.

## How it showed

- With seed 4152 of the check of promises, three small writes failed at a gateway that was staging a bulk of 10 MB over slow links.
- A bulk of tens of megabytes stalls all writes while it is applied: `testing/reproducers/overload/huge_bulk_holds_up_other_writes.py`, which is expected to fail. With three nodes on four cores of a very busy machine,
  one of 39 MB in 700,000 documents kept a write waiting for 5.7 s.

## The cause

A gateway sent all slices for a node over one connection, so small ones queued behind large ones. While replicas move, a batch is staged anew at each hand-over, and those copies queued too.

The stall is in the design. All items of a bulk share an epoch, epochs are applied in order, and each replica applies on one thread.

## The fix

Large slices have a connection of their own. And a write now waits for only one large bulk, [not for six epochs of them](d8-costly-bulks-stop-other-writes.md).

A partition used to apply even a huge epoch at the priority at which it gives way to searches, and a thread cannot take its priority back. A record of 1 MB or more now has the full priority.
With four busy loops on the nodes' four cores, that cut the reproducer's longest write from 14.9 s to 6.1 s, in one run of each. Bulks that write one id many times [had a cause of their own](d8-one-id-many-times-took-quadratic-time.md).

**The wait for one bulk is not fixed.** The contract allows 100 MB in one epoch, so the bulk can be neither refused nor cut up. A profile of the reproducer, on a release build, shows what work done beforehand could save:

| Of the time that applying takes | Share | Could it be done while the bulk is staged? |
| --- | --: | --- |
| Parsing and analysing the documents | 7% | Yes |
| The rest of deriving rows and feeds: lookups, postings, sorting | 54% | Only on a guess of the seqs, the old versions, the placements and the epoch's other writes, with the very same bytes on a replica that did not guess |
| Putting them in the memtables of the partitions and the groups | 39% | No: a memtable's seqs ascend, and tell their epoch |

So analysing beforehand would shorten a wait of 4.2 s to 3.9 s, and deriving everything would leave 1.6 s, or 4 s for 100 MB. Neither was built. A cure has to build the bulk's segments aside, at partitions and groups,
and give them their seqs when its epoch comes, mending whatever was written to the same ids meanwhile. Holding other writes back with a 429 would spare them the 504, but stop them just the same.

## The test

`a_small_write_does_not_queue_behind_a_bulk_on_a_slow_link` in `testing/sim/tests/fairness.rs`. Before, the write took 1.7 s beside the bulk and 0.66 s alone.
`only_a_short_epoch_gives_way_to_searches` counts the jobs that are run behind reads, and fails without the rule for records of 1 MB.

## What it cost

One more connection from a gateway to each node that it sends a large slice to. Where cores are short, searches now share them equally with the first large epoch of a load, as they did with the later ones.

## Attacked

Searches do not stall behind a large epoch. Beside a bulk of 500,000 documents, with three nodes of a debug build on four cores, 203 searches took 3 ms at the median and 0.26 s at most.

## Smaller cures

These were weighed for keeping other clients' writes from failing, though they wait. None would, and none was built.

- **Letting them wait** is what happens already, up to their `timeout`. The contract has a gateway answer by then, and the reproducers' writes have 2 s.
- **Acknowledging them before the bulk has been applied** would be before the watermark covers them.
- **Sealing them ahead of the bulk** is done while that waits for its turn. It does nothing for those that come once it is sealed.
- **Sealing nothing until the bulk is through** would turn their 504 into a 503 or a 429. They would know that they were not applied, but fail all the same, and more would, as each would wait for an epoch of its own afterwards.

# K40: a bulk of 10 MB made other clients' writes time out

The manual advised bulks below 10 MB. A search for the costliest of those found that the advice was not enough: `testing/reproducers/overload/costliest_bulks_fail_other_writes.py` has 36 shapes of bulk.
On a release build, with three nodes on six quiet cores, six of them gave a bystander a 500 after its default `timeout`.

| Shape | Items applied | The bystander's writes that failed, at each of two gateways |
| --- | --: | --: |
| Four new words in 200 multi-fields | 28,332 of 154,173 | 3 |
| Dates that fit only the last of 16 formats, in 8 fields | 2,840 of 7,878 | 2 |
| One letter in 200 keywords | 89,936 of 321,117 | 1 |
| N-grams | All 86,512 | 1 |
| Empty documents in an index of 9,000 fields | 200,340 of 378,459 | 1 |
| Patches of documents with 100 keywords | 60,455 of 236,225 | 1 |

## The cause

A request's allowance grows with its items and with its dry run, up to what a body of 100 MB would get. That is 4,800 million units, or 4.8 s of one core if the prices were true.
They are true only for ordinary documents. These shapes take 2 to 6 ns a unit, much of it in page faults, and each node had two threads.

## The fix

Beyond what its bytes earn, a request's allowance is at most 320 million for each of its gateway's threads. The gateway writes the grant into the log, so this holds at every cluster version.

| Other option | Why not |
| --- | --- |
| True prices | They would refuse documents that are taken today, and each new shape would need its own. The full allowance is too much for two threads even at 2 ns a unit. |
| One limit for all clusters | It would refuse items on large machines, where they hurt nobody. |
| The lower limit only while others write | The first write after a quiet spell would still fail. |

The test is `a_bulk_of_ten_megabytes_is_granted_only_what_the_threads_get_through_in_time`. Beside the six shapes, in the order of the table, the slowest write now took 4.1, 2.5, 1.8, 1.0, 1.0 and 0.7 s.
So the first has little margin.

## What it cost

On nodes of under 15 threads, a large bulk of patches or of n-grams gets a 429 for more of its items, which have to be sent again. With two threads, one request patches about 60,000 listings, where it patched 290,000.
Ordinary documents are paid for by their bytes, and fit as before. Nodes that are started by hand on shared cores need `--threads`, or each counts all of the cores as its own.

Bulks of over 10 MB still hold up other writes, as [E6](e6-a-bulk-holds-up-other-writes.md) says.

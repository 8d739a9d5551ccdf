# The peak for half an hour, and the layout for it

[The last run at 400 million](covering-lists-at-400-million.md#the-second-run) met the limits for a minute at 15,000 searches a second, with a stub in place of a fix and with gateways that were started by hand.

## Sharing out 256 cores

A machine has 4.19 GB for each core and 25.5 GB of disk, whatever its cores. A zone has 85 cores. Just after a load, its 13 groups took 217 GB and its partitions 69.
This table is arithmetic. It adds a tenth for garbage, 13 bytes a listing for each further group, and 2.3 to 2.7 GB for a node's heap and its kernel.

| Machines of a zone | Data on each, GB | Memory needed, of what there is | Disk left above [the reserve](../../docs/troubleshooting.md#when-disks-fill), GB |
| --- | --: | --- | --: |
| Terms on 12 of 5 cores | 19.5 | 21.8 of 20.9 | 0.3 |
| **Terms on 13 of 5** | 18.4 | 20.7 of 20.9 | 1.6 |
| Terms on 16 of 4 | 16.0 | 18.3 of 16.8 | 4.4 |
| Documents on 4 of 5 | 19.0 | 21.7 of 20.9 | 0.9 |
| **Documents on 5 of 4** | 15.2 | 17.9 of 16.8 | 5.3 |
| Everything on 17 of 5 | 19.9 | 22.6 of 20.9 | None |

No layout has slack. We keep 13 and 5, since a document that is not in memory costs one read, where a list costs many.

Two things change. **Each document node gets one partition,** which is the default, and not three. A table of 4.6 GB may keep 24% of garbage, and one of 14 GB only 10%. A page also takes five calls, and not 15.
**The gateway is a role of the term nodes,** but for the three that are the coordinator's members. The launcher now lays a cluster out so, and gives the documents a quarter of the machines, where they had a third.

The referee still sends to the gateways in turn. Choosing them by their requests in flight would hide a slow one, and would make the figures incomparable with earlier ones.

## The questions at 40 million

One machine cannot say what more machines gain, nor run 1,000 nodes under load.

1. Does capacity grow 1.8 times from 12 machines of 4 cores to 24? Do 24 do better with the roles parted?
2. Do 1,000 nodes on 120 cores hold 12,500 searches a second, with a node frozen?
3. Does one partition on a document node load as fast as three did? The larger run depends on that.

## The questions at 400 million

The smallest cluster that holds the data is the one above.

1. Does it hold the peak for 30 minutes with a pin of five, as the product is built? Do memory and disk stay level?
2. Do the limits hold at that rate through a frozen term node, a killed document node, a frozen leader, a rebuilt machine, a flash sale and a zone that is cut off?
3. What is its capacity, and what limits it?
4. Does it hold 2,500 of a shop's searches a second?

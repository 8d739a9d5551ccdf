# Waves that follow how scarce the cores are

> **In short.** The gap between [waves](reads-in-waves.md) follows how long a round of the watermark takes, and a wave's pages are fetched as soon as its last search has ended.

**The problem.** The gap went by the rate of reads alone, and a page waited for a second timer. In one zone of four nodes at 8,000 searches a second, the two were 6.6 ms of an 8.8 ms search.
Waves of 1 ms took the median from 8.6 to 5.5 ms there, for 8% more CPU, and none at all to 5.3, for 13%. So the waiting pays only while CPU is short.

**The signal.** The kernel's pressure figures are slow, are of one machine, and do not exist in the simulator. A worker's idle time misses the other processes. A round is a few small calls, which
take longer as tasks wait for cores, and it is timed already. Between machines it is mostly network, and the gap then stays at its 2 ms.

One cluster of 12 nodes with 3 million listings ran the main job on 32 quiet cores. The variants took turns every 2 s, three or four times each. The cells have the median of the cores in use and its range, and the searches' p50 and p99 in ms.

| Gap | Pages leave | 8,000 a second | 13,000 |
| --- | --- | --- | --- |
| By the rate alone | By a timer | 17.1 (16.5 to 17.6); 5.7, 15 | 21.8 (21.1 to 22.6); 11.6, 38 |
| By the rate alone | When gathered | 16.7 (16.7 to 16.8); 5.1, 17 | 22.1 (20.7 to 22.5); 13.0, 41 |
| At most four rounds | When gathered | 16.8 (16.7 to 17.2); 4.4, 13 | 21.9 (20.5 to 22.6); 11.3, 40 |
| Two | When gathered | 17.2 (16.9 to 17.8); 5.1, 16 | 22.2 (21.6 to 22.7); 11.6, 37 |
| One | When gathered | 17.5 (17.1 to 18.5); 3.9, 48 | |

At 17,000 every variant was overloaded. The medians are good to about 0.7 ms, as the third and fourth rows show.

**The choice** is at most four rounds.

**A blend lost.** It was one round, and three times more what a round takes beyond 1 ms, and was meant to give the last row while cores are spare. But it took a slow member for a lack of cores, and
multiplied the delay. In `a_full_wave_does_not_wait_for_a_slow_member`, a read's 2.4 ms became 4.4 to 4.6 on two seeds of seven.

**A wrong guess** was that waves are most of the median on twelve gateways too. Each had only 670 reads a second, and so a gap of 1.8 ms. The rule matters more as gateways get busier.

**What four rounds cost.** That test passes mostly because the usual wait is longer. On three seeds it was 3.3, 2.3 and 3.2 ms, and with the slow member 4.6, 3.9 and 4.5.
So the blend was about 1 ms quicker while all was well, and no slower otherwise. More waves also count as full and ask the third member, so a search's calls in the test of counts rose from 2.22 to 2.34.

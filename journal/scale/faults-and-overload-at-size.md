# Faults at the peak, and an overload of 1,000 processes

## The questions

One machine holds a fortieth of the data, and its copies take seconds. Nor can it give 1,000 processes a network. So it cannot answer these.

**400 million listings on 255 cores,** which are the fewest that hold them.

1. At the peak, do at most 0.01% of the other gateways' requests fail while a term node is frozen, the leader is frozen, a machine is rebuilt, and a zone is cut off?
2. Does a zone that was cut off for 90 s now catch up from its peers' logs? Does a rebuilt machine catch up under the peak's edits?
3. Where does the time go now?

**1,000 processes on 126 cores, with 40 million listings.** They [collapsed](the-last-run-at-true-size.md#1000-processes) under 0.10, and three verdicts were `broken`.

4. Does the mended referee find every verdict `ok` in an overload?
5. Do they level off when they are offered the whole peak, and do they complete half of it with one node frozen?

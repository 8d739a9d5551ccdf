# The peak at 400 million, after the changes to the request path

## The questions

One machine holds a fortieth of the data, and its nodes share one kernel and no network. So it cannot answer these, and the smallest cluster that holds the data is [the last one](settings-between-machines.md), of 255 cores.

1. That merges which keep their cores make the tail was only inferred from one node. Does the p99 at the peak now stay where it was while a pin held them back?
2. What is the floor on these hosts, and what multiple of it is a search's p99?
3. How many round trips do searches take behind 36 gateways, and how much CPU?
4. Are searches still refused while a term node is frozen, and in a flash sale?
5. What do a shop's searches cost at that size, and are their answers right?

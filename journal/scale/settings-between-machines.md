# Which settings matter between machines

## The question

[The last run at 400 million](the-peak-for-half-an-hour.md#what-limits-it) had a p99 of 80 ms at a low rate, where the one before had 41. The hosts, the hedging and the layout all differed.
Did hedging make it worse, and which of a node's other settings move the tail? One machine cannot say: it has no tunnel, no round trip, and no host that takes cores away.

The smallest cluster with the same roles, relays and traffic for each machine has 3 document nodes and 6 term nodes in a zone.

## The questions at 400 million

The smallest cluster that holds the data is still [that of the last run](the-peak-for-half-an-hour.md#sharing-out-256-cores), and [its four questions](the-peak-for-half-an-hour.md#the-questions-at-400-million) stand.
Do the settings have the same effects there, with real passes and full memories?

# A lost cluster's member stopped the founding of a new one

An independent test of [tenures](../repair/one-process-for-a-seat.md) founded a cluster at two addresses of a lost one, whose third member still ran. The new members dropped out once a second, for up to 25 s.

## The cause

A member with an empty disk takes envelopes from any cluster, and relies on tickets to keep others out. But it read an envelope's tenures before its ticket, and took the stranger's for those of a successor.

## The fix

The ticket comes first, and nothing is kept of an envelope that shows a wrong one. That goes for the ticket which it issues too, which a stranger could otherwise keep spoiling. So only a process that hears calls to a seat's address can end a tenure by an envelope.

It costs one more empty envelope whenever a ticket changes.

The tests are `a_replica_of_a_lost_cluster_ousts_nobody_from_a_new_one_at_its_peers_addresses` and `old_clusters_member_stops_a_founding.py`.

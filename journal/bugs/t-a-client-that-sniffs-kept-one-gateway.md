# T: A client that sniffs kept only one gateway

**How it showed.** Found by a tester of OpenSearch's clients, with `testing/reproducers/clients/sniffing_client_forgets_the_other_gateways.py`. A client that was given three gateways kept the one that answered.
When that died, all of its requests failed.

**The cause.** `_nodes` gave an `http` address only for the gateway that answered, and clients take its answer for the whole cluster.

**The fix.** The gateway asks the others where they listen (`gateway/status/addresses.rs`). It tells a client of those if that has come by the gateway's own address. One that came by another may be behind a proxy,
where it could reach none of them, so it keeps the address that it used. To refuse the request, or to give no address, would keep such clients from starting.

**The test.** `a_client_that_sniffs_is_told_of_every_gateway_unless_it_came_through_a_proxy` failed before. The script holds.

**What it cost.** A new request between gateways, from cluster version 7. A client that knows the gateways by other names than their own still keeps only one, and the guide to switching says so.

## Attacked

Addresses were right with IPv6, host names and parted roles, and OpenSearch's JavaScript client outlived a rolling restart.

A tester of this fix found that a gateway which had not yet heard from the coordinator listed no nodes, after which JavaScript's client had nobody left to ask (`restarted_gateway_empties_a_sniffing_client.py`).
One that hears no majority of the coordinator now refuses `_nodes/_all/http`, which leaves a client its gateways (`a_gateway_that_hears_no_majority_refuses_a_client_that_sniffs`).

The same tester found that a gateway which had been removed, and not yet stopped, listed the others without any address (`removed_gateway_empties_a_sniffing_client.py`).
One that is not in its own list now refuses too (`a_removed_gateway_refuses_a_client_that_sniffs`). It costs nothing else.

In a later attack: no sniff was refused through an upgrade, after a replacement or with one node frozen. With two frozen it was a 503, and a 200 once they woke.

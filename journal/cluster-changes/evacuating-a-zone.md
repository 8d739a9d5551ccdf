# Rebuilding a lost zone in the other two

**Problem.** Without a zone, every set has two replicas, so one more failed node stops all writes. Replicas never left their zone, and the only cure was spare machines with the lost zone's label.

| Option | Outcome |
| --- | --- |
| Rebuild by itself after some time | Rejected. Two copies in one zone weaken the first promise, which is the operator's to decide. |
| A field in the roster that names the zone | Rejected. It would change how every roster is stored. |
| **A fourth membership, which the zone's nodes get by an order** | Chosen. Moves, hand-overs and majorities already count nodes, and not zones. Only the choice of a move's destination changes. |

- A zone's place among a set's replicas was read from the holders of the first partition. It is now its place among the zones' names, as every release has laid them out.
- No node may take a second replica of a set, so the destination is chosen for each set. Without an evacuation that excludes nobody, and version 7 decides as before.
- A gateway asked the first replica in its own zone, which could have been a guest. Some nodes would then have had two groups to search, and others none. It now goes by its zone's place.
- `cluster restart` and `replace` took the nodes of one zone to hold different sets. They now look.

**Not built:** handing the member's seat to a running node. Every answer about the watermark would have to name each seat's generation. An operator can replace the member by a new process on any machine.

**Tests.** In `testing/sim/tests/lost_zones.rs`, each zone is lost, dead or cut off, and evacuated under writes. Every other data node and member then fails in turn, and the replicas go back. `crates/epochal/tests/changes.rs` does the like with six real nodes.
The random runs and the check of promises give no such order, and it has not been timed with much data.

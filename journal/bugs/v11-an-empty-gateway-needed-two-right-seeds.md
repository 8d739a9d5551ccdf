# An empty gateway with one stale seed did not start while a zone was down

An independent test of upgrades saw it once, though one seed may be out of date.

**The cause.** A new node believes a cluster only if two seeds name it, and only one answered.

**The fix.** That one's word also goes for the silent seed, if it has the same one, finds it silent too, and differs in just one other. Two of the node's seeds are then that cluster's. The check against copies already made this allowance.
The test is `an_empty_gateway_with_one_stale_seed_starts_while_a_zone_is_down`.

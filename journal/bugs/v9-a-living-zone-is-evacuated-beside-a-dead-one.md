# A living zone was evacuated beside a dead one

An independent test of the operator's tools gave `evacuate b` while zone c was dead. It was taken. Some sets then had both living copies in zone a, and the other moves, to dead nodes, stood still. Nothing was lost.

The log counts the nodes of the other zones, and knows nothing of which are alive. So the leader now calls them before it proposes the order, and refuses it if a whole zone is silent.
That costs one connection to each data node, and a second if any of them is frozen.

The test is `evacuating_a_live_zone_beside_a_dead_one.py`. It at first looked for copies that zone b had given up, which depends on the order of the moves, and so once held on a build with the bug. It now asks for the refusal.

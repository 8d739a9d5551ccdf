# `epochal ready` failed for every node but the seeds

An independent test of the operator's tools found it (`ready_fails_for_every_node_but_the_seeds.py`). It is the chart's startup probe, so no data pod would have become ready.

The command has no cluster, and a process learnt one only from a member. The only test asked a seed. A process without seeds now takes the cluster of the first node that it meets.

That would have let it pass a data node that is cut off, which goes by the last epoch that it has heard of. So a data node is now `catching_up` once no majority of the members has answered its check-ins for five seconds, as a gateway already was.
It then checks in twice a second, and not every three.

`the_charts_probes_pass_for_every_role_until_the_node_is_cut_off` reads the probes from the chart, and runs them against every role.

# A flapping network passed for an overload

**Found by** the simulated story `every_promise_holds_while_a_cluster_is_upgraded_under_random_faults`. No release had it.

**How it showed.** In a nearly idle cluster whose links came and went, a write that could not be sealed in time got a 429 that said to slow down, in place of a 503. It was rightly reported as not applied.

**Cause.** [The rule of admission](../overload/one-rule-of-admission.md) takes a cluster for starved when both its epochs and its rounds are slow, and cuts in the network make them so too.
Once the watermark moved again, that alone explained a late write as an overload, and refused a new one that had a short `timeout`.

**Fix.** Starvation is blamed on the clients only if reads or writes pile up at the gateway, or its share has fallen under one request. The share and the margin go by starvation as before.

**Tests.** That story, unchanged, and `slow_epochs_and_slow_rounds_are_no_overload_while_few_requests_are_in_hand`.

**Cost.** Where only other gateways' clients starve a small cluster, a late write at a quiet gateway gets a 503 and not a 429. The benchmark of overloads was not run again.

**What is left.** With this fix, 1,600 new seeds were run, 200 of each range. One still gave such a 429, 3913000180, and has not been traced. The only other failure was the known wait of a member that moves beside a vacant seat.

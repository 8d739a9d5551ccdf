#!/usr/bin/env python3
"""While the first gateway cannot call out, no other gateway repartitions or regroups, however long that lasts.

Promised (89, docs/changing-a-cluster.md, "Partitions and groups"): "Any node may fail or restart meanwhile, and it goes on by
itself." docs/guarantees.md has the rest carry on if a zone is "cut off in one direction", and says of unfinished moves of terms
that "any gateway carries on".

What happens: the cluster grows from three nodes to nine, and begins to repartition. A firewall then drops the connections
that the first gateway of the roster makes, and lets in those that others make, as a stateful one does without its rule for
outgoing traffic. The other gateways go on reading and writing, but the repartitioning stands still, with all documents kept
twice. It ends within seconds once that node is killed. Regrouping and the splitting of hot terms hang on the same choice.

Cause: `is_in_charge` (crates/gateway/src/heat/mod.rs) leaves that work to any earlier gateway that answers and has not `Failed`.
One that reaches no majority of the coordinator answers `CatchingUp`, and can propose nothing.

Control: the same node is killed, which is a worse fault. Another gateway then takes over. This needs `nft`, and root.
"""
from hand_started import *

GROUP = 54321


def body(c):
    first, *others = [node["name"] for node in c.status()["nodes"]]
    via = others[0]
    c.kill(first)
    c.start(first, group=GROUP)
    assert until(lambda: c.is_green(via), 30)
    for index in range(20):
        c.must("POST", f"/shop{index}/_bulk", [line for n in range(50) for line in ({"index": {}}, {"n": n})], via=via)
    for name in ("a2", "b2", "c2", "a3", "b3", "c3"):
        c.add(name, "documents")
    is_repartitioning = lambda: c.status(via).get("partitions", {}).get("repartitioning")
    assert until(is_repartitioning, 60, 0.05), "no repartitioning began"

    rule = f"meta skgid {GROUP} tcp dport {c.port + 100}-{c.port + 199} drop"
    rules = f"table inet mute {{\nchain out {{\ntype filter hook output priority 0; {rule};\n}}\n}}\n"
    subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)
    try:
        if until(lambda: c.takes_writes(via) and is_repartitioning() is False, 50):
            return None
        assert c.takes_writes(via), "the other two zones take no writes"
        say(f"{first} has been unable to call out for 50 s. It is {c.states(via)[first]}, and the repartitioning has not ended")
        c.kill(first)
        began = time.time()
        assert until(lambda: c.takes_writes(via) and is_repartitioning() is False, 25), "the control failed"
        say(f"it ended {time.time() - began:.0f} s after {first} was killed")
        return "a gateway that is cut off in one direction keeps all others from finishing a repartitioning"
    finally:
        subprocess.run(["nft", "delete", "table", "inet", "mute"])


HandStarted(dict.fromkeys(["a1", "b1", "c1"], ALL_ROLES), "768M").attack(body)

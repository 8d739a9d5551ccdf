#!/usr/bin/env python3
"""Nodes that are killed while they drain blame the epoch that they were replaying, and then pause before it.

Promised (docs/troubleshooting.md): "A stop by SIGTERM or Ctrl-C does not count" as a death by an epoch.

A supervisor sends SIGTERM while a large bulk is being replayed, and SIGKILL before the drain has ended. After the second time, the nodes log that
"the process died at each of 2 tries", and serve nothing for 15 s.

Cause: crates/epochal/src/node.rs waived the blame when the drain had ended, and not when the signal came.

The control stops them with SIGINT, which has no drain.
"""
from rig import Cluster, glob, signal, time, until

BULK = "".join(f'{{"index":{{}}}}\n{{"title":"oak table {n} w{n * 7} x{n * 13}"}}\n' for n in range(150_000))


def tries(cluster):
    return set(glob.glob(f"{cluster.data('a1')}/partition-0/try-*"))


def is_blamed(cluster, number):
    epoch = cluster.must("POST", "/shop/_bulk?timeout=60s&filter_path=items.create._epoch", '{"create":{}}\n{}\n' + BULK)["items"][0]["create"]["_epoch"]
    cluster.kill(*cluster.nodes())
    for _ in range(2):
        before = tries(cluster)
        cluster.start(*cluster.nodes())
        # A gateway that a balancer asks drains for longer.
        cluster.ask("GET", "/_epochal/ready")
        assert until(lambda before=before: any(f"try-{epoch}-" in name for name in tries(cluster) - before), 30, 0.005), "it was not seen to replay"
        for name in cluster.nodes():
            cluster.signal(name, number)
        time.sleep(0.1)
        cluster.kill(*cluster.nodes())
    cluster.start(*cluster.nodes())
    assert until(cluster.is_green, 90)
    return "cannot apply epoch" in cluster.log("a1")


def body(cluster):
    assert not is_blamed(cluster, signal.SIGINT), "the control failed"
    return is_blamed(cluster, signal.SIGTERM) and "a sound epoch is taken for poison"


Cluster(12840, "--partitions", "1", "--groups", "1", "--memory", "2G").attack(body)

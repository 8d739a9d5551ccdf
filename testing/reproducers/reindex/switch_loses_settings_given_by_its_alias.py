#!/usr/bin/env python3
"""A write block, or any other setting, that is put through an alias just as a live reindex switches is acknowledged and then lost.

Promises 178, 224 and 231 (docs/api.md, Settings): a write block holds from its epoch on. Reindexing with a switch: "The copy gets
the settings that the source is given meanwhile, and at the switch its write blocks."

What happens: `PUT /shop/_settings {"blocks.write": true}` gets a 200, but the next write to `shop` is taken, and `shop` shows no
block. Before the switch the block would have been handed over, and after it the alias means the copy. No fault is needed.
With `delete_source` the change reaches no index at all, and still gets a 200.

Cause: the gateway turns the name into index ids (`Gateway::change_settings`, crates/gateway/src/admin.rs), and the coordinator
(`change_mirrored_settings`, crates/coordinator/src/state/mirrors.rs) does not check that the name still means those. A proposal
that is logged just after the switch changes only the retired source.
Control: the same requests without switches.
"""
import itertools, random, threading
from rig import *


def switch_until(cluster, done):
    for number in itertools.takewhile(lambda _: not done.is_set(), itertools.count(1)):
        source = next(iter(cluster.must("GET", "/_alias/shop")))
        status, _ = cluster.ask("POST", "/_reindex/_switch", {"source": {"index": "shop"}, "dest": {"index": f"shop-{number}"}})
        time.sleep(0.05)
        cluster.ask("DELETE", f"/{source}" if status == 200 else f"/shop-{number}")


def block_and_write(cluster, seconds):
    end = time.time() + seconds
    while time.time() < end:
        if cluster.ask("PUT", "/shop/_settings", {"blocks.write": True}, via="b1")[0] == 200:
            status, answer = cluster.ask("PUT", "/shop/_doc/1", {}, via="b1")
            if status in (200, 201):
                return f"a write block on [shop] was acknowledged, and the next write got a {status} from [{answer['_index']}]"
        cluster.ask("PUT", "/shop/_settings", {"blocks.write": False}, via="b1")
        time.sleep(random.random() / 50)


def body(cluster):
    cluster.must("PUT", "/shop-0", {"aliases": {"shop": {}}})
    assert not block_and_write(cluster, 5), "the control failed"
    say("control: without switches, every block held")
    done = threading.Event()
    switches = threading.Thread(target=switch_until, args=(cluster, done), daemon=True)
    switches.start()
    defect = block_and_write(cluster, 30)
    assert switches.is_alive()
    done.set()
    switches.join()
    return defect


Cluster(11200, "--memory", "1G").attack(body)

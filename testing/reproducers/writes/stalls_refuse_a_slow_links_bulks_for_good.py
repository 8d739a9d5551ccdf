#!/usr/bin/env python3
"""Promises 211, 74, 65, 488 and 489: a pause may cost time, all resumes by itself, and a merely slow gateway does not go on refusing its writes.

A gateway has 12 Mbit/s to the other zones, and a shipper's bulks of 2 MB take it 2 to 3 s of their default 5. Two term nodes are paused for 4 s, four times (twice mostly does).
From then on every such bulk gets a 503 ("the coordinator has no leader...") after about half of its timeout, for as long as the shipper retries, in a green and idle cluster.
Cause: `Margin` (gateway/src/write/margin.rs) keeps up to two thirds of a timeout for what follows the sealing, by the gateway's last 10 sealed epochs. It never ages, and only a batch
that was sealed updates it (`see_through`, write/batch/mod.rs:100). Once 4 of those were slow, a write that needs over a third of its timeout to be staged is refused, and so never corrects it.
Controls: the same bulks succeed before the pauses, and again once ten small writes have gone through that gateway. CONTROL=1 leaves the pauses out.
SECONDS_AFTER (30) is for how long the shipper retries.
"""
import base64

from netrig import *

net = Net("2G")


def body(net):
    for zone in "abc":
        net.add(zone + "1", "gateway,coordinator,documents"), net.add(zone + "2", "terms")
    for node in net.nodes.values():
        node.start(*["--found", "6"] * ("coordinator" in node.roles))
    assert until(net.is_green, 60)
    gateway = net["a1"]
    gateway.must("PUT", "/logs", {"mappings": {"dynamic": False, "properties": {"n": {"type": "long"}}}})
    sh(f"{gateway.inside} tc qdisc add dev eth0 root tbf rate 12mbit burst 64kb latency 100ms")

    def ship():
        lines = [line for n in range(250) for line in ({"index": {"_id": str(n)}}, {"n": n, "blob": base64.b64encode(os.urandom(6000)).decode()})]
        began = time.time()
        status, answer = gateway.ask("POST", "/logs/_bulk", lines)
        say(status, f"after {time.time() - began:.1f} s", answer["error"]["reason"] if status > 200 else "")
        time.sleep(0.3)
        return status == 200 and not answer["errors"]

    assert sum(ship() for _ in range(3)) >= 2, "the control failed"
    for _ in range(0 if os.environ.get("CONTROL") else 4):
        [net[name].signal(signal.SIGSTOP) for name in ("b2", "c2")]
        edits = [threading.Thread(target=gateway.ask, args=("PUT", f"/logs/_doc/{n}", {"n": n})) for n in range(3)]
        for edit in edits:
            edit.start(), time.sleep(0.2)
        time.sleep(3.4)
        [net[name].signal(signal.SIGCONT) for name in ("b2", "c2")]
        [edit.join() for edit in edits]
        assert until(net.is_green, 60)
        time.sleep(1)

    say("green again")
    end, results = time.time() + int(os.environ.get("SECONDS_AFTER", 30)), []
    while time.time() < end:
        results.append(ship())
    if sum(results[len(results) // 2:]) * 2 >= len(results) // 2:
        return None
    assert net.is_green()
    for n in range(10):
        gateway.must("PUT", f"/logs/_doc/{n}", {"n": n})
    say("ten small writes later")
    assert sum(ship() for _ in range(3)) >= 2, "the second control failed"
    return f"{results.count(False)} of {len(results)} bulks were refused by a green cluster, until other writes came"


net.attack(body)

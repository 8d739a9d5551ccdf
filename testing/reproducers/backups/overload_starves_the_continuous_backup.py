#!/usr/bin/env python3
"""While its gateway is sent more writes than it can take, the continuous backup saves nothing for tens of seconds at a time, with no error.
Many writes are acknowledged meanwhile, and a cluster that is lost then loses them all.

Promised (189, 266; docs/snapshots.md): every change is saved once a second, and `_continuous` says what is wrong.
Cause: `Step::take_turn` in crates/jobs/src/step.rs has each step of any job wait until `admit(Work::Write)` lets it in, with pauses
of up to 2 s between tries. The backup only reads, but stands behind every client that is being turned away.
Control: the same flood through another gateway.
"""
import datetime, random
from backed_cluster import *

WORDS = [f"w{n}" for n in range(50000)]
item = lambda: json.dumps({"index": {"_id": str(random.randrange(50000))}}) + "\n" + json.dumps({"t": " ".join(random.choices(WORDS, k=60))}) + "\n"
BULKS = ["".join(item() for _ in range(100)).encode() for _ in range(200)]


def worst_lag(c, via, seconds):
    end, statuses, host = time.time() + seconds, [], c.nodes()[via]["url"].split("//")[1]

    def flood():
        link = http.client.HTTPConnection(host, timeout=30)
        while time.time() < end:
            try:
                link.request("POST", "/shop/_bulk", random.choice(BULKS), {"Content-Type": "application/json"})
                reply = link.getresponse()
                status, _ = reply.status, reply.read()
            except (OSError, http.client.HTTPException):
                status, _ = 0, link.close()
            statuses.append(status)
            status != 200 and time.sleep(0.3)

    clients = [threading.Thread(target=flood) for _ in range(400)]
    [it.start() for it in clients]
    worst = 0
    while time.time() < end:
        time.sleep(1)
        if covered := c.continuous("vault", via="c1")["covered"]:
            worst = max(worst, time.time() - datetime.datetime.fromisoformat(covered[-1]["to_time"].replace("Z", "+00:00")).timestamp())
    [it.join() for it in clients]
    say(f"through {via}: {statuses.count(200)} bulks taken, {statuses.count(429)} refused, and the backup was up to {worst:.1f} s behind")
    assert statuses.count(429) > 100, "there was no overload"
    return worst


def body(c):
    c.load("shop", {"1": {"t": "oak"}})
    c.repository("vault", continuous=True)
    assert c.covers("vault")
    control = worst_lag(c, "b1", 30)
    assert control < 15, "the control failed"
    time.sleep(5)
    lag = worst_lag(c, "a1", 60)
    return lag > 20 and f"the backup was {lag:.0f} s behind, against {control:.0f} s in the control, with {c.failures():.0f} failures counted"


Backed(13000).attack(body)

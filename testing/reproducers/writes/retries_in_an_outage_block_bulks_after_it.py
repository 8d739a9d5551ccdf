#!/usr/bin/env python3
"""After an outage, every bulk is refused for over 20 s more, while health is green and the nodes are idle.

Promised (74, docs/guarantees.md, "Under faults"): with two replicas of a set down, "writes get a 503 or an unknown outcome", and
all resumes by itself when they return. And (124, docs/api.md): health is green only if writes are taken.

What happens: two of the three term nodes are down, so the watermark stands. Meanwhile three clients each send one bulk of 1 MB, and
send it again whenever it fails, for 40 s. Once the nodes are back and health is green, all bulks get a 429, "the replicas are being
sent more than their memory allows", for over 20 s.

Cause: a batch that is staged but gets no verdict in time leaves its slices at the partitions. `BatchTask::seal`
(crates/gateway/src/write/batch.rs) does not unstage them, even if it is certain that they were never sealed. They go only when the
horizon passes their deadline (`Staging::release`, crates/replica/src/partition/staging.rs), and log time stands still in an outage.
So those of the whole outage add up until `Held::is_full_for` refuses all large slices, and last up to 36 s beyond its end.

Control: the same with 4 s of retries, after which the bulks are taken at once.
"""
import base64
from hand_started import *

BULK = [line for n in range(260) for line in ({"index": {"_id": str(n)}}, {"photo": base64.b64encode(os.urandom(3000)).decode()})]


def pause_after_outage(c, seconds):
    answers = []

    def send_until_taken(via):
        for _ in range(100):
            answers.append(answer := c.ask("POST", "/photos/_bulk?timeout=3s", BULK, via=via))
            if answer[0] == 200:
                return
            time.sleep(0.5)

    c.kill("b2", "c2")
    time.sleep(4)
    clients = [threading.Thread(target=send_until_taken, args=[via], daemon=True) for via in ("a1", "b1", "c1")]
    for client in clients:
        client.start()
    time.sleep(seconds)
    c.start("b2", "c2")
    assert until(lambda: c.ask("GET", "/_cluster/health")[1].get("status") == "green", 30)
    green, before = time.time(), len(answers)
    until(lambda: not any(client.is_alive() for client in clients), 60)
    pause, refused = time.time() - green, [answer for answer in answers[before:] if answer[0] != 200]
    say(f"after {seconds} s of retries, the bulks were taken {pause:.0f} s after health was green, and {len(refused)} more tries failed")
    if refused:
        say(" ", str(refused[-1])[:170])
    return pause


def body(c):
    c.must("PUT", "/photos", {"mappings": {"dynamic": False}})
    assert pause_after_outage(c, 4) < 10, "the control failed"
    time.sleep(8)
    if (pause := pause_after_outage(c, 40)) > 15:
        return f"bulks of 1 MB were refused for {pause:.0f} s after the cluster was green again"


roles = {zone + "1": "gateway,coordinator,documents" for zone in "abc"} | {zone + "2": "terms" for zone in "abc"}
HandStarted(roles, "768M").attack(body)

#!/usr/bin/env python3
"""A count whose own work outlasts its `timeout` gets a 503 in place of a 429 while the documents, which it does not need, are down.

What happens: all three document nodes are dead. Counts go on, and the costly one is right if it is given time. With too little, it is
told that a replica set is out of reach. OpenSearch's clients then send it again, and take each gateway for dead.

Promised (150, API.md): a search whose own work outlasts its `timeout` gets a 429, and a 503 means that something was out of reach.
Cause: an overdue read has the gateway check every set, and not only those that it uses (journal/request-path/why-a-read-timed-out.md).
Control: the same count with all nodes running gets a 429.
"""
from flags_and_keys import *

COSTLY = {"query": {"script": {"script": "long sum = 0; for (int i = 0; i < 100; i++) { sum += 1000 } return sum > doc['n'].value"}}}


class Parted(Cluster):
    """a1, b1 and c1 have the terms, and a2, b2 and c2 the documents."""

    def nodes(self):
        return {name: {"url": f"http://127.0.0.1:{self.port + place}"} for place, name in enumerate(["a1", "b1", "c1", "a2", "b2", "c2"])}

    def up(self):
        os.mkdir(f"{self.dir}/run"), open(f"{self.dir}/cluster.json", "w").close()
        seeds = ",".join(f"127.0.0.1:{self.port + 10 + place}" for place in range(3))
        for place, name in enumerate(self.nodes()):
            words = f"node --name {name} --zone {name[0]} --listen 127.0.0.1:{self.port + 10 + place} --seeds {seeds} --memory 1G --roles "
            words += f"gateway,coordinator,terms --found 6 --http 127.0.0.1:{self.port + place}" if place < 3 else "documents"
            with open(f"{self.dir}/run/{name}.pid", "w") as pid:
                pid.write(str(subprocess.Popen([self.binary, *words.split(), "--dir", self.data(name)], stderr=subprocess.DEVNULL).pid))
        assert until(lambda: self.is_green() and self.takes_writes(), 60)


def hurried(c):
    began = time.time()
    assert c.must("POST", "/shop/_count?timeout=60s", COSTLY)["count"] == 50_000
    timeout = int((time.time() - began) * 200) + 1
    answers = [c.ask("POST", f"/shop/_count?timeout={timeout}ms", COSTLY) for _ in range(3)]
    say(f"with {timeout} ms: {[status for status, _ in answers]} {str(answers[-1][1])[:220]}")
    return [status for status, _ in answers]


def body(c):
    load(c, "shop", ((n, {"n": n}) for n in range(50_000)))
    control = hurried(c)
    assert 429 in control and 503 not in control, "the control failed"
    c.kill("a2", "b2", "c2")
    return 503 in hurried(c) and "a count that only lacked time got a 503"


Parted(18840).attack(body)

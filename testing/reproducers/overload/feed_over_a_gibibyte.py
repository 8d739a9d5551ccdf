#!/usr/bin/env python3
"""One bulk that is within every limit makes more than 1 GiB of feeds, and no write is ever acknowledged again.

Promised (docs/overload.md): what one epoch may cost is bounded, so that every replica can apply it.

What happens: each group gets a copy of a document's keywords, and a relay fetches the feeds of all its groups in one call. With
32 groups to a partition, a bulk of 99 MB makes 1.2 GB of them. That reply cannot be sent, however often it is asked for.

Cause: a frame, like a record of a log, was limited to 1 GiB (platform/src/rpc/frame.rs), which is less than an epoch's budget allows.

It has one copy of everything, to save memory, and still needs some 12 GB. The control is DOCUMENTS=500.
"""
from rig import *

DOCUMENTS = int(os.environ.get("DOCUMENTS", 3100))
WORDS = " ".join(f"w{n}" for n in range(200))


class TwoNodes(Cluster):
    def nodes(self):
        return {"a1": {"url": f"http://127.0.0.1:{self.port}"}}

    def up(self):
        self.processes = []
        founder = ["--http", f"127.0.0.1:{self.port}", "--found", "2", "--partitions", "1", "--groups", "32"]
        for n, roles, more in [(1, "gateway,coordinator,documents", founder), (2, "terms", [])]:
            command = [self.binary, "node", "--name", f"a{n}", "--zone", "a", "--roles", roles, "--dir", self.data(f"a{n}"), *more]
            command += ["--listen", f"127.0.0.1:{self.port + n}", "--seeds", f"127.0.0.1:{self.port + 1}"]
            self.processes.append(subprocess.Popen(command, stderr=open(f"{self.dir}/a{n}.log", "w")))


def body(cluster):
    try:
        assert until(cluster.takes_writes, 60)
        fields = {"words": {"type": "text"}, "value": {"type": "keyword", "index": False}}
        cluster.must("PUT", "/shop", {"mappings": {"properties": fields}})
        documents = ({"words": WORDS, "value": f"{n:030000}"} for n in range(DOCUMENTS))
        status, answer = cluster.ask("POST", "/shop/_bulk?timeout=60s", [line for it in documents for line in ({"index": {}}, it)])
        say("the bulk:", status)
        if not until(cluster.takes_writes, 60):
            return f"after a bulk that got {status}, no write is taken: {cluster.status()['progress']['held_by'][:3]} and others hold the watermark"
        say(cluster.must("GET", "/shop/_count?q=words:w7&timeout=30s")["count"], "documents are found")
    finally:
        for process in cluster.processes:
            process.kill()
            process.wait()


TwoNodes(17480).attack(body)

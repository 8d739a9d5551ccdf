#!/usr/bin/env python3
"""A `_reindex` with default options makes batches of several times the 100 MB that a bulk may have, and others' writes time out.

Promise (contract, Failures): "No request, however costly, ... stops other clients' writes"; api.md: "Batches get smaller if
their documents are too much for one epoch".
Cause: http/src/write/by_query/run.rs, `write_page`, bounds a batch only by `scroll_size` and the request's account.
Control: CONTROL=1 asks for batches of 100 documents, which is under 100 MB.
"""
import threading
from rig import *


class Serve(Cluster):
    """One copy keeps this within 2 GB of disk."""

    def nodes(self):
        return {"a1": {"url": f"http://127.0.0.1:{self.port}"}}

    def up(self):
        words = [self.binary, "serve", "--dir", f"{self.dir}/data", "--port", str(self.port), *self.flags]
        self.process = subprocess.Popen(words, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        open(f"{self.dir}/cluster.json", "w").close()
        assert until(self.is_green, 20)

    def kill(self, *_):
        self.process.kill()
        self.process.wait()


def body(c):
    for index in "src", "dst":
        c.must("PUT", f"/{index}", {"mappings": {"properties": {"raw": {"type": "object", "enabled": False}}}})
    for _ in range(50):
        c.must("POST", "/src/_bulk?timeout=60s", [{"index": {}}, {"raw": "lorem ipsum " * 68000}] * 20)
    time.sleep(10)
    request = {"source": {"index": "src", **({"size": 100} if os.environ.get("CONTROL") else {})}, "dest": {"index": "dst"}}
    done, writes = [], []
    threading.Thread(target=lambda: done.append(c.ask("POST", "/_reindex", request, timeout=300))).start()
    while not done:
        began = time.time()
        writes.append((c.ask("PUT", "/bystander/_doc/1", {"n": 1})[0], time.time() - began))
        time.sleep(0.05)
    status, answer = done[0]
    assert status == 200 and answer["created"] == 1000, done
    failed = [status for status, _ in writes if status > 201]
    say(f"816 MB in {answer['batches']} batches; the bystander waited up to {max(took for _, took in writes):.1f} s, and got {failed}")
    if answer["batches"] < 8:
        return f"batches of {816 // answer['batches']} MB, where a bulk may have 100"


Serve(21800, "--memory", "16G").attack(body)

#!/usr/bin/env python3
"""A get of one document that waits for replicas which are out of reach is told that its own work was too much, if its gateway pauses.

Promised (150; API.md, Failures): a 429 that names `[timeout]` is for a read whose own work outlasted that, and a 503 says that
something was out of reach. Clients send the second again elsewhere, and not the first.

What happens: the document nodes are frozen. A get waits for them, and its gateway is paused for the last two of its five seconds.
The answer is a 429: "this request's own work outlasted its [timeout] ...; ask for less, or allow it more time".

Cause: `in_time` (crates/gateway/src/read/overdue.rs) begins to check the sets' health at two thirds of the timeout. `no_answer` takes a
check that has not run, or not ended, for one that found every set in reach, and counts all waiting for replicas as work.

The control is the same get without the pause of the gateway, which is a 503.
"""
from concurrent.futures import ThreadPoolExecutor
from rig import *


def get_beside_frozen(c, frozen, pauses):
    assert until(lambda: c.is_green() and c.takes_writes(), 30)
    time.sleep(3)
    c.must("GET", "/shop/_doc/1")
    for name in frozen:
        c.signal(name, signal.SIGSTOP)
    with ThreadPoolExecutor(1) as pool:
        get = pool.submit(c.ask, "GET", "/shop/_doc/1")
        if pauses:
            time.sleep(3)
            c.signal("a1", signal.SIGSTOP)
            time.sleep(2.3)
            c.signal("a1", signal.SIGCONT)
        status, answer = get.result()
    for name in frozen:
        c.signal(name, signal.SIGCONT)
    say("with a pause:" if pauses else "control:", status, answer.get("error", {}).get("reason"))
    return status


class Apart(Cluster):
    def up(self):
        self.running, seeds = {}, ",".join(f"127.0.0.1:{self.port + 3 + at}" for at in range(3))
        for at, name in enumerate(["a1", "b1", "c1", "a2", "b2", "c2"]):
            roles = f"gateway,coordinator,terms --found 6 --http 127.0.0.1:{self.port + at}" if at < 3 else "documents"
            words = f"node --name {name} --zone {name[0]} --roles {roles} --listen 127.0.0.1:{self.port + 3 + at} --seeds {seeds} --memory 1G --threads 2"
            self.running[name] = subprocess.Popen([self.binary, *words.split(), "--dir", self.data(name)], stderr=subprocess.DEVNULL)

    def nodes(self):
        return {"a1": {"url": f"http://127.0.0.1:{self.port}"}}

    def pid(self, name):
        return self.running[name].pid


def body(c):
    try:
        assert until(c.takes_writes, 60)
        c.must("PUT", "/shop/_doc/1", {"n": 1})
        assert get_beside_frozen(c, ["a2", "b2", "c2"], pauses=False) == 503
        if get_beside_frozen(c, ["a2", "b2", "c2"], pauses=True) == 429:
            return "a get of one document, none of whose replicas was in reach, was told to ask for less"
    finally:
        for process in c.running.values():
            process.kill()
            process.wait()


Apart(11000).attack(body)

#!/usr/bin/env python3
"""A restore of a small snapshot stands still for as long as clients keep writing, on a green cluster with no fault.

Promised (191, 243): a restore goes on, and a task fails only for an overload or an outage.
partition/throttle.rs gives large slices no share while small ones use the whole rate, as they do here at --memory 768M.
Each node has a disk of DISK (800M) of its own. CONTROL=1 leaves the writers out. It needs root and `unshare`.
"""
import os, sys
sys.dont_write_bytecode = True
if not os.environ.get("HAS_OWN_MOUNTS"):
    os.execvpe("unshare", ["unshare", "-m", sys.executable, *sys.argv], {**os.environ, "HAS_OWN_MOUNTS": "1"})
import random
from backed_cluster import *

WORDS = ["".join(random.choices("abcdefghijklmnopqrstuvwxyz", k=random.randint(3, 9))) for _ in range(5000)]
listing = lambda: {"n": random.randrange(10**6), "text": " ".join(random.choices(WORDS, k=random.choice([10, 27, 62])))}


def body(c):
    c.kill(*c.nodes())
    for name in c.nodes():
        os.rename(c.data(name), c.data(name) + ".old"), os.mkdir(c.data(name))
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=" + os.environ.get("DISK", "800M"), "none", c.data(name)], check=True)
        shutil.copytree(c.data(name) + ".old", c.data(name), dirs_exist_ok=True)
    c.start(*c.nodes()), until(c.is_green, 30)
    c.must("PUT", "/shop", {"mappings": {"properties": {"text": {"type": "text"}, "n": {"type": "long"}}}})
    for first in range(0, 3600, 200):
        c.load("shop", {str(id): listing() for id in range(first, first + 200)})
    c.repository("vault"), c.snapshot("vault", "one")
    stop = threading.Event()

    def write():
        while not stop.wait(0.08):
            lines = []
            for id in map(str, random.sample(range(3600), random.choice([1, 5, 50, 200]))):
                edit = random.choice([{"doc": {"n": 1}}, {"script": "ctx._source.n += 1"}, None, None, None, None])
                lines += [{"update": {"_id": id}}, edit] if edit else [{"index": {"_id": id}}, listing()]
            c.ask("POST", "/shop/_bulk", lines, via=random.choice(["a1", "b1", "c1"]))

    writers = [threading.Thread(target=write) for _ in range(0 if os.environ.get("CONTROL") else 6)]
    [it.start() for it in writers]
    try:
        time.sleep(6)
        end, count = time.time() + 35, 0
        while time.time() < end:
            task = c.must("POST", "/_snapshot/vault/one/_restore", {"rename_pattern": "shop", "rename_replacement": "copy"})["task"]
            wait = lambda: c.ask("GET", f"/_tasks/{task}?wait_for_completion=true&timeout=10s")[0] == 200
            created = 0
            while not wait():
                status = c.must("GET", f"/_tasks/{task}")["task"]["status"]
                if status["created"] == created:
                    stop.set(), say("stalled; the writers stop"), say("ended:", wait())
                    return f"after {count} restores, one stood still for 10 s: {status}"
                created = status["created"]
            assert c.must("GET", "/copy/_count")["count"] == 3600
            c.must("DELETE", "/copy")
            count += 1
        say(count, "restores")
    finally:
        stop.set(), [it.join() for it in writers]
        c.kill(*c.nodes())
        [subprocess.run(["umount", c.data(name)]) for name in c.nodes()]


Backed(10900, "--memory", os.environ.get("MEMORY", "768M")).attack(body)

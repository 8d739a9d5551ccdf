#!/usr/bin/env python3
"""A store of over two million rows keeps its dead ones in a file of their own. No bug is known to be behind this, but only the simulation had such a file.

Promised (docs/guarantees.md): a deleted document stays so through crashes, and a replica whose file is damaged, missing or out of date is repaired.
`salvage` takes from one copy what another cannot read (docs/troubleshooting.md).

After each fault, each node is asked while a peer is frozen. In the end the salvaged backup must have as many documents as were left.
"""
import random
import re

from rig import Cluster, glob, os, say, shutil, signal, until

SIZE, NODES = 3_000_000, ["a1", "b1", "c1"]


def files(cluster, name):
    return sorted(glob.glob(f"{cluster.data(name)}/*/store/*.dead"))


def send(cluster, lines):
    assert until(lambda: cluster.ask("POST", "/shop/_bulk?timeout=30s&filter_path=errors", lines) == (200, {"errors": False}), 120)


def flip(path):
    with open(path, "r+b") as file:
        file.seek(os.path.getsize(path) // 2)
        byte, = file.read(1)
        file.seek(-1, os.SEEK_CUR)
        file.write(bytes([byte ^ 1]))


def body(cluster):
    cluster.must("PUT", "/shop", {"mappings": {"properties": {"n": {"type": "integer"}}}, "settings": {"number_of_shards": 1}})
    for first in range(0, SIZE, 50_000):
        send(cluster, "".join(f'{{"index":{{"_id":"{n}"}}}}\n{{"n":{n}}}\n' for n in range(first, first + 50_000)))
    doomed, dead = iter(random.Random(1).sample(range(SIZE), 900_000)), []

    def delete(count):
        dead.extend(next(doomed) for _ in range(count))
        send(cluster, "".join(f'{{"delete":{{"_id":"{n}"}}}}\n' for n in dead[-count:]))

    def wrong_answer():
        for name, peer in zip(NODES, NODES[1:] + NODES):
            assert until(cluster.is_green, 120), cluster.states()
            cluster.signal(peer, signal.SIGSTOP)
            found = cluster.must("POST", "/shop/_search?timeout=30s", {"size": 0, "track_total_hits": True, "aggs": {"n": {"sum": {"field": "n"}}}}, via=name)
            back = sum(doc["found"] for doc in cluster.must("POST", "/shop/_mget?timeout=30s", {"ids": list(map(str, dead[::50]))}, via=name)["docs"])
            cluster.signal(peer, signal.SIGCONT)
            if back or (found["hits"]["total"]["value"], found["aggregations"]["n"]["value"]) != (SIZE - len(dead), SIZE * (SIZE - 1) // 2 - sum(dead)):
                return f"{name} has {found['hits']['total']} of {SIZE - len(dead)}, and {back} of the deleted"

    def have_files(unlike=()):
        delete(2000)
        return all(len(now := files(cluster, name)) == 2 and not set(now) & set(unlike) for name in NODES)

    for _ in range(4):
        delete(20_000)
    assert until(have_files, 120, 1), [files(cluster, name) for name in NODES]
    old = files(cluster, "a1")
    for path in old:
        shutil.copy(path, f"{cluster.dir}/{path.split('/')[-3]}")
    for _ in range(3):
        delete(20_000)
    assert until(lambda: have_files(old), 120, 1), "it was not written anew"
    faults = {"a crash": ("a1", len), "an older file": ("a1", lambda path: shutil.copy(f"{cluster.dir}/{path.split('/')[-3]}", path)), "a flipped bit": ("b1", flip), "its loss": ("c1", os.remove)}
    for what, (name, spoil) in faults.items():
        say(what)
        delete(1000)
        cluster.kill(*NODES)
        for path in files(cluster, name):
            spoil(path)
        cluster.start(*NODES)
        if wrong := wrong_answer():
            return f"after {what}, {wrong}"
    cluster.kill(*NODES)
    for path in files(cluster, "a1"):
        flip(path)
    done = cluster.cli("salvage", f"{cluster.dir}/salvaged", cluster.data("a1"), cluster.data("b1"), "--accept-loss", timeout=300)
    return str(SIZE - len(dead)) not in re.findall(r"\d+", (done.stdout + done.stderr).replace(",", "")) and f"of {SIZE - len(dead)} documents, salvage says {done.stdout}{done.stderr}"


Cluster(12840, "--partitions", "1", "--groups", "1", "--memory", "2G").attack(body)

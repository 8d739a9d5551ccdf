#!/usr/bin/env python3
"""One data node of a copy that has run by itself is started with the original's seeds, while its namesake is down. The original's
searches then miss its documents, and its writes stop for good.

Promised (23, 211; changing-a-cluster.md, Copying a cluster): such a node is like "a node of the original that has moved with an older
disk", which costs no right answer. But its disk is not older. It has another history, with more epochs than the original has, or with BEHIND=1 fewer.
Control: with CONTROL=1 the copy has never run, so the disk is only older.
"""
from netrig import *

IDS = range(20)


def write(via, by, rounds):
    for _, id in itertools.product(range(rounds), IDS):
        via.must("PUT", f"/shop/_doc/{id}", {"by": by})


def stray(net, name, founder=None):
    """The `founder` is an older program, which runs only until the disks are copied."""
    program, net.binary = net.binary, founder or net.binary
    net.found(2)
    net.binary = program
    originals, seeds = list(net.nodes.values()), net.seeds
    copies = [net.add(f"{node.name}-copy", node.roles, name=node.name) for node in originals]
    is_ahead, a = not os.environ.get("BEHIND"), net["a1"]
    a.must("PUT", "/shop/_doc/first", {"by": "both"})
    for node in originals:
        node.kill()
    for node, copy in zip(originals, copies):
        shutil.copytree(node.dir, copy.dir)

    net.seeds = [copy.ip for copy in copies[:3]]
    # Each start is an election, which makes the copy's log look the better one.
    for _ in range(0 if os.environ.get("CONTROL") else 4 if is_ahead else 1):
        for copy in copies:
            copy.start()
        assert until(copies[0].takes_writes, 60), "the copy did not start"
        write(copies[0], "copy", 3 if is_ahead else 1)
        for copy in copies:
            copy.kill()
    net.seeds = seeds
    for node in originals:
        node.start()
    assert until(lambda: net.is_green() and a.takes_writes(), 60), "the original did not start"
    write(a, "original", 1 if is_ahead else 10)

    net[name].kill()
    net.seeds = [net[f"{name}-copy"].ip if seed == net[name].ip else seed for seed in seeds]
    net[f"{name}-copy"].start()
    wrong, end = set(), time.time() + 12
    while time.time() < end:
        for via in [node for node in net.nodes.values() if node.process]:
            status, answer = via.ask("POST", "/shop/_count?timeout=1s", {"query": {"match": {"by": "original"}}})
            if status == 200 and answer["count"] != len(IDS):
                wrong.add(f"{via.label} counts {answer['count']} of {len(IDS)}")
        a.takes_writes()

    net[f"{name}-copy"].kill()
    net.seeds = seeds
    net[name].start()
    if not until(a.takes_writes, 30):
        wrong.add(f"with its own {name} back, the original takes no writes: {a.status().get('obstacles')}")
    elif any(a.ask("GET", f"/shop/_source/{id}") != (200, {"by": "original"}) for id in IDS):
        wrong.add("the original has lost writes")
    return "; ".join(sorted(wrong))


if __name__ == "__main__":
    Net("1G").attack(lambda net: stray(net, "c2"))

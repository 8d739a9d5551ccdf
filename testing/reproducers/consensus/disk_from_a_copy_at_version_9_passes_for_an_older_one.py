#!/usr/bin/env python3
"""A copy of a cluster runs the last release, and one of its directories is then put in the original, whose nodes have this build.
The original answers from the copy's history, or stops for good. PREVIOUS is the program of b6cd905b.

Promised (1, 23): a node that returns with another disk costs no right answer.
Trigger: the directories of a node with only terms, of a data node and of a member take the places of their namesakes', one after another.
Cause: data of cluster version 9 has neither stamps nor eras, so each passed for an older disk.
With AHEAD=1 the copy has more epochs than the original, and with FINISH=1 the original has finished its upgrade.
Control: with CONTROL=1 the copy has never run, so the disks are only older.
"""
from netrig import *

IDS = range(20)
REFUSAL = "has served in a copy"


def write(via, by, rounds):
    for _, id in itertools.product(range(rounds), IDS):
        via.must("PUT", f"/shop/_doc/{id}", {"by": by})


def swap_disks(one, other):
    for old, new in ((one.dir, f"{one.dir}-aside"), (other.dir, one.dir), (f"{one.dir}-aside", other.dir)):
        os.rename(old, new)


def wrong_answers(net, seconds):
    wrong, end = set(), time.time() + seconds
    while time.time() < end:
        for via in [node for node in net.nodes.values() if node.process and "gateway" in node.roles]:
            for by, expected in (("original", len(IDS)), ("copy", 0)):
                status, answer = via.ask("POST", "/shop/_count?timeout=1s", {"query": {"match": {"by": by}}})
                if status == 200 and answer["count"] != expected:
                    wrong.add(f"{via.label} counts {answer['count']} by the {by}")
            if via.ask("HEAD", "/of-the-copy?timeout=1s")[0] == 200:
                wrong.add(f"{via.label} has the copy's index")
    return wrong


def body(net):
    program, net.binary = net.binary, os.path.abspath(os.environ["PREVIOUS"])
    net.lay_out(1)
    net.add("c2"), net.add("c3", "terms")
    net.found()
    originals, seeds, a, is_ahead = list(net.nodes.values()), net.seeds, net["a1"], os.environ.get("AHEAD")
    copies = [net.add(f"{node.name}-copy", node.roles, name=node.name) for node in originals]
    a.must("PUT", "/shop/_doc/first", {"by": "both"})
    for node in originals:
        node.kill()
    for node, copy in zip(originals, copies):
        shutil.copytree(node.dir, copy.dir)

    net.seeds = [copy.ip for copy in copies[:3]]
    # Each start is an election, which makes the copy's log look the better one.
    for _ in range(0 if os.environ.get("CONTROL") else 8):
        for copy in copies:
            copy.start()
        assert until(lambda: net.is_green() and copies[0].takes_writes(), 60), "the copy did not start"
        copies[0].must("PUT", "/of-the-copy/_doc/1", {})
        write(copies[0], "copy", 8 if is_ahead else 1)
        for copy in copies:
            copy.kill()
    net.seeds, net.binary = seeds, program
    for node in originals:
        node.start()
    assert until(lambda: net.is_green() and a.takes_writes(), 60), "the original did not start"
    write(a, "original", 1 if is_ahead else 12)
    if os.environ.get("FINISH"):
        sh(f"{program} nodes finish-upgrade --url http://{a.ip}:{PORT}")

    defects = []
    for name in os.environ.get("NAMES", "c3,c2,c1").split(","):
        node, logged = net[name], len(net[name].log())
        node.kill(), swap_disks(node, net[f"{name}-copy"]), node.start()
        wrong = wrong_answers(net, 6)
        if not until(lambda node=node, logged=logged: REFUSAL in node.log()[logged:] or net.is_green(), 20):
            wrong.add("it neither serves nor says why not")
        if not until(a.takes_writes, 20):
            wrong.add("the original takes no writes")
        node.kill(), swap_disks(node, net[f"{name}-copy"]), node.start()
        is_whole = until(lambda: net.is_green() and a.takes_writes(), 30)
        wrong |= wrong_answers(net, 1) if is_whole else {"the original does not come back with its own disk"}
        defects += [f"with the copy's {name}: {', '.join(sorted(wrong))}"] * bool(wrong)
        if not is_whole:
            break
    return "; ".join(defects)


Net("1G").attack(body)

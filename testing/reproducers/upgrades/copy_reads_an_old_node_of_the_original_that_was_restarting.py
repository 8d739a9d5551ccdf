#!/usr/bin/env python3
"""A copy that starts while the original's last node of 0.9 is being restarted is no longer refused. It then takes that node for its own, and answers with the original's documents.

PREVIOUS is b6cd905b.
Promised (23; docs/changing-a-cluster.md, Copying a cluster): "Neither cluster then reads, writes or joins the other". The changelog does tell operators to
keep the two apart until all nodes are upgraded, but 0.10 refused this copy and so held.
Trigger: the original's members have this build, and its c2 has 0.9 and is down for a few seconds. The copy's own c2 has yet to start.
Cause: coordinator/src/twins.rs counted a silent node as no old build, and nothing looks again once the members have registered.
Control: c2 is not restarted, and the copy is refused.
"""
from ops_common import *

IDS, OTHERS = range(20), [name for name in SIX if name != "c2"]


def write(c, by, rounds=1):
    for id in list(IDS) * rounds:
        c.must("PUT", f"/shop/_doc/{id}", {"by": by})


def wrong_answers(c, by):
    wrong = set()
    for via in filter(c.pid, SIX):
        status, answer = c.ask("POST", "/shop/_count?timeout=1s", {"query": {"match": {"by": by}}}, via=via)
        if status == 200 and answer["count"] != len(IDS):
            wrong.add(f"the {by}'s {via} counts {answer['count']} of {len(IDS)}")
        for id in IDS:
            status, answer = c.ask("GET", f"/shop/_doc/{id}?timeout=1s", via=via)
            if status == 404 or status == 200 and answer["_source"]["by"] != by:
                wrong.add(f"the {by}'s {via} gets {answer.get('_source', 404)}")
    return wrong


def play(restarts):
    with Nodes(SIX, binary=previous()) as original, Nodes(SIX) as copy:
        copy.port += 10
        copy.ports = {name: port + 10 for name, port in original.ports.items()}
        original.up()
        write(original, "both")
        original.kill(*SIX)
        shutil.copytree(f"{original.dir}/data", f"{copy.dir}/data")
        original.start(*OTHERS, binary=NEW), original.start("c2")
        assert until(lambda: original.is_green() and original.takes_writes(), 60)
        write(original, "original", 15)
        if restarts:
            original.stop("c2")
        copy.start(*OTHERS)
        if not until(copy.takes_writes, 15):
            return say("the copy says:", copy.ask("GET", "/canary/_count")[1]["error"]["reason"])
        write(copy, "copy")
        if restarts:
            original.start("c2")
        assert until(original.is_green, 30)
        time.sleep(3)
        say("the copy, whose c2 has never run, has", copy.states())
        wrong = set()
        for _ in range(5):
            wrong |= wrong_answers(copy, "copy") | wrong_answers(original, "original")
        return "; ".join(sorted(wrong))


def body():
    assert not (wrong := play(False)), f"the control failed: {wrong}"
    return play(True)


judge(body)

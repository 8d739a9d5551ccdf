#!/usr/bin/env python3
"""A member that waits, because its peer disputes its log, shows that log as soon as the peer is cut off for some seconds. The copy's log wins,
and the cluster stops for good.

Promised (211, 212, 319; docs/upgrading.md, "Beside a vacant seat the member keeps its log and waits"). No voting member restarts, as in K35.
Trigger: c1 is down, and its seat vacant, when the cluster is copied. Later a1 is given its directory from the copy, and c1 returns. The status
says that a1 waits. At any time before the operator acts, b1 is cut off for 6 s.
Cause: `vetting::vet` keeps only each peer's latest word, so `Silence` takes the place of b1's `Disputes`. c1 takes no part, so `is_awaited`
ends the vetting. It came with the fix of C1: before that, a verdict was reached once.
Control: the same faults, but b1 is not cut off.
"""
from netrig import *


def play(net, is_cut):
    originals, copies = list(net.nodes.values())[:3], list(net.nodes.values())[3:]
    a, b, c = originals
    for node in net.nodes.values():
        node.kill(), node.wipe()
    net.cut(originals, copies)
    net.seeds = seeds = [node.ip for node in originals]
    for node in originals:
        node.start("--found", "3")
    assert until(lambda: net.is_green() and a.takes_writes(), 60), "the cluster was not founded"
    a.must("PUT", "/shop/_doc/first", {"n": 1})
    c.kill()
    assert until(lambda: b.status()["vacant_seat"] == "c1", 30), "the seat was not vacated"
    time.sleep(1)
    a.kill(), b.kill()
    for node, copy in zip(originals, copies):
        shutil.copytree(node.dir, copy.dir)

    net.seeds = [copy.ip for copy in copies]
    # Each start is an election, which makes the copy's log look the better one.
    for _ in range(3):
        for copy in copies:
            copy.start()
        assert until(lambda: all(copy.takes_writes() for copy in copies) and net.is_green() and not net.status()["vacant_seat"], 60), "the copy did not start"
        for _ in range(30):
            copies[0].must("PUT", "/shop/_doc/of-the-copy", {"n": 1})
        for copy in copies:
            copy.signal(signal.SIGSTOP)
        for copy in copies:
            copy.kill()
    net.seeds = seeds
    a.start(), b.start()
    assert until(lambda: a.takes_writes() and b.takes_writes(), 60), "the original did not start"
    say("the original has acknowledged `kept` at epoch", b.must("PUT", "/shop/_doc/kept", {"n": 1})["_epoch"])

    a.kill(), os.rename(a.dir, f"{a.dir}-own"), os.rename(copies[0].dir, a.dir)
    c.start(), time.sleep(2), a.start()
    say("a1 waits:", bool(until(lambda: "may lack what" in str(b.status().get("obstacles")), 8)))
    if is_cut:
        net.cut([a, c], [b]), time.sleep(6), net.cut()
    read = lambda node, id="kept": node.ask("GET", f"/shop/_doc/{id}?timeout=500ms")
    wrong = []
    if via := until(lambda: next((node for node in originals if read(node)[0] == 404), None), 15):
        wrong.append(f"{via.label} answers {read(via)[1]}, gives the copy's document a {read(via, 'of-the-copy')[0]}, and " + ("takes writes" if via.takes_writes() else "takes none"))
    a.kill(), a.wipe(), os.rename(f"{a.dir}-own", a.dir)
    for node in originals:
        node.kill(), node.start()
    if not until(lambda: net.is_green() and all(read(node)[0] == 200 for node in originals), 20):
        wrong.append("with its own disk back and all restarted, the original does not come back")
    return "; ".join(wrong)


def body(net):
    net.lay_out(1)
    for name in list(net.nodes):
        net.add(f"{name}-copy", ALL, name=name)
    assert not (wrong := play(net, is_cut=False)), f"the control failed: {wrong}"
    say("the control has held")
    return play(net, is_cut=True)


Net("1G").attack(body)

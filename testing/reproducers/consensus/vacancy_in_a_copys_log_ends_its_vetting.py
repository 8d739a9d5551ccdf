#!/usr/bin/env python3
"""Beside a vacant seat, a member shows a copy's log although the voting peer runs, answers and disputes it. The copy's log wins, and the cluster stops for good.

Promised (1, 3, 212, 319; docs/upgrading.md, "Beside a vacant seat the member keeps its log and waits"). No voting member restarts, as in K35.
Trigger: c1 is down, and its seat vacant, when the cluster is copied. The copy is stopped node by node, b1 first, so its log has that seat vacant.
Later a1 is given its directory from the copy, and c1 returns.
Cause: in `vetting::hear`, `_ if is_vacant => Word::Suffices` believes the vacancy in the very log that is under suspicion. So the answer of c1,
which takes no part, ends the vetting at once, and in `vet` it also outranks b1's `Disputes`.
Control: the same faults, but the copy's nodes stop all at once.
"""
from netrig import *


def play(net, one_by_one):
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
    for starts_left in (2, 1, 0):
        for copy in copies:
            copy.start()
        assert until(lambda: all(copy.takes_writes() for copy in copies) and net.is_green() and not net.status()["vacant_seat"], 60), "the copy did not start"
        for _ in range(30):
            copies[0].must("PUT", "/shop/_doc/of-the-copy", {"n": 1})
        if one_by_one and not starts_left:
            copies[1].kill()
            assert until(lambda: copies[0].status()["vacant_seat"] == "b1", 30), "the copy did not vacate the seat"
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
    assert not (wrong := play(net, one_by_one=False)), f"the control failed: {wrong}"
    say("the control has held")
    return play(net, one_by_one=True)


Net("1G").attack(body)

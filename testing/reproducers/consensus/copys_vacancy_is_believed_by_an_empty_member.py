#!/usr/bin/env python3
"""The story of "A copy's vacancy was believed", but the member that returns to its vacant seat has an empty disk. The two serve the copy's history.

Promised (1, 212; 319, a node of the copy is refused "always once it has served in the copy"; CHANGELOG.md has this story as fixed). It takes two disks
that are out of place, which docs/limits.md admits for an older one. But the emptied member had no vote.
Trigger: c1's seat is vacant when the cluster is copied. The copy runs at the same addresses, as in another namespace, and vacates b1's seat. Then a1 gets its
directory from the copy, b1 is down, and c1 returns with an empty disk.
Cause: `has_worked_with_another` in consensus/src/recovery/strangers.rs doubts nothing beside an empty disk. The two are just as they would be in the copy, where they must go on.
Control: c1 returns with its own disk.
"""
from ops_common import *


def play(is_emptied):
    with Nodes() as c:
        def swap(away, back, names=THREE):
            for name in names:
                os.rename(c.data(name), f"{c.data(name)}-{away}"), os.rename(f"{c.data(name)}-{back}", c.data(name))

        c.up()
        c.must("PUT", "/shop/_doc/first", {"n": 1})
        c.kill("c1")
        assert until(lambda: c.status().get("vacant_seat") == "c1", 30)
        time.sleep(1), c.kill(*THREE)
        for name in THREE:
            shutil.copytree(c.data(name), f"{c.data(name)}-own")
        for left in (2, 1, 0):
            c.start(*THREE)
            assert until(lambda: all(map(c.takes_writes, THREE)) and c.is_green() and not c.status()["vacant_seat"], 60)
            for _ in range(30):
                c.must("PUT", "/shop/_doc/of-the-copy", {"n": 1})
            if not left:
                c.kill("b1")
                assert until(lambda: c.status().get("vacant_seat") == "b1", 30)
                time.sleep(0.5)
            c.kill(*THREE)
        swap("copy", "own")
        c.start("a1", "b1")
        assert until(lambda: c.takes_writes("a1") and c.takes_writes("b1"), 60)
        c.must("PUT", "/shop/_doc/kept", {"n": 1}, via="b1"), c.must("PUT", "/kept")
        c.kill(*THREE), swap("own", "copy", ["a1"])
        if is_emptied:
            c.wipe("c1")
        c.start("c1", "a1")
        denied = lambda: [(via, path) for via in filter(c.pid, THREE) for path in ("/shop/_doc/kept", "/kept") if c.ask("GET", f"{path}?timeout=500ms", via=via)[0] == 404]
        wrong = until(denied, 20)
        say("denied:", wrong, c.status().get("obstacles"), "takes writes:", c.takes_writes())
        c.start("b1"), time.sleep(5)
        say("with b1 back:", denied(), c.states())
        c.kill(*THREE), swap("copy", "own", ["a1"]), c.start(*THREE)
        is_back = until(lambda: c.is_green() and c.ask("GET", "/shop/_doc/kept?timeout=1s")[0] == 200, 20)
        say("with a1's own disk, it comes back:", bool(is_back), c.states(), c.status().get("obstacles"), denied())
        return wrong and f"404 for {wrong}; with a1's own disk back, {'all serve' if is_back else 'not all nodes serve'}"


def body():
    assert not (wrong := play(False)), f"the control failed: {wrong}"
    return play(True)


judge(body)

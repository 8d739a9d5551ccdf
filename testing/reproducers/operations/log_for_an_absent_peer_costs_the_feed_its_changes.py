#!/usr/bin/env python3
"""Promises 253 and 211: changes are kept for their retention unless the disk is nearly full, and a paused node costs only time. fb849978 adds that
the log for an absent peer takes "nothing that pins or change logs are close to needing".

One node is paused. A peer's disk, which has room, is filled by the log that it keeps for the absent one, until it counts as nearly full. The peer then drops the oldest
changes of a feed, minutes before their time, and a moment later drops that log too, so that the disk has as much room as before. The reader's cursor is refused for good.
Cause: `guard_space` (replica/src/keeper/space.rs) sets `room_wanted_until` only by `volumes_to_drop(..)[0]`. The second rule, `[1]`, goes by the same `is_too_much` as the spare log,
so both give way at the same instant, and `trim_log` needs 1 to 2 s to do so beside a silent peer. It is a race, which was lost in two rounds of about twelve, so a pass proves little.
Control: the program from before fb849978, or CONTROL=1, which pauses no node. Run it in the foreground: a shell that exits sends the paused node a SIGHUP.
"""
import base64

from ops_common import *

if not os.environ.get("HAS_OWN_MOUNTS"):
    os.execvpe("unshare", ["unshare", "-m", sys.executable, *sys.argv], {**os.environ, "HAS_OWN_MOUNTS": "1"})

ROOM, DISKS = 170, ("a1", "b1")


def body():
    with Nodes({"a1": "gateway,coordinator,documents", "b1": "gateway,coordinator,documents", "c1": "gateway,coordinator", "c2": "documents", **{z + "3": "terms" for z in "abc"}}) as c:
        for name in DISKS:
            os.makedirs(c.data(name))
            subprocess.run(["mount", "-t", "tmpfs", "-o", "size=600M,mode=700", "tmpfs", c.data(name)], check=True)
        try:
            return trial(c)
        finally:
            c.kill(*c.roles)
            [subprocess.run(["umount", "-l", c.data(name)]) for name in DISKS]


def trial(c):
    for name, roles in c.roles.items():
        c.start(name, flags=["--found", str(len(c.roles)), "--partitions", "1"] * ("coordinator" in roles))
    assert until(lambda: c.is_green() and c.takes_writes(), 60)
    # Nodes look at their disks every 2.5 s. These two do so in turn.
    c.kill("b1"), time.sleep(float(os.environ.get("SHIFT", 0.8))), c.start("b1")
    assert until(c.is_green, 60)
    free = lambda name="a1": shutil.disk_usage(c.data(name)).free >> 20
    bulk = lambda ids: [line for n in ids for line in ({"index": {"_id": str(n)}}, {"blob": base64.b64encode(os.urandom(75000)).decode()})]
    c.must("PUT", "/orders", {"settings": {"index.changes": "after"}, "mappings": {"dynamic": False}})
    c.must("PUT", "/sessions", {"mappings": {"dynamic": False}})
    cursor = c.must("GET", "/orders/_changes?after=now")["cursor"]
    for _ in range(24):
        c.must("POST", "/orders/_bulk?timeout=30s", bulk(range(10)))
    read = lambda: c.ask("GET", f"/orders/_changes?size=1&after={cursor}")
    assert read()[0] == 200
    said = lambda words: [f"{name} {line}" for name in DISKS for line in c.log(name).splitlines() if words in line]
    # Other data leaves so much room above "nearly full", which is the reserve and an eighth of the disk.
    for name in DISKS:
        with open(f"{c.data(name)}/other-data", "w") as file:
            os.posix_fallocate(file.fileno(), 0, (free(name) - 170 - ROOM) << 20)
    for _ in range(int(os.environ.get("ROUNDS", 20))):
        os.environ.get("CONTROL") or c.signal("c2", signal.SIGSTOP)
        began, drops, least, failed = time.time(), len(said("drops log")), free(), 0
        say(f"{least} MB are free")
        while time.time() < began + 80 and len(said("drops log")) < drops + 2:
            failed += c.ask("POST", "/sessions/_bulk", bulk(range(10)))[0] != 200
            least = min(least, free())
            time.sleep(0.25)
        time.sleep(3)
        say(f"at least {least} MB were free, and now {free()} are; {failed} bulks failed", *("\n" + it for it in said("disk")[-2:]))
        if (answer := read())[0] not in (200, 429, 503):
            print(*said("disk"), sep="\n")
            return f"{time.time() - BEGAN:.0f} s into a retention of 10 minutes, the cursor gets {str(answer)[:300]}"
        c.signal("c2", signal.SIGCONT)
        assert until(c.is_green, 20), (c.states(), c.processes['c2'].poll(), thread_states(c.processes['c2'].pid))
        time.sleep(5)
    print(*said("disk"), sep="\n")


judge(body)

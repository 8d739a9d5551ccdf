#!/usr/bin/env python3
"""A process that was once started with `--take-back` still passes for the member after it has been replaced, and acknowledged writes are lost.

a1 moves back to its first address, with `--take-back` for that start, as the manual says. Later it hangs, and is replaced on a spare. While c1 is down,
the spare and b1 acknowledge writes. Both lose power, and b1's disk goes back to an older copy. The hung process wakes, and b1 and c1 start with
seeds that still name it. They recover from it, and go on without the writes, although only one disk has lost anything.

Promised (API.md; docs/changing-a-cluster.md): an acknowledged write survives the roll-back of any one disk. From version 9 a replaced member
may be only cut off, and nodes never call a machine that they know to have been replaced.
Cause: `Config::takes_back` holds for the life of the process. `with_holders` in `consensus/inbox.rs` puts it in every report, and `recover` then
never asks the log whether that machine has been replaced, even after the start for which the flag was given.
Control (CONTROL=1): a1 is restarted without the flag before it hangs. b1 and c1 then wait for the spare.
Open: no write is lost any more, but since a killed member's seat is vacated at once, nothing is served even when the spare is back.
"""
from hand_started import *


def body(c):
    serves = lambda: until(lambda: c.is_green("b1") and c.takes_writes("b1"), 40)
    first = c.ports["a1"]
    c.kill("a1")
    c.wipe("a1")
    c.move("a1")
    c.start("a1")
    assert serves(), "a1 was not replaced"
    c.kill("a1")
    spare, c.ports["a1"] = c.ports["a1"] + 1, first
    c.start("a1", flags=["--take-back"])
    assert serves(), "a1 did not move back"
    if os.environ.get("CONTROL"):
        c.kill("a1")
        c.start("a1")
        assert serves()
    c.must("PUT", "/shop/_doc/first", {"n": 0}, via="b1")

    def start_spare():
        seeds = ",".join(f"127.0.0.1:{port}" for port in (spare, c.ports["b1"], c.ports["c1"]))
        words = f"node --name a1 --zone a --roles {ALL_ROLES} --listen 127.0.0.1:{spare} --seeds {seeds} --memory 1G --threads 2"
        words += f" --http 127.0.0.1:{c.port + 3} --dir {c.data('spare')}"
        c.roles["spare"] = ALL_ROLES
        c.processes["spare"] = subprocess.Popen([c.binary, *words.split()], stderr=open(f"{c.dir}/logs/spare.log", "a"))

    c.signal("a1", signal.SIGSTOP)
    time.sleep(5)  # Its peers drop their connections, in which it would otherwise find the news of its replacement.
    start_spare()
    assert until(lambda: c.takes_writes("spare"), 40) and serves(), "the hung a1 was not replaced"
    c.signal("b1", signal.SIGSTOP)
    shutil.copytree(c.data("b1"), c.data("older"))
    c.signal("b1", signal.SIGCONT)
    c.kill("c1")
    assert until(lambda: c.takes_writes("b1"), 20)
    epoch = max(c.must("PUT", f"/shop/_doc/{n}", {"n": n}, via="b1")["_epoch"] for n in range(20))
    c.kill("spare", "b1")
    shutil.rmtree(c.data("b1"))
    os.rename(c.data("older"), c.data("b1"))
    c.signal("a1", signal.SIGCONT)
    c.start("b1", "c1")

    count = lambda: (it := c.ask("GET", "/shop/_count?timeout=2s", via="b1"))[0] == 200 and it[1]
    say("before the spare is back, a count gives", answer := until(count, 20))
    if not answer:
        start_spare()
        say("and afterwards", answer := until(count, 40))
    if not answer:
        return f"nothing is served: {c.states('b1')} {c.status('b1').get('obstacles')}"
    if answer["count"] != 21:
        return f"21 documents were acknowledged by epoch {epoch}, and a fresh count gives {answer}"


HandStarted({name: ALL_ROLES for name in ("a1", "b1", "c1")}).attack(body)

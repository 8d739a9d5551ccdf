#!/usr/bin/env python3
"""A member that returns to its vacant seat makes the only running member drop out, so that the manual's way out leads nowhere.

c1 is down, and its seat is vacant. a1 restarts, as it then may. Later b1 is lost for good. c1 boots, and waits. The operator starts it once with
`--without-seed B1 --lost-for-good`. Nothing is served: a1, which has run all the while, now waits for b1 too, and needs a restart with the same override.

Promised (docs/troubleshooting.md, When a zone is down): "start another member once with `--without-seed HOST:PORT --lost-for-good`".
Cause: `hear_without_vacant` in `consensus/recovery.rs` claims a tenure from a1 alone, only to find out whether b1's seat is vacant. As it is not, c1 does not
take a1's word for a1's new tenure. So its fence has the old one, for which `Holders::doubt` has a1 give up a tenure that it cannot claim again without b1.
Control (CONTROL=1): a1 does not restart while c1 is away.
"""
from hand_started import *


def body(c):
    c.kill("c1")
    assert until(lambda: c.status().get("vacant_seat") and c.takes_writes(), 60), "the seat was not vacated"
    if not os.environ.get("CONTROL"):
        c.kill("a1")
        c.start("a1")
        assert until(c.takes_writes, 30), "a1 did not resume"
    c.kill("b1")
    c.start("c1")
    time.sleep(6)
    c.kill("c1")
    override = ["--without-seed", f"127.0.0.1:{c.ports['b1']}", "--lost-for-good"]
    c.start("c1", flags=override)
    if not until(c.takes_writes, 30):
        obstacles = c.status().get("obstacles")
        c.kill("a1")
        c.start("a1", flags=override)
        say("with the override on both, writes resume:", until(c.takes_writes, 30))
        return f"nothing is served after the documented step: {obstacles}"


HandStarted({name: ALL_ROLES for name in ("a1", "b1", "c1")}).attack(body)

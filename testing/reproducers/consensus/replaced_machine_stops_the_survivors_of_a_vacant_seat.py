#!/usr/bin/env python3
"""Beside a vacant seat, the two survivors never resume after a power cut if a machine that was once replaced answers for that seat.

a1 was replaced on a spare, which dies too, and its seat is vacated. The first machine is repaired and put back into the seeds, and
waits for `--take-back` with an empty disk. Then all lose power. b1 and c1 have every write, but wait for the dead spare, and offer
steps that can lose writes. They resume as soon as the waiting machine is turned off, which nothing suggests.

Promised (docs/troubleshooting.md): once a seat is vacant, any other node can restart at its address, and requests resume.
Cause: in `consensus/recovery.rs`, `hear_without_vacant` goes on only if the vacant seat is silent, while `recover` refuses the answer
of a replaced machine. So that machine counts as neither silent nor heard.
Control: the same power cut while that machine stays off.
"""
from hand_started import *


def body(c):
    first = c.ports["a1"]
    c.kill("a1")
    c.wipe("a1")
    c.move("a1")
    c.start("a1")
    assert until(lambda: c.is_green() and c.takes_writes(), 30), "a1 was not replaced"
    c.kill("a1")
    c.wipe("a1")
    assert until(lambda: c.status("b1").get("vacant_seat") and c.takes_writes("b1"), 60), "the seat was not vacated"
    c.ports["a1"] = first

    def resumes_with(*names):
        c.kill(*c.roles)
        c.start(*names)
        return until(lambda: c.takes_writes("b1"), 30)

    assert resumes_with("b1", "c1"), "the control failed"
    c.start("a1")
    time.sleep(4)
    if not resumes_with("a1", "b1", "c1"):
        return f"the survivors do not resume: {c.status('b1').get('obstacles')}"


HandStarted({name: ALL_ROLES for name in ("a1", "b1", "c1")}).attack(body)

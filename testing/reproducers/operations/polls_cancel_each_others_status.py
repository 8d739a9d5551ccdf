#!/usr/bin/env python3
"""While a node is silent, polls of the status whose `timeout` is ample for one cancel each other's surveys, so nearly all fail.

A survey then takes 300 ms, and these polls have 500. `_cluster/health` fails by saying "red", with no nodes, of a yellow cluster.
Cause: `Survey::answer` in `gateway/status/survey.rs` gathers inside its caller, whose timeout drops that. The turn goes
to the oldest waiter, which has the least time left.
Controls: the same polls one at a time, and the same rate with a `timeout` of 2 s.
"""
from concurrent.futures import ThreadPoolExecutor
from rig import *


def body(c):
    def poll(path, timeout, pause, count):
        with ThreadPoolExecutor(count) as pool:
            asked = [(pool.submit(c.ask, "GET", f"{path}?timeout={timeout}"), time.sleep(pause))[0] for _ in range(count)]
        answers = [it.result() for it in asked]
        good, red = sum(status == 200 for status, _ in answers), sum(answer.get("status") == "red" for _, answer in answers)
        say(f"{path}?timeout={timeout} every {pause} s: {good} of {count} answered, {red} said red")
        return good / count, red

    assert until(c.takes_writes, 30)
    c.signal(next(name for name in ("c1", "b1") if name != c.status()["leader"]), signal.SIGSTOP)
    time.sleep(3)
    wrong = []
    for path in ("/_epochal/status", "/_cluster/health"):
        assert poll(path, "500ms", 0.6, 6) == poll(path, "2s", 0.1, 20) == (1, 0), "a control failed"
        answered, red = poll(path, "500ms", 0.1, 60)
        # Surveys that ran to their ends, one after another, would be in time for over half.
        if answered < 0.4 or red:
            wrong.append(f"{path} answered {answered:.0%}, and said red {red} times")
    assert c.takes_writes()
    return "; ".join(wrong)


Cluster(21500, "--memory", "1G").attack(body)

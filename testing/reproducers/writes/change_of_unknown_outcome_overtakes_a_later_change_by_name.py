#!/usr/bin/env python3
"""A change of an alias or an index gets a 500. A later change that names the alias or a pattern is acknowledged, but goes by the state before
the first, which shows only afterwards. So a write block on an alias blocks nothing, and an index outlives `DELETE /logs-*`.

Promised (API.md; docs/guarantees.md): "a write that was answered with an unknown outcome never takes effect after a write that was sent after
that answer. The same goes for a change of an index, an alias or a template."
Trigger: two of three data nodes are frozen for a second or two, so the first change is sealed, and not yet visible.
Cause: `delete_several` (api/manage/indexes.rs) and the changes of settings and blocks (api/manage/change_settings.rs) resolve names by a read at the
watermark, and propose the indexes that they have found. The coordinator does not check that the names still stand for those. `_mapping` does.
Control: the same freeze and the same 500, but the second change is sent once the first is visible.
"""
from concurrent.futures import ThreadPoolExecutor

from netrig import *


def in_turn(net, first, second, waits):
    """Tells whether the first had an unknown outcome, and the second was acknowledged."""
    gateway = net["a1"]
    signal_both = lambda number: [net[name].signal(number) for name in ("b2", "c2")]
    assert until(gateway.takes_writes, 30)
    time.sleep(0.2)
    signal_both(signal.SIGSTOP)
    unknown = gateway.ask(first[0], f"{first[1]}?timeout=500ms", *first[2:])[0]
    if waits:
        signal_both(signal.SIGCONT)
        assert until(gateway.takes_writes, 30)
    with ThreadPoolExecutor() as pool:
        later = pool.submit(gateway.ask, second[0], f"{second[1]}?timeout=15s", *second[2:])
        time.sleep(0.7)
        signal_both(signal.SIGCONT)
    assert until(gateway.takes_writes, 30)
    say(f"{first[:2]} is a {unknown}, and then {second[:2]} a {later.result()[0]}")
    return (unknown, later.result()[0]) == (500, 200)


def trial(net, name, waits):
    """Returns what is wrong."""
    gateway, wrong = net["a1"], []
    gateway.must("PUT", f"/{name}-blue", {"aliases": {name: {}}}), gateway.must("PUT", f"/{name}-green")
    switch = {"actions": [{"remove": {"index": f"{name}-blue", "alias": name}}, {"add": {"index": f"{name}-green", "alias": name}}]}
    if in_turn(net, ("POST", "/_aliases", switch), ("PUT", f"/{name}/_block/write"), waits) and gateway.ask("PUT", f"/{name}/_doc/1", {})[0] == 201:
        wrong.append(f"[{name}] takes writes after its block was acknowledged")
    if in_turn(net, ("PUT", f"/{name}-logs-1"), ("DELETE", f"/{name}-logs-*"), waits) and gateway.ask("GET", f"/{name}-logs-1")[0] == 200:
        wrong.append(f"[{name}-logs-1] appears after DELETE /{name}-logs-* was acknowledged")
    return "; ".join(wrong)


def body(net):
    for zone in "abc":
        net.add(f"{zone}1", "gateway,coordinator"), net.add(f"{zone}2", "documents,terms")
    net.found()
    assert not trial(net, "control", True), "the control failed"
    return next(filter(None, (trial(net, f"live{number}", False) for number in range(3))), None)


Net().attack(body)

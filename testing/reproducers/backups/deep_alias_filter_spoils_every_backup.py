#!/usr/bin/env python3
"""Promise: snapshots and backups restore whatever the cluster held, also those of earlier releases (188, 137, 215).
Trigger: one alias whose filter is nested as deeply as a request may be. With PREVIOUS=bb576157, that release stores it.
Cause: a saved definition wraps the filter in more levels, and serde_json reads at most 128.
Control: CONTROL=1 gives the alias a shallow filter.
"""
from backed_cluster import *
from mixed_builds import finish, step_through_the_last_release

c = Backed(14300)
NEW = c.binary
c.binary = os.environ.get("PREVIOUS") or NEW


def body(c):
    c.load("shop", {"1": {"title": "oak"}})
    bools = lambda n: '{"bool":{"must":' * (n // 2) + '{"term":{"title":"oak"}}' + "}}" * (n // 2)
    lists = lambda n: '{"bool":{"must":[' * 31 + '{"terms":{"title":' + "[" * (n - 95) + '"oak"' + "]" * (n - 95) + "}}" + "]}}" * 31
    params = lambda n: '{"script":{"script":{"source":"true","params":' + '{"a":' * n + "1" + "}" * n + "}}}"
    depths = [10] if os.environ.get("CONTROL") else range(130, 110, -1)
    taken = next(((n, k) for k, shape in enumerate([bools, params, lists]) for n in depths if c.ask("PUT", "/shop/_alias/deep", '{"filter":%s}' % shape(n))[0] == 200), None)
    say("the deepest filter that is taken:", taken)
    c.repository("vault")
    assert c.snapshot("vault", "monday")[1]["snapshot"]["state"] == "SUCCESS"
    if c.binary != NEW:
        step_through_the_last_release(c)
        finish(c)
    wrong = []
    status, answer = c.restore("vault/monday", "shop", "shop-monday")
    if status != 200:
        wrong.append(f"a SUCCESS snapshot is not restored, even without aliases: {reason(answer)}")
    done = c.cli("backup", f"{c.dir}/backup", "--dir", c.dir)
    if done.returncode:
        wrong.append(f"no backup can be made: {done.stderr.strip()}")
    return "; ".join(wrong)


c.attack(body)

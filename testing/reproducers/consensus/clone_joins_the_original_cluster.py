#!/usr/bin/env python3
"""A copy of a cluster, started at other addresses and with seeds of its own, joins the original, and its clients change that.

Promised (1, 213): an acknowledged write is never lost. The manual allows copying a directory, and speaks of such clones.
Cause: a member calls the addresses on record as well as its seeds, and the original answers there with the same cluster id.
Trigger: the copy first starts while the original runs. By default b1 of that is being restarted just then; DOWN= leaves that out.
Control: CONTROL=1 starts the copy before the original. The two are then apart.
"""
from rig import *
import re

DOWN, CONTROL = os.environ.get("DOWN", "b1").split(), os.environ.get("CONTROL")


def body(c):
    assert until(c.takes_writes, 30)
    c.must("PUT", "/shop/_doc/old", {"n": 0})
    c.command("down")
    copy = Cluster(c.port)
    shutil.copytree(c.dir, copy.dir, dirs_exist_ok=True)
    for path in glob.glob(f"{copy.dir}/**/*.toml", recursive=True) + [f"{copy.dir}/cluster.json"]:
        text = re.sub(r"127.0.0.1:(\d+)", lambda it: f"127.0.0.1:{int(it[1]) + 20}", open(path).read())
        open(path, "w").write(text)

    def start_copy():
        try:
            say("the copy's `cluster up` exits with", copy.command("up", timeout=8).returncode)
        except subprocess.TimeoutExpired:
            say("the copy's `cluster up` waits")

    try:
        CONTROL and start_copy()
        assert c.command("up").returncode == 0 and until(c.takes_writes, 30)
        c.must("PUT", "/shop/_doc/new", {"n": 1})
        c.kill(*DOWN), time.sleep(1)
        start_copy(), time.sleep(2)
        c.start(*DOWN), time.sleep(4)
        faults = []
        for name in DOWN:
            if not until(lambda: c.takes_writes(name), 8):
                faults.append(f"the original's {name} no longer serves: {c.log(name).splitlines()[-1][28:]}")
        for name in copy.nodes():
            if copy.ask("GET", "/shop/_doc/new?timeout=2s", via=name, timeout=5)[0] == 200:
                faults.append(f"the copy's {name} shows a document that only the original was given")
        for name in copy.nodes():
            say("DELETE /shop at the copy's", name, str(copy.ask("DELETE", "/shop?timeout=2s", via=name, timeout=5))[:170])
        if c.ask("GET", "/shop/_doc/new")[0] == 404:
            faults.append("deleting the copy's index deleted the original's")
        return "; ".join(faults)
    finally:
        copy.kill(*copy.nodes())
        shutil.rmtree(copy.dir, ignore_errors=True)


Cluster(14400, "--memory", "1G").attack(body)

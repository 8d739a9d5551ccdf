#!/usr/bin/env python3
"""At cluster version 6, an order that has lain in a frozen member's socket undoes a later one, which was acknowledged.

Promised (142): the commands say "done" only when it is.
Cause: an order of version 6 does not name its roster, so the coordinator cannot tell that it is late.
CONTROL=1 founds the cluster at version 7. This build holds; it is still so if PREVIOUS names a build of `de33e19` for the members.
"""
import threading
from rig import *


def body(c):
    def rate():
        return c.status("a2").get("policy", {}).get("copy_rate")

    def set_rate(text):
        # Not by `nodes set`, which first reads a status, and so would wait until the members wake.
        return c.ask("PUT", f"/_epochal/policy?copy_rate={text}", via="a2")[0] == 200

    assert c.command("add", "--roles", "gateway").returncode == 0
    if previous := os.environ.get("PREVIOUS"):
        subprocess.run([previous, "cluster", "restart", "a1", "b1", "c1", "--dir", c.dir], check=True, timeout=120)
    for member, others in (("a1", ["b1", "c1"]), ("b1", ["a1", "c1"]), ("c1", ["a1", "b1"])):
        assert until(lambda: c.is_green("a2"), 20)
        # While none answers, the gateway sends a copy to each.
        for name in (member, *others):
            c.signal(name, signal.SIGSTOP)
        threading.Timer(0.5, lambda: [c.signal(name, signal.SIGCONT) for name in others]).start()
        assert until(lambda: set_rate("7"), 20)
        time.sleep(1)
        assert until(lambda: set_rate("8"), 20)
        latest = until(rate, 20)
        c.signal(member, signal.SIGCONT)
        if until(lambda: rate() not in (None, latest), 5):
            return f"the last order set the copy rate to {latest}, and since {member} woke it is {rate()}"


if not os.environ.get("CONTROL"):
    os.environ["EPOCHAL_MAX_VERSION"] = "6"
Cluster(25100, "--memory", "1G").attack(body)

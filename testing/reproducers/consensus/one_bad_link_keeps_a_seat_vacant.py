#!/usr/bin/env python3
"""A member that reaches just one peer never gets its vote back if that peer has restarted while it was away. It needs root, `unshare`, `ip` and `nft`.

c1 is cut off until its seat is vacant, and a1 restarts. The link between c1 and a1 comes back, and that to b1 does not. The seat stays vacant,
so the loss of b1 would stop the cluster.

Promised (docs/troubleshooting.md): "The absent member votes again by itself, as soon as all three run."
Cause: `Holders::learn` in `consensus/tenure.rs` takes a1's word for its own tenure only in a fence, and a1 sends none. So c1 could learn that only from b1.
Until then, each refuses the other's envelopes, and neither gives its own tenure up.
Control (CONTROL=1): a1 does not restart.
"""
from hand_started import *

if not os.environ.get("HAS_OWN_NETWORK"):
    os.execvpe("unshare", ["unshare", "--net", sys.executable, *sys.argv], {**os.environ, "HAS_OWN_NETWORK": "1"})
subprocess.run("ip link set lo up".split(), check=True)
GROUPS = {"a1": 5001, "b1": 5002, "c1": 5003}


class Cuttable(HandStarted):
    def start(self, *names, flags=()):
        for name in names:
            super().start(name, flags=flags, group=GROUPS[name])

    def cut_c1_from(self, *names):
        links = [link for name in names for link in ((name, "c1"), ("c1", name))]
        rules = "".join(f"meta skgid {GROUPS[caller]} tcp dport {self.ports[called]} drop\n" for caller, called in links)
        rules = "flush ruleset\ntable inet cuts {\nchain out {\ntype filter hook output priority 0;\n" + rules + "}\n}\n"
        subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)


def body(c):
    c.cut_c1_from("a1", "b1")
    assert until(lambda: c.status().get("vacant_seat") and c.takes_writes(), 70), "the seat was not vacated"
    if not os.environ.get("CONTROL"):
        c.kill("a1")
        c.start("a1")
        assert until(c.takes_writes, 30), "a1 did not resume"
    c.cut_c1_from("b1")
    if not until(lambda: (status := c.status())["nodes"] and not status.get("vacant_seat"), 30):
        return f"c1 has reached a1 for 30 s, and its seat is still vacant: {c.states()}"


Cuttable({name: ALL_ROLES for name in GROUPS}).attack(body)

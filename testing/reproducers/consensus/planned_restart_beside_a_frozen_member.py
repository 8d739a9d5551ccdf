#!/usr/bin/env python3
"""A frozen member keeps its seat while its zone runs, so it stands in for one that dies. But it loses that for the sake of a planned restart.

Promised (docs/troubleshooting.md, When a zone is down): it "keeps its seat for 30 seconds, unless another is asked to stop".
Cause: a seat was vacated after 3 s of any silence.
"""
import ssl

from ops_common import *


class Secured(Nodes):
    """With TLS, whose handshake a frozen process does not answer."""

    def __init__(self, roles):
        super().__init__(roles)
        secrets = f"{self.dir}/secrets"
        assert self.cli("secrets", "--dir", secrets).returncode == 0
        self.flags, self.tls = ["--secrets", f"{secrets}/hosts/localhost"], ssl.create_default_context(cafile=f"{secrets}/ca.pem")
        with open(f"{secrets}/keys/admin.key") as key:
            self.headers = {"Authorization": f"Bearer {key.read().strip()}"}

    def ask(self, *request, **options):
        return super().ask(*request, headers=self.headers, **options)


def play(kind):
    with kind(SIX) as c:
        c.up()
        c.signal("c1", signal.SIGSTOP)
        time.sleep(8)
        c.kill("b1")
        c.signal("c1", signal.SIGCONT)
        if not until(c.takes_writes, 25):
            return "two sound members took no write in 25 s"
        c.start("b1")
        assert until(lambda: c.is_green() and not c.status()["vacant_seat"], 30)
        c.signal("c1", signal.SIGSTOP)
        time.sleep(5)
        c.stop("b1")
        c.start("b1")
        return not until(c.takes_writes, 20) and "the member that was stopped did not come back"


judge(lambda: play(Nodes) or play(Secured))

#!/usr/bin/env python3
"""A template of bb576157 with a required `_routing` is obeyed once it is restored, though nobody has put it again. Set PREVIOUS to bb576157.

Promised (214; CHANGELOG.md): such declarations "are obeyed once they are put again".
Cause: a backup held only a template's text, which a restore put as a new one (crates/api/src/manage/templates.rs).
Control: a template that has been put again is obeyed, also after it is restored.
"""
from mixed_builds import *

TEMPLATE = {"index_patterns": ["orders-*"], "template": {"mappings": {"_routing": {"required": True}}}}


def body(c):
    def run(c, command, backup):
        done = c.cli(command, f"{folder}/{backup}", "--dir", c.dir)
        assert done.returncode == 0, done.stderr

    def requires_a_routing():
        status, answer = c.ask("PUT", "/orders-2/_doc/1", {"n": 1})
        assert status == 201 or "routing" in str(answer), answer
        c.ask("DELETE", "/orders-2")
        return status != 201

    def after_each_kind_of_restore(name):
        run(c, "backup", name)
        c.must("PUT", f"/_snapshot/vault/{name}?wait_for_completion=true")
        c.must("DELETE", "/_index_template/orders")
        run(c, "restore", name)
        found = [requires_a_routing()]
        c.must("POST", f"/_snapshot/vault/{name}/_restore?wait_for_completion=true", {"include_global_state": True})
        return found + [requires_a_routing()]

    with cluster_of(previous(), c.port + 40, "--memory", "1G", kind=Beside) as old:
        old.must("PUT", "/_index_template/orders", TEMPLATE)
        old.must("PUT", "/orders-1/_doc/1", {"n": 1})
        old.must("DELETE", "/orders-1")
        run(old, "backup", "old")
    run(c, "restore", "old")
    c.must("PUT", "/_snapshot/vault", {"type": "fs", "settings": {"location": "vault"}})
    found = [requires_a_routing(), *after_each_kind_of_restore("restored")]
    c.must("PUT", "/_index_template/orders", TEMPLATE)
    assert after_each_kind_of_restore("again") == [True, True]
    return any(found) and f"a routing is required after its own backup, this build's and a snapshot: {found}"


class Beside(Cluster):
    """Keeps its port, whichever the command line gives."""

    def __init__(self, port, *flags):
        super().__init__(port, *flags)
        self.port = port


with tempfile.TemporaryDirectory() as folder:
    Cluster(12200, "--memory", "1G", "--snapshot-folder", folder).attack(body)

#!/usr/bin/env python3
"""A template of bb576157 with a required `_routing` is obeyed once it is restored at version 9, though nobody has put it again. Set PREVIOUS to bb576157.

Promised (214; CHANGELOG.md): such declarations "are obeyed once they are put again".
Cause: a backup holds only a template's text, which a restore puts as a new one (crates/api/src/manage/templates.rs).
Control: the same write before the backup.
"""
from mixed_builds import *


def body():
    with cluster_of(previous(), 12200, "--memory", "1G") as c:
        def run(command):
            done = c.cli(command, f"{c.dir}/backup", "--dir", c.dir)
            assert done.returncode == 0, done.stderr

        c.must("PUT", "/_index_template/orders", {"index_patterns": ["orders-*"], "template": {"mappings": {"_routing": {"required": True}}}})
        c.must("PUT", "/orders-1/_doc/1", {"n": 1})
        run("backup")
        c.must("DELETE", "/orders-1"), c.must("DELETE", "/_index_template/orders")
        step_through_the_last_release(c)
        finish(c)
        run("restore")
        c.must("GET", "/_index_template/orders")
        status, answer = c.ask("PUT", "/orders-2/_doc/1", {"n": 1})
        assert status == 201 or "routing" in str(answer), answer
        return status != 201 and f"a write without a routing gets a {status} in a new index: {answer['error']['reason']}"


judge(body)

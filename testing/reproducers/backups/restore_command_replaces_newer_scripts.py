#!/usr/bin/env python3
"""Promises 270 (templates and stored scripts are restored "only if asked") and 274 (the commands "start the same tasks").
Trigger: the manual's `epochal restore --repository vault --snapshot monday`, to get a deleted index back.
Cause: the command sends include_global_state unless it has an --index, and does not say what that replaced.
Control: CONTROL=1 sends the plain request of the API instead.
"""
from backed_cluster import *


def body(c):
    def define(number):
        c.must("PUT", "/_scripts/tax", {"script": {"lang": "painless", "source": f"ctx._source.tax = {number}"}})
        c.must("PUT", "/_index_template/logs", {"index_patterns": ["logs-*"], "version": number})

    shown = lambda: (c.must("GET", "/_scripts/tax")["script"]["source"], c.must("GET", "/_index_template/logs")["index_templates"][0]["index_template"]["version"])
    c.load("shop", {"1": {"price": 1}})
    define(1)
    c.repository("vault")
    assert c.snapshot("vault", "monday", indices="shop")[0] == 200
    define(2)
    before = shown()
    c.must("DELETE", "/shop")
    if os.environ.get("CONTROL"):
        c.must("POST", "/_snapshot/vault/monday/_restore?wait_for_completion=true", {})
    else:
        done = c.cli("restore", "--repository", "vault", "--snapshot", "monday", "--dir", c.dir)
        say(done.returncode, (done.stdout + done.stderr).strip())
    return shown() != before and f"the script and the template's version were {before}, and are now {shown()}"


Backed(14300).attack(body)

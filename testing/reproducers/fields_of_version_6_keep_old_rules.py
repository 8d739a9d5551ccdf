#!/usr/bin/env python3
"""Fields that were mapped at cluster version 6 read two kinds of document otherwise than OpenSearch does.

A dotted key was refused where a dynamic template disables its object, which `de33e19` took by passing over the template.
And even after an upgrade, a number with a `null_value` ignored an empty string, and a disabled object refused a dotted key.
Before the upgrade is finished those two must stay as they are, since `de33e19` applies the same epochs.
"""
from rig import *


def body(c):
    disabled = {"type": "object", "enabled": False}
    rules = [{"raw": {"match": "raw", "mapping": disabled}}]
    fields = {"n": {"type": "long", "null_value": 7}, "blob": disabled}
    c.must("PUT", "/shop", {"mappings": {"dynamic_templates": rules, "properties": fields}})
    wrong = []
    if c.ask("PUT", "/shop/_doc/1", {"raw.colour": "red"})[0] != 201:
        wrong.append("a dotted key into an object that a template disables was refused")

    del os.environ["EPOCHAL_MAX_VERSION"]
    restarted = c.command("restart")
    assert restarted.returncode == 0, restarted.stderr
    assert until(lambda: c.ask("POST", "/_epochal/upgrade/finish")[0] == 200, 30)
    assert until(lambda: c.status().get("cluster_version") == 7, 30)
    c.must("PUT", "/shop/_doc/2", {"n": ""})
    if c.must("GET", "/shop/_count?q=n:7")["count"] != 1:
        wrong.append("an empty number did not get its null_value")
    if c.ask("PUT", "/shop/_doc/3", {"blob.colour": "red"})[0] != 201:
        wrong.append("a dotted key into a disabled object was refused")
    return "; ".join(wrong)


os.environ["EPOCHAL_MAX_VERSION"] = "6"
Cluster(18100, "--nodes", "3").attack(body)

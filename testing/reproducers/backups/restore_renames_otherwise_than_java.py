#!/usr/bin/env python3
"""A restore that renames to `r-$2`, where the pattern has one group, makes an index called `r-`. Aliases fare likewise.

Promised (docs/snapshots.md): the API is OpenSearch's, which renames by Java's `replaceAll`, and refuses what that refuses.
Cause: the pattern and the replacement were read by the rules of Rust's `regex`, where an unknown group is empty.
Control: `r-$1`. With OPENSEARCH set to the port of one that has a `path.repo`, the table is checked against that instead.
"""
from backed_cluster import *

# What becomes of `shop-7`, or None for a refusal.
CASES = [
    ("(.+)", "r-$1", "r-shop-7"),
    ("(.+)", "r-$2", None),
    ("(.+)", "r-$", None),
    ("(.+)", "r-$x", None),
    ("(.+)", "r-$$", None),
    ("(.+)", "r-${1}", None),
    ("(.+)", "r-${name}", None),
    ("(.+)", "r-$1\\", None),
    ("(?<name>.+)", "r-${name", None),
    ("(?<name>.+)", "r-$name", None),
    ("(?<name>.+)", "r-${name}x", "r-shop-7x"),
    ("(.+)", "r-\\$1", "r-$1"),
    ("(.+)", "\\r-$0", "r-shop-7"),
    ("(.+)", "r-$10", "r-shop-70"),
    ("(.+)", "r-$01", "r-shop-7"),
    ("()()()()()()()()()(.+)", "r-$10", "r-shop-7"),
    ("(.+)-(.+)", "$2_of_$1x", "7_of_shopx"),
    ("(x)?(.+)", "r-$1$2", "r-shop-7"),
    ("(.*)", "r-$1", "r-shop-7r-"),
    ("\\Q-\\E(?=\\d)", "_", "shop_7"),
    ("\\p{Alpha}+", "r", "r-7"),
]


def renamed(c, kind, pattern, replacement):
    """The new name of the index or of its alias, or None if the restore is refused."""
    body = {"indices": "shop-7", "include_aliases": False, "rename_pattern": pattern, "rename_replacement": replacement}
    if kind == "alias":
        body = {"indices": "other", "rename_alias_pattern": pattern, "rename_alias_replacement": replacement}
    status, answer = c.ask("POST", f"/_snapshot/vault/{kind}/_restore?wait_for_completion=true", body)
    if status != 200:
        assert status == 400 or os.environ.get("OPENSEARCH"), answer
        return None
    index = answer["snapshot"]["indices"][0]
    path = urllib.parse.quote(index)
    aliases = c.must("GET", f"/{path}/_alias")[index]["aliases"]
    c.must("DELETE", f"/{path}")
    return next(iter(aliases)) if kind == "alias" else index


def attack(c):
    c.repository("vault")
    for kind, index, body in [("index", "shop-7", {}), ("alias", "other", {"aliases": {"shop-7": {}}})]:
        c.must("PUT", f"/{index}", {"settings": {"number_of_shards": 1}, **body})
        assert c.snapshot("vault", kind)[0] == 200
        c.must("DELETE", f"/{index}")
    assert renamed(c, "index", *CASES[0][:2]) == CASES[0][2]
    found = [(kind, *case, renamed(c, kind, *case[:2])) for kind in ("index", "alias") for case in CASES]
    wrong = [f"{kind}: {pattern} to {to} gives {got}, not {right}" for kind, pattern, to, right, got in found if got != right]
    return "\n".join(wrong)


cluster = Backed(14200)
if port := os.environ.get("OPENSEARCH"):
    cluster.nodes = lambda: {"a1": {"url": f"http://127.0.0.1:{port}"}}
    judge(lambda: attack(cluster))
cluster.attack(attack)

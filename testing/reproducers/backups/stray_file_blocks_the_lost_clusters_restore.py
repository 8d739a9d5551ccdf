#!/usr/bin/env python3
"""A stray file in a repository's `snapshots` folder, such as a file browser's `.DS_Store`, makes the restore of the last epoch fail
and stops every sweep. The file is in no list of snapshots, so no request deletes it.

Promised (264, 268; docs/snapshots.md): a lost cluster is restored from its repository, and a damaged file holds sweeps up only
"until its snapshot is deleted too".
Cause: `Store::roots` in crates/snapshots/src/store.rs takes any file there for a manifest, whatever its name.
Control: the same requests before the file is there.
"""
from backed_cluster import *


def failures(c, copy):
    answers = {"the restore": c.restore("vault", "shop", copy), "the cleanup": c.ask("POST", "/_snapshot/vault/_cleanup")}
    return "; ".join(f"{what} gives {status} {reason(answer)}" for what, (status, answer) in answers.items() if status != 200)


def body(c):
    c.repository("vault", continuous=True)
    assert c.covers("vault", c.load("shop", {"1": {"title": "oak table"}}))
    assert not failures(c, "control"), "the control failed"
    open(f"{c.folder}/vault/snapshots/.DS_Store", "wb").write(b"\0\0\0\1")
    return failures(c, "copy")


Backed(13000).attack(body)

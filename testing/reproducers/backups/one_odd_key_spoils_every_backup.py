#!/usr/bin/env python3
"""One accepted document makes every later snapshot and backup impossible to restore. They all report success.

The document has an object whose first key is `$serde_json::private::RawValue`, at any depth, such as among a listing's free-form
attributes. Any writer can send it. A restore of the whole cluster then gives back no index at all, and calls the repository damaged.
If the key has become a field of the mapping, that stays so after the document has been deleted.
Promised (137, 188, 189, 264; docs/snapshots.md, docs/operations.md): a restore gives back every document, and its source keeps every byte.
Cause: writes are read by Epochal's own parser, but restores by `serde_json`, which reserves that key. `Line` in
crates/snapshots/src/restore/load.rs and the lines of crates/epochal/src/import read a source as a `RawValue`, and `Definition::json` in
crates/snapshots/src/format.rs reads a mapping as a `Value`.
Control: the same steps with the key `$serde_json::private::Other`. A refusal of the document is accepted too.
"""
from backed_cluster import *


def trial(c, name, key, is_mapped):
    mappings = {} if is_mapped else {"properties": {"attributes": {"type": "flat_object"}}}
    c.must("PUT", "/shop", {"mappings": mappings})
    c.load("shop", {"1": {"title": "oak table"}}), c.load("orders", {"1": {"total": 120}})
    status, _ = c.ask("PUT", "/shop/_doc/2", {"attributes": {key: "red"}})
    assert status in (201, 400)
    is_mapped and c.ask("DELETE", "/shop/_doc/2")
    state = lambda: {index: c.documents(index) for index in ("shop", "orders")}
    clear = lambda: [c.ask("DELETE", f"/{index}") for index in ("shop", "orders")]
    wanted, wrong = state(), []
    taken, saved = c.snapshot("vault", name), c.cli("backup", f"{c.dir}/{name}", "--dir", c.dir)
    clear()
    status, answer = c.ask("POST", f"/_snapshot/vault/{name}/_restore?wait_for_completion=true", {})
    if status != 200 or state() != wanted:
        wrong.append(f"{name}: the snapshot answered {taken[0]}, and its restore {status} {reason(answer)}")
    clear()
    done = c.cli("restore", f"{c.dir}/{name}", "--dir", c.dir)
    if done.returncode or state() != wanted:
        wrong.append(f"{name}: `backup` exited {saved.returncode} {saved.stderr.strip()[-150:]}, and `restore` {done.returncode}")
    clear()
    return wrong


def body(c):
    c.repository("vault")
    harmless, odd = "$serde_json::private::Other", "$serde_json::private::RawValue"
    assert not trial(c, "control-1", harmless, False) + trial(c, "control-2", harmless, True), "the control failed"
    return "; ".join(trial(c, "in-a-source", odd, False) + trial(c, "deleted-since", odd, True))


Backed(13000).attack(body)

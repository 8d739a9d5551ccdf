#!/usr/bin/env python3
"""`PUT _settings` removes a similarity that a field still names. Every later snapshot and backup reports success, and none can
be restored. The restore of a whole cluster then gives back no index at all, not even the others.

Promised (137, 188, 264; docs/snapshots.md, docs/operations.md): a restore gives back every document. docs/api.md: a similarity
"can change at any time", and "a null resets a setting".
Cause: `check_similarities` in crates/api/src/manage/settings.rs looks only for leftover parameters, and is skipped for a pattern
such as `*`. `Schema::changed_at` guards analyzers but not similarities. A restore parses the mapping again, and `read_parameter` in
crates/source/src/varieties.rs refuses it.
Control: the similarity is changed and not removed. A refusal of the removal is accepted too.
"""
from backed_cluster import *

DOCUMENTS = {"1": {"title": "oak table"}}


def trial(c, name, change):
    settings = {"similarity": {"flat": {"type": "boolean"}}}
    c.must("PUT", f"/{name}", {"settings": settings, "mappings": {"properties": {"title": {"type": "text", "similarity": "flat"}}}})
    c.load(name, DOCUMENTS), c.load("other", DOCUMENTS)
    status, _ = c.ask("PUT", f"/{name}/_settings", change)
    assert status in (200, 400)
    assert c.snapshot("vault", name)[1]["snapshot"]["state"] == "SUCCESS"
    assert c.cli("backup", f"{c.dir}/{name}", "--dir", c.dir).returncode == 0
    clear = lambda: [c.ask("DELETE", f"/{index}") for index in (name, "other")]
    wrong = []
    clear()
    status, answer = c.ask("POST", f"/_snapshot/vault/{name}/_restore?wait_for_completion=true", {})
    if status != 200 or c.documents(name) != DOCUMENTS:
        wrong.append(f"after {json.dumps(change)} the snapshot cannot be restored: {reason(answer)}")
    clear()
    done = c.cli("restore", f"{c.dir}/{name}", "--dir", c.dir)
    if done.returncode or c.documents(name) != DOCUMENTS:
        wrong.append("nor can the backup")
    clear()
    return wrong


def body(c):
    c.repository("vault")
    assert not trial(c, "control", {"similarity.flat.type": "BM25"}), "the control failed"
    return "; ".join(trial(c, "named", {"similarity.flat.type": None}) + trial(c, "all", {"index.*": None}))


Backed(13000).attack(body)

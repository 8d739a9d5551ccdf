#!/usr/bin/env python3
"""A backup or a snapshot of bb576157 cannot be restored if a template has an `index_prefixes` such as `"max_chars": 20`.

bb576157 took any value, and restores both. This build's `restore` exits with "no index was restored", and has no flag to leave a template out.
A restore of the snapshot with `include_global_state` gets a 400. The template outlasts an upgrade, so it spoils this build's backups too.

Promised (139, 215, docs/upgrading.md): a backup of any release can be restored by this build.
Cause: a template is saved as it was sent. `put` in `api/manage/templates.rs` sets `has_prefixes` for a restore too, so the option is now
checked by `read_parameter` in `source/varieties.rs`.
Control: `"max_chars": 19`.

PREVIOUS is the program of bb576157.
"""
from mixed_builds import *


def refusals(old, new, folder, max_chars):
    title = {"type": "text", "index_prefixes": {"min_chars": 1, "max_chars": max_chars}}
    old.must("PUT", "/_index_template/shops", {"index_patterns": ["shop*"], "template": {"mappings": {"properties": {"title": title}}}})
    old.must("PUT", "/shop/_doc/1", {"title": "oak table"})
    old.must("PUT", f"/_snapshot/vault/s{max_chars}?wait_for_completion=true")
    assert old.cli("backup", f"{folder}/{max_chars}", "--dir", old.dir).returncode == 0

    def clear():
        new.ask("DELETE", "/shop")
        new.ask("DELETE", "/_index_template/shops")

    done = new.cli("restore", f"{folder}/{max_chars}", "--dir", new.dir)
    clear()
    status, answer = new.ask("POST", f"/_snapshot/vault/s{max_chars}/_restore?wait_for_completion=true", {"include_global_state": True})
    clear()
    return [done.stderr.strip()] * bool(done.returncode) + ([] if status == 200 else [answer["error"]["reason"]])


def body():
    with tempfile.TemporaryDirectory() as folder, cluster_of(previous(), 11200, "--snapshot-folder", folder) as old:
        sys.argv[2:] = [str(old.port + 10)]
        with cluster_of(NEW, 0, "--snapshot-folder", folder) as new:
            old.must("PUT", "/_snapshot/vault", {"type": "fs", "settings": {"location": "vault"}})
            new.must("PUT", "/_snapshot/vault", {"type": "fs", "settings": {"location": "vault", "readonly": True}})
            assert not refusals(old, new, folder, 19), "the control failed"
            return " | ".join(refusals(old, new, folder, 20))


judge(body)

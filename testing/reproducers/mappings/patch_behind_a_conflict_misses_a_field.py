#!/usr/bin/env python3
"""During a restore, a patch that would miss a field is taken if an earlier item of its bulk names the same document and fails.

Promised: docs/operations.md: until an index is full, "a field that its mapping lacks is refused, even in the document that a patch is for".
Cause: gateway/src/write/patched.rs drops the refusal if `may_meet_another`, and leaves it to the partition, which under suspended rules ignores the field.
Control: the same patch alone is refused, and maps the field once the restore has ended.
"""
from rig import *

PATCH = [{"update": {"_id": "0"}}, {"doc": {"price": 2}}]
CONFLICT = [{"index": {"_id": "0", "if_seq_no": 10**9, "if_primary_term": 1}}, {"price": 3}]


def body(c):
    def bulk(lines):
        return [next(iter(item.values()))["status"] for item in c.ask("POST", "/shop/_bulk", lines)[1]["items"]]

    def is_found():
        return c.must("GET", "/shop/_count?q=colour:red")["count"] == 1

    c.must("PUT", "/shop", {"mappings": {"dynamic": False, "properties": {"price": {"type": "long"}}}})
    c.must("PUT", "/shop/_doc/0", {"price": 1, "colour": "red"})
    c.must("PUT", "/shop/_mapping", {"dynamic": True})
    assert c.cli("backup", f"{c.dir}/backup", "--dir", c.dir).returncode == 0
    for _ in range(20):
        c.must("DELETE", "/shop")
        restore = subprocess.Popen([c.binary, "restore", f"{c.dir}/backup", "--dir", c.dir], stdout=subprocess.DEVNULL)
        try:
            assert until(lambda: c.ask("GET", "/shop/_doc/0")[0] == 200, 30, 0)
            restore.send_signal(signal.SIGSTOP)
            time.sleep(0.5)
            is_in_time = c.must("GET", "/shop/_mapping")["shop"]["mappings"].get("dynamic") in (False, "false")
            alone, behind = (bulk(PATCH), bulk(CONFLICT + PATCH)) if is_in_time else (None, None)
        finally:
            restore.send_signal(signal.SIGCONT)
        assert restore.wait(60) == 0
        if is_in_time:
            break
    assert alone == [429] and behind[0] == 409, (alone, behind)
    is_missed = behind[1] == 200 and not is_found()
    assert bulk([PATCH[0], {"doc": {"price": 4}}]) == [200] and is_found(), "the control failed"
    return is_missed and "alone the patch got a 429; behind a 409 it got a 200, and its document was not found by its colour"


Cluster(26100, "--memory", "1G").attack(body)

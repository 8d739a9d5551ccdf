#!/usr/bin/env python3
"""Java's high-level client (2.19) cannot add a repository, take or restore a snapshot, or cancel or rethrottle a task: each is a 400.

Promised (117): docs/switching.md: "Your application keeps its client and its requests"; docs/snapshots.md: "The API is OpenSearch's".
Cause: crates/snapshots refuses the defaults that it spells out, and crates/jobs/src/tasks.rs its `task_id` and `group_by`.
These are the client's own requests, as a proxy recorded them.
Control: the same requests as the manual spells them.
"""
import atexit
from rig import *

SELECTION = {"indices": [], "ignore_unavailable": False, "allow_no_indices": True, "ignore_throttled": False, "partial": False}


def body(c):
    def calls(name, is_java):
        spelt = lambda defaults: defaults if is_java else {}
        repository = {"type": "fs", "settings": {"location": "vault"}}
        yield "createRepository", ("PUT", "/_snapshot/vault", {**repository, **spelt({"name": "vault", "verify": True})})
        defaults = {"repository": "vault", "snapshot": name, "settings": {}, "include_global_state": True,
                    "expand_wildcards": ["open", "hidden"], "metadata": None, **SELECTION}
        yield "create", ("PUT", f"/_snapshot/vault/{name}?wait_for_completion=true", spelt(defaults))
        defaults = {"expand_wildcards": ["open"], "include_global_state": False, "index_settings": {},
                    "ignore_index_settings": [], "storage_type": "local", **SELECTION}
        renaming = {"rename_pattern": "(.+)", "rename_replacement": f"$1-{name}"}
        yield "restore", ("POST", "/_snapshot/vault/control/_restore?wait_for_completion=true", {**renaming, **spelt(defaults)})
        task = c.must("POST", "/shop/_update_by_query?wait_for_completion=false&scroll_size=1&requests_per_second=0.1")["task"]
        yield "rethrottle", ("POST", f"/_update_by_query/{task}/_rethrottle?requests_per_second=0.2" + is_java * "&group_by=none")
        yield "cancel", ("POST", f"/_tasks/_cancel?task_id={task}" if is_java else f"/_tasks/{task}/_cancel")

    c.must("POST", "/shop/_bulk?timeout=60s", [{"index": {}}, {"price": 1}] * 10)
    refused = lambda calls: [what for what, request in calls if c.ask(*request)[0] != 200]
    assert not (control := refused(calls("control", False))), f"the control failed: {control}"
    if wrong := refused(calls("java", True)):
        return f"refused: {wrong}"
    if "shop" not in c.must("GET", "/_snapshot/vault/java")["snapshots"][0]["indices"] or c.ask("GET", "/shop-java")[0] != 200:
        return "an empty list of [indices] did not mean all of them"


folder = tempfile.mkdtemp(prefix="backups-")
atexit.register(shutil.rmtree, folder, True)
Cluster(13060, "--memory", "1G", "--snapshot-folder", folder).attack(body)

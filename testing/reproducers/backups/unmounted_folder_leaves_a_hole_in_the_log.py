#!/usr/bin/env python3
"""If a repository's definition is sent again while its folder is not mounted, the continuous backup goes on onto the bare mount
point. Once the mount is back, the log has a hole. `_continuous` shows one range and no error, and no later epoch can be restored.

A provisioning tool sends the same definition at each boot, which is also when a mount may be late.
Promised (189, 266; docs/snapshots.md): every epoch that is listed as covered can be restored, the cluster keeps changes until they are
saved, and `_continuous` shows a gap.
Cause: `put_repository` in crates/snapshots/src/endpoints.rs sets a repository up anew although it is registered and its job is running,
which defeats the check for `repository.json` in `save_segment`. `Coverage::all` in restore/moment.rs looks only at a stream's two ends.
Control: the folder is away for as long, and the definition is not sent again. A refusal of the second definition is accepted too.
"""
from backed_cluster import *


def trial(c, name, is_sent_again):
    definition = {"type": "fs", "settings": {"location": name, "continuous": True}}
    documents, path = {}, f"{c.folder}/{name}"

    def write(seconds):
        for _ in range(5 * seconds):
            documents[id := str(len(documents))] = {"n": 1}
            epoch = c.load(name, {id: {"n": 1}})
            time.sleep(0.2)
        return epoch

    c.must("PUT", f"/_snapshot/{name}", definition)
    assert c.covers(name, write(1))
    os.rename(path, f"{c.home}/away")
    write(1)
    is_sent_again and c.ask("PUT", f"/_snapshot/{name}", definition)
    write(3)
    time.sleep(1.5)
    os.path.exists(path) and os.rename(path, f"{c.home}/beneath-{name}")
    os.rename(f"{c.home}/away", path)
    assert c.covers(name, write(2), 60)
    state = c.continuous(name)
    status, answer = c.restore(name, name, f"{name}-last")
    if status != 200 or c.documents(f"{name}-last") != documents:
        return f"the backup shows {state}, but {reason(answer)}"


def body(c):
    control = trial(c, "control", False)
    assert not control, f"the control failed: {control}"
    return trial(c, "shop", True)


Backed(13000).attack(body)
